// Runs the estimators on many series whose exact quantiles it knows, for bench/accuracy.py.
// Prints one JSON object for each source, order and estimator.
#include <CLI/CLI.hpp>
#include <atomic>
#include <iostream>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "accuracy/classic.h"
#include "accuracy/sources.h"
#include "estimator/statistic_plan.h"

namespace quorra::accuracy {
namespace {

constexpr uint32_t kChunkCells = 32;
// The estimators that are not the default see one chunk in so many.
constexpr uint32_t kOthersStride = 8;

using Answers = std::array<estimator::Reading<float>, kPercentiles.size()>;
using Summaries = std::map<std::pair<Order, std::string>, estimator::AccuracySummary>;

// The distance from the level to [share below, share at or below], allowing the estimate one step
// of float32 either way.
double tie_aware_error(std::span<const float> sorted, double percentile, float estimate) {
  const auto first =
      std::ranges::lower_bound(sorted, estimator::to_value<float>(estimator::to_key(estimate) - 1));
  const auto end =
      std::ranges::upper_bound(sorted, estimator::to_value<float>(estimator::to_key(estimate) + 1));
  const double runs = sorted.size(), level = percentile / 100;
  return std::max(
      {0.0, (first - sorted.begin()) / runs - level, level - (end - sorted.begin()) / runs});
}

struct Truth {
  std::vector<uint32_t> ascending;
  Series sent;                  // sorted
  std::vector<float> narrowed;  // sorted

  explicit Truth(const Series& drawn) : ascending(drawn.size()) {
    std::iota(ascending.begin(), ascending.end(), 0);
    std::ranges::stable_sort(ascending, {}, [&](uint32_t run) { return drawn[run]; });
    for (const uint32_t run : ascending)
      sent.push_back(drawn[run]), narrowed.push_back(estimator::narrow(drawn[run]));
  }

  estimator::AccuracySummary judge(const Answers& answers) const {
    estimator::AccuracySummary summary{.series = 1};
    for (size_t i = 0; i < answers.size(); ++i) {
      const auto [estimate, lower, upper, bound] = answers[i];
      estimator::PercentileAccuracy& one =
          summary.percentiles.emplace_back(estimator::PercentileAccuracy{kPercentiles[i]});
      one.bound.add(bound);
      one.measured.add(tie_aware_error(narrowed, one.percentile, estimate));
      const double exact = estimator::exact_quantile(sent, one.percentile);
      summary.broken_intervals +=
          exact < lower || exact > upper || one.measured.worst > bound + 1e-12;
    }
    return summary;
  }
};

Answers without_guarantee(const Estimates& estimates) {
  Answers answers;
  std::ranges::transform(estimates, answers.begin(), [](double estimate) {
    return estimator::Reading<float>{float(estimate), -INFINITY, INFINITY, 1};
  });
  return answers;
}

// Through the same calls as a rank. `series` is [cell][run].
std::vector<Answers> ask(const estimator::Estimator& estimator, uint32_t first_cell,
                         const std::vector<std::vector<float>>& series) {
  // Each step has its rounds at other run counts, so each chunk stands for another.
  const estimator::Slab slab{first_cell, uint32_t(series.size()), first_cell / kChunkCells};
  const uint32_t runs = series[0].size();
  std::vector<float> table(runs * series.size());
  std::vector<const std::byte*> rows(runs);
  for (uint32_t run = 0; run < runs; ++run) {
    for (size_t cell = 0; cell < slab.cells; ++cell)
      table[run * slab.cells + cell] = series[cell][run];
    rows[run] = reinterpret_cast<const std::byte*>(&table[run * slab.cells]);
  }
  const estimator::SlabState state = estimator::state_of(estimator, slab, rows);
  Bytes maps;

  using enum estimator::Plane;
  estimator::MapQuestion question{.planes = {kEstimate, kLower, kUpper, kRankErrorBound},
                                  .end_cell = UINT64_MAX};
  for (const double p : kPercentiles)
    question.statistics.push_back({estimator::Statistic::Kind::kPercentile, p});
  estimator.answer(slab, state, {{question}}, maps);
  std::vector<Answers> answers(slab.cells);
  for (size_t i = 0; i < maps.size() / sizeof(float); ++i) {
    const size_t map = i / slab.cells;
    std::memcpy(&answers[i % slab.cells][map / estimator::kPlanes][map % estimator::kPlanes],
                &maps[i * sizeof(float)], sizeof(float));
  }
  return answers;
}

class Trial {
 public:
  Trial(uint32_t runs, uint64_t seed) : seed_(seed), classic_(runs) {
    using enum estimator::EstimatorKind;
    for (const estimator::EstimatorKind kind : {kBracketed, kCompact}) {
      estimators_[kind] = estimator::make_estimator({.kind = kind, .planned_runs = runs},
                                                    estimator::Precision::kFloat32);
    }
  }

  Summaries run(const Source& source, unsigned threads) const {
    Summaries all;
    std::mutex mutex;
    std::atomic<uint32_t> next_cell = 0;
    const auto work = [&] {
      Summaries mine;
      for (uint32_t first; (first = next_cell.fetch_add(kChunkCells)) < source.cells;) {
        try_chunk(first, source.series(first, std::min(kChunkCells, source.cells - first)), mine);
      }
      const std::lock_guard lock(mutex);
      for (const auto& [key, summary] : mine) all[key].merge(summary);
    };
    std::vector<std::jthread> workers(threads);
    for (std::jthread& worker : workers) worker = std::jthread(work);
    workers.clear();
    return all;
  }

 private:
  void try_chunk(uint32_t first_cell, const std::vector<Series>& drawn, Summaries& out) const {
    const std::vector<Truth> truths(drawn.begin(), drawn.end());
    std::mt19937_64 random(seed_ << 32 | first_cell);
    const bool with_others = first_cell / kChunkCells % kOthersStride == 0;
    for (const Order order :
         {Order::kRandom, Order::kCompletion, Order::kSorted, Order::kAdversarial}) {
      std::vector<std::vector<float>> series(drawn.size());
      for (size_t cell = 0; cell < drawn.size(); ++cell) {
        const Series sent = reorder(drawn[cell], truths[cell].ascending, order, cell % 2, random);
        std::ranges::transform(sent, std::back_inserter(series[cell]), estimator::narrow);
        out[{order, "melissa"}].merge(
            truths[cell].judge(without_guarantee(classic_.melissa(series[cell]))));
        out[{order, "tuned-classic"}].merge(
            truths[cell].judge(without_guarantee(classic_.tuned(series[cell]))));
      }
      for (const auto& [kind, estimator] : estimators_) {
        if (kind != estimator::EstimatorKind::kBracketed && !with_others) continue;
        for (size_t cell = 0; const Answers& answers : ask(*estimator, first_cell, series)) {
          out[{order, estimator::name_of(kind)}].merge(truths[cell++].judge(answers));
        }
      }
    }
  }

  uint64_t seed_;
  Classic classic_;
  std::map<estimator::EstimatorKind, std::unique_ptr<const estimator::Estimator>> estimators_;
};

void print(const Source& source, const Summaries& summaries) {
  for (const auto& [key, summary] : summaries) {
    nlohmann::json row = {{"source", source.name},
                          {"order", kOrderNames[size_t(key.first)]},
                          {"estimator", key.second},
                          {"cells", summary.series},
                          {"broken", summary.broken_intervals}};
    for (const estimator::PercentileAccuracy& one : summary.percentiles) {
      row["mean_error"].push_back(one.measured.mean());
      row["max_error"].push_back(one.measured.worst);
      row["mean_bound"].push_back(one.bound.mean());
      row["max_bound"].push_back(one.bound.worst);
    }
    std::cout << row << std::endl;
  }
}

}  // namespace
}  // namespace quorra::accuracy

int main(int argc, char** argv) {
  using namespace quorra::accuracy;
  uint32_t runs = 4000, cells = 20'000;
  uint64_t seed = 0;
  unsigned threads = std::thread::hardware_concurrency();
  std::vector<std::string> files;
  CLI::App app("Measures the estimators' errors. See bench/accuracy.py.");
  app.add_option("--runs", runs)->check(CLI::PositiveNumber);
  app.add_option("--cells", cells, "of each synthetic family")->check(CLI::PositiveNumber);
  app.add_option("--seed", seed);
  app.add_option("--threads", threads)->check(CLI::PositiveNumber);
  app.add_option("files", files, "doubles as [cell][run], in place of the synthetic families");
  CLI11_PARSE(app, argc, argv);

  std::vector<Source> sources =
      files.empty() ? synthetic_sources(cells, runs, seed) : std::vector<Source>();
  for (const std::string& file : files) {
    sources.push_back(file_source(std::filesystem::path(file).stem(), file, runs));
  }
  const Trial trial(runs, seed);
  for (const Source& source : sources) print(source, trial.run(source, threads));
}
