// Studies that nobody would run: values chosen by their bits, and the ends of every setting.
#include <hwy/targets.h>

#include <set>

#include "estimator/stated/definition.h"
#include "unit/estimator/packed/packed_slab.h"

namespace quorra::estimator::packed {
namespace {

template <class Real>
class HostileStudy {
 public:
  explicit HostileStudy(uint64_t seed) : random_(seed) {}

  template <class T>
  T one_of(std::initializer_list<T> choices) {
    return choices.begin()[below(choices.size())];
  }
  uint64_t below(uint64_t end) { return random_() % end; }

  EstimatorSpec spec() {
    std::set<double> percentiles;
    const bool mirrored = below(2);
    for (size_t left = 1 + below(4); left > 0; --left) {
      const double p = one_of(
          {1e-300, 1e-7, 0.01, 0.1, 1., 100. / 3, 49.999999, 50., 50.001, 97.5, 99.9, 99.99999999});
      percentiles.insert(p);
      if (mirrored && 100 - p < 100) percentiles.insert(100 - p);
    }
    EstimatorSpec spec = spec_of(one_of({0., 1e-9, 0.3, 1., 2., 7., 25., 25.}),
                                 one_of({1, 2, 50, 64, 65, 66, 300, 12'000, 12'001, 1 << 22}),
                                 {percentiles.begin(), percentiles.end()});
    if (below(2)) {
      for (double& error : spec.stated.errors) error = one_of({0., 1e-300, 0.05, 3., 25., 25.});
    } else if (below(2)) {
      std::ranges::fill(spec.stated.errors, one_of({4., 25.}));
    }
    for (size_t left = below(3); left > 0; --left)
      spec.stated.run_counts.push_back(spec.stated.run_counts.back() + one_of({1, 2, 17, 100}));
    if (below(4) == 0) spec.stated.slots = one_of({3, 5, 40});
    std::set<double> thresholds;
    for (size_t left = one_of({0, 0, 1, 16}); left > 0; --left)
      thresholds.insert(below(8) ? to_value<Real>(near(landmark(), 2)) : one_of({1e-320, -1e308}));
    spec.thresholds = {thresholds.begin(), thresholds.end()};
    return spec;
  }

  Runs<Real> runs(size_t count, size_t cells) {
    Runs<Real> all(count, std::vector<Real>(cells));
    for (size_t cell = 0; cell < cells; ++cell) {
      for (size_t run = 0; run < count;) {
        for (const Real value :
             stretch(1 + below(below(2) ? count - run : std::min<size_t>(count - run, 20))))
          all[run++][cell] = value == 0 && below(2) ? -value : value;
      }
    }
    return all;
  }

 private:
  using Key = KeyOf<Real>;
  static constexpr Key kLargest = kLargestKey<Real>;
  static constexpr int kBits = 8 * sizeof(Key);

  Key landmark() {
    const Key key = one_of<Key>({0, 0, kLargest, to_key(std::numeric_limits<Real>::min()),
                                 to_key<Real>(1), to_key<Real>(2)});
    return below(2) ? key : -key;
  }
  Key near(Key key, int bits) {
    const __int128 moved = __int128{key} + (int64_t(random_()) >> (63 - bits));
    return std::clamp<__int128>(moved, -kLargest, kLargest);
  }

  // Values of one kind, in one order.
  std::vector<Real> stretch(size_t count) {
    const Key centre = below(3) ? landmark() : near(0, kBits - 1);
    const int kind = below(6), bits = below(kBits);
    std::vector<Real> values;
    for (size_t i = 0; i < count; ++i) {
      const Key choices[] = {
          centre,
          near(centre, bits),
          near(centre, below(kBits)),                                        // at every scale
          near(near(0, kBits - 1) >> (kBits - 5) << (kBits - 5), bits / 4),  // a comb
          below(50) ? centre : near(centre, bits),
          near(landmark(), 1)};
      values.push_back(to_value<Real>(choices[kind]));
    }
    reorder(values, below(kAwkwardOrders), random_);
    if (below(4) == 0) std::ranges::reverse(values);
    return values;
  }

  std::mt19937_64 random_;
};

int repetition() {
  return GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 0;
}

template <class Real>
class PackedHostile : public testing::Test {
 protected:
  ~PackedHostile() override { hwy::SetSupportedTargetsForTest(0); }
};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(PackedHostile, Reals);

// The maps have the definition's bits, and the thresholds' counts are exact.
template <class Real>
void expect_the_definition(const PackedSlab<Real>& folded, const Runs<Real>& all) {
  std::vector<Statistic> statistics;
  for (const double x : folded.spec.thresholds)
    statistics.push_back({Statistic::Kind::kExceedance, x});
  for (const double x : {-1e-42, 1.5}) statistics.push_back({Statistic::Kind::kExceedance, x});
  for (const double p : {0., 42., 100., folded.spec.percentiles[0]})
    statistics.push_back({Statistic::Kind::kPercentile, p});
  const uint32_t runs = folded.state.runs(), cells = folded.slab.cells;
  std::vector<StatisticPlan<Real>> plans;
  for (const Statistic& statistic : statistics) plans.emplace_back(statistic, runs);
  const stated::Definition<Real> definition(folded.spec);
  const std::vector<Real> maps = folded.maps(statistics);
  for (size_t cell = 0; cell < cells; ++cell) {
    const auto values = series_of<Real>(all, cell, runs);
    const auto expected = definition.read(folded.slab.step, values, plans);
    for (size_t i = 0; i < plans.size(); ++i) {
      for (size_t plane = 0; plane < kPlanes; ++plane)
        ASSERT_EQ(maps[(i * kPlanes + plane) * cells + cell], expected[i][plane])
            << cell << " " << i << " " << plane;
      if (i >= folded.spec.thresholds.size()) continue;
      const auto above = [&](Real value) { return to_key(value) > plans[i].threshold; };
      ASSERT_EQ(std::lround(expected[i][0] * runs), std::ranges::count_if(values, above)) << cell;
    }
  }
}

// One copy takes long epochs on the best instruction set. The other, on any, foresees runs that
// fail, has epochs undone, and is restarted. --gtest_repeat with --gtest_shuffle tries other
// studies.
TYPED_TEST(PackedHostile, TwoCopiesKeepThePromiseAndTheSameBits) {
  const int first = repetition();
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (int seed = 100 * first; seed < 100 * first + 100 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    HostileStudy<TypeParam> study(seed);
    const EstimatorSpec spec = study.spec();
    const uint32_t cells = study.one_of({1, 15, 17, 33, 33, 270});
    const Runs<TypeParam> all = study.runs(1 + study.below(cells > 100 ? 200 : 700), cells);
    hwy::SetSupportedTargetsForTest(0);
    PackedSlab<TypeParam> calm(spec, {0, cells, uint32_t(study.below(16))});
    hwy::SetSupportedTargetsForTest(targets[study.below(targets.size())]);
    PackedSlab<TypeParam> harried(spec, calm.slab);
    Judge<TypeParam> judge(all);
    while (calm.state.runs() < all.size()) {
      const Bytes records = calm.fold(all, 1 + study.below(study.one_of({3, 90})));
      ASSERT_TRUE(judge.answers_hold(calm));
      ASSERT_TRUE(judge.markers_hold(calm));
      Bytes own;
      while (harried.state.runs() < calm.state.runs()) {
        const uint64_t next = harried.state.runs();
        Offer<TypeParam> offer(all);
        offer.folding = 1 + study.below(std::min<size_t>(calm.state.runs() - next, 3));
        for (uint64_t run = next; run < next + offer.folding + study.below(40); ++run) {
          if (run >= next + offer.folding && run % 3 == 0)
            offer.runs.push_back(all.size() + run);  // its values are the next run's, but it fails
          offer.runs.push_back(run);
        }
        const SlabState before = harried.state;
        const Bytes more = harried.fold(offer);
        if (study.below(20) == 0) {
          harried.state = before;
        } else {
          own.insert(own.end(), more.begin(), more.end());
        }
      }
      ASSERT_TRUE(own == records) << calm.state.runs();
      ASSERT_TRUE(harried.saved() == calm.saved()) << calm.state.runs();
      if (study.below(4) > 0) continue;
      harried.state = harried.estimator->load(calm.slab, calm.state.runs(), calm.saved());
      harried.foresight = {};
    }
    expect_the_definition(harried, all);
  }
}

// The manifest is drawn from up to 48 runs that wait, so whole passes contend for a gap in any
// order. The studies go through make_estimator(), as a rank's do, and may be bundles with moments.
TYPED_TEST(PackedHostile, RunsThatCountInAnyOrderGiveTheBitsOfTheirManifest) {
  const int first = repetition();
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (int seed = 30 * first; seed < 30 * first + 30 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    HostileStudy<TypeParam> study(seed);
    EstimatorSpec spec = study.spec();
    spec.moments = study.below(4) == 0;
    const std::vector<uint32_t> steps(study.one_of({1, 1, 3, 18}), study.below(16));
    const Slab layer{0, study.one_of({1u, 5u, 16u, 19u}), steps[0]};
    const Slab slab = steps.size() > 1 ? layer.layered(steps) : layer;
    Runs<TypeParam> all = study.runs(1 + study.below(600), slab.cells), manifest;
    for (auto& run : all) {
      for (size_t i = 1; i < steps.size(); ++i)
        std::fill(&run[slab.start_of(i - 1) + layer.cells], &run[slab.start_of(i)], 0);
    }
    const auto copy = [&] {
      hwy::SetSupportedTargetsForTest(targets[study.below(targets.size())]);
      PackedSlab<TypeParam> made(spec, slab);
      made.estimator = make_estimator(spec, kPrecision<TypeParam>);
      return made;
    };
    PackedSlab<TypeParam> harried = copy(), calm = copy(), replayed = copy();
    Offer<TypeParam> offer(all), alone(all);
    offer.folding = alone.folding = 1;
    std::vector<CodedBatch> log;
    const size_t window = study.one_of({2, 9, 32, 48});
    for (uint64_t next = 0; manifest.size() < all.size();) {
      while (offer.runs.size() < window) offer.runs.push_back(next++);
      std::swap(offer.runs[0], offer.runs[study.below(window)]);
      if (study.below(8) > 0) {
        manifest.push_back(all[offer.runs[0] % all.size()]);
        const Bytes record = harried.fold(offer);
        alone.runs = {offer.runs[0]};
        ASSERT_TRUE(record == calm.fold(alone)) << manifest.size();
        log.push_back({1, Buffer::copy_of(record)});
      }
      offer.runs.erase(offer.runs.begin());
      if (study.below(30) == 0) harried.state = harried.estimator->settle(slab, harried.state);
      if (study.below(40) > 0) continue;
      const Estimator& own = *replayed.estimator;
      replayed.state = own.replay(slab, own.load(slab, replayed.state.runs(), replayed.saved()),
                                  std::exchange(log, {}));
      ASSERT_TRUE(replayed.saved() == harried.saved()) << manifest.size();
      if (manifest.empty()) continue;
      const auto statistics = percentile_statistics(spec.percentiles);
      ASSERT_EQ(replayed.maps(statistics), harried.maps(statistics)) << manifest.size();
      ASSERT_TRUE(steps.size() > 1 || Judge<TypeParam>(manifest).answers_hold(harried));
      ASSERT_TRUE(spec.moments || Judge<TypeParam>(manifest).markers_hold(harried));
    }
  }
}

// To the last run that 16-bit counts take, and past what 16 bits could count.
TYPED_TEST(PackedHostile, LongStudiesKeepThePromiseAndTheSameBits) {
  const int first = repetition();
  const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  for (int seed = 4 * first; seed < 4 * first + 4 && !this->HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    HostileStudy<TypeParam> study(seed);
    EstimatorSpec spec;
    const uint32_t runs = seed % 4 ? 16'383 : 140'000;
    do {
      spec = study.spec();
      spec.stated.slots = 0;
      spec.stated.run_counts = {spec.planned_runs = seed % 4 ? 12'000 : 12'001};
    } while (stated::Promise(spec).slots() > 400);
    const Runs<TypeParam> all = study.runs(runs, 9);
    hwy::SetSupportedTargetsForTest(0);
    PackedSlab<TypeParam> best(spec, {0, 9, uint32_t(study.below(16))});
    hwy::SetSupportedTargetsForTest(targets[study.below(targets.size())]);
    PackedSlab<TypeParam> other(spec, best.slab);
    Judge<TypeParam> judge(all);
    while (best.state.runs() < runs) {
      const size_t more = 1 + study.below(runs / 20);
      ASSERT_TRUE(best.fold(all, more) == other.fold(all, more)) << best.state.runs();
      ASSERT_TRUE(best.saved() == other.saved()) << best.state.runs();
      ASSERT_TRUE(judge.answers_hold(other));
      ASSERT_TRUE(judge.markers_hold(best));
      other.state = other.estimator->load(best.slab, best.state.runs(), best.saved());
      other.foresight = {};
    }
    expect_the_definition(other, all);
  }
}

// Only so many values lie beyond a tail's percentile, however far the study is extended.
TEST(PackedSize, AnExactTailDoesNotKeepEveryValue) {
  constexpr uint32_t kRuns = 3000, kCells = 32;
  const Runs<float> all = awkward_runs<float>(kRuns, kCells, 1);
  for (const double top : {0., 0.02}) {
    EstimatorSpec spec = spec_of(2, kRuns, {0.1, 50, 99.9});
    spec.stated.errors = {0, 2, top};
    PackedSlab<float> folded(spec, {0, kCells, 0});
    Judge<float> judge(all);
    while (folded.state.runs() < kRuns) {
      folded.fold(all, 7);
      ASSERT_TRUE(judge.answers_hold(folded));
      ASSERT_TRUE(judge.markers_hold(folded));
    }
    EXPECT_LT(folded.bytes(), kCells * stated::Promise(spec).slots() * 8);
  }
}

}  // namespace
}  // namespace quorra::estimator::packed
