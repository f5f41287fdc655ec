#include "client/saves.h"

#include <gmock/gmock.h>

#include "simulated/disk.h"

namespace quorra::client {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr uint32_t kRanks = 3;
const SaveOwner kOwner = {"timeline", 7, "model", 1, kRanks};

std::string text_for(uint32_t attempt, int64_t checkpoint, uint32_t rank) {
  return testing::PrintToString(std::tuple(attempt, checkpoint, rank));
}

// The ranks of one attempt. Each sends one slab between two checkpoints.
struct Job {
  Job(simulated::SimulatedDisk& disk, uint32_t attempt, const SaveOwner& owner = kOwner)
      : attempt(attempt) {
    for (uint32_t rank = 0; rank < kRanks; ++rank)
      ranks.emplace_back(std::shared_ptr<Disk>(&disk, [](Disk*) {}), owner, attempt, attempt, rank);
  }

  void save(int64_t checkpoint) {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      const std::string text = text_for(attempt, checkpoint, rank);
      KeptSlab slab = {.parts = 2, .held_bytes = text.size(), .part_bytes = text.size() - 2};
      slab.values = Buffer::copy_of(bytes_of(text));
      ranks[rank].write(checkpoint, {slab}, bytes_of(text));
    }
    ranks[0].commit();
  }

  // `authors` has the attempt that should have sent each slab.
  void resume(const Saves::Head& head, const std::vector<uint32_t>& authors) {
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      EXPECT_EQ(text_of(ranks[rank].read(head)), text_for(authors.back(), head.checkpoint, rank));
      ASSERT_EQ(ranks[rank].slabs().size(), authors.size());
      for (size_t index = 0; const KeptSlab& slab : ranks[rank].slabs()) {
        Bytes bytes(slab.held_bytes);
        slab.copy(0, slab.parts, bytes.data());
        EXPECT_EQ(text_of(bytes), text_for(authors[index], index, rank));
        ++index;
      }
    }
    ranks[0].drop_later();
  }

  uint32_t attempt;
  std::deque<Saves> ranks;
};

struct Killed {};

TEST(Saves, WhereverThePowerIsCutAllRanksResumeFromOneWholeSaveAndNoConfirmedOneIsLost) {
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    simulated::World world(seed);
    simulated::SimulatedDisk disk(world);
    std::vector<uint32_t> authors;
    size_t confirmed = 0;
    for (uint32_t attempt = 1; attempt <= 12; ++attempt) {
      Job job(disk, attempt);
      // It may go back to the last that it knows to have returned, though a later one is whole.
      const bool goes_back = confirmed > 0 && world.chance(0.5);
      const auto head =
          job.ranks[0].find(goes_back ? std::optional<int64_t>(confirmed - 1) : std::nullopt);
      authors.resize(head ? head->checkpoint + 1 : 0);
      ASSERT_GE(authors.size(), confirmed);
      if (head) job.resume(*head, authors);
      disk.crash_after(world.below(60), [] { throw Killed(); });
      disk.capacity = world.chance(0.2) ? disk.used_bytes() + world.below(1000) : UINT64_MAX;
      try {
        for (;; job.save(std::ssize(authors) - 1)) {
          confirmed = authors.size();
          authors.push_back(attempt);
        }
      } catch (const Killed&) {
        world.chance(0.5) ? disk.cut_power() : disk.reopen();
      } catch (const DiskFull&) {
        disk.reopen();
      }
    }
  }
}

class SavedRun : public ::testing::Test {
 protected:
  SavedRun() { first_.save(0); }

  simulated::World world_{1};
  simulated::SimulatedDisk disk_{world_};
  Job first_{disk_, 1};
};

TEST_F(SavedRun, IsRefusedIfAnyOfItsFilesIsDamagedOrShort) {
  const auto whole = disk_.image();
  ASSERT_EQ(whole.size(), 2 * kRanks + 1);
  for (const auto& [name, bytes] : whole) {
    for (size_t trial = 0; trial < 50; ++trial) {
      disk_.restore(whole);
      trial < 5 ? disk_.cut_short(name, trial + 1) : void(disk_.flip_bit(name));
      Job job(disk_, 2);
      EXPECT_THROW(job.resume(*job.ranks[0].find(0), {1}), CorruptData) << name;
    }
  }
}

TEST_F(SavedRun, IsNeitherResumedNorReplacedByAnotherRunStudyOrModel) {
  const std::pair<SaveOwner, std::string> strangers[] = {
      {{"other", 7, "model", 1, kRanks}, "another study"},
      {{"timeline", 8, "model", 1, kRanks}, "of run 7"},
      {{"timeline", 7, "other", 1, kRanks}, "another model"},
      {{"timeline", 7, "model", 2, kRanks}, "another model"}};
  for (const auto& [owner, why] : strangers) {
    Job job(disk_, 1, owner);
    EXPECT_THAT([&] { job.ranks[0].find({}); }, ThrowsMessage<UserError>(HasSubstr(why)));
    EXPECT_THAT([&] { job.save(0); }, ThrowsMessage<UserError>(HasSubstr(why)));
  }
}

TEST_F(SavedRun, IsSafeFromAnEarlierAttemptThatStillLives) {
  Job second(disk_, 2), third(disk_, 3);
  second.resume(*second.ranks[0].find({}), {1});
  second.save(1);
  for (int64_t checkpoint = 1; checkpoint < 9; ++checkpoint) first_.save(checkpoint);
  third.resume(*third.ranks[0].find({}), {1, 2});
}

TEST_F(SavedRun, KeepsOnlyItsLastFewSaves) {
  for (int64_t checkpoint = 1; checkpoint < 9; ++checkpoint) first_.save(checkpoint);
  EXPECT_EQ(disk_.image().size(), kRanks + Saves::kKept * (kRanks + 1));
  EXPECT_THAT([&] { first_.ranks[0].find(5); },
              ThrowsMessage<UserError>(HasSubstr("only for 6, 7, 8")));
}

}  // namespace
}  // namespace quorra::client
