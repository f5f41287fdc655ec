#include "estimator/accuracy.h"
#include "estimator/stated/promise.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

constexpr uint32_t kRuns = 150;
constexpr Slab kLayer{.first_cell = 160, .cells = 69, .step = 3};
constexpr uint32_t kSteps[] = {3, 387, 3, 771};  // which have the same rounds, even for moments

std::vector<Question> questions_about(uint32_t layer) {
  using enum Statistic::Kind;
  const std::vector<Statistic> statistics = {{kPercentile, 50}, {kMean}, {kMaximum}};
  const std::vector planes = {Plane::kEstimate, Plane::kLower, Plane::kRankErrorBound};
  std::vector<Question> questions = {MapQuestion{statistics, planes, 0, UINT64_MAX},
                                     MapQuestion{statistics, planes, 151, 999, 7},
                                     MapQuestion{statistics, planes, 229, 999},
                                     MapQuestion{{{kDeviation}}, planes, 165, 181},
                                     AccuracyQuestion{1},
                                     AccuracyQuestion{3},
                                     KeptQuestion{0, UINT64_MAX},
                                     KeptQuestion{228, 229},
                                     ConfidenceQuestion{std::vector(5, ConfidenceRanks{20, 90})}};
  for (Question& question : questions)
    std::visit([&](auto& asked) { asked.layer = layer; }, question);
  return questions;
}

class Bundle : public testing::TestWithParam<EstimatorKind> {};

TEST_P(Bundle, AnswersEveryQuestionAsEachOfItsLayersWouldAlone) {
  EstimatorSpec spec{.kind = GetParam(),
                     .planned_runs = kRuns,
                     .gauges = {7, 160, 228, 229},
                     .moments = true,
                     .longest_period = 9};
  if (spec.kind == EstimatorKind::kStated) state_error(spec, 4);
  const Slab joined = kLayer.layered(kSteps);
  Runs<float> all(kRuns, std::vector<float>(joined.cells));
  std::vector<Question> questions;
  Bytes expected;
  std::vector<size_t> ends;
  for (uint32_t layer = 0; layer < joined.layers(); ++layer) {
    const Runs<float> own = awkward_runs<float>(kRuns, kLayer.cells, layer);
    for (uint32_t run = 0; run < kRuns; ++run) std::ranges::copy(own[run], &all[run][80 * layer]);
    FoldedSlab<float> alone(spec, {kLayer.first_cell, kLayer.cells, kSteps[layer]});
    alone.fold_all(own, 50);
    for (const Question& question : questions_about(0)) {
      std::ranges::copy(alone.answer(question), std::back_inserter(expected));
      ends.push_back(expected.size());
    }
    std::ranges::copy(questions_about(layer), std::back_inserter(questions));
  }
  FoldedSlab<float> bundle(spec, joined);
  bundle.fold_all(all, 50);
  Bytes one_by_one, together;
  for (const Question& question : questions)
    std::ranges::copy(bundle.answer(question), std::back_inserter(one_by_one));
  EXPECT_TRUE(one_by_one == expected);

  const SlabState loaded = bundle.estimator().load(joined, kRuns, bundle.state());
  EXPECT_EQ(bundle.estimator().answer(joined, loaded, questions, together), ends);
}

INSTANTIATE_TEST_SUITE_P(, Bundle,
                         testing::Values(EstimatorKind::kBracketed, EstimatorKind::kCompact,
                                         EstimatorKind::kStated));

}  // namespace
}  // namespace quorra::estimator
