#include "rank/fields/watched_strips.h"

#include <gtest/gtest.h>

namespace quorra::rank {
namespace {

class Watching : public testing::Test {
 protected:
  static constexpr uint64_t kStripBytes = 100'000, kMapStrips = 300;
  using Counted = WatchedStrips::Counted;

  Watching() { wait({}); }

  // Of records that have one run each. They have no files.
  static Recipe recipe(Epoch first, Epoch last, ProposalId branch = 0) {
    Recipe recipe;
    for (Epoch epoch = first; epoch <= last; ++epoch) {
      const SegmentHeader header{
          .label = {SegmentKind::kRecord, 0, epoch, branch + epoch, uint32_t(epoch)}};
      recipe.records.push_back(std::make_shared<StoredSegment>(nullptr, "", 0, header, 0));
    }
    return recipe;
  }

  void keep(uint32_t step, uint32_t strip, Epoch epoch, const Counted* predecessor = nullptr) {
    const Counted counted{{epoch, epoch, uint32_t(epoch)}, {}, {summary}, 1024};
    watched.keep({.layers = {step}}, strip, std::make_shared<Counted>(counted), predecessor);
  }
  WatchedStrips::Found find(uint32_t step, uint32_t strip, const Recipe& from = recipe(1, 20)) {
    return watched.find({.layers = {step}}, strip, from);
  }
  // As a viewer does. Returns how many of its strips were in memory.
  uint32_t view(uint32_t step) {
    uint32_t found = 0;
    for (uint32_t strip = 0; strip < kMapStrips; ++strip) {
      if (find(step, strip).counted) {
        ++found;
      } else if (watched.has_room()) {
        keep(step, strip, 10);
      }
    }
    return found;
  }
  void wait(Duration time) { watched.trim({room, kMapStrips * 1024}, now += time); }

  const Buffer summary = Buffer::allocate(kStripBytes);
  uint64_t room = UINT32_MAX;
  Time now;
  WatchedStrips watched{8};
};

TEST_F(Watching, AStripServesOnlyRecipesThatHaveItsLastRecord) {
  keep(0, 0, 10);
  EXPECT_EQ(find(0, 0, recipe(4, 12)).records, 7);
  EXPECT_EQ(find(0, 0, recipe(10, 10)).records, 1);
  EXPECT_FALSE(find(0, 0, recipe(4, 9)).counted) << "an earlier epoch";
  EXPECT_FALSE(find(0, 0, recipe(11, 20)).counted) << "after a later checkpoint";
  EXPECT_FALSE(find(0, 0, recipe(4, 12, 100)).counted) << "another history";
  EXPECT_FALSE(find(0, 0, {}).counted);
  EXPECT_FALSE(find(1, 0).counted || find(0, 1).counted);
}

TEST_F(Watching, AHeldViewAndALiveOneEachHaveTheirOwnAndASuccessorTakesNoMoreRoom) {
  keep(0, 0, 5), keep(0, 0, 10);
  const uint64_t bytes = watched.bytes();
  keep(0, 0, 18, find(0, 0).counted.get());
  EXPECT_EQ(watched.bytes(), bytes);
  EXPECT_EQ(find(0, 0, recipe(1, 12)).records, 5);
  EXPECT_EQ(find(0, 0, recipe(1, 20)).records, 18);
}

TEST_F(Watching, GoingThroughAllTheStepsKeepsOneMoreMapAndLeavesAWatchedOne) {
  view(0);
  for (uint32_t step = 1; step < 30; ++step) {
    EXPECT_EQ(view(0), kMapStrips);
    view(step);
    wait(3s);
    EXPECT_LT(watched.bytes(), 2.1 * kMapStrips * kStripBytes);
  }
}

TEST_F(Watching, AMapThatACheckpointOvertakesDoesNotCompeteWithThoseThatWereReadOnce) {
  view(0), view(0), view(1);
  EXPECT_FALSE(watched.has_room());
  EXPECT_TRUE(watched.has_room(watched.is_watched({.layers = {0}})));
  EXPECT_TRUE(watched.has_any({.layers = {1}}) && !watched.is_watched({.layers = {1}}));
  EXPECT_FALSE(watched.has_any({.layers = {2}}));
}

TEST_F(Watching, AMapThatDoesNotFitKeepsWhatDoesAndAllGoesOnceItIsIdle) {
  room = 101 * kStripBytes;
  wait({});
  view(0);
  for (int again = 0; again < 10; ++again, wait(3s)) EXPECT_EQ(view(0), 100);
  room /= 2;
  wait({});
  EXPECT_LE(watched.bytes(), room);
  wait(3min);
  EXPECT_EQ(watched.bytes(), 0);
}

}  // namespace
}  // namespace quorra::rank
