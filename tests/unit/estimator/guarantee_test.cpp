// The promises that hold for any values in any order, for every kind and precision.
#include "estimator/accuracy.h"
#include "estimator/reference.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

template <class R, EstimatorKind kKind>
struct Choice {
  using Real = R;
  static EstimatorSpec spec() {
    EstimatorSpec spec{.kind = kKind, .planned_runs = 1500};
    // It goes far beyond its planned count.
    if (kKind == EstimatorKind::kStated) state_error(spec = {.planned_runs = 500}, 3);
    return spec;
  }
};

template <class>
class AnyEstimator : public testing::Test {};
using Choices =
    testing::Types<Choice<float, EstimatorKind::kBracketed>,
                   Choice<double, EstimatorKind::kBracketed>,
                   Choice<float, EstimatorKind::kCompact>, Choice<double, EstimatorKind::kCompact>,
                   Choice<float, EstimatorKind::kStated>, Choice<double, EstimatorKind::kStated>>;
TYPED_TEST_SUITE(AnyEstimator, Choices);

constexpr Slab kSlab{.first_cell = 4800, .cells = 263, .step = 7};
const std::vector<double> kAsked = {0, 0.1, 1, 5, 25, 49.9, 50, 50.1, 95, 99, 100};

TYPED_TEST(AnyEstimator, IntervalsAndRankBoundsHoldAtEveryEpoch) {
  using Real = TypeParam::Real;
  const auto all = awkward_runs<Real>(1500, kSlab.cells, 1);
  FoldedSlab<Real> slab(TypeParam::spec(), kSlab);
  while (slab.runs() < all.size()) {
    slab.fold(all, 1 + slab.runs() / 12);
    const auto readings = slab.read(percentile_statistics(kAsked));
    for (size_t cell = 0; cell < kSlab.cells; ++cell) {
      auto sorted = series_of<double>(all, cell, slab.runs());
      std::ranges::sort(sorted);
      SCOPED_TRACE(testing::Message() << "cell " << cell << " after " << slab.runs());
      double previous = sorted.front();
      for (size_t i = 0; i < kAsked.size(); ++i) {
        const auto [estimate, lower, upper, bound] = readings[cell][i];
        const double exact = exact_quantile(sorted, kAsked[i]);
        ASSERT_TRUE(lower <= exact && exact <= upper) << kAsked[i];
        ASSERT_TRUE(lower <= estimate && estimate <= upper) << kAsked[i];
        ASSERT_TRUE(previous <= estimate && estimate <= sorted.back()) << kAsked[i];
        ASSERT_LE(rank_error(sorted, kAsked[i], estimate), bound + 1e-15) << kAsked[i];
        // In places too: so a bound of 0 is that of the exact percentile alone.
        const int runs = slab.runs(), target = target_rank(kAsked[i], runs);
        const int places = std::min<double>(bound, 1) * runs;
        ASSERT_GE(estimate, sorted[std::max(target - places, 1) - 1]) << kAsked[i];
        ASSERT_LE(estimate, sorted[std::min(target + places, runs) - 1]) << kAsked[i];
        previous = estimate;
      }
    }
  }
}

TYPED_TEST(AnyEstimator, ExceedanceBoundsHoldAndExtremesAreExact) {
  using Real = TypeParam::Real;
  std::vector<Statistic> statistics = {{Statistic::Kind::kMinimum}, {Statistic::Kind::kMaximum}};
  for (const double threshold : {-1e300, -20.0, -1e-60, 0.0, 0.25, 1.0, 3.0, 3.7, 1e300}) {
    statistics.push_back({Statistic::Kind::kExceedance, threshold});
  }
  const auto all = awkward_runs<Real>(700, kSlab.cells, 2);
  FoldedSlab<Real> slab(TypeParam::spec(), kSlab);
  while (slab.runs() < all.size()) {
    slab.fold(all, 1 + slab.runs());
    const auto readings = slab.read(statistics);
    for (size_t cell = 0; cell < kSlab.cells; ++cell) {
      const auto values = series_of<double>(all, cell, slab.runs());
      ASSERT_EQ(readings[cell][0][0], std::ranges::min(values));
      ASSERT_EQ(readings[cell][1][0], std::ranges::max(values));
      for (size_t i = 2; i < statistics.size(); ++i) {
        const auto above = [&](double value) { return value > statistics[i].argument; };
        const double exact = double(std::ranges::count_if(values, above)) / values.size();
        const auto [estimate, lower, upper, bound] = readings[cell][i];
        SCOPED_TRACE(testing::Message() << "cell " << cell << " above " << statistics[i].argument);
        ASSERT_TRUE(0 <= lower && lower <= exact && exact <= upper && upper <= 1);
        ASSERT_TRUE(lower <= estimate && estimate <= upper);
        ASSERT_LE(std::abs(estimate - exact), bound + 1e-15);
      }
    }
  }
}

TYPED_TEST(AnyEstimator, AThresholdBeyondEveryFloatIsExceededAlwaysOrNever) {
  using Real = TypeParam::Real;
  if (sizeof(Real) == 8) return;
  EstimatorSpec spec = TypeParam::spec();
  if (spec.kind == EstimatorKind::kStated) spec.thresholds = {-1e300, 1e300};
  const auto all = awkward_runs<Real>(700, kSlab.cells, 2);
  FoldedSlab<Real> slab(spec, kSlab);
  while (slab.runs() < all.size()) {
    slab.fold(all, 1 + slab.runs());
    for (const auto& cell : slab.read(
             {{Statistic::Kind::kExceedance, -1e300}, {Statistic::Kind::kExceedance, 1e300}})) {
      ASSERT_EQ(cell[0], (Reading<Real>{1, 1, 1, 0})) << slab.runs();
      ASSERT_EQ(cell[1], (Reading<Real>{0, 0, 0, 0})) << slab.runs();
    }
  }
}

// Counters of up to 18 bits are filled to their last run, and looked at around each power of two.
TYPED_TEST(AnyEstimator, BoundsHoldUpToTheLastRunThatItCanCount) {
  using Real = TypeParam::Real;
  constexpr Slab kEveryShape{.cells = kAwkwardShapes * kAwkwardOrders};
  for (const uint32_t planned : {12'000, 120'000}) {
    EstimatorSpec spec = TypeParam::spec();
    if (spec.kind == EstimatorKind::kCompact && planned > 12'000) break;
    spec.planned_runs = planned;
    if (spec.kind == EstimatorKind::kStated) state_error(spec = {.planned_runs = planned}, 3);
    FoldedSlab<Real> slab(spec, kEveryShape);
    const uint32_t last = std::min(slab.estimator().max_runs(), (1u << 18) - 1);
    const auto all = awkward_runs<Real>(last, kEveryShape.cells, 4);
    std::vector<std::vector<double>> sorted(kEveryShape.cells);
    for (uint32_t power = 1 << 14; slab.runs() < all.size(); power *= 2) {
      for (const uint32_t count : {power - 1, power, power + 1}) {
        const uint32_t before = slab.runs(), runs = std::min<size_t>(count, all.size());
        if (runs == before) break;
        while (slab.runs() < runs) slab.fold(all, std::min(runs - slab.runs(), 4000u));
        const auto readings = slab.read(percentile_statistics(kAsked));
        const auto shares = slab.read({{Statistic::Kind::kExceedance, 0.25}});
        for (size_t cell = 0; cell < kEveryShape.cells; ++cell) {
          SCOPED_TRACE(testing::Message()
                       << "cell " << cell << " after " << runs << " of " << planned);
          std::vector<double>& values = sorted[cell];
          for (uint32_t run = before; run < runs; ++run) values.push_back(all[run][cell]);
          std::sort(values.begin() + before, values.end());
          std::ranges::inplace_merge(values, values.begin() + before);
          for (size_t i = 0; i < kAsked.size(); ++i) {
            const auto [estimate, lower, upper, bound] = readings[cell][i];
            const double exact = exact_quantile(values, kAsked[i]);
            ASSERT_TRUE(lower <= exact && exact <= upper) << kAsked[i];
            ASSERT_LE(rank_error(values, kAsked[i], estimate), bound + 1e-15) << kAsked[i];
          }
          const double above = double(values.end() - std::ranges::upper_bound(values, 0.25)) / runs;
          ASSERT_TRUE(shares[cell][0][1] <= above && above <= shares[cell][0][2]);
        }
      }
    }
  }
}

TYPED_TEST(AnyEstimator, StateDoesNotDependOnBatching) {
  using Real = TypeParam::Real;
  const auto all = awkward_runs<Real>(600, kSlab.cells, 3);
  FoldedSlab<Real> one_by_one(TypeParam::spec(), kSlab);
  one_by_one.fold_all(all, 1);
  for (const size_t batch : {7, 64, 600}) {
    FoldedSlab<Real> batched(TypeParam::spec(), kSlab);
    batched.fold_all(all, batch);
    EXPECT_TRUE(batched.state() == one_by_one.state()) << "batches of " << batch;
  }
}

}  // namespace
}  // namespace quorra::estimator
