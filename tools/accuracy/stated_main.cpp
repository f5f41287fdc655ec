// Runs the estimator with a stated error on many series whose values it knows, for
// bench/accuracy.py. Prints one JSON object for each source and order.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "accuracy/trial.h"
#include "estimator/stated/promise.h"

namespace quorra::accuracy {
namespace {

using namespace estimator;

// A whole block of codes, so that the log's headers weigh as they do in a study.
constexpr uint32_t kChunkCells = 512;
// The hostile orders and the failures see one chunk in so many.
constexpr uint32_t kHostileStride = 7;

// How a study goes.
struct Course {
  Order order;
  Failures failures;

  bool is_hostile() const { return order >= Order::kSorted || failures.percent > 0; }
};

std::vector<Course> courses_with(std::span<const double> failed) {
  using enum Order;
  using Which = Failures::Which;
  std::vector<Course> courses = {{kRandom}, {kCompletion}, {kStarved}, {kSorted}, {kAdversarial}};
  for (const double percent : failed) {
    for (const Which which : {Which::kRandom, Which::kTail, Which::kMiddle}) {
      for (const bool retried : {false, true})
        courses.push_back({kCompletion, {percent, which, retried}});
    }
  }
  return courses;
}

struct Figures {
  AccuracySummary summary;
  uint64_t outside = 0;  // series that are, or that cannot certify that they are not
  uint64_t vacuous_tails = 0, wide_shoulders = 0;
  uint64_t log_bytes = 0, values = 0, state_bytes = 0;
  double peak_bytes_per_series = 0;  // of the chunk whose peak was highest

  void merge(const Figures& other) {
    summary.merge(other.summary);
    outside += other.outside, log_bytes += other.log_bytes;
    vacuous_tails += other.vacuous_tails, wide_shoulders += other.wide_shoulders;
    values += other.values, state_bytes += other.state_bytes;
    peak_bytes_per_series = std::max(peak_bytes_per_series, other.peak_bytes_per_series);
  }
};

// By the statement of docs/reference/accuracy.md: ranks are among the values as rounded.
Figures judge(const Truth& truth, const Answers& answers, const StatedError& stated) {
  Figures figures{.summary = truth.judge(answers, /*steps_allowed=*/0)};
  const int runs = truth.sent.size();
  const auto ranked = [&](int rank) {
    return to_key(truth.narrowed[std::clamp(rank, 1, runs) - 1]);
  };
  const auto at = [&](double percentile) { return ranked(target_rank(percentile, runs)); };
  for (size_t i = 0; i < answers.size(); ++i) {
    const auto [estimate, lower, upper, bound] = answers[i];
    const double percentile = kPercentiles[i];
    const int target = target_rank(percentile, runs), ranks = allowed_ranks(stated.errors[i], runs);
    figures.outside |= to_key(estimate) < ranked(target - ranks) ||
                       to_key(estimate) > ranked(target + ranks) ||
                       is_outside(bound, stated.errors[i]);
    // Without the step by which each was widened.
    const int32_t low = to_key(lower) + (lower != 0), high = to_key(upper) - (upper != 0);
    figures.vacuous_tails += (percentile == 1 && low <= ranked(1) && at(1) != ranked(1)) ||
                             (percentile == 99 && high >= ranked(runs) && at(99) != ranked(runs));
    figures.wide_shoulders +=
        (percentile == 5 && high > at(10)) || (percentile == 95 && low < at(90));
  }
  return figures;
}

class Trial {
 public:
  Trial(double error, uint32_t runs, std::span<const Course> courses, uint64_t seed)
      : courses_(courses), seed_(seed), spec_{.planned_runs = runs} {
    state_error(spec_, error);
    estimator_ = make_estimator(spec_, Precision::kFloat32);
  }

  // A study has one order. So all of a chunk's series go the same way, and peak together.
  void try_chunk(uint32_t first_cell, const std::vector<Series>& drawn,
                 std::map<size_t, Figures>& out) const {
    const std::vector<Truth> planned(drawn.begin(), drawn.end());
    const Slab slab{first_cell, uint32_t(drawn.size()), first_cell / kChunkCells};
    const bool variant = slab.step % 2;
    for (size_t i = 0; i < courses_.size(); ++i) {
      if (courses_[i].is_hostile() && slab.step % kHostileStride != 0) continue;
      std::vector<Series> counted;
      for (size_t cell = 0; cell < drawn.size(); ++cell) {
        std::mt19937_64 random(seed_ << 32 | first_cell);
        const Series finished =
            reorder(drawn[cell], planned[cell].ascending, courses_[i].order, variant, random);
        counted.push_back(after_failures(finished, courses_[i].failures, variant, random));
      }
      const SlabState state = fold_and_weigh(slab, Table(counted).rows(), out[i]);
      const bool all = counted[0].size() == drawn[0].size();
      for (size_t cell = 0; const Answers& answers : read_answers(*estimator_, slab, state)) {
        out[i].merge(judge(all ? planned[cell] : Truth(counted[cell]), answers, spec_.stated));
        ++cell;
      }
    }
  }

 private:
  // A state is at its largest just before a round.
  SlabState fold_and_weigh(const Slab& slab, std::span<const std::byte* const> rows,
                           Figures& figures) const {
    SlabState state;
    Foresight foresight;
    size_t bytes = 0;
    while (state.runs() < rows.size()) {
      const size_t first = state.runs();
      const size_t end =
          std::min<size_t>(estimator_->next_round(slab.step, first + 1) - 1, rows.size());
      Bytes codes;
      state = estimator_->fold(slab, state, RunList(rows.subspan(first, end - first), first),
                               foresight, codes);
      state = estimator_->settle(slab, state);
      const Settled& settled = state.settled();
      bytes = settled.keys.size() + settled.counts.size() + settled.escapes.size();
      figures.merge(
          {.log_bytes = codes.size(), .peak_bytes_per_series = double(bytes) / slab.cells});
    }
    figures.merge({.values = rows.size() * slab.cells, .state_bytes = bytes});
    figures.summary.overflowed_series += overflowed(*estimator_, slab, state);
    return state;
  }

  static uint64_t overflowed(const Estimator& estimator, const Slab& slab, const SlabState& state) {
    Bytes answer;
    estimator.answer(slab, state, {{AccuracyQuestion{.stride = UINT32_MAX}}}, answer);
    return decode<AccuracySummary>(answer).overflowed_series;
  }

  std::span<const Course> courses_;
  uint64_t seed_;
  EstimatorSpec spec_;
  std::unique_ptr<const Estimator> estimator_;
};

void print(const Source& source, Course course, const Figures& figures, uint32_t runs) {
  nlohmann::json row = row_of(source, course.order, "stated", figures.summary);
  if (const auto [percent, which, retried] = course.failures; percent > 0) {
    row["order"] = fmt::format("{:g}%-{}{}", percent, Failures::kNames[size_t(which)],
                               retried ? "-retried" : "");
  }
  const double cells = figures.summary.series;
  row.update({{"runs", runs},
              {"outside", figures.outside},
              {"vacuous_tails", figures.vacuous_tails},
              {"wide_shoulders", figures.wide_shoulders},
              {"overflowed_share", figures.summary.overflowed_series / cells},
              {"bytes_per_series", figures.state_bytes / cells},
              {"peak_bytes_per_series", figures.peak_bytes_per_series},
              {"log_bytes_per_value", double(figures.log_bytes) / figures.values}});
  std::cout << row << std::endl;
}

}  // namespace
}  // namespace quorra::accuracy

int main(int argc, char** argv) {
  using namespace quorra::accuracy;
  CLI::App app("Measures how a stated error is kept. See bench/accuracy.py.");
  Options options(app);
  double error = 2;
  app.add_option("--error", error, "in percentile points at the median")
      ->check(CLI::NonNegativeNumber);
  std::vector<double> failed;
  app.add_option("--failed", failed, "a percentage of the runs that fail; may be repeated")
      ->allow_extra_args(false)
      ->check(CLI::Range(0.0, 99.0));
  CLI11_PARSE(app, argc, argv);

  const std::vector<Course> courses = courses_with(failed);
  const Trial trial(error, options.runs, courses, options.seed);
  for (const Source& source : options.sources()) {
    for (const auto& [course, figures] :
         over_chunks<std::map<size_t, Figures>>(source, kChunkCells, options.threads, trial)) {
      print(source, courses[course], figures, options.runs);
    }
  }
}
