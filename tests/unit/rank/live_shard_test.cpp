#include "rank/live_shard.h"

#include <gtest/gtest.h>

#include "estimator/reference.h"
#include "estimator/stated/promise.h"
#include "simulated/disk.h"
#include "simulated/node.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::rank {
namespace {

using estimator::Precision;

constexpr uint64_t kStudy = 42;
constexpr uint32_t kRuns = 700;
constexpr uint32_t kCells = 150;
const std::vector<estimator::Statistic> kStatistics = estimator::percentile_statistics({1, 50, 95});

// Two primaries of one shard, and the manifest that they follow. A token is a row of `values`, and
// those from kRuns on never count.
class TwoPrimaries : public testing::TestWithParam<estimator::EstimatorKind> {
 protected:
  static study::Layout make_layout() {
    study::Layout layout{.places = {{.cells = kCells}},
                         .fields = {{.steps = 3, .gauges = {7}},
                                    {.precision = Precision::kFloat64, .steps = 3, .gauges = {7}}},
                         .estimator = {.kind = GetParam(), .planned_runs = kRuns}};
    if (GetParam() == estimator::EstimatorKind::kStated)
      estimator::state_error(layout.estimator, 4);
    layout.cut(160, 1);
    return layout;
  }

  // Of which only the first `slabs` have arrived.
  RunValues staged(Token token, uint32_t slabs = 6) const {
    const auto run = std::make_shared<StagedRun>(layout, token, std::vector<ShardId>{0});
    for (SlabIndex slab = 0; slab < slabs; ++slab) {
      const std::vector<float>& floats = values[token];
      const std::vector<double> doubles(floats.begin(), floats.end());
      const Buffer part =
          Buffer::copy_of(slab < layout.fields[0].steps ? std::as_bytes(std::span(floats))
                                                        : std::as_bytes(std::span(doubles)));
      run->receive({{0, 1}, slab, {slab}, {uint32_t(part.size())}, {wire::Encoding::kDense}}, part);
    }
    return {run, 0};
  }

  SegmentPtr stored(const std::vector<Buffer>& pieces) {
    const std::string name = std::to_string(files++);
    const std::shared_ptr<File> file = disk.create(name);
    for (const Buffer& piece : pieces) file->append(file->size(), {{piece.view()}});
    return std::make_shared<StoredSegment>(file, name, 0, parse_header(kStudy, pieces[0].view()),
                                           kStudy);
  }

  void wait_for(const LiveShard& shard) {
    ASSERT_TRUE(world.run_until([&] { return !shard.busy(); }, 10s));
  }

  void load(LiveShard& shard, const Recipe& recipe, Label target) {
    shard.load(recipe, target, true, [](bool sound) { EXPECT_TRUE(sound); });
    wait_for(shard);
  }

  SegmentPtr fold(LiveShard& shard, Label next, Token first) {
    std::vector<RunValues> runs;
    while (shard.label()->runs + runs.size() < next.runs) runs.push_back(staged(first++));
    SegmentPtr record;
    shard.fold(next, runs, UINT64_MAX, [&](auto folded) { record = stored(folded.record); });
    wait_for(shard);
    return record;
  }

  // Some right, some in the wrong order, some partly arrived and some doomed.
  std::vector<RunValues> hints(uint32_t runs) {
    std::vector<RunValues> staging;
    for (Token token = runs; token < runs + 30; ++token) {
      if (world.chance(0.3)) continue;
      staging.push_back(
          staged(world.chance(0.2) ? kRuns + token % 40 : token, world.between(4, 6)));
    }
    return staging;
  }

  // Takes it to `next` by a way of its own, and returns its record unless it used the other's.
  SegmentPtr wander(LiveShard& shard, Label next) {
    const Label last = *shard.label();
    const std::vector<RunValues> staging = hints(last.runs);
    if (world.chance(0.7)) shard.foresee(staging);
    if (world.chance(0.3)) {
      // Its runs may be ones that will count later, in other places and under other keys.
      fold(shard, {next.epoch, next.proposal + 1, last.runs + world.between(1, 40)},
           world.chance(0.5) ? kRuns : last.runs + world.between(0, 3));
      shard.undo();
    }
    if (world.chance(0.1)) {
      shard.unload();
      load(shard, log, last);
    }
    return fold(shard, next, last.runs);
  }

  Bytes checkpoint_bytes(const StatePtr& state) const {
    Bytes bytes;
    std::vector<Section> table(state->slabs.size());
    context.arithmetic.save(0, *state, table, [&](std::span<const Buffer> pieces) {
      for (const Buffer& piece : pieces) {
        bytes.insert(bytes.end(), piece.data(), piece.data() + piece.size());
      }
    });
    const auto [epoch, proposal, runs] = state->label;
    const Buffer preface =
        segment_preface(kStudy, {SegmentKind::kCheckpoint, 0, epoch, proposal, runs}, table);
    bytes.insert(bytes.begin(), preface.data(), preface.data() + preface.size());
    return bytes;
  }

  template <class Real>
  void expect_the_references_map(const ShardState& state, SlabIndex slab) const {
    Bytes map, expected;
    const estimator::MapQuestion question{kStatistics, {estimator::Plane::kEstimate}, 0, kCells};
    context.arithmetic.resident(0, slab)->answer(layout.slab(0, slab), state.slabs[slab],
                                                 {{question}}, map);
    const estimator::Reference<Real> reference(layout.estimator);
    for (const estimator::Statistic& statistic : kStatistics) {
      for (size_t cell = 0; cell < kCells; ++cell) {
        const auto series = estimator::series_of<Real>(values, cell, state.label.runs);
        Encoder(expected).put(
            reference.read(slab % layout.fields[0].steps, series, {{statistic}})[0][0]);
      }
    }
    EXPECT_TRUE(map == expected) << "slab " << slab << " after " << state.label.runs << " runs";
  }

  // The last tiles are dry until some run, and so are wet only in proposals that fail until then.
  estimator::Runs<float> make_values() const {
    estimator::Runs<float> all = estimator::awkward_runs<float>(kRuns + 100, kCells, 8 + seed);
    for (uint32_t cell = 96; cell < kCells; ++cell) {
      const uint64_t dry_runs = (cell / estimator::kTileCells + seed) * 173 % kRuns;
      for (uint32_t run = 0; run < dry_runs; ++run) all[run][cell] = 0;
    }
    return all;
  }

  const uint64_t seed = 1 + GTEST_FLAG_GET(random_seed);
  const study::Layout layout = make_layout();
  const estimator::Runs<float> values = make_values();
  simulated::World world{seed};
  simulated::Fabric fabric{world};
  simulated::Node node{fabric, "rank:1"};
  simulated::SimulatedDisk disk{world};
  RankContext context{.loop = node,
                      .network = node,
                      .config = {.study_id = kStudy, .layout = layout},
                      .volume = {disk, kStudy, layout.slabs()},
                      .changed = [] {},
                      .hurry = [] {}};
  LiveShard first{context, 0}, second{context, 0};
  Recipe log;
  int files = 0;
};

TEST_P(TwoPrimaries, HaveTheSameBitsWhateverTheirHintsUndosAndLoadsAndWhoseRecordsAreKept) {
  load(first, {}, {}), load(second, {}, {});
  for (Label label; label.runs < kRuns;) {
    const uint32_t runs = world.chance(0.9) ? world.between(1, 3) : world.between(4, 50);
    label = {label.epoch + 1, 10 * (label.epoch + 1), std::min(label.runs + runs, kRuns)};
    SegmentPtr record = wander(first, label);
    const bool follows = world.chance(0.2);  // as a late shard does, from the other's record
    if (const SegmentPtr own = follows ? nullptr : wander(second, label);
        own && world.chance(0.5)) {
      record = own;
    }
    log.records.push_back(record);
    if (follows) load(second, log, label);
    for (LiveShard* shard : {&first, &second}) {
      if (world.chance(0.8)) shard->published(label);
      wait_for(*shard);
    }
    const StatePtr state = first.snapshot(label.epoch, label.proposal);
    const Bytes checkpoint = checkpoint_bytes(state);
    ASSERT_TRUE(checkpoint == checkpoint_bytes(second.snapshot(label.epoch, label.proposal)))
        << "after " << label.runs << " runs";
    if (world.chance(0.05)) log = {stored({Buffer::copy_of(checkpoint)})};
    if (label.epoch % 40 == 0 || label.runs == kRuns) {
      expect_the_references_map<float>(*state, 1);
      expect_the_references_map<double>(*state, 5);
    }
  }
}

TEST_P(TwoPrimaries, AReaderSeesExactlyOneEpochThroughRoundsAndLaterFolds) {
  load(first, {}, {});
  std::vector<std::pair<StatePtr, Bytes>> pinned;
  for (Label label; label.runs < 100;) {
    fold(first, {label.epoch + 1, label.epoch + 1, label.runs + 1}, label.runs);
    EXPECT_TRUE(first.snapshot(label.epoch, label.proposal));
    label = *first.label();
    first.published(label);
    const StatePtr during = first.snapshot(label.epoch, label.proposal);
    pinned.emplace_back(during, checkpoint_bytes(during));
    wait_for(first);
    EXPECT_TRUE(checkpoint_bytes(first.snapshot(label.epoch, label.proposal)) ==
                pinned.back().second);
  }
  for (const auto& [state, bytes] : pinned) EXPECT_TRUE(checkpoint_bytes(state) == bytes);
  expect_the_references_map<float>(*pinned[32].first, 0);
}

TEST_P(TwoPrimaries, ACommitBetweenRoundsCopiesNothingOfTheState) {
  load(first, {}, {});
  fold(first, {1, 1, 600}, 0);
  first.published({1, 1, 600}), wait_for(first);
  fold(first, {2, 2, 601}, 600);
  const StatePtr before = first.snapshot(1, 1), after = first.snapshot(2, 2);
  for (SlabIndex slab = 0; slab < layout.slabs(); ++slab) {
    EXPECT_EQ(before->slabs[slab].bytes_apart_from(after->slabs[slab]), 0);
  }
}

TEST_P(TwoPrimaries, HaveTheSameBitsThoughOneSettlesALongEpochAsItFolds) {
  constexpr uint32_t kEpoch = 80;
  load(first, {}, {}), load(second, {}, {});
  std::vector<uint32_t> backlogs;
  for (Label label; label.runs + kEpoch <= kRuns;) {
    const Label last =
        std::exchange(label, {label.epoch + 1, label.epoch + 1, label.runs + kEpoch});
    fold(first, {label.epoch, 1000 + label.proposal, label.runs}, kRuns);
    first.undo();
    log.records.push_back(fold(first, label, last.runs));
    load(second, log, label);
    const StatePtr state = first.snapshot(label.epoch, label.proposal);
    for (const estimator::SlabState& slab : state->slabs) backlogs.push_back(slab.backlog_runs());
    EXPECT_TRUE(checkpoint_bytes(state) ==
                checkpoint_bytes(second.snapshot(label.epoch, label.proposal)));
  }
  if (GetParam() == estimator::EstimatorKind::kStated) {
    EXPECT_LT(std::ranges::max(backlogs), kEpoch) << "Packed tiles settle within every such epoch.";
  } else {
    EXPECT_EQ(std::ranges::min(backlogs), 0u);
  }
}

INSTANTIATE_TEST_SUITE_P(Kinds, TwoPrimaries,
                         testing::Values(estimator::EstimatorKind::kBracketed,
                                         estimator::EstimatorKind::kCompact,
                                         estimator::EstimatorKind::kStated),
                         [](const auto& kind) { return estimator::name_of(kind.param); });

}  // namespace
}  // namespace quorra::rank
