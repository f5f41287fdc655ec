// Runs the estimators on many series whose exact quantiles it knows, for bench/accuracy.py.
// Prints one JSON object for each source, order and estimator.
#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "accuracy/trial.h"

namespace quorra::accuracy {
namespace {

constexpr uint32_t kChunkCells = 32;
// The estimators that are not the default see one chunk in so many.
constexpr uint32_t kOthersStride = 8;

using Summaries = std::map<std::pair<Order, std::string>, estimator::AccuracySummary>;

Answers without_guarantee(const Estimates& estimates) {
  Answers answers;
  std::ranges::transform(estimates, answers.begin(), [](double estimate) {
    return estimator::Reading<float>{float(estimate), -INFINITY, INFINITY, 1};
  });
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

  void try_chunk(uint32_t first_cell, const std::vector<Series>& drawn, Summaries& out) const {
    const std::vector<Truth> truths(drawn.begin(), drawn.end());
    std::mt19937_64 random(seed_ << 32 | first_cell);
    // Each step has its rounds at other run counts, so each chunk stands for another.
    const estimator::Slab slab{first_cell, uint32_t(drawn.size()), first_cell / kChunkCells};
    const bool with_others = first_cell / kChunkCells % kOthersStride == 0;
    for (const Order order :
         {Order::kRandom, Order::kCompletion, Order::kSorted, Order::kAdversarial}) {
      const Table table(drawn, truths, order, random);
      const auto judge = [&](const std::string& name, size_t cell, const Answers& answers) {
        out[{order, name}].merge(truths[cell].judge(answers, /*steps_allowed=*/1));
      };
      for (size_t cell = 0; cell < drawn.size(); ++cell) {
        const std::vector<float> series = table.series(cell);
        judge("melissa", cell, without_guarantee(classic_.melissa(series)));
        judge("tuned-classic", cell, without_guarantee(classic_.tuned(series)));
      }
      for (const auto& [kind, estimator] : estimators_) {
        if (kind != estimator::EstimatorKind::kBracketed && !with_others) continue;
        if (drawn.front().size() > estimator->max_runs()) continue;
        const estimator::SlabState state = estimator::state_of(*estimator, slab, table.rows());
        for (size_t cell = 0; const Answers& answers : read_answers(*estimator, slab, state)) {
          judge(estimator::name_of(kind), cell++, answers);
        }
      }
    }
  }

 private:
  uint64_t seed_;
  Classic classic_;
  std::map<estimator::EstimatorKind, std::unique_ptr<const estimator::Estimator>> estimators_;
};

}  // namespace
}  // namespace quorra::accuracy

int main(int argc, char** argv) {
  using namespace quorra::accuracy;
  CLI::App app("Measures the estimators' errors. See bench/accuracy.py.");
  Options options(app);
  CLI11_PARSE(app, argc, argv);

  const Trial trial(options.runs, options.seed);
  for (const Source& source : options.sources()) {
    for (const auto& [key, summary] :
         over_chunks<Summaries>(source, kChunkCells, options.threads, trial)) {
      std::cout << row_of(source, key.first, key.second, summary) << std::endl;
    }
  }
}
