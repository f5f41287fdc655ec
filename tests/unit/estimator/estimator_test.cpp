#include <gmock/gmock.h>

#include <numeric>

#include "estimator/accuracy.h"
#include "estimator/kept_series.h"
#include "estimator/reference.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsNan;

constexpr EstimatorKind kKinds[] = {EstimatorKind::kBracketed, EstimatorKind::kCompact};
const std::vector<Statistic> kDefaults = percentile_statistics(EstimatorSpec().percentiles);

// `draw(run, z)` gets a fresh standard normal z for each cell and run.
Runs<float> drawn_runs(size_t runs, size_t cells, auto draw) {
  std::mt19937_64 random(11);
  std::normal_distribution<float> normal;
  Runs<float> all(runs, std::vector<float>(cells));
  for (size_t run = 0; run < runs; ++run) {
    for (float& value : all[run]) value = draw(run, normal(random));
  }
  return all;
}
Runs<float> normal_runs(size_t runs, size_t cells) {
  return drawn_runs(runs, cells, [](size_t, float z) { return z; });
}

// With every cell a gauge, so that the summary's measured errors cover them all.
AccuracySummary accuracy_on(const Runs<float>& all, EstimatorSpec spec = {}, bool rounded = false) {
  spec.planned_runs = all.size();
  spec.gauges.resize(all[0].size());
  std::iota(spec.gauges.begin(), spec.gauges.end(), 0);
  FoldedSlab<float> slab(spec, {.cells = uint32_t(all[0].size())});
  slab.fold_all(all, all.size() / 4);
  return decode<AccuracySummary>(slab.answer(AccuracyQuestion{.rounded = rounded}));
}

void expect_errors_within(const AccuracySummary& summary, double mean, double worst, double bound) {
  EXPECT_EQ(summary.broken_intervals, 0);
  for (const PercentileAccuracy& one : summary.percentiles) {
    EXPECT_LE(one.measured.mean(), mean) << one.percentile;
    EXPECT_LE(one.measured.worst, worst) << one.percentile;
    EXPECT_LE(one.bound.worst, bound) << one.percentile;
  }
}

TEST(Estimator, KindsTakeTheBytesThatTheDocumentsSay) {
  const auto bytes = [](EstimatorKind kind, Precision precision) {
    return make_estimator({.kind = kind, .planned_runs = 100'000}, precision)
               ->state_bytes({.cells = 16}, 1) /
           16;
  };
  EXPECT_EQ(bytes(EstimatorKind::kBracketed, Precision::kFloat32), 128);
  EXPECT_EQ(bytes(EstimatorKind::kBracketed, Precision::kFloat64), 256);
  EXPECT_EQ(bytes(EstimatorKind::kCompact, Precision::kFloat32), 40);
}

TEST(Estimator, NoRunsGiveNanAndOneOrTwoGiveTheirOwnValues) {
  const Runs<double> all = {{7}, {-2}};
  for (const EstimatorKind kind : kKinds) {
    FoldedSlab<double> slab({.kind = kind}, {.cells = 1});
    EXPECT_THAT(slab.read(kDefaults)[0], Each(Each(IsNan())));
    slab.fold(all, 1);
    EXPECT_THAT(slab.read(kDefaults)[0], Each(ElementsAre(7, 7, 7, 0)));
    slab.fold(all, 1);
    const Reading<double> low = {-2, -2, -2, 0}, high = {7, 7, 7, 0};
    EXPECT_THAT(slab.read(kDefaults)[0], ElementsAre(low, low, low, high, high));
  }
}

TEST(Estimator, ACellThatIsAlwaysDryReadsExactlyZero) {
  const auto all = drawn_runs(300, 1, [](size_t, float z) { return std::copysign(0.f, z); });
  for (const EstimatorKind kind : kKinds) {
    FoldedSlab<float> slab({.kind = kind}, {.cells = 1});
    while (slab.runs() < all.size()) {
      slab.fold(all, 7);
      ASSERT_THAT(slab.read(kDefaults)[0], Each(Each(0)));
    }
  }
}

TEST(Estimator, IntervalsContainTheQuantilesOfTheDoublesAsSent) {
  const auto sent = [](size_t run, size_t cell) {
    const double scales[] = {1e-320, 1e-46, 1e-42, 1e-7, 1, 1e37};
    return scales[cell % 6] * (double(cell / 6) - 1 + 1e-8 * (run * 37 % 101));
  };
  Runs<float> all(101, std::vector<float>(18));
  for (size_t i = 0; i < 101 * 18; ++i) all[i / 18][i % 18] = narrow(sent(i / 18, i % 18));
  FoldedSlab<float> slab({}, {.cells = 18});
  slab.fold_all(all, 50);
  for (size_t cell = 0; const auto& readings : slab.read(kDefaults)) {
    std::vector<double> sorted;
    for (size_t run = 0; run < all.size(); ++run) sorted.push_back(sent(run, cell));
    std::ranges::sort(sorted);
    for (size_t i = 0; i < kDefaults.size(); ++i) {
      const double exact = exact_quantile(sorted, kDefaults[i].argument);
      EXPECT_TRUE(readings[i][1] <= exact && exact <= readings[i][2]) << "cell " << cell;
    }
    ++cell;
  }
}

TEST(Estimator, SlabsGiveTheReferencesBitsHoweverTheMeshIsCut) {
  const auto all = awkward_runs<float>(400, 130, 4);
  for (const EstimatorKind kind : kKinds) {
    const EstimatorSpec spec{.kind = kind, .planned_runs = 400};
    const Reference<float> reference(spec);
    for (const uint32_t first : {0, 48}) {
      Runs<float> part;
      for (const auto& run : all) part.emplace_back(run.begin() + first, run.end());
      FoldedSlab<float> slab(spec, {first, 130 - first, 9});
      slab.fold_all(part, 33);
      for (size_t cell = first; const auto& readings : slab.read(kDefaults)) {
        ASSERT_EQ(readings, reference.read(9, series_of<float>(all, cell, 400), kDefaults));
        ++cell;
      }
    }
  }
}

TEST(Estimator, AStridedWindowPicksTheSameValuesAsTheWholeMap) {
  const auto all = awkward_runs<float>(300, 2100, 3);
  FoldedSlab<float> slab({}, {.first_cell = 32, .cells = 2100});
  for (const size_t runs : {20, 130, 150}) {
    slab.fold(all, runs);
    const auto whole = slab.read(kDefaults);
    for (const uint32_t stride : {1, 3, 16, 37, 1500}) {
      std::vector<float> expected;
      for (size_t cell = 5; cell < 2120; cell += stride) {
        if (cell >= 32) expected.push_back(whole[cell - 32][2][size_t(Plane::kUpper)]);
      }
      EXPECT_TRUE(std::ranges::equal(
          slab.answer(MapQuestion{{kDefaults[2]}, {Plane::kUpper}, 5, 2120, stride}),
          std::as_bytes(std::span(expected))));
    }
  }
}

TEST(Estimator, RefusesQuestionsThatMakeNoSense) {
  const FoldedSlab<float> slab({}, {.cells = 1});
  EXPECT_THROW(slab.read({{Statistic::Kind::kPercentile, 101}}), UserError);
  EXPECT_THROW(slab.read({{Statistic::Kind::kExceedance, NAN}}), UserError);
  EXPECT_THROW(slab.answer(MapQuestion{.stride = 0}), UserError);
}

TEST(Accuracy, SmoothBimodalAndAtomicDataMeetTheStatedErrors) {
  const auto check = [](const char* name, auto shape) {
    SCOPED_TRACE(name);
    expect_errors_within(
        accuracy_on(drawn_runs(4000, 512, [&](size_t, float z) { return shape(z); })), 0.002, 0.03,
        0.10);
  };
  check("lognormal", [](float z) { return std::exp(2 * z); });
  check("bimodal", [](float z) { return z + (to_key(z) % 2 ? 20 : -20); });
  check("atoms at the extremes", [](float z) { return std::clamp(z + 0.5f, 0.f, 1.f); });
  check("an atom inside", [](float z) { return std::abs(z) < 0.3f ? 0.37f : z + 0.37f; });
}

// Isolating an atom takes two markers, so some estimates fall between the values that occur.
TEST(Accuracy, WholeNumbersAreOnlyALittleWorse) {
  const auto all = drawn_runs(4000, 512, [](size_t, float z) { return std::round(2 * z); });
  expect_errors_within(accuracy_on(all), 0.003, 0.03, 0.10);
}

TEST(Accuracy, OtherPercentilesCanBeChosen) {
  expect_errors_within(accuracy_on(normal_runs(4000, 256), {.percentiles = {0.1, 25, 75}}), 0.002,
                       0.03, 0.10);
}

TEST(Accuracy, AHundredThousandRunsAreMoreAccurateStill) {
  expect_errors_within(accuracy_on(normal_runs(100'000, 64)), 0.001, 0.01, 0.06);
}

TEST(Accuracy, TheCompactFormIsCloseButPromisesNothing) {
  const auto summary = accuracy_on(normal_runs(4000, 128), {.kind = EstimatorKind::kCompact});
  EXPECT_FALSE(summary.guaranteed);
  expect_errors_within(summary, 0.01, 0.05, 1);
}

TEST(Accuracy, CountsSeriesWhoseSpreadFloat32CannotResolve) {
  const auto around = [](double spread, bool rounded = true) {
    const auto sent = [=](size_t, float z) { return narrow(101325 + spread * z); };
    return accuracy_on(drawn_runs(100, 20, sent), {}, rounded).unresolved_series;
  };
  EXPECT_EQ(around(0.05, /*rounded=*/false), 0);
  EXPECT_EQ(around(0), 0);
  EXPECT_EQ(around(0.05), 20);
  EXPECT_EQ(around(50), 0);
}

TEST(KeptSeries, GaugesKeepEveryValueInManifestOrder) {
  const auto all = normal_runs(50, 40);
  FoldedSlab<float> slab({.planned_runs = 4000, .gauges = {3, 20, 55, 56}},
                         {.first_cell = 16, .cells = 40});
  slab.fold_all(all, 7);
  const auto kept = decode<std::vector<KeptSeries>>(slab.answer(KeptQuestion{0, 100}));
  ASSERT_EQ(kept.size(), 2);
  EXPECT_EQ(kept[0].values, series_of<double>(all, 20 - 16, 50));
  EXPECT_EQ(kept[1].values, series_of<double>(all, 55 - 16, 50));
}

TEST(KeptSeries, TheSampleAndTheMostGaugesAddAtMostOnePercent) {
  constexpr Slab kMesh{.cells = 8'000'000};
  EstimatorSpec spec{.planned_runs = 4000};
  const auto share = [&] {
    return make_estimator(spec, Precision::kFloat32)->state_bytes(kMesh, 4000) /
               (128.0 * kMesh.cells) -
           1;
  };
  EXPECT_NEAR(share(), 0.0075, 0.0001);
  spec.gauges.resize(most_gauges(spec, kMesh.cells));
  std::iota(spec.gauges.begin(), spec.gauges.end(), 0);
  EXPECT_NEAR(share(), 0.0099, 0.00011);
}

TEST(Codes, NoiseCostsLittleOverFourBitsAndSimilarCellsMuchLess) {
  const auto bytes_per_value = [](const Runs<float>& all) {
    const auto cells = uint32_t(all[0].size());
    FoldedSlab<float> slab({.planned_runs = 4000}, {.cells = cells});
    slab.fold_all(all, 16);
    return slab.code_bytes() / (4000.0 * cells);
  };
  const auto flood = normal_runs(4000, 1);
  EXPECT_LT(bytes_per_value(normal_runs(4000, 512)), 0.58);
  EXPECT_LT(bytes_per_value(drawn_runs(
                4000, 512, [&](size_t run, float z) { return flood[run][0] + z / 1000; })),
            0.35);
  EXPECT_LT(bytes_per_value(drawn_runs(4000, 1024, [](size_t, float) { return 0; })), 0.01);
}

TEST(Codes, ConstantCellsCostNextToNothingInTheStateOrTheLog) {
  for (const EstimatorKind kind : kKinds) {
    FoldedSlab<float> slab({.kind = kind, .planned_runs = 100'000}, {.cells = 4096});
    slab.fold_all(drawn_runs(100, 4096, [](size_t, float) { return 101'325; }), 50);
    const size_t warm_up_bytes = slab.code_bytes();
    slab.fold_all(drawn_runs(300, 4096, [](size_t, float) { return 101'325; }), 50);
    EXPECT_LT(slab.state().size(), 4096 * 1.1);
    EXPECT_LT(slab.code_bytes() - warm_up_bytes, 200 * 4096 * 0.01);
  }
}

TEST(Codes, WaitingEscapesStayWithinTheirBudgetWhenEveryValueEscapes) {
  const auto all = drawn_runs(2000, 64, [](size_t run, float z) { return run + z / 100; });
  FoldedSlab<float> slab({.planned_runs = 100'000}, {.cells = 64});
  while (slab.runs() < all.size()) {
    slab.fold(all, 50);
    ASSERT_LT(slab.state().size(), 64 * (128 + 20));
  }
}

TEST(Codes, EscapesFarApartInALargeBatchReplay) {
  auto all = drawn_runs(140, 40'000, [](size_t, float) { return 0; });
  all.back().back() = 1;
  FoldedSlab<float> slab({.planned_runs = 4000}, {.cells = 40'000});
  slab.fold_all(all, 140);
}

TEST(Codes, ManyBatchesReplayTogetherAndTheDamagedOneIsNamed) {
  const auto all = awkward_runs<float>(200, 70, 5);
  for (const EstimatorKind kind : kKinds) {
    const EstimatorSpec spec{.kind = kind, .gauges = {3, 69}};
    FoldedSlab<float> ahead(spec, {.cells = 70}), behind(spec, {.cells = 70});
    ahead.fold(all, 20), behind.fold(all, 20);
    std::vector<CodedBatch> batches;
    for (const uint32_t runs : {1, 5, 9, 1, 40, 2, 3, 1, 70, 1}) {
      ahead.fold(all, runs);
      batches.push_back(ahead.last_batch());
    }
    EXPECT_TRUE(behind.replay(batches) == ahead.state());

    batches[4].codes = batches[4].codes.slice(0, batches[4].codes.size() - 1);
    try {
      behind.replay(batches);
      ADD_FAILURE() << "a short batch was accepted";
    } catch (const CorruptBatch& error) {
      EXPECT_EQ(error.index, 4);
    }
  }
}

TEST(Codes, DamagedCodesAreRefusedOrGiveSomeStateButNeverCrash) {
  const auto all = awkward_runs<float>(90, 70, 5);
  std::mt19937_64 random(6);
  for (const EstimatorKind kind : kKinds) {
    FoldedSlab<float> ahead({.kind = kind}, {.cells = 70}), behind({.kind = kind}, {.cells = 70});
    ahead.fold(all, 30), behind.fold(all, 30), ahead.fold(all, 60);
    const Buffer& codes = ahead.last_batch().codes;
    EXPECT_THROW(behind.replay({{60, codes.slice(0, codes.size() - 1)}}), CorruptData);
    for (int trial = 0; trial < 300; ++trial) {
      const Buffer damaged = Buffer::copy_of(codes.view());
      for (int i = 0; i < 3; ++i) damaged.data()[random() % damaged.size()] = std::byte(random());
      try {
        behind.replay({{60, damaged}});
      } catch (const CorruptData&) {
      }
    }
  }
}

}  // namespace
}  // namespace quorra::estimator
