// A state and its log are functions of the manifest alone: not of the processor, the epochs, what
// was foreseen, or when it was settled.
#include <hwy/targets.h>

#include "estimator/packed/series-inl.h"
#include "estimator/stated/series.h"
#include "unit/estimator/packed/packed_slab.h"

namespace quorra::estimator::packed {
namespace {

template <class Real>
class PackedBits : public testing::Test {
 protected:
  // Three groups, with a ragged last tile.
  static constexpr Slab kSlab{.first_cell = 160, .cells = 555, .step = 3};

  PackedBits() { spec.thresholds = {0, 0.7}; }
  ~PackedBits() override { hwy::SetSupportedTargetsForTest(0); }

  EstimatorSpec spec = spec_of(2, 700);
  const Runs<Real> all = patchy_runs<Real>(800, kSlab.cells, 1);
  const std::vector<Statistic> statistics = {
      {Statistic::Kind::kPercentile, 1},  {Statistic::Kind::kPercentile, 30},
      {Statistic::Kind::kPercentile, 50}, {Statistic::Kind::kPercentile, 99.5},
      {Statistic::Kind::kMinimum},        {Statistic::Kind::kMaximum},
      {Statistic::Kind::kExceedance, 0},  {Statistic::Kind::kExceedance, 0.4}};
};
using Reals = testing::Types<float, double>;
TYPED_TEST_SUITE(PackedBits, Reals);

void append(Bytes& to, const auto& more) {
  const ByteView bytes = std::as_bytes(std::span(more));
  to.insert(to.end(), bytes.begin(), bytes.end());
}

TYPED_TEST(PackedBits, TilesHoldTheMarkersOfTheDefinition) {
  using Definition = HWY_NAMESPACE::Series<TypeParam>;
  for (const EstimatorSpec& own :
       {this->spec, spec_of(0.5, 800, {20, 90}), spec_of(10, 800), spec_of(8, 20'000)}) {
    const Model model(own);
    const auto thresholds = stated::threshold_keys<TypeParam>(own);
    std::vector cells(this->kSlab.cells, Definition(model, thresholds, this->kSlab.step));
    PackedSlab<TypeParam> folded(own, this->kSlab);
    for (size_t run = 0; run < this->all.size();) {
      folded.fold(this->all, 23, 5);
      for (; run < folded.state.runs(); ++run) {
        for (size_t cell = 0; cell < cells.size(); ++cell)
          cells[cell].add(to_key(this->all[run][cell]));
      }
      for (size_t cell = 0; const PlainSeries& found : folded.markers()) {
        PlainSeries expected;
        for (const auto [key, up_to, below] : cells[cell++].admitted())
          expected.push_back({key, up_to, below});
        ASSERT_TRUE(found == expected) << "cell " << cell - 1 << " after " << run << " runs";
      }
    }
  }
}

TYPED_TEST(PackedBits, EveryInstructionSetGivesTheSameStatesRecordsAndMaps) {
  Bytes first;
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    PackedSlab<TypeParam> folded(this->spec, this->kSlab);
    Bytes history;
    while (folded.state.runs() < this->all.size()) {
      append(history, folded.fold(this->all, 29));
      append(history, folded.saved()), append(history, folded.maps(this->statistics));
    }
    if (first.empty()) first = history;
    EXPECT_TRUE(history == first) << hwy::TargetName(target);
  }
}

// Runs are foreseen in the wrong order, some never count, some come unforeseen, and some epochs are
// undone.
TYPED_TEST(PackedBits, EpochsOfOneRunGiveTheSameWhateverWasForeseen) {
  PackedSlab<TypeParam> plain(this->spec, this->kSlab), folded(this->spec, this->kSlab);
  std::mt19937_64 random(2);
  for (uint64_t run = 0; run < this->all.size(); ++run) {
    Offer<TypeParam> offer(this->all);
    for (uint64_t later = run; later < run + 24; ++later) {
      if (later == run || random() % 30 != 0) offer.runs.push_back(later);
      if (later % 9 == 0) offer.runs.push_back(1'000'003 * (later + 1));
    }
    offer.folding = 1;
    if (random() % 20 == 0) {
      const SlabState before = folded.state;
      Offer<TypeParam> other = offer;
      std::swap(other.runs[0], other.runs[1]);
      folded.fold(other), folded.state = before;
    }
    std::shuffle(offer.runs.begin() + 1, offer.runs.begin() + 8, random);
    ASSERT_TRUE(folded.fold(offer) == plain.fold(this->all, 1)) << run;
    if (random() % 10 == 0) folded.state = folded.estimator->settle(folded.slab, folded.state);
    if (run % 25 != 0) continue;
    ASSERT_TRUE(folded.saved() == plain.saved()) << run;
    ASSERT_EQ(folded.maps(this->statistics), plain.maps(this->statistics)) << run;
  }
}

TYPED_TEST(PackedBits, ACheckpointAtAnyCountAndTheLogGiveTheSameState) {
  PackedSlab<TypeParam> folded(this->spec, this->kSlab), replayed(this->spec, this->kSlab);
  for (size_t epochs = 1; folded.state.runs() < this->all.size(); ++epochs) {
    std::vector<CodedBatch> log;
    while (log.size() < epochs && folded.state.runs() < this->all.size())
      log.push_back({1, Buffer::copy_of(folded.fold(this->all, 1, 20))});
    const Estimator& estimator = *replayed.estimator;
    replayed.state = estimator.replay(
        this->kSlab, estimator.load(this->kSlab, replayed.state.runs(), replayed.saved()), log);
    ASSERT_TRUE(replayed.saved() == folded.saved()) << folded.state.runs();
  }
}

TYPED_TEST(PackedBits, NoAnswerDependsOnTheSlabsEdgesOrOnTheCellsAsked) {
  constexpr size_t kCut = 48;
  Runs<TypeParam> rest = this->all;
  for (auto& run : rest) run.erase(run.begin(), run.begin() + kCut);
  const Slab slab = this->kSlab;
  PackedSlab<TypeParam> whole(this->spec, slab);
  PackedSlab<TypeParam> part(this->spec,
                             {slab.first_cell + kCut, uint32_t(slab.cells - kCut), slab.step});
  whole.fold(this->all, 555), part.fold(rest, 555);
  const std::vector<TypeParam> maps = whole.maps(this->statistics);
  for (const uint32_t stride : {1, 3, 8, 300}) {
    std::vector<TypeParam> expected;
    for (size_t map = 0; map < maps.size(); map += slab.cells) {
      for (size_t cell = kCut + 5; cell < slab.cells; cell += stride)
        expected.push_back(maps[map + cell]);
    }
    EXPECT_EQ(part.maps(this->statistics, 5, stride), expected) << stride;
  }
}

// A reader remembers the last tile and the last constant that it read among sleepers.
TYPED_TEST(PackedBits, QuestionsThatAreAskedTogetherGetTheirOwnAnswers) {
  PackedSlab<TypeParam> folded(this->spec, this->kSlab);
  folded.fold(this->all, 555);
  std::vector<Question> questions;
  for (uint64_t cell = folded.slab.first_cell; cell < folded.slab.first_cell + 550; cell += 16) {
    for (const Statistic& statistic : this->statistics)
      questions.emplace_back(MapQuestion{{statistic}, {Plane::kEstimate}, cell, cell + 3});
  }
  Bytes together, apart;
  folded.estimator->answer(folded.slab, folded.state, questions, together);
  for (const Question& one : questions)
    folded.estimator->answer(folded.slab, folded.state, {&one, 1}, apart);
  EXPECT_TRUE(together == apart);
}

// What it accepts must be safe to read and to fold.
TYPED_TEST(PackedBits, DamagedCheckpointsAreRefusedOrHarmless) {
  std::mt19937_64 random(3);
  for (const uint32_t runs : {9, 300}) {
    PackedSlab<TypeParam> folded(this->spec, this->kSlab);
    folded.fold(this->all, runs);
    const Bytes saved = folded.saved();
    int refused = 0;
    for (int trial = 0; trial < 400; ++trial) {
      Bytes damaged = saved;
      damaged[random() % (trial % 4 ? saved.size() : 400)] ^= std::byte(1 << random() % 8);
      try {
        folded.state = folded.estimator->load(folded.slab, runs, damaged);
      } catch (const CorruptData&) {
        ++refused;
        continue;
      }
      folded.foresight = {};
      folded.maps(this->statistics), folded.fold(this->all, 70);
    }
    EXPECT_GT(refused, 0);
  }
}

TYPED_TEST(PackedBits, AReplayNamesTheRecordThatIsDamaged) {
  PackedSlab<TypeParam> folded(this->spec, this->kSlab);
  folded.fold(this->all, 300);
  const SlabState start = folded.estimator->settle(folded.slab, folded.state);
  std::vector<CodedBatch> log;
  while (log.size() < 30) log.push_back({1, Buffer::copy_of(folded.fold(this->all, 1, 20))});
  const size_t first_code = sizeof(uint32_t) + start.settled().kept.size() / start.runs();
  for (size_t bad = 0; bad < log.size(); ++bad) {
    std::vector<CodedBatch> damaged = log;
    damaged[bad].codes = Buffer::copy_of(log[bad].codes.view());
    std::byte& code = damaged[bad].codes.data()[first_code];
    code = code == std::byte{0} ? std::byte{1} : std::byte{0};
    try {
      folded.estimator->replay(folded.slab, start, damaged);
      ADD_FAILURE() << bad;
    } catch (const CorruptBatch& error) {
      EXPECT_EQ(error.index, bad);
    }
  }
}

// Codes then take two bytes, and then four.
TEST(PackedBits, ASeriesMayHaveAnyNumberOfMarkers) {
  Runs<float> all(33'000, std::vector<float>(1));
  for (size_t run = 0; run < all.size(); ++run) all[run][0] = float(run % 32'900 * 7919 % 32'900);
  PackedSlab<float> folded(spec_of(0, all.size()), {0, 1, 0});
  PlainSeries exact;
  for (size_t run = 0; run < 32'800; ++run) exact.push_back({to_key(all[run][0])});
  std::ranges::sort(exact, {}, &PlainMarker::key);
  for (int64_t rank = 0; PlainMarker & marker : exact) marker.below = rank, marker.up_to = ++rank;
  folded.state = SlabState(
      packed::make_sketch<float>(folded.spec)->adopt(folded.slab, exact.size(), [&](size_t) {
        return exact;
      }));
  folded.fold(all, all.size());
  EXPECT_TRUE(Judge<float>(all).markers_hold(folded));
}

// Markers may be adopted at any count, even early in a long warm-up.
TEST(PackedBits, NoGapHasAmpleRoomInABlockThatIsLongerThanThat) {
  EstimatorSpec spec = spec_of(45, 1000, {50});
  for (int i = 0; i < 200; ++i) spec.thresholds.push_back(i);
  const Model model(spec);
  ASSERT_GT(model.block_end(0, 40), 40 + tuning::kLongestBlock);
  for (uint32_t start = 2; start < 1000; ++start) {
    const HWY_NAMESPACE::Limits<uint32_t> limits(model.moment(start + 1));
    EXPECT_TRUE(limits.room(1, 0, start) < HWY_NAMESPACE::kAmple ||
                model.block_end(0, start) <= start + tuning::kLongestBlock)
        << start;
  }
}

// With one cell in `period` wet. Returns the bytes of the state, and of a run's record.
std::pair<double, double> bytes_for_each_cell(size_t period) {
  constexpr uint32_t kCells = 2048, kRuns = 1000;
  std::mt19937_64 random(4);
  Runs<float> all(kRuns, std::vector<float>(kCells));
  for (auto& run : all) {
    for (size_t cell = period / 2; cell < kCells; cell += period)
      run[cell] = std::normal_distribution<float>(3)(random);
  }
  PackedSlab<float> folded(spec_of(2, kRuns), {0, kCells, 0});
  const double log = folded.fold(all, kRuns).size();
  return {double(folded.bytes()) / kCells, log / kRuns / kCells};
}

TEST(PackedSize, ScatteredDryCellsCostAlmostNothing) {
  const auto [wet, wet_log] = bytes_for_each_cell(1);
  const auto [eighth, eighth_log] = bytes_for_each_cell(8);
  const auto [dry, dry_log] = bytes_for_each_cell(1'000'000);
  EXPECT_LT(wet, 210);
  EXPECT_LT(eighth, wet / 8 + 1);
  EXPECT_LT(dry - 0.25, 0.05);  // beyond the 512 zeros that any state has
  EXPECT_LT(wet_log, 1.5);
  EXPECT_LT(eighth_log, wet_log / 8 + 0.05);
  EXPECT_LT(dry_log, 0.05);
}

}  // namespace
}  // namespace quorra::estimator::packed
