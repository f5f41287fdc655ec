// Runs the estimator with a stated error on many series whose values it knows, for
// bench/accuracy.py. Prints one JSON object for each source and order.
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
constexpr uint32_t kWindow = kClusterSlots + kClusterSlots / 10;  // as a study file would have it
// The orders that need the setting for any order are slow, and see one chunk in so many.
constexpr uint32_t kHostileStride = 8;
constexpr uint32_t kStages = 40;  // at which the state is weighed

struct Figures {
  AccuracySummary summary;
  uint64_t outside = 0;  // series that are, or that cannot certify that they are not
  uint64_t vacuous_tails = 0, wide_shoulders = 0;
  uint64_t log_bytes = 0;
  std::array<uint64_t, kStages> state_bytes{};

  void merge(const Figures& other) {
    summary.merge(other.summary);
    outside += other.outside, log_bytes += other.log_bytes;
    vacuous_tails += other.vacuous_tails, wide_shoulders += other.wide_shoulders;
    for (size_t i = 0; i < kStages; ++i) state_bytes[i] += other.state_bytes[i];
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
  Trial(double error, uint32_t runs, uint64_t seed) : seed_(seed) {
    for (const bool any_order : {false, true}) {
      spec_.planned_runs = runs;
      state_error(spec_, error, any_order ? 0 : kWindow);
      estimators_[any_order] = make_estimator(spec_, Precision::kFloat32);
    }
  }

  void try_chunk(uint32_t first_cell, const std::vector<Series>& drawn,
                 std::map<Order, Figures>& out) const {
    const std::vector<Truth> truths(drawn.begin(), drawn.end());
    std::mt19937_64 random(seed_ << 32 | first_cell);
    const Slab slab{first_cell, uint32_t(drawn.size()), first_cell / kChunkCells};
    using enum Order;
    for (const Order order : {kRandom, kCompletion, kStarved, kSorted, kAdversarial}) {
      const bool any_order = order == kSorted || order == kAdversarial;
      if (any_order && slab.step % kHostileStride != 0) continue;
      const Table table(drawn, truths, order, random);
      const Estimator& estimator = *estimators_[any_order];
      const SlabState state = fold_and_weigh(estimator, slab, table.rows(), out[order]);
      for (size_t cell = 0; const Answers& answers : read_answers(estimator, slab, state)) {
        out[order].merge(judge(truths[cell++], answers, spec_.stated));
      }
    }
  }

 private:
  static SlabState fold_and_weigh(const Estimator& estimator, const Slab& slab,
                                  std::span<const std::byte* const> rows, Figures& figures) {
    SlabState state;
    Foresight foresight;
    for (size_t stage = 0; stage < kStages; ++stage) {
      const size_t first = state.runs(), end = rows.size() * (stage + 1) / kStages;
      Bytes codes;
      state = estimator.fold(slab, state, RunList(rows.subspan(first, end - first), first),
                             foresight, codes);
      state = estimator.settle(slab, state);
      const Settled& settled = state.settled();
      figures.log_bytes += codes.size();
      figures.state_bytes[stage] +=
          settled.keys.size() + settled.counts.size() + settled.escapes.size();
    }
    figures.summary.overflowed_series += overflowed(estimator, slab, state);
    return state;
  }

  static uint64_t overflowed(const Estimator& estimator, const Slab& slab, const SlabState& state) {
    Bytes answer;
    estimator.answer(slab, state, {{AccuracyQuestion{.stride = UINT32_MAX}}}, answer);
    return decode<AccuracySummary>(answer).overflowed_series;
  }

  uint64_t seed_;
  EstimatorSpec spec_;
  std::array<std::unique_ptr<const Estimator>, 2> estimators_;  // the second holds in any order
};

void print(const Source& source, Order order, const Figures& figures, uint32_t runs) {
  nlohmann::json row = row_of(source, order, "stated", figures.summary);
  const double cells = figures.summary.series;
  row.update({{"runs", runs},
              {"outside", figures.outside},
              {"vacuous_tails", figures.vacuous_tails},
              {"wide_shoulders", figures.wide_shoulders},
              {"overflowed_share", figures.summary.overflowed_series / cells},
              {"bytes_per_series", figures.state_bytes.back() / cells},
              {"peak_bytes_per_series", std::ranges::max(figures.state_bytes) / cells},
              {"log_bytes_per_value", figures.log_bytes / cells / runs}});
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
  CLI11_PARSE(app, argc, argv);

  const Trial trial(error, options.runs, options.seed);
  for (const Source& source : options.sources()) {
    for (const auto& [order, figures] :
         over_chunks<std::map<Order, Figures>>(source, kChunkCells, options.threads, trial)) {
      print(source, order, figures, options.runs);
    }
  }
}
