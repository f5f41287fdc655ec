// The stated error holds for any values, in any order, after every run.
#include <set>

#include "unit/estimator/packed/packed_slab.h"

namespace quorra::estimator::packed {
namespace {

template <class Real>
class PackedGuarantee : public testing::Test {};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(PackedGuarantee, Reals);

// To the end of `all`, judging after every `batch` runs.
template <class Real>
void expect_to_hold(PackedSlab<Real>& folded, const Runs<Real>& all, size_t batch) {
  Judge<Real> judge(all);
  for (size_t epoch = 0; folded.state.runs() < all.size(); ++epoch) {
    folded.fold(all, batch, 20);
    ASSERT_TRUE(judge.answers_hold(folded));
    if (!folded.spec.moments && (batch > 1 || epoch % 5 == 0)) {
      ASSERT_TRUE(judge.markers_hold(folded));
    }
  }
}

template <class Real>
void expect_to_hold(const EstimatorSpec& spec, const Runs<Real>& all, size_t batch) {
  PackedSlab<Real> folded(spec, {0, uint32_t(all[0].size()), uint32_t(all.size() % 17)});
  expect_to_hold(folded, all, batch);
}

TYPED_TEST(PackedGuarantee, HoldsAfterEveryRunOfAwkwardValuesInAwkwardOrders) {
  expect_to_hold(spec_of(2, 2500), awkward_runs<TypeParam>(2500, 65, 1), 1);
}

TYPED_TEST(PackedGuarantee, HoldsWhileScatteredCellsWake) {
  expect_to_hold(spec_of(4, 500), patchy_runs<TypeParam>(500, 300, 2), 1);
}

TYPED_TEST(PackedGuarantee, HoldsForAnyPercentilesAndErrors) {
  const Runs<TypeParam> all = awkward_runs<TypeParam>(1200, 65, 3);
  const std::vector<std::vector<double>> lists = {
      {50}, {90}, {0.1, 30}, {25, 75}, {2, 10, 60, 99.9}, {10, 20, 30, 40, 50, 60, 70, 80, 90}};
  for (const std::vector<double>& percentiles : lists) {
    for (const double error : {0.0, 0.5, 3.0, 25.0}) {
      SCOPED_TRACE(testing::PrintToString(percentiles) + std::to_string(error));
      expect_to_hold(spec_of(error, 1000, percentiles), all, 37);
    }
  }
  EstimatorSpec lopsided = spec_of(2, 1200, {10, 90});
  lopsided.stated.errors = {4, 0.5};
  expect_to_hold(lopsided, all, 7);
}

TYPED_TEST(PackedGuarantee, AStudyThatKeepsEveryValueIsExactUntilItIsExtended) {
  const Runs<TypeParam> all = awkward_runs<TypeParam>(600, 65, 10);
  const EstimatorSpec spec = spec_of(1, 150);
  ASSERT_TRUE(keeps_every_value(spec));
  PackedSlab<TypeParam> folded(spec, {0, 65, 1});
  Judge<TypeParam> judge(all);
  folded.spec = spec_of(0, 150);
  while (folded.state.runs() < 150) {
    folded.fold(all, 1, 20);
    ASSERT_TRUE(judge.answers_hold(folded));
  }
  folded.spec = spec;
  expect_to_hold(folded, all, 9);
}

// Series switch between shapes, orders and scales in mid-study. --gtest_repeat with --gtest_shuffle
// tries other studies.
TYPED_TEST(PackedGuarantee, HoldsInRandomStudies) {
  const int seed = GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
  std::mt19937_64 random(seed);
  for (int study = 0; study < 10; ++study) {
    SCOPED_TRACE("study " + std::to_string(study) + " of seed " + std::to_string(seed));
    std::set<double> percentiles;
    for (size_t left = 1 + random() % 6; left > 0; --left)
      percentiles.insert(0.5 * (1 + random() % 199));
    EstimatorSpec spec = spec_of(0.5 * (1 + random() % 24), 1 + random() % 3000,
                                 {percentiles.begin(), percentiles.end()});
    if (random() % 2) spec.thresholds = {0, 1};
    Runs<TypeParam> all;
    for (size_t parts = 1 + random() % 5; parts > 0; --parts) {
      const size_t shift = random() % 33;
      const TypeParam scale = TypeParam(1) / (1 << random() % 8);
      for (auto& run : awkward_runs<TypeParam>(1 + random() % 900, 33, random())) {
        std::rotate(run.begin(), run.begin() + shift, run.end());
        for (TypeParam& value : run) value *= scale;
        all.push_back(run);
      }
    }
    expect_to_hold(spec, all, 2 + random() % 20);
  }
}

// Each cell has a band of its own.
TYPED_TEST(PackedGuarantee, HoldsWhenABandOfValuesIsRetriedAtTheEnd) {
  constexpr size_t kRuns = 2000, kCells = 48;
  std::mt19937_64 random(4);
  Runs<TypeParam> all(kRuns, std::vector<TypeParam>(kCells));
  for (size_t cell = 0; cell < kCells; ++cell) {
    std::vector<TypeParam> values(kRuns);
    for (TypeParam& value : values) value = std::uniform_real_distribution<TypeParam>()(random);
    const double share = 0.02 * (1 + cell % 6 * 5),
                 from = (1 - share) * double(cell - cell % 6) / 42;
    std::ranges::stable_partition(values, [&](double x) { return x < from || x > from + share; });
    for (size_t run = 0; run < kRuns; ++run) all[run][cell] = values[run];
  }
  expect_to_hold(spec_of(2, kRuns), all, 3);
}

// The sender sees the markers, and aims each value at the widest gap near a percentile.
TYPED_TEST(PackedGuarantee, HoldsAgainstValuesAimedAtWideGaps) {
  using Key = KeyOf<TypeParam>;
  constexpr size_t kRuns = 1500, kCells = 20;
  Runs<TypeParam> all = awkward_runs<TypeParam>(kRuns, kCells, 5);
  PackedSlab<TypeParam> folded(spec_of(2, kRuns), {0, kCells, 0});
  Judge<TypeParam> judge(all);
  folded.fold(all, 200);
  std::mt19937_64 random(5);
  for (size_t run = 200; run < kRuns; ++run) {
    for (size_t cell = 0; const PlainSeries& series : folded.markers()) {
      const double rank = folded.spec.percentiles[cell % 5] / 100 * run;
      for (int64_t i = 1, widest = -1; i < std::ssize(series); ++i) {
        const PlainMarker a = series[i - 1], b = series[i];
        const bool near = b.below >= rank - run / 50. && a.up_to <= rank + run / 50.;
        if (!near || b.below - a.up_to <= widest || a.key + 1 == b.key) continue;
        widest = b.below - a.up_to;
        all[run][cell] =
            to_value<TypeParam>(std::uniform_int_distribution<Key>(a.key + 1, b.key - 1)(random));
      }
      ++cell;
    }
    folded.fold(all, 1);
    ASSERT_TRUE(judge.answers_hold(folded));
    ASSERT_TRUE(judge.markers_hold(folded));
  }
}

// A rise and a doubt then need more than a word between them.
TEST(PackedGuarantee, HoldsForVeryManyRuns) {
  expect_to_hold(spec_of(25, 300'000, {50}), awkward_runs<float>(300'000, 13, 6), 25'000);
}

TEST(PackedGuarantee, TakesAsManyRunsAsSlotsDid) {
  for (const uint32_t runs : {100, 12'000, 12'001, 1'000'000}) {
    EXPECT_EQ(make_packed_estimator(spec_of(2, runs), Precision::kFloat32)->max_runs(),
              runs > 12'000 ? 1 << 22 : 16'383);
  }
}

TYPED_TEST(PackedGuarantee, CountsThresholdsExactlyAndBoundsAnyOtherExceedance) {
  const Runs<TypeParam> all = patchy_runs<TypeParam>(900, 130, 7);
  EstimatorSpec spec = spec_of(4, 900);
  spec.thresholds = {-1e300, -2.5, 0, 0.25, 1, 3, 1e300};
  std::vector<Statistic> statistics;
  for (const double x : spec.thresholds) statistics.push_back({Statistic::Kind::kExceedance, x});
  for (const double x : {-0.3, 0.9, 2.0}) statistics.push_back({Statistic::Kind::kExceedance, x});
  PackedSlab<TypeParam> folded(spec, {0, 130, 5});
  while (folded.state.runs() < all.size()) {
    folded.fold(all, 13);
    const double runs = folded.state.runs();
    const std::vector<TypeParam> maps = folded.maps(statistics);
    for (size_t cell = 0; cell < 130; ++cell) {
      const auto values = series_of<double>(all, cell, runs);
      for (size_t i = 0; i < statistics.size(); ++i) {
        const auto plane = [&](size_t p) { return maps[(i * kPlanes + p) * 130 + cell]; };
        const double exact =
            std::ranges::count_if(values, [&](double x) { return x > statistics[i].argument; }) /
            runs;
        ASSERT_TRUE(plane(1) <= exact && exact <= plane(2)) << cell << " " << i << " " << runs;
        if (i >= spec.thresholds.size()) continue;
        ASSERT_NEAR(plane(0), exact, 1e-6) << cell << " " << i << " " << runs;
        ASSERT_NEAR(plane(1), exact, 1e-6) << cell << " " << i << " " << runs;
      }
    }
  }
  EXPECT_TRUE(Judge<TypeParam>(all).markers_hold(folded));
}

TYPED_TEST(PackedGuarantee, ExtremesAreExactAndNoPercentileCrossesAnother) {
  const Runs<TypeParam> all = awkward_runs<TypeParam>(777, 65, 8);
  PackedSlab<TypeParam> folded(spec_of(2, 1000), {0, 65, 0});
  folded.fold(all, all.size());
  std::vector<Statistic> statistics = {{Statistic::Kind::kMinimum}};
  for (int half = 0; half <= 200; ++half)
    statistics.push_back({Statistic::Kind::kPercentile, half / 2.});
  statistics.push_back({Statistic::Kind::kMaximum});
  const std::vector<TypeParam> maps = folded.maps(statistics);
  for (size_t cell = 0; cell < 65; ++cell) {
    std::vector<TypeParam> estimates;
    for (size_t i = 0; i < statistics.size(); ++i)
      estimates.push_back(maps[i * kPlanes * 65 + cell]);
    const auto [least, most] = std::ranges::minmax(series_of<TypeParam>(all, cell, all.size()));
    EXPECT_TRUE(estimates.front() == least && estimates.back() == most) << cell;
    EXPECT_TRUE(std::ranges::is_sorted(estimates)) << cell;
  }
}

}  // namespace
}  // namespace quorra::estimator::packed
