#include "rank/keeper.h"

#include <gmock/gmock.h>

#include <ranges>

#include "simulated/disk.h"
#include "simulated/node.h"

namespace quorra::rank {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

// A disk with the handoffs of many runs, each run's in one file, and a rank that starts on it.
class ManyHandoffs : public testing::Test {
 protected:
  static constexpr ShardId kShards = 16;
  static constexpr uint64_t kReadAtStart = 100'000;

  static study::Layout make_layout() {
    study::Layout layout{.places = {{.cells = 16 * kShards}}, .fields = {{.steps = 1}}};
    layout.cut(16, 1);
    return layout;
  }

  void write_runs(Token runs) {
    const Bytes values(1000, std::byte{1});
    for (Token token = 1; token <= runs; ++token) {
      HandoffSlabs slabs;
      for (ShardId shard = 0; shard < kShards; ++shard) slabs[{token, shard}] = {values};
      sound.merge(write_handoffs(context.volume, slabs));
    }
  }
  // Leaves the handoff's header as it is.
  void damage(wire::HandoffId id) {
    const HandoffExtent extent = sound.extract(id).mapped();
    const std::shared_ptr<File> file = disk.open(extent.file);
    file->overwrite(extent.offset + extent.bytes - 1, Bytes(1));
    file->sync();
  }

  static std::vector<wire::HandoffId> reported(Keeper& keeper) {
    wire::Report report;
    keeper.report(report, false);
    return report.handoffs;
  }
  std::vector<wire::HandoffId> sound_ids() const {
    const auto ids = std::views::keys(sound);
    return {ids.begin(), ids.end()};
  }
  void run(Keeper& keeper, Duration span) {
    for (const Time end = world.now() + span; world.now() < end; world.run_for(1s))
      keeper.reconcile(false, 0);
  }

  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node node{fabric, "keeper:1"};
  simulated::SimulatedDisk disk{world};
  RankContext context{
      .loop = node,
      .network = node,
      .config = {.study_id = 42, .layout = make_layout(), .unindexed_bytes = kReadAtStart},
      .volume = {disk, 42, 1},
      .changed = [] {},
      .hurry = [] {}};
  protocol::InboundChannels inbound{node, {}};
  HandoffExtents sound;
};

TEST_F(ManyHandoffs, AreAllScrubbedInHalfAnHourEvenIfEachJobMustQueue) {
  write_runs(500);
  Keeper keeper(context, inbound);
  node.background_queue = 2s;
  run(keeper, 20s);
  ASSERT_THAT(reported(keeper), SizeIs(8000));
  for (const Token token : {10, 250, 500}) damage({token, kShards - 1});

  disk.bytes_read = 0;
  run(keeper, 1min);
  EXPECT_LT(disk.bytes_read, disk.used_bytes() / 10) << "the round is spread over its time";
  run(keeper, 29min);
  EXPECT_TRUE(reported(keeper) == sound_ids());
}

TEST_F(ManyHandoffs, AStartReadsOnlyTheNewestAndNeverReportsOneThatIsTornOrDamaged) {
  write_runs(100);
  damage({3, 0});
  damage({100, 5});
  disk.cut_short(sound.extract({50, kShards - 1}).mapped().file, 1);
  Keeper keeper(context, inbound);
  EXPECT_LT(disk.bytes_read, 2 * kReadAtStart);
  EXPECT_EQ(reported(keeper).back().token, 100);
  keeper.reconcile(false, 0);
  EXPECT_GT(context.stats.handoff_bytes, disk.used_bytes() * 0.99) << "unread ones take room";

  const std::vector<wire::HandoffId> right = sound_ids();
  for (int turn = 0; reported(keeper) != right; ++turn, world.run_for(1ms)) {
    ASSERT_LT(turn, 10'000);
    ASSERT_TRUE(std::ranges::includes(right, reported(keeper), std::less()));
  }
  uint64_t bytes = 0;
  for (const auto& [id, extent] : sound) bytes += extent.bytes;
  keeper.reconcile(false, 0);
  EXPECT_EQ(context.stats.handoff_bytes, bytes);
}

// A drain ends when its rank reports no handoffs, and its folder may then be deleted.
TEST_F(ManyHandoffs, SomeAreReportedForAsLongAsAnyAreUnread) {
  write_runs(100);
  Keeper keeper(context, inbound);
  context.volume.inherited.release();
  node.commit_disk_delay = 1s;
  // Its ledger knows none of these attempts, so once it has caught up they are all spent.
  for (int turn = 0; !disk.list().empty(); ++turn, world.run_for(100ms)) {
    ASSERT_LT(turn, 1000);
    keeper.reconcile(true, 0);
    if (disk.bytes_read >= disk.used_bytes()) continue;
    ASSERT_THAT(reported(keeper), Not(IsEmpty()));
    ASSERT_FALSE(keeper.empty());
  }
  EXPECT_TRUE(keeper.empty());
}

}  // namespace
}  // namespace quorra::rank
