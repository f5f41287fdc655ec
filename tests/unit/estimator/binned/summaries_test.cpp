#include "estimator/binned/summaries.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>

#include "estimator/binned/strip_codes.h"
#include "estimator/narrow.h"
#include "unit/estimator/binned/coded_study.h"

namespace quorra::estimator::binned {
namespace {

using Kind = Statistic::Kind;

constexpr uint32_t kCells = kStripCells + 45, kSteps = 3, kRuns = 150, kFamilies = 11;
constexpr double kMark = 0x1p120;

// Neighbouring cells are of one family in the first strip, and mixed in the second.
double draw(const Spec& spec, uint32_t run, uint32_t step, uint32_t cell) {
  const std::array<uint32_t, 2> place = {run, cell};
  const uint64_t bits = checksum(std::as_bytes(std::span(place)));
  const double u = (double(bits >> 11) + 0.5) * 0x1p-53, rise = 0.03 * step;
  if (cell < kStripCells && (run % 5 == 0 || (run + step) % 7 == 0)) return spec.dry;
  switch ((cell < kStripCells ? cell / 64 : cell) % kFamilies) {
    case 0:
      return u + rise < 0.4 ? spec.dry : 4 * (u + rise - 0.4);
    case 1:
      return 1250 + u + rise;
    case 2:
      return 6 * u - 3 - rise;
    case 3:
      return run % 50 == 1 ? (u - 0.3) * 1e20 : u + rise;
    case 4:
      return std::tan(3.14159 * (u - 0.5)) + rise;
    case 5:
      return std::ldexp(u - 0.5, int(bits % 270) - 150);
    case 6:
      return run * 0.7 + rise;
    case 7:
      return std::array{0.1, 0.123, -2.5, 0., -0., 1e-44, kMark, spec.dry}[(bits + step) % 8];
    case 8:
      return spec.dry + (int(bits % 3) - 1) * 0.002;
    case 9:
      return spec.precision == Precision::kFloat64 ? std::ldexp(u - 0.5, int(bits % 2090) - 1066)
                                                   : 3;
    default:
      return spec.dry;
  }
}

double held(const Spec& spec, double value) {
  return spec.precision == Precision::kFloat32 ? narrow(value) : value;
}

void add_run(CodedStudy& study, uint32_t run) {
  study.add_run([&](uint32_t step, uint32_t cell) {
    return held(study.spec, draw(study.spec, run, step, cell));
  });
}

std::vector<double> series_of(const CodedStudy& study, uint32_t step, uint32_t cell) {
  std::vector<double> values;
  for (uint32_t run = 0; run < study.runs(); ++run)
    values.push_back(held(study.spec, draw(study.spec, run, step, cell)));
  return values;
}

const MapQuestion kQuestion{{{Kind::kMinimum},
                             {Kind::kMaximum},
                             {Kind::kPercentile, 0},
                             {Kind::kPercentile, 5},
                             {Kind::kPercentile, 37.3},
                             {Kind::kPercentile, 50},
                             {Kind::kPercentile, 99},
                             {Kind::kExceedance, 0},
                             {Kind::kExceedance, -2.5},
                             {Kind::kExceedance, 0.123},
                             {Kind::kExceedance, 0.1},
                             {Kind::kExceedance, 0.777},
                             {Kind::kExceedance, -9999},
                             {Kind::kExceedance, 1e300},
                             {Kind::kExceedance, -1e300}}};

struct Figures {
  double estimate, lower, upper, bound;
};

void expect_percentile(const Spec& spec, std::span<const double> sorted, uint32_t rank,
                       Figures got) {
  const double exact = sorted[rank - 1];
  EXPECT_LE(std::abs(got.estimate - exact),
            std::max(spec.error.absolute, spec.error.relative * std::abs(exact)));
  EXPECT_TRUE(got.lower <= exact && exact <= got.upper) << exact;
  for (const double special : {0., spec.dry, kMark}) {
    EXPECT_EQ(got.estimate == special, exact == special) << exact;
    EXPECT_TRUE(exact != special || (got.lower == exact && got.upper == exact && got.bound == 0));
  }
  const auto places = static_cast<uint32_t>(got.bound * sorted.size());
  EXPECT_TRUE(rank <= places || sorted[rank - 1 - places] <= got.estimate);
  EXPECT_TRUE(rank + places > sorted.size() || sorted[rank - 1 + places] >= got.estimate);
}

void expect_exceedance(const Spec& spec, std::span<const double> sorted, double threshold,
                       Figures got) {
  const auto share_above = [&](double level) {
    return held(spec,
                double(sorted.end() - std::ranges::upper_bound(sorted, level)) / sorted.size());
  };
  const double exact = share_above(threshold);
  EXPECT_TRUE(got.lower <= exact && exact <= got.upper);
  EXPECT_LE(std::abs(got.estimate - exact), got.bound);
  if (threshold == 0 || threshold == spec.dry ||
      std::ranges::count(spec.options.thresholds, threshold)) {
    EXPECT_EQ(got.estimate, share_above(held(spec, threshold)));
    EXPECT_EQ(got.lower, got.estimate);
    EXPECT_EQ(got.upper, exact);
  }
}

void expect_as_sorting_gives(const CodedStudy& study) {
  for (uint32_t step = 0; step < study.steps; ++step) {
    const std::vector<double> map = study.map(step, kQuestion);
    for (uint32_t cell = 0; cell < study.cells; ++cell) {
      std::vector<double> sorted = series_of(study, step, cell);
      std::ranges::sort(sorted);
      for (size_t i = 0; i < kQuestion.statistics.size(); ++i) {
        const auto plane = [&](size_t p) { return map[(4 * i + p) * study.cells + cell]; };
        const Figures got{plane(0), plane(1), plane(2), plane(3)};
        const auto [kind, argument] = kQuestion.statistics[i];
        if (kind == Kind::kExceedance) {
          expect_exceedance(study.spec, sorted, argument, got);
        } else {
          expect_percentile(study.spec, sorted,
                            target_rank(kind == Kind::kMaximum ? 100 : argument, study.runs()),
                            got);
        }
        ASSERT_FALSE(testing::Test::HasFailure()) << "runs " << study.runs() << ", step " << step
                                                  << ", cell " << cell << ", statistic " << i;
      }
    }
  }
}

std::vector<Spec> fields() {
  std::vector<Spec> all;
  for (const Precision precision : {Precision::kFloat32, Precision::kFloat64}) {
    all.push_back({{0.01}, precision, 0, {kMark}});
    all.push_back({{0.001}, precision, -9999, {kMark}});
    all.push_back({{0.01, 0.005}, precision, -kMark, {kMark}});
    all.push_back({{0.05}, precision, kMark});
    all.push_back({{0.01}, precision, 0.5078125, {kMark}});
  }
  for (Spec& spec : all) {
    spec.options.thresholds = {-2.5, 0.1, 0.123};
    spec.options.gauges = {CodedStudy::kFirstCell + 3, CodedStudy::kFirstCell + 200,
                           CodedStudy::kFirstCell + kCells - 1};
    spec.options.longest_period = 40;
  }
  return all;
}

class BinnedField : public testing::TestWithParam<size_t> {
 protected:
  // It is counted after each of `counts` runs.
  static CodedStudy study_of(uint32_t runs, std::initializer_list<uint32_t> counts) {
    CodedStudy study(fields()[GetParam()], kCells, kSteps);
    for (uint32_t run = 0; run < runs; ++run) {
      add_run(study, run);
      if (std::ranges::count(counts, study.runs())) study.count();
    }
    return study;
  }
};
INSTANTIATE_TEST_SUITE_P(Each, BinnedField, testing::Range<size_t>(0, fields().size()));

TEST_P(BinnedField, AgreesWithSorting) {
  for (const uint32_t runs : {1u, 2u, 40u, kRuns})
    ASSERT_NO_FATAL_FAILURE(expect_as_sorting_gives(study_of(runs, {1, 3, 40, 41, 110})));
}

TEST_P(BinnedField, AnswersAlikeInAnyOrderAndWheneverItIsCounted) {
  const CodedStudy never = study_of(kRuns, {}), at_the_end = study_of(kRuns, {kRuns});
  CodedStudy backwards(never.spec, kCells, kSteps);
  for (uint32_t run = kRuns; run-- > 0;) {
    add_run(backwards, run);
    if (run % 7 == 2) backwards.count();
  }
  for (uint32_t step = 0; step < kSteps; ++step) {
    EXPECT_TRUE(at_the_end.map(step, kQuestion) == never.map(step, kQuestion));
    EXPECT_TRUE(backwards.map(step, kQuestion) == never.map(step, kQuestion));
  }
}

TEST_P(BinnedField, HasTheSameBytesOnEveryProcessor) {
  std::vector<std::pair<uint64_t, std::vector<double>>> results;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    const CodedStudy study = study_of(60, {10, 45});
    results.emplace_back(study.digest, study.map(kSteps - 1, kQuestion));
    hwy::SetSupportedTargetsForTest(0);
    EXPECT_TRUE(results.back() == results.front()) << hwy::TargetName(target);
  }
}

TEST_P(BinnedField, GivesSomeCellsAtSomeStepsAsTheWholeMapsDo) {
  const CodedStudy study = study_of(40, {25});
  MapQuestion question = kQuestion;
  question.planes = {Plane::kUpper, Plane::kEstimate};
  const std::vector<uint16_t> cells = {70, 71, 200, 600, 1023};
  Bytes out(value_bytes(study.spec.precision));
  study.summaries->map(study.history(0), 0b101, question, cells, out);
  size_t next = 1;
  for (const uint32_t step : {0, 2}) {
    const std::vector<double> whole = study.map(step, kQuestion);
    for (size_t i = 0; i < question.statistics.size(); ++i) {
      for (const Plane plane : question.planes) {
        for (const uint16_t cell : cells)
          ASSERT_EQ(study.figure(out, next++), whole[(4 * i + size_t(plane)) * kCells + cell]);
      }
    }
  }
  EXPECT_EQ(out.size(), next * value_bytes(study.spec.precision));
}

TEST_P(BinnedField, GivesEveryFewCellsAsTheWholeMapsDo) {
  const CodedStudy study = study_of(40, {25});
  MapQuestion question = kQuestion;
  question.planes = {Plane::kEstimate};
  const std::vector<double> whole = study.map(kSteps - 1, kQuestion);
  for (const uint32_t strip : {0, 1}) {
    for (const uint32_t stride : {2, 3, 8, 31}) {
      std::vector<uint16_t> cells;
      for (uint32_t cell = 1; cell < study.history(strip).strip.cells; cell += stride)
        cells.push_back(cell);
      Bytes out;
      study.summaries->map(study.history(strip), 1 << (kSteps - 1), question, cells, out);
      for (size_t i = 0, next = 0; i < question.statistics.size(); ++i) {
        for (const uint16_t cell : cells)
          ASSERT_EQ(study.figure(out, next++), whole[4 * i * kCells + strip * kStripCells + cell]);
      }
    }
  }
}

// A count takes one step at a time. A map passes over those before its own.
TEST(Summaries, AMapFollowsChangesOfEveryWidthAndSizeOfBaseAsACountDoes) {
  const auto level = [](uint32_t run, uint32_t step, uint32_t cell) {
    const auto bits = [](auto... words) {
      const std::array all{uint32_t(words)...};
      return checksum(std::as_bytes(std::span(all)));
    };
    const uint32_t block = cell / 32;
    if (bits(run, block, step) % 16 == 0) return 0.;
    double bins = 1 + bits(run, cell) % 30'000;
    for (uint32_t past = 1; past <= step; ++past) {
      const uint64_t kind = bits(run, block, past, 0);
      bins += bits(run, cell, past) % (1 << kind % 13);
      bins += std::array{0, 5, -7, 300, -300, 40'000, -40'000}[(kind >> 8) % 7];
    }
    return (bins + 0.5) / 60;
  };
  const MapQuestion question{{{Kind::kMinimum}, {Kind::kPercentile, 50}, {Kind::kMaximum}}};
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    CodedStudy study(Spec{{0.01}, Precision::kFloat64}, 2 * kStripCells, kChainSteps);
    for (uint32_t run = 0; run < 3; ++run)
      study.add_run([&](uint32_t step, uint32_t cell) { return level(run, step, cell); });
    ByStep<std::vector<double>> from_log;
    for (uint32_t step = 0; step < kChainSteps; ++step) from_log[step] = study.map(step, question);
    study.count();
    for (uint32_t step = 0; step < kChainSteps; ++step)
      EXPECT_TRUE(study.map(step, question) == from_log[step]) << hwy::TargetName(target) << step;
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST_P(BinnedField, KeepsItsGaugesAndSampleExactlyAndJudgesItselfByThem) {
  const CodedStudy study = study_of(61, {1, 21, 50});
  constexpr uint32_t kStep = 1;
  const auto kept = study.ask<std::vector<KeptSeries>>(kStep, KeptQuestion{0, UINT64_MAX});
  EXPECT_GT(kept.size(), kCells / 40);
  for (const auto& [cell, values] : kept)
    EXPECT_EQ(values, series_of(study, kStep, cell - CodedStudy::kFirstCell)) << cell;
  for (const uint64_t gauge : study.spec.options.gauges)
    EXPECT_EQ(study.ask<std::vector<KeptSeries>>(kStep, KeptQuestion{gauge, gauge + 1}).size(), 1);

  const auto accuracy = study.ask<AccuracySummary>(kStep, AccuracyQuestion{3});
  EXPECT_EQ(accuracy.series, 22 * kTileCells + kCells % kTileCells);
  EXPECT_EQ(accuracy.broken_intervals, 0);
  ASSERT_EQ(accuracy.percentiles.size(), 5);
  const std::vector<double> median = study.map(kStep, {{{Kind::kPercentile, 50}}});
  const PercentileAccuracy& of_median = accuracy.percentiles[2];
  EXPECT_EQ(of_median.measured.count, kept.size());
  double worst = 0;
  for (auto [cell, values] : kept) {
    std::ranges::sort(values);
    worst = std::max(worst,
                     std::abs(median[cell - CodedStudy::kFirstCell] - exact_quantile(values, 50)));
  }
  EXPECT_EQ(of_median.worst_in_units, worst);
  EXPECT_EQ(of_median.of_allowed.count, kept.size());
  EXPECT_LE(of_median.of_allowed.worst, 1);
  EXPECT_EQ(of_median.outside, 0);
  EXPECT_EQ(of_median.bound.count, accuracy.series);
  EXPECT_EQ(of_median.worst.step, CodedStudy::kFirstStep + kStep);
  EXPECT_EQ(of_median.bound.worst,
            median[3 * kCells + of_median.worst.cell - CodedStudy::kFirstCell]);

  const auto confidence = study.ask<std::vector<Confidence>>(
      kStep, ConfidenceQuestion{{{0, 3}, {1, 9}, {22, 40}, {50, 61}, {58, 0}}});
  size_t next = 0;
  for (auto [cell, values] : kept) {
    std::ranges::sort(values);
    if (values.front() == values.back() ||
        !kept_cells_of(study.spec).is_sampled(cell, CodedStudy::kFirstStep + kStep))
      continue;
    ASSERT_LT(next, confidence.size());
    EXPECT_EQ(confidence[next].lower, -INFINITY);
    EXPECT_EQ(confidence[next + 2].lower, values[21]);
    EXPECT_EQ(confidence[next + 2].estimate, median[cell - CodedStudy::kFirstCell]);
    EXPECT_EQ(confidence[next + 2].upper, values[39]);
    next += 5;
  }
  EXPECT_EQ(next, confidence.size());
}

TEST(Summaries, BoundTheDoublesThatWereRoundedToFloat32) {
  Spec spec{{0.001}};
  spec.options.thresholds = {0.5};
  const std::vector<double> sent = {0.5 + 1e-12,   0.5 - 1e-12, 0.25 + 1e-12,
                                    1250.0 + 5e-5, 1e-60,       -1e-60};
  CodedStudy study(spec, sent.size(), 1);
  study.add_run([&](uint32_t, uint32_t cell) { return narrow(sent[cell]); });
  const auto map =
      study.map(0, {.statistics = {{Kind::kMaximum}, {Kind::kExceedance, 0.5}}, .rounded = true});
  for (size_t cell = 0; cell < sent.size(); ++cell) {
    const auto plane = [&](size_t p) { return map[p * sent.size() + cell]; };
    EXPECT_NEAR(plane(0), sent[cell], 0.001);
    EXPECT_TRUE(plane(1) <= sent[cell] && sent[cell] <= plane(2)) << cell;
    EXPECT_EQ(plane(5), cell == 3);
    EXPECT_EQ(plane(6), cell <= 1 || cell == 3);
  }
}

TEST(Summaries, AreEmptyWhileEveryRunIsDryAndGiveNaNBeforeTheFirst) {
  CodedStudy study(fields()[1], kCells, 1);
  for (const double figure : study.map(0, kQuestion)) ASSERT_TRUE(std::isnan(figure));
  study.add_run([](uint32_t, uint32_t) { return -9999; });
  study.count();
  EXPECT_EQ(study.part_bytes + study.summary_bytes, 0);
  EXPECT_EQ(study.map(0, kQuestion)[0], -9999);
}

TEST(Summaries, CountMillionsOfRuns) {
  CodedStudy four({{0.01}}, 3, 1);
  for (int run = 0; run < 4; ++run)
    four.add_run([&](uint32_t, uint32_t cell) {
      return cell == 0 ? 1 : cell == 1 ? run : run * 1e6;
    });
  MapQuestion question{
      {{Kind::kPercentile, 50}, {Kind::kPercentile, 50.0001}, {Kind::kExceedance, 0.5}},
      {Plane::kUpper}};
  const std::vector<uint16_t> cells = {0, 1, 2};
  std::vector<Bytes> summaries;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    History history = four.history(0);
    std::vector<History::WetRun> wet;
    Padded summary;
    ByStep<Bytes> counted;
    for (const uint32_t later : {65'532, 4, 200'000, 934'464}) {
      for (uint32_t place = wet.size(); place < later; ++place)
        wet.push_back({place, four.history(0).wet[place % 4].codes});
      history.later = later, history.wet = std::span(wet).first(later);
      four.summaries->count(history, 1, counted);
      summary = Padded(counted[0]);
      history.summaries[0] = summary.view(), history.counted += later;
    }
    history.later = 0, history.wet = {};
    Bytes out;
    four.summaries->map(history, 1, question, cells, out);
    hwy::SetSupportedTargetsForTest(0);
    std::vector<double> figures;
    for (size_t i = 0; i < 9; ++i) figures.push_back(four.figure(out, i));
    EXPECT_EQ(figures, (std::vector<double>{1, 1, 1e6, 1, 2, 2e6, 1, 0.75, 0.75}));
    summaries.push_back(counted[0]);
    EXPECT_EQ(summaries.back(), summaries.front());
  }
}

TEST(Summaries, AnEstimateIsOutsideOnlyIfItMissesTheLargerOfTheTwoErrors) {
  PercentileAccuracy accuracy, merged;
  accuracy.measure_in_units(1.25, 1, {0.5, 0.125});
  accuracy.measure_in_units(-72, -64, {0.5, 0.125});
  EXPECT_EQ(accuracy.outside, 0);
  accuracy.measure_in_units(0.75, 0, {0.5, 0.125});
  merged.merge(accuracy);
  EXPECT_EQ(merged.outside, 1);
  EXPECT_EQ(merged.worst_in_units, 8);
  EXPECT_EQ(merged.of_allowed.worst, 1.5);
  EXPECT_DOUBLE_EQ(merged.of_allowed.mean(), 1);
}

TEST(Summaries, RefuseQuestionsThatMakeNoSense) {
  const auto summaries = make_summaries({{0.01}});
  for (const Question& question : std::initializer_list<Question>{
           MapQuestion{{{Kind::kPercentile, 101}}}, MapQuestion{{{Kind::kExceedance, NAN}}},
           MapQuestion{{{Kind::kMean}}}, MapQuestion{.planes = {Plane::kConfidenceLower}},
           AccuracyQuestion{0}, ConfidenceQuestion{}, ConfidenceQuestion{{5, {1, 11}}}})
    EXPECT_THROW(summaries->check(question, 10), UserError);
}

TEST(BinnedTimes, NoBoundOfATimeThatCameIsNeverAndTheChanceOfNeverIsExact) {
  constexpr double kLatest = 119, kNever = 120;
  for (const Precision precision : {Precision::kFloat32, Precision::kFloat64}) {
    for (const ErrorInUnits error : {ErrorInUnits{1, 0.2}, ErrorInUnits{30}}) {
      CodedStudy study({.error = error, .precision = precision, .dry = kNever, .greatest = kLatest},
                       40, 1);
      for (uint32_t run = 0; run < 4; ++run)
        study.add_run([&](uint32_t, uint32_t cell) { return run == 0 ? kNever : kLatest - cell; });
      const std::vector<double> map = study.map(
          0,
          {.statistics = {{Kind::kPercentile, 50}, {Kind::kExceedance, kLatest}}, .rounded = true});
      for (uint32_t cell = 0; cell < study.cells; ++cell) {
        const auto figure = [&](size_t layer) { return map[layer * study.cells + cell]; };
        EXPECT_TRUE(figure(1) <= kLatest - cell && kLatest - cell <= figure(2));
        EXPECT_LT(figure(2), kLatest + 0.001) << cell;
        for (const size_t layer : {4, 5, 6}) EXPECT_EQ(figure(layer), 0.25) << cell;
      }
    }
  }
}

}  // namespace
}  // namespace quorra::estimator::binned
