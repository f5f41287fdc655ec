// What a stated error promises beyond guarantee_test.cpp, judged against a sort.
#include <set>

#include "estimator/accuracy.h"
#include "estimator/stated/promise.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

constexpr uint32_t kCells = 2 * kAwkwardShapes * kAwkwardOrders;

EstimatorSpec stating(double error, uint32_t runs, uint32_t slots = 0) {
  EstimatorSpec spec{.planned_runs = runs};
  state_error(spec, error);
  spec.stated.slots = slots;
  return spec;
}

template <class Real>
AccuracySummary summary_of(const FoldedSlab<Real>& slab) {
  return decode<AccuracySummary>(slab.answer(AccuracyQuestion{}));
}

// Each estimate is within its error, and each interval within twice that, as the summary says too.
template <class Real>
void expect_promise_kept(const EstimatorSpec& spec, const FoldedSlab<Real>& slab,
                         const Runs<Real>& all) {
  const auto readings = slab.read(percentile_statistics(spec.percentiles));
  const int runs = slab.runs();
  for (size_t cell = 0; cell < readings.size(); ++cell) {
    auto sorted = series_of<Real>(all, cell, runs);
    std::ranges::sort(sorted);
    const auto ranked = [&](int rank) { return to_key(sorted[std::clamp(rank, 1, runs) - 1]); };
    for (size_t i = 0; i < spec.percentiles.size(); ++i) {
      SCOPED_TRACE(testing::Message()
                   << "p" << spec.percentiles[i] << " of cell " << cell << " after " << runs);
      const int target = target_rank(spec.percentiles[i], runs);
      const int ranks = allowed_ranks(spec.stated.errors[i], runs);
      const auto [estimate, lower, upper, bound] = readings[cell][i];
      ASSERT_GE(to_key(estimate), ranked(target - ranks));
      ASSERT_LE(to_key(estimate), ranked(target + ranks));
      ASSERT_GE(to_key(lower) + kNarrowed<Real>, ranked(target - 2 * ranks - 1));
      ASSERT_LE(to_key(upper) - kNarrowed<Real>, ranked(target + 2 * ranks + 1));
      ASSERT_FALSE(is_outside(bound, spec.stated.errors[i])) << bound;
    }
  }
  for (const auto& one : summary_of(slab).percentiles) EXPECT_EQ(one.outside, 0);
}

// Any run may be the last, if the others fail.
TEST(StatedError, HoldsInAnyOrderAfterEveryRun) {
  const EstimatorSpec spec = stating(3, 4000);
  const auto all = awkward_runs<float>(420, kCells, 9);
  FoldedSlab<float> slab(spec, {.cells = kCells});
  while (slab.runs() < all.size() && !HasFailure()) {
    slab.fold(all, 1);
    expect_promise_kept(spec, slab, all);
  }
}

TEST(StatedError, HoldsForAnyPercentilesAndErrors) {
  const double percentiles[] = {1e-300, 0.01, 2, 100.0 / 3, 50, 50.001, 90, 99.9, 99.99999999};
  const double errors[] = {0, 0.05, 0.7, 2, 10, 25};
  for (uint64_t seed = 0; seed < 24 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    EstimatorSpec spec{.percentiles = {},
                       .planned_runs = seed % 3 ? uint32_t(1 + random() % 600) : 20'000};
    std::ranges::sample(percentiles, std::back_inserter(spec.percentiles), 1 + random() % 4,
                        random);
    state_error(spec, 1);
    for (double& error : spec.stated.errors) error = errors[random() % std::size(errors)];
    const auto all = awkward_runs<float>(600, kCells / 2, seed);
    FoldedSlab<float> slab(spec, {.cells = kCells / 2, .step = uint32_t(seed)});
    while (slab.runs() < all.size()) {
      slab.fold(all, 1 + random() % 80);
      expect_promise_kept(spec, slab, all);
    }
  }
}

TEST(StatedError, HoldsInAnyOrderAtEachDeclaredRunCount) {
  EstimatorSpec spec = stating(3, 700);
  spec.stated.run_counts = {700, 1500};
  const auto all = awkward_runs<double>(1500, kCells, 1);
  FoldedSlab<double> slab(spec, {.cells = kCells});
  for (const uint32_t runs : spec.stated.run_counts) {
    slab.fold(all, runs - slab.runs());
    expect_promise_kept(spec, slab, all);
  }
}

TEST(StatedError, HoldsHoweverFarAStudyIsExtended) {
  const auto all = awkward_runs<double>(1500, kCells, 1);
  for (const uint32_t planned : {1, 40, 700}) {
    const EstimatorSpec spec = stating(3, planned);
    FoldedSlab<double> slab(spec, {.cells = kCells});
    for (const uint32_t runs : {41, 100, 699, 700, 875, 1500}) {
      slab.fold(all, runs - slab.runs());
      expect_promise_kept(spec, slab, all);
    }
  }
}

TEST(StatedError, AnExtensionThatNeedsMoreMemorySaysSo) {
  const Slab slab{.cells = 1024};
  for (const double error : {0, 2}) {
    const auto small = make_estimator(stating(error, 20), Precision::kFloat32);
    const auto large = make_estimator(stating(error, 2000), Precision::kFloat32);
    EXPECT_GE(small->state_bytes(slab, 2000), 0.95 * double(large->state_bytes(slab, 2000)));
  }
}

TEST(StatedError, HoldsWithFarTooFewSlots) {
  const EstimatorSpec spec = stating(6, 300, /*slots=*/4);
  const auto all = awkward_runs<float>(300, kCells, 2);
  FoldedSlab<float> slab(spec, {.cells = kCells});
  slab.fold_all(all, 50);
  expect_promise_kept(spec, slab, all);
  EXPECT_GT(summary_of(slab).overflowed_series, kCells / 2);
}

// Of the runs that have been launched, the one that finishes is always the least, or the greatest.
Runs<float> worst_order_within(uint32_t window, uint32_t runs) {
  std::mt19937_64 random(3);
  Runs<float> all(runs, std::vector<float>(kCells));
  for (size_t cell = 0; cell < kCells; ++cell) {
    std::multiset<float> running;
    for (uint32_t launched = 0, finished = 0; finished < runs; ++finished) {
      for (; launched < runs && running.size() < window; ++launched)
        running.insert(awkward_value<float>(cell % kAwkwardShapes, random));
      all[finished][cell] = running.extract(cell % 2 ? running.begin() : --running.end()).value();
    }
  }
  return all;
}

TEST(StatedError, HoldsWhicheverRunsAreSlow) {
  const EstimatorSpec spec = stating(2, 2000);
  const auto all = worst_order_within(200, 2000);
  FoldedSlab<float> slab(spec, {.cells = kCells});
  slab.fold_all(all, 500);
  expect_promise_kept(spec, slab, all);
}

// The values from one rank to another come after all the others, each part in random order.
Runs<float> with_late(uint32_t first, uint32_t end, uint32_t runs) {
  std::mt19937_64 random(5);
  std::lognormal_distribution<float> draw;
  Runs<float> all(runs, std::vector<float>(kCells));
  for (size_t cell = 0; cell < kCells; ++cell) {
    std::vector<float> values(runs);
    std::ranges::generate(values, [&] { return draw(random); });
    std::ranges::sort(values);
    const auto late = std::rotate(values.begin() + first, values.begin() + end, values.end());
    std::shuffle(values.begin(), late, random), std::shuffle(late, values.end(), random);
    for (size_t run = 0; run < runs; ++run) all[run][cell] = values[run];
  }
  return all;
}

TEST(StatedError, HoldsWithinThePlannedOverflowWhicheverRunsFailOrAreRetried) {
  constexpr uint32_t kRuns = 4000;
  EstimatorSpec one_tail{.percentiles = {95}, .planned_runs = kRuns};
  state_error(one_tail, 2);
  const std::pair<uint32_t, uint32_t> failures[] = {
      {0, 0}, {0, 40}, {0, 2000}, {3600, kRuns}, {2600, kRuns}, {1900, 2100}, {1300, 2700}};
  for (const EstimatorSpec& spec : {stating(2, kRuns), one_tail}) {
    const stated::Promise promise(spec);
    const size_t planned = promise.peak_bytes(4, kRuns) + promise.retry_bytes(4, kRuns);
    for (const auto& [first, end] : failures) {
      SCOPED_TRACE(testing::Message() << "ranks " << first << " to " << end << " fail");
      const auto all = with_late(first, end, kRuns);
      FoldedSlab<float> slab(spec, {.cells = kCells});
      for (const uint32_t runs : {kRuns - (end - first), kRuns}) {
        while (slab.runs() < runs) {
          slab.fold(all, 10);
          ASSERT_LE(slab.state().size(), kCells * planned) << slab.runs();
        }
        expect_promise_kept(spec, slab, all);
      }
    }
  }
}

// A tenth of the values come first. The rest follow in order, each up to `blur` ranks early.
Runs<float> sweep_after_pilot(uint32_t runs, uint32_t blur) {
  std::mt19937_64 random(6);
  Runs<float> all(runs, std::vector<float>(kTileCells));
  for (size_t cell = 0; cell < kTileCells; ++cell) {
    std::vector<std::pair<uint32_t, float>> turns;
    for (uint32_t rank = 0; rank < runs; ++rank)
      turns.emplace_back(random() % 10 ? runs + rank - random() % blur : random() % 1000, rank);
    std::ranges::sort(turns);
    for (size_t run = 0; run < runs; ++run) all[run][cell] = turns[run].second;
  }
  return all;
}

// The peak, as a share of what the plan allows.
double share_of_plan(double percentile, const Runs<float>& all) {
  EstimatorSpec spec{.percentiles = {percentile}, .planned_runs = uint32_t(all.size())};
  state_error(spec, 2);
  FoldedSlab<float> slab(spec, {.cells = kTileCells});
  size_t peak = 0;
  while (slab.runs() < all.size()) slab.fold(all, 20), peak = std::max(peak, slab.state().size());
  expect_promise_kept(spec, slab, all);
  const stated::Promise promise(spec);
  const size_t planned = promise.peak_bytes(4, slab.runs()) + promise.retry_bytes(4, slab.runs());
  return double(peak) / double(kTileCells * planned);
}

// As when a study is extended along a sorted table.
TEST(StatedError, ASortedSweepAfterAPilotStaysWithinThePlan) {
  double share = 0;
  for (const double percentile : {50, 95}) {
    for (const uint32_t runs : {4000, 30'000})
      share = std::max(share, share_of_plan(percentile, sweep_after_pilot(runs, 1)));
  }
  ASSERT_LE(share, 1.7);
  ASSERT_GT(share, 1) << "it is mended: remove the known issue";
  GTEST_SKIP() << "Known issue: some orders take more room than is planned";
}

TEST(StatedError, ASortedSweepTakesNoMoreOfThePlanInALongerStudy) {
  EXPECT_LE(share_of_plan(50, sweep_after_pilot(30'000, 1)),
            share_of_plan(50, sweep_after_pilot(4000, 1)));
}

TEST(StatedError, ABlurredSweepAfterAPilotStaysWithinThePlan) {
  const double share = share_of_plan(50, sweep_after_pilot(30'000, 600));
  ASSERT_LE(share, 3);
  ASSERT_GT(share, 1) << "it is mended: remove the known issue";
  GTEST_SKIP() << "Known issue: some orders take more room than is planned";
}

// Only a bug can make one miss, so this reads a state by a stricter error than it was made with.
TEST(StatedError, EachCellThatMissesItSaysSo) {
  const Slab where{.first_cell = 160, .cells = kCells, .step = 5};
  EstimatorSpec lax = stating(2, 2000, 20);
  for (double& error : lax.stated.errors) error *= 4;
  FoldedSlab<float> made(lax, where), slab(stating(2, 2000, 20), where);
  made.fold_all(awkward_runs<float>(2000, kCells, 4), 2000);
  slab.load(made.runs(), made.state());
  const auto readings = slab.read(percentile_statistics({50}));
  const PercentileAccuracy median = summary_of(slab).percentiles[2];
  const auto misses = [](const auto& reading) { return reading[0][3] > 0.0201; };
  EXPECT_GT(median.outside, 0);
  EXPECT_EQ(median.outside, std::ranges::count_if(readings, misses));
  EXPECT_EQ(median.worst.step, 5);
  EXPECT_EQ(readings[median.worst.cell - 160][0][3], median.bound.worst);
}

TEST(StatedError, AnErrorOfUnderOneRunIsNoneAndSmallStudiesKeepEveryValue) {
  EstimatorSpec tails = stating(4, 400);
  tails.stated.errors = {0.2, 2, 4, 2, 0.1};
  const EstimatorSpec small = stating(1, 60);
  EstimatorSpec exact_tail = stating(4, 1000);
  exact_tail.stated.errors[0] = 0;
  EstimatorSpec exact_top = stating(4, 1000);
  exact_top.stated.errors = {0.05, 2, 4, 2, 0};
  EXPECT_FALSE(keeps_every_value(tails));
  EXPECT_FALSE(keeps_every_value(exact_tail));
  EXPECT_TRUE(keeps_every_value(small));
  for (const EstimatorSpec& spec : {tails, exact_tail, exact_top, small}) {
    const auto all = awkward_runs<double>(spec.planned_runs, kCells, 5);
    FoldedSlab<double> slab(spec, {.cells = kCells});
    slab.fold_all(all, 9);
    expect_promise_kept(spec, slab, all);
    const auto summary = summary_of(slab);
    EXPECT_EQ(summary.percentiles[0].bound.worst, 0);
    EXPECT_EQ(summary.percentiles[2].bound.worst == 0, keeps_every_value(spec));
  }
}

TEST(StatedError, ListedThresholdsAreCountedExactly) {
  EstimatorSpec spec = stating(4, 900);
  spec.thresholds = {-1e300, -2.5, 0, 0.25, 3, 3.7, 21};
  std::vector<Statistic> statistics;
  for (const double threshold : spec.thresholds)
    statistics.push_back({Statistic::Kind::kExceedance, threshold});
  const auto all = awkward_runs<double>(1200, kCells, 6);
  FoldedSlab<double> slab(spec, {.cells = kCells});
  while (slab.runs() < all.size()) {
    slab.fold(all, 1 + slab.runs() / 3);
    const auto readings = slab.read(statistics);
    for (size_t cell = 0; cell < kCells; ++cell) {
      const auto values = series_of<double>(all, cell, slab.runs());
      for (size_t i = 0; i < statistics.size(); ++i) {
        const auto above = [&](double value) { return value > spec.thresholds[i]; };
        const auto [estimate, lower, upper, bound] = readings[cell][i];
        ASSERT_EQ(estimate, double(std::ranges::count_if(values, above)) / values.size())
            << cell << " " << i;
        ASSERT_LT(upper - lower, 1e-12) << cell << " " << i;
      }
    }
  }
}

TEST(StatedError, LockgateFitsIn480BytesAndDryCellsInNextToNothing) {
  EXPECT_EQ(stated::Promise(stating(2, 4000)).slots(), 60);
  FoldedSlab<float> slab(stating(2, 4000), {.cells = 2048});
  slab.fold_all(Runs<float>(200, std::vector<float>(2048)), 20);
  EXPECT_LT(slab.state().size(), 2048 * 11);
  EXPECT_LT(slab.code_bytes(), 2048 * 200 / 40);
}

TEST(StatedError, ASlabWithNoCellsHasNothingToDoAtItsRounds) {
  // Thinning a million values at each of these rounds would take days.
  const auto estimator = make_estimator(stating(2, 1'000'000), Precision::kFloat32);
  const std::vector<const std::byte*> rows(1'000'000, bytes_of("").data());
  EXPECT_EQ(state_of(*estimator, {.cells = 0}, rows).runs(), rows.size());
}

// Runs by their numbers, of which the first `count` are folded.
class Queue final : public RunSource {
 public:
  Queue(const Runs<float>& all, std::vector<size_t> runs, size_t count)
      : all_(all), runs_(std::move(runs)), count_(count) {}

  size_t folded() const override { return count_; }
  size_t size() const override { return runs_.size(); }
  uint64_t id(size_t run) const override { return runs_[run]; }
  const std::byte* values(size_t run, Bytes&) const override {
    return reinterpret_cast<const std::byte*>(all_[runs_[run]].data());
  }

 private:
  const Runs<float>& all_;
  std::vector<size_t> runs_;
  size_t count_;
};

// Gaps fill all the time here, and the runs that were classified first are seldom those that fill
// them.
TEST(StatedError, RecordsDoNotDependOnWhatWasClassifiedAheadOrUndone) {
  constexpr uint32_t kRuns = 900;
  const auto all = awkward_runs<float>(size_t{2} * kRuns, size_t{5} * kCells, 7);
  const Slab slab{.cells = 5 * kCells, .step = 2};
  for (const uint32_t slots : {0, 9}) {
    const auto estimator = make_estimator(stating(3, kRuns, slots), Precision::kFloat32);
    std::mt19937_64 random(8);
    std::vector<size_t> staged;
    SlabState state, plain;
    Foresight foresight;
    for (size_t next = 0; state.runs() < kRuns;) {
      while (staged.size() < 20) staged.push_back(next++ % all.size());
      std::ranges::shuffle(staged, random);
      const size_t count = std::min<size_t>(1 + random() % 3, kRuns - state.runs());
      Bytes codes, expected;
      const SlabState after =
          estimator->fold(slab, state, Queue(all, staged, count), foresight, codes);
      Foresight none;
      const Queue alone(all, {staged.begin(), staged.begin() + count}, count);
      const SlabState plain_after = estimator->fold(slab, plain, alone, none, expected);
      ASSERT_TRUE(codes == expected) << "after run " << state.runs();
      const int fate = random() % 8;  // 0: the proposal fails; 1: so does its first run
      if (fate > 1) state = after, plain = estimator->settle(slab, plain_after);
      staged.erase(staged.begin(), staged.begin() + (fate > 1 ? count : fate));
    }
  }
}

}  // namespace
}  // namespace quorra::estimator
