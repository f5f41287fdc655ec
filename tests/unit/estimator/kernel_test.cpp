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
// More than one block, with a ragged last tile.
constexpr Slab kSlab{.first_cell = 160, .cells = 1111, .step = 3};
constexpr uint32_t kRuns = 1200;

// Besides the awkward series, whole tiles that are constant for ever, or until some run.
template <class Real>
Runs<Real> test_runs(uint64_t seed) {
  Runs<Real> all = awkward_runs<Real>(kRuns, kSlab.cells, seed);
  for (size_t cell = 400; cell < 1056; ++cell) {
    const size_t tile = cell / kTileCells;
    const size_t until = tile < 40 ? (tile - 25) * (tile - 25) * 5 + 1 : kRuns;
    for (size_t run = 0; run < until; ++run) all[run][cell] = tile % 3 == 0 ? Real(cell % 7) : 0;
  }
  return all;
}

uint32_t batch_after(uint32_t runs) { return 1 + runs / 9; }

// After each batch, as [batch][cell][statistic].
template <class Real, class Series>
auto scalar_readings(const EstimatorSpec& spec, const Runs<Real>& all) {
  const typename Series::Model model(spec);
  std::vector<Series> cells(kSlab.cells, Series(model, kSlab.step));
  std::vector<std::vector<std::vector<Reading<Real>>>> readings;
  for (uint32_t runs = 0; runs < kRuns;) {
    for (const uint32_t end = std::min(runs + batch_after(runs), kRuns); runs < end; ++runs) {
      for (size_t cell = 0; cell < cells.size(); ++cell) cells[cell].add(to_key(all[runs][cell]));
    }
    auto& batch = readings.emplace_back(cells.size());
    for (const Statistic& statistic : kStatistics) {
      const StatisticPlan<Real> plan(statistic, runs);
      for (size_t cell = 0; cell < cells.size(); ++cell)
        batch[cell].push_back(cells[cell].read(plan));
    }
  }
  return readings;
}

template <class Real>
auto defined_readings(const EstimatorSpec& spec, const Runs<Real>& all) {
  const Reference<Real> reference(spec);
  std::vector<std::vector<std::vector<Reading<Real>>>> readings;
  for (uint32_t runs = 0; runs < kRuns;) {
    runs = std::min(runs + batch_after(runs), kRuns);
    auto& batch = readings.emplace_back();
    for (size_t cell = 0; cell < kSlab.cells; ++cell)
      batch.push_back(reference.read(kSlab.step, series_of<Real>(all, cell, runs), kStatistics));
  }
  return readings;
}

template <class Real>
void expect_scalar_bits_from_every_target(const EstimatorSpec& spec) {
  const Runs<Real> all = test_runs<Real>(spec.planned_runs);
  const auto expected = spec.kind == EstimatorKind::kCompact
                            ? scalar_readings<Real, CompactSeries<Real>>(spec, all)
                        : spec.kind == EstimatorKind::kStated
                            ? defined_readings(spec, all)
                            : scalar_readings<Real, BracketedSeries<Real>>(spec, all);
  std::vector<std::pair<uint64_t, uint64_t>> first_checksums;  // of each batch's state and codes
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    FoldedSlab<Real> slab(spec, kSlab);
    hwy::SetSupportedTargetsForTest(0);
    for (size_t batch = 0; batch < expected.size(); ++batch) {
      slab.fold(all, batch_after(slab.runs()));
      const auto readings = slab.read(kStatistics);
      for (size_t cell = 0; cell < kSlab.cells; ++cell) {
        ASSERT_EQ(readings[cell], expected[batch][cell]) << "cell " << cell << ", " << slab.runs();
      }
      const std::pair checksums{checksum(slab.state()), checksum(slab.last_batch().codes.view())};
      if (first_checksums.size() == batch) first_checksums.push_back(checksums);
      ASSERT_EQ(checksums, first_checksums[batch]) << "after run " << slab.runs();
    }
  }
}

TEST(Kernels, GiveTheScalarBitsInFloat32) {
  expect_scalar_bits_from_every_target<float>({.planned_runs = 4000});
}

TEST(Kernels, GiveTheScalarBitsInFloat64) {
  expect_scalar_bits_from_every_target<double>({.planned_runs = 4000});
}

TEST(Kernels, GiveTheScalarBitsWithWideCounts) {
  expect_scalar_bits_from_every_target<float>({.planned_runs = 100'000});
  expect_scalar_bits_from_every_target<double>(
      {.percentiles = {0.1, 33, 90}, .planned_runs = 400'000});
}

TEST(Kernels, GiveTheScalarBitsForAStatedError) {
  EstimatorSpec spec{.planned_runs = 1000, .thresholds = {0, 0.7}};
  state_error(spec, 4);
  expect_scalar_bits_from_every_target<float>(spec);
  spec.stated.run_counts.push_back(20'000);
  spec.thresholds.clear();
  expect_scalar_bits_from_every_target<double>(spec);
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
