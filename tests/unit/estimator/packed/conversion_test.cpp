// A state in slots goes on in packed tiles, with its promise, however it is replayed.
#include "estimator/reference.h"
#include "unit/estimator/packed/packed_slab.h"

namespace quorra::estimator::packed {
namespace {

template <class Real>
class Conversion : public testing::Test {};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(Conversion, Reals);

template <class Real>
PackedSlab<Real> study_of(EstimatorSpec spec, Slab slab, bool slotted) {
  spec.stays_slotted = slotted;
  PackedSlab<Real> study(spec, slab);
  study.estimator = make_estimator(spec, kPrecision<Real>);
  return study;
}

TYPED_TEST(Conversion, KeepsThePromiseAndTheDefinitionsBitsFromAnyCount) {
  const Slab slab{0, 300, 2};
  const Runs<TypeParam> all = patchy_runs<TypeParam>(1100, slab.cells, 9);
  for (const uint32_t planned : {60, 100, 1000, 20'000}) {
    EstimatorSpec spec = spec_of(2, planned);
    spec.thresholds = {0.25}, spec.gauges = {3, 290}, spec.moments = planned == 1000;
    auto old = study_of<TypeParam>(spec, slab, true),
         unconverted = study_of<TypeParam>(spec, slab, true);
    unconverted.fold(all, all.size());
    for (const uint32_t runs : {0, 1, 40, 60, 90, 333, 1000}) {
      SCOPED_TRACE(std::to_string(runs) + " of " + std::to_string(planned));
      old.fold(all, runs - old.state.runs());
      auto folded = study_of<TypeParam>(spec, slab, false);
      folded.state = folded.estimator->load(slab, runs, old.saved());
      ASSERT_TRUE(folded.saved() == old.saved());
      Judge<TypeParam> judge(all);
      for (size_t batch = 1; folded.state.runs() < all.size(); batch = 97) {
        folded.fold(all, batch, 20);
        ASSERT_TRUE(judge.answers_hold(folded));
        ASSERT_TRUE(spec.moments || judge.markers_hold(folded));
      }
      std::vector<Statistic> exact = {{Statistic::Kind::kExceedance, 0.25}};
      if (spec.moments) exact.push_back({Statistic::Kind::kMean});
      const auto maps = folded.maps(exact), old_maps = unconverted.maps(exact);
      EXPECT_EQ(std::memcmp(maps.data(), old_maps.data(), maps.size() * sizeof maps[0]), 0);
      const Reference<TypeParam> reference(spec, runs);
      const auto median = percentile_statistics({50});
      const auto medians = folded.maps(median);
      for (size_t cell = 0; cell < slab.cells; ++cell) {
        const auto values = series_of<TypeParam>(all, cell, all.size());
        ASSERT_EQ(medians[cell], reference.read(slab.step, values, median)[0][0]) << cell;
      }
    }
  }
}

TYPED_TEST(Conversion, AnyCheckpointAndAnyStretchOfTheLogGiveTheSameState) {
  constexpr size_t kRunsAtOnce = 30, kSlottedEpochs = 7;
  const Slab slab{0, 530, 1};
  const Runs<TypeParam> all = patchy_runs<TypeParam>(300, slab.cells, 3);
  auto folded = study_of<TypeParam>(spec_of(2, 300), slab, true);
  auto replayed = study_of<TypeParam>(folded.spec, slab, false);
  std::vector<CodedBatch> log;
  std::vector<Bytes> checkpoints(1);
  while (folded.state.runs() < all.size()) {
    if (log.size() == kSlottedEpochs)
      folded.estimator = make_estimator(replayed.spec, kPrecision<TypeParam>);
    log.push_back({kRunsAtOnce, Buffer::copy_of(folded.fold(all, kRunsAtOnce, 5))});
    checkpoints.push_back(folded.saved());
  }
  const Estimator& estimator = *replayed.estimator;
  const auto at = [&](size_t epoch) {
    return estimator.load(slab, epoch * kRunsAtOnce, checkpoints[epoch]);
  };
  for (size_t first = 0; first <= log.size(); ++first) {
    for (size_t end = first; end <= log.size(); ++end) {
      replayed.state =
          estimator.replay(slab, at(first), std::span(log).subspan(first, end - first));
      ASSERT_TRUE(replayed.saved() == checkpoints[end]) << first << " to " << end;
    }
  }
  EXPECT_LT(checkpoints.back().size(), checkpoints[kSlottedEpochs].size());
  log[kSlottedEpochs + 1] = log[kSlottedEpochs - 1];
  try {
    estimator.replay(slab, {}, log);
    ADD_FAILURE() << "codes for slots were added to a packed state";
  } catch (const CorruptBatch& error) {
    EXPECT_EQ(error.index, kSlottedEpochs + 1);
  }
}

// The checksums are of what the kernels of format 8 wrote. Four blocks have four forms of ties.
TYPED_TEST(Conversion, SlotsHaveTheBytesThatFormat8Wrote) {
  const Slab slab{0, 2100, 3};
  std::mt19937 random(1);
  Runs<TypeParam> all(400, std::vector<TypeParam>(slab.cells));
  for (auto& run : all) {
    for (size_t cell = 0; cell < slab.cells; ++cell) {
      const int x = int(random() % 100'000) - 5000;
      const int kinds[] = {x, std::max(x, 0), x % 2 ? x : x % 5, x % 50 ? 7 : x, x};
      run[cell] = TypeParam(kinds[cell / 512]) / 64;
    }
  }
  uint64_t sum = 0;
  for (const EstimatorSpec& spec : {spec_of(2, 400), spec_of(0.8, 20'000)}) {
    auto old = study_of<TypeParam>(spec, slab, true);
    std::vector<CodedBatch> log;
    while (old.state.runs() < all.size()) {
      log.push_back({50, Buffer::copy_of(old.fold(all, 50))});
      sum = checksum(old.saved(), checksum(log.back().codes.view(), sum));
    }
    const Bytes folded = old.saved();
    old.state = old.estimator->replay(slab, {}, log);
    EXPECT_TRUE(old.saved() == folded);
  }
  EXPECT_EQ(sum, sizeof(TypeParam) == 4 ? 0xb248e82ac7418a44 : 0x66b2eb57319449f3);
}

}  // namespace
}  // namespace quorra::estimator::packed
