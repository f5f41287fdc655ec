// A study may move between machines, so every instruction set must give the scalar code's bits.
#include <hwy/targets.h>

#include "estimator/reference.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

const std::vector<Statistic> kStatistics = {
    {Statistic::Kind::kPercentile, 1},  {Statistic::Kind::kPercentile, 30},
    {Statistic::Kind::kPercentile, 50}, {Statistic::Kind::kPercentile, 99.5},
    {Statistic::Kind::kMinimum},        {Statistic::Kind::kMaximum},
    {Statistic::Kind::kExceedance, 0},  {Statistic::Kind::kExceedance, 0.7}};
constexpr Slab kSlab{.first_cell = 160, .cells = 391, .step = 3};

// The bytes of all states, codes and readings on the way through `all`.
template <class Real>
std::vector<Bytes> history(const Sketch<Real>& sketch, const Runs<Real>& all) {
  const size_t tile_bytes = kTileCells * sketch.bytes_per_series();
  std::vector<Bytes> history;
  Buffer state;
  for (uint32_t done = 0, runs; done < all.size(); done += runs) {
    runs = std::min<size_t>(1 + done / 9, all.size() - done);
    std::vector<const std::byte*> values;
    for (const auto& run : std::span(all).subspan(done, runs)) {
      values.push_back(std::as_bytes(std::span(run)).data());
    }
    const Buffer folded = Buffer::allocate(tiles_in(kSlab) * tile_bytes);
    const Buffer replayed = Buffer::allocate(folded.size());
    Bytes codes;
    sketch.fold({kSlab, done, runs, state.data(), folded.data()}, values.data(), codes);
    sketch.replay({kSlab, done, runs, state.data(), replayed.data()}, {{{runs, codes}}});
    state = folded;

    std::vector<StatisticPlan<Real>> plans;
    for (const Statistic& statistic : kStatistics) plans.emplace_back(statistic, done + runs);
    std::vector<TileReading<Real>> readings(tiles_in(kSlab) * plans.size());
    for (size_t tile = 0; tile < tiles_in(kSlab); ++tile) {
      sketch.read(state.data() + tile * tile_bytes, done + runs, plans,
                  &readings[tile * plans.size()]);
    }
    for (const ByteView bytes :
         {folded.view(), ByteView(codes), replayed.view(), std::as_bytes(std::span(readings))}) {
      history.emplace_back(bytes.begin(), bytes.end());
    }
  }
  return history;
}

template <class Real>
void expect_scalar_bits_from_every_target(const EstimatorSpec& spec) {
  const auto all = awkward_runs<Real>(1200, kSlab.cells, spec.planned_runs);
  const std::vector<Bytes> expected = history(*make_scalar_sketch<Real>(spec), all);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const auto sketch = make_vector_sketch<Real>(spec);
    hwy::SetSupportedTargetsForTest(0);
    const std::vector<Bytes> actual = history(*sketch, all);
    const size_t first = std::ranges::mismatch(actual, expected).in1 - actual.begin();
    EXPECT_EQ(first, actual.size())
        << hwy::TargetName(target) << " differs in batch " << first / 4 << ", in the "
        << std::array{"state", "codes", "replayed state", "readings"}[first % 4];
  }
}

TEST(Kernels, GiveTheScalarBitsInFloat32) {
  expect_scalar_bits_from_every_target<float>({.planned_runs = 4000});
}

TEST(Kernels, GiveTheScalarBitsInFloat64) {
  expect_scalar_bits_from_every_target<double>({.planned_runs = 4000});
}

TEST(Kernels, GiveTheScalarBitsWithWideStatesAndCounts) {
  const EstimatorKind wide = EstimatorKind::kBracketedWide;
  expect_scalar_bits_from_every_target<float>({.kind = wide, .planned_runs = 100'000});
  expect_scalar_bits_from_every_target<double>(
      {.kind = wide, .percentiles = {0.1, 33, 90}, .planned_runs = 400'000});
}

TEST(Kernels, GiveTheScalarBitsInTheCompactForm) {
  const EstimatorKind compact = EstimatorKind::kCompact;
  expect_scalar_bits_from_every_target<float>({.kind = compact, .planned_runs = 4000});
  expect_scalar_bits_from_every_target<double>({.kind = compact, .percentiles = {50}});
  // More codes than a nibble holds, and bit fields that straddle words in many ways.
  const std::vector<double> many = {0.1, 1, 2, 5, 10, 20, 30, 49, 50, 51, 70, 80, 90, 95, 99, 99.9};
  expect_scalar_bits_from_every_target<float>({.kind = compact, .percentiles = many});
}

}  // namespace
}  // namespace quorra::estimator
