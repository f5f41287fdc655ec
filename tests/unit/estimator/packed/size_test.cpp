// The plan's figures for a series are true, when runs finish in a random order.
#include "unit/estimator/packed/packed_slab.h"

namespace quorra::estimator::packed {
namespace {

template <class Real>
class PackedPlan : public testing::Test {};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(PackedPlan, Reals);

template <class Real>
void expect_within_plan(const EstimatorSpec& spec, double most_of_state) {
  constexpr uint32_t kCells = 128;
  const uint32_t runs = spec.planned_runs;
  std::mt19937_64 random(1);
  std::normal_distribution<Real> normal;
  Runs<Real> all(runs, std::vector<Real>(kCells));
  for (auto& run : all) std::ranges::generate(run, [&] { return normal(random); });

  PackedSlab<Real> folded(spec, {0, kCells, 0});
  size_t peak = 0, log = 0;
  for (const SlabState& state = folded.state; state.runs() < runs;) {
    log += folded.fold(all, folded.estimator->next_round(0, state.runs()) - state.runs()).size();
    const Settled& settled = state.settled();
    peak = std::max(peak, settled.keys.size() + settled.counts.size() + settled.escapes.size() +
                              state.backlog_bytes());
  }
  const stated::Promise promise(spec);
  EXPECT_LE(double(peak) / kCells, most_of_state * double(promise.peak_bytes(sizeof(Real), runs)));
  EXPECT_LE(double(log) / kCells, promise.log_bytes(sizeof(Real), runs));
}

TYPED_TEST(PackedPlan, CoversTheStateAndTheLogOfTheUsualPercentiles) {
  for (const double error : {1, 2, 10}) {
    for (const uint32_t runs : {30, 100, 400, 4000, 13'000}) {
      SCOPED_TRACE(testing::Message() << "error " << error << ", " << runs << " runs");
      expect_within_plan<TypeParam>(spec_of(error, runs), 1);
    }
  }
}

TYPED_TEST(PackedPlan, CoversAFarTailWhichLeavesTheOtherRanksFree) {
  for (const double error : {0.1, 0.25, 0.5, 2.}) {
    for (const uint32_t runs : {100, 400, 4000}) {
      SCOPED_TRACE(testing::Message() << "error " << error << ", " << runs << " runs");
      expect_within_plan<TypeParam>(spec_of(error, runs, {99.9}), 1);
    }
  }
}

// The worst of 550 studies. A rank treats the excess as overflow.
TYPED_TEST(PackedPlan, IsShortByLessThanAFifthForAnyOtherPercentiles) {
  for (const EstimatorSpec& spec :
       {spec_of(0.1, 4000, {99}), spec_of(0.1, 4000, {95}), spec_of(0.5, 400, {50}),
        spec_of(1, 400, {10, 20, 30, 40, 50, 60, 70, 80, 90})}) {
    SCOPED_TRACE(testing::PrintToString(spec.percentiles));
    expect_within_plan<TypeParam>(spec, 1.2);
  }
}

}  // namespace
}  // namespace quorra::estimator::packed
