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
  for (const double error : {1., 1.8, 2., 3., 10.}) {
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

// Buffers of one run each would leave holes in the pool that no keys fit.
TEST(PackedMemory, MostOfTheWarmUpLiesInOneBuffer) {
  constexpr uint32_t kCells = 4096;
  const Runs<float> all(100, std::vector<float>(kCells, 1));
  for (uint32_t step = 0; step < 20; ++step) {
    PackedSlab<float> folded(spec_of(2, 4000), {0, kCells, step});
    while (folded.state.runs() < folded.estimator->next_round(step, 0)) folded.fold(all, 1, 7);

    const std::vector<ByteView> runs = folded.state.backlog();
    for (size_t run = runs.size() / 3; run + 1 < runs.size(); ++run)
      ASSERT_LT(size_t(runs[run + 1].data() - runs[run].data()) - runs[run].size(), 16);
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
