#include "rank/past_states.h"

#include <gmock/gmock.h>

#include <thread>

namespace quorra::rank {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kSlabBytes = 100'000, kRoomForTwo = 250'000;

// Its run count tells which bundle it is.
estimator::SlabState slab_of(BundleIndex bundle) {
  return estimator::SlabState({.runs = bundle + 1, .keys = Buffer::allocate(kSlabBytes)});
}

// Returns those that had to be rebuilt.
std::vector<BundleIndex> read(PastState& state, const std::vector<BundleIndex>& bundles) {
  std::vector<BundleIndex> rebuilt;
  const PastState::Slabs slabs = state.get(bundles, [&](std::span<const BundleIndex> missing) {
    rebuilt.assign(missing.begin(), missing.end());
    PastState::Slabs made;
    std::ranges::transform(missing, std::back_inserter(made), slab_of);
    return made;
  });
  for (size_t i = 0; i < bundles.size(); ++i) EXPECT_EQ(slabs.at(i).runs(), bundles[i] + 1);
  return rebuilt;
}

class PastEpochs : public testing::Test {
 protected:
  PastEpochs() { past.trim(kRoomForTwo, now); }
  PastState& at(Epoch epoch, ProposalId proposal = 1) {
    return *past.of(0, {epoch, proposal}, now);
  }

  PastStates past;
  Time now;
};

TEST_F(PastEpochs, ManyReadersRebuildEachBundleOnce) {
  PastState& state = at(1);
  std::atomic<size_t> rebuilt = 0;
  std::vector<std::jthread> readers(8);
  for (auto& reader : readers)
    reader = std::jthread([&] { rebuilt += read(state, {3, 5}).size(); });
  readers.clear();
  EXPECT_EQ(rebuilt, 2);
  EXPECT_THAT(read(state, {3, 4, 5}), ElementsAre(4));
  EXPECT_THAT(read(at(2), {3}), ElementsAre(3));
  EXPECT_THAT(read(at(1, 2), {3}), ElementsAre(3));
  EXPECT_LE(past.bytes(), kRoomForTwo);
}

TEST_F(PastEpochs, AFailedRebuildingHoldsUpNobody) {
  EXPECT_THROW(at(1).get({{0}}, [](auto) -> PastState::Slabs { throw CorruptData("damaged"); }),
               CorruptData);
  EXPECT_THAT(read(at(1), {0}), ElementsAre(0));
}

TEST_F(PastEpochs, APinDisplacesOnlyWhatNobodyIsReading) {
  const ShardState pinned = {{2, 1}, {slab_of(0), slab_of(1)}};
  read(at(1), {0, 1});
  past.hold(0, {{3, 1}, pinned.slabs}, now);
  EXPECT_THAT(read(at(1), {0, 1}), IsEmpty());
  now += 1min;
  past.hold(0, pinned, now);
  EXPECT_THAT(read(at(2), {0, 1}), IsEmpty());
  EXPECT_LE(past.bytes(), kRoomForTwo);
}

TEST_F(PastEpochs, OnlyTheLastThatWasShownIsKeptAndBrieflyUnlessItIsReadAgain) {
  past.note_shown(0, {{1, 1}, {slab_of(0)}}, now);
  past.note_shown(0, {{2, 1}, {slab_of(0)}}, now);
  EXPECT_LT(past.bytes(), 2 * kSlabBytes);
  EXPECT_THAT(read(at(2), {0}), IsEmpty());
  past.note_shown(0, {{3, 1}, {slab_of(0)}}, now);
  past.trim(kRoomForTwo, now += 1min);
  EXPECT_LT(past.bytes(), 2 * kSlabBytes);
  past.note_shown(0, {{4, 1}, {slab_of(0), slab_of(1)}}, now);
  past.trim(kRoomForTwo, now);
  EXPECT_THAT(read(at(2), {0}), IsEmpty());
}

TEST_F(PastEpochs, AViewerDoesNotDoubleALargeRanksMemory) {
  past.trim(UINT64_MAX, now);
  const std::vector slabs((200 << 20) / kSlabBytes, slab_of(0));
  for (const Epoch epoch : {1, 2}) {
    for (ShardId shard = 0; shard < 16; ++shard) past.note_shown(shard, {{epoch, 1}, slabs}, now);
  }
  EXPECT_EQ(past.bytes(), 0);
}

TEST_F(PastEpochs, MemoryIsGivenBackAsSoonAsItIsNeededOrIdle) {
  read(at(1), {0, 1});
  past.trim(kSlabBytes, now);
  EXPECT_EQ(past.bytes(), 0);
  past.trim(kRoomForTwo, now);
  EXPECT_THAT(read(at(1), {0}), ElementsAre(0));
  past.trim(kRoomForTwo, now + 1h);
  EXPECT_EQ(past.bytes(), 0);
}

}  // namespace
}  // namespace quorra::rank
