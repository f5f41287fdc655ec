// A float32 field's intervals are true of the doubles as sent, and its bounds of their floats.
#include "estimator/accuracy.h"
#include "estimator/reference.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

const std::vector<double> kAsked = {1, 5, 25, 50, 95, 99};
constexpr double kCentres[] = {0.1, 0.7, 1, -1.0 / 3, 101325, 101325.3};
constexpr double kSpreads[] = {0, 1e-13, 1e-9, 1e-7, 1e-5, 1};  // as shares of the centre
constexpr uint32_t kShapes = 4;
constexpr uint32_t kCells = std::size(kCentres) * std::size(kSpreads) * kShapes * kAwkwardOrders;

// Tight clusters: alone, on one side of an atom, or hidden among values that are far apart.
Runs<double> clustered_runs(size_t runs) {
  std::mt19937_64 random(5);
  std::normal_distribution<double> normal;
  Runs<double> all(runs);
  for (const double centre : kCentres) {
    for (const double spread : kSpreads) {
      for (uint32_t kind = 0; kind < kShapes * kAwkwardOrders; ++kind) {
        std::vector<double> series(runs);
        for (double& value : series) {
          const double z = normal(random), near = spread * z, die = random() % 10;
          const double shapes[kShapes] = {near, std::max(near, 0.0), die < 5 ? near : z,
                                          die < 1 ? near : z};
          value = centre * (1 + shapes[kind % kShapes]);
        }
        reorder(series, kind / kShapes, random);
        for (size_t run = 0; run < runs; ++run) all[run].push_back(series[run]);
      }
    }
  }
  return all;
}

Runs<float> narrowed(const Runs<double>& sent) {
  Runs<float> all;
  for (const auto& run : sent)
    std::ranges::transform(run, std::back_inserter(all.emplace_back()), narrow);
  return all;
}

// Calls `check` with each series as sent, and its readings, at many epochs of every estimator.
void check_clusters(const std::vector<Statistic>& statistics, const auto& check) {
  const Runs<double> sent = clustered_runs(300);
  const Runs<float> all = narrowed(sent);
  using enum EstimatorKind;
  for (const EstimatorKind kind : {kBracketed, kCompact}) {
    const EstimatorSpec spec{.kind = kind, .planned_runs = 300};
    const Reference<float> reference(spec);
    FoldedSlab<float> slab(spec, {.cells = kCells});
    while (slab.runs() < all.size()) {
      slab.fold(all, 1 + slab.runs() / 2);
      const auto readings = slab.read(statistics, /*rounded=*/true);
      for (size_t cell = 0; cell < kCells; ++cell) {
        SCOPED_TRACE(testing::Message()
                     << name_of(kind) << ", cell " << cell << " after " << slab.runs());
        const auto values = series_of<float>(all, cell, slab.runs());
        ASSERT_EQ(readings[cell], reference.read(0, values, statistics, /*rounded=*/true));
        check(series_of<double>(sent, cell, slab.runs()), readings[cell]);
        if (testing::Test::HasFailure()) return;
      }
    }
  }
}

TEST(Rounding, IntervalsHoldForTheDoublesAsSentAndRankBoundsForTheirFloats) {
  check_clusters(percentile_statistics(kAsked), [](std::vector<double> sent, const auto& readings) {
    std::ranges::sort(sent);
    std::vector<double> floats(sent.size());
    std::ranges::transform(sent, floats.begin(), narrow);
    for (size_t i = 0; i < kAsked.size(); ++i) {
      const auto [estimate, lower, upper, bound] = readings[i];
      const double exact = exact_quantile(sent, kAsked[i]);
      EXPECT_TRUE(lower <= exact && exact <= upper) << kAsked[i];
      EXPECT_LE(rank_error(floats, kAsked[i], estimate), bound + 1e-15) << kAsked[i];
    }
  });
}

TEST(Rounding, ExceedanceBoundsHoldAtAndBesideAnAtom) {
  std::vector<Statistic> statistics;
  for (const double centre : kCentres) {
    for (const double threshold : {centre, double{float(centre)}, centre + 1e-10, centre - 1e-10}) {
      statistics.push_back({Statistic::Kind::kExceedance, threshold});
    }
  }
  check_clusters(statistics, [&](const std::vector<double>& sent, const auto& readings) {
    for (size_t i = 0; i < statistics.size(); ++i) {
      const auto above = [&](double value) { return value > statistics[i].argument; };
      const double exact = double(std::ranges::count_if(sent, above)) / sent.size();
      EXPECT_TRUE(readings[i][1] <= exact && exact <= readings[i][2]) << statistics[i].argument;
    }
  });
}

TEST(Rounding, ZerosAndFloatsKeepTheirBoundsAndOtherConstantsAreCountedApart) {
  const std::vector<double> constants = {0, 1e-6, 0.1, -9.81, 1.0 / 3, 101325, 2.5e7};
  const Runs<float> all = narrowed(Runs<double>(100, constants));
  FoldedSlab<float> slab({}, {.cells = uint32_t(constants.size())});
  while (slab.runs() < all.size()) {
    slab.fold(all, 7);
    for (const bool rounded : {false, true}) {
      const auto readings = slab.read(percentile_statistics(kAsked), rounded);
      for (size_t cell = 0; cell < constants.size(); ++cell) {
        for (const auto& [estimate, lower, upper, bound] : readings[cell]) {
          ASSERT_EQ(estimate, static_cast<float>(constants[cell]));
          ASSERT_EQ(bound == 0, !rounded || constants[cell] == 0) << constants[cell];
        }
      }
      const auto summary = decode<AccuracySummary>(slab.answer(AccuracyQuestion{1, rounded}));
      for (const PercentileAccuracy& one : summary.percentiles) {
        ASSERT_EQ(one.at_resolution, rounded ? constants.size() - 1 : 0);
        ASSERT_EQ(one.bound.count + one.at_resolution, constants.size());
        ASSERT_EQ(one.bound.worst, 0);
      }
    }
  }
}

// A series that still has all of its values has a closed interval too, but its rank is known.
TEST(Rounding, RunsThatShareNoFloatAreNeverCountedApart) {
  std::mt19937_64 random(5);
  Runs<float> all(100, std::vector<float>(16));
  for (size_t cell = 0; cell < 16; ++cell) {
    for (auto& run : all) run[cell] = narrow(std::normal_distribution()(random));
  }
  FoldedSlab<float> slab({}, {.cells = 16});
  while (slab.runs() < all.size()) {
    slab.fold(all, 1);
    const auto summary = decode<AccuracySummary>(slab.answer(AccuracyQuestion{.rounded = true}));
    for (const auto& one : summary.percentiles) ASSERT_EQ(one.at_resolution, 0) << slab.runs();
  }
}

}  // namespace
}  // namespace quorra::estimator
