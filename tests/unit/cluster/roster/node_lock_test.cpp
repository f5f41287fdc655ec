#include "cluster/roster/node_lock.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <future>

#include "platform/os/process.h"
#include "unit/scratch.h"

namespace quorra::cluster {
namespace {

using namespace std::chrono_literals;

class NodeLockTest : public ::testing::Test {
 protected:
  NodeLockTest() { replace_file(file_, ""); }

  // As a holder does whose lock cannot be seen from here.
  void beat_as(const ProcessId& process, uint64_t time) const {
    const FileLock::Facts facts = FileLock::examine(file_);
    FileLock::write_note(
        file_, fmt::format("{:127}\n", fmt::format("{} {} {} {}", process.text(), facts.device,
                                                   facts.inode, time)));
  }

  // Its clock is decades behind ours.
  std::jthread run_elsewhere() const {
    beat_as(kElsewhere, 0);
    return std::jthread([this](const std::stop_token& stop) {
      for (uint64_t time = 1; !stop.stop_requested(); std::this_thread::sleep_for(20ms))
        beat_as(kElsewhere, time++);
    });
  }

  static constexpr ProcessId kElsewhere{.machine = 1, .pid = 2, .started = 3};
  ScratchDirectory scratch_;
  study::Study study_{.name = "dam", .places = {{.cells = 100}}, .fields = {{{.steps = 3}}}};
  study::StudyDirectory directory_ = study::StudyDirectory::create(scratch_.path / "study", study_);
  std::filesystem::path file_ = directory_.path() / study::Entry::kLocks / "rank-0";
};

TEST_F(NodeLockTest, AProcessOfThisMachineRunsUntilItEndsThoughItsLockIsFree) {
  std::optional<ChildProcess> child(ProcessSpec{.command = {"sleep", "600"}});
  beat_as(ProcessId::of(child->pid()).value(), 0);
  EXPECT_EQ(NodeLock::holder(file_), child->pid());
  EXPECT_FALSE(NodeLock::try_take(directory_, file_));

  std::filesystem::copy_file(file_, scratch_.path / "copy");
  EXPECT_EQ(NodeLock::holder(scratch_.path / "copy"), std::nullopt);

  child.reset();
  EXPECT_EQ(NodeLock::holder(file_), std::nullopt);
  EXPECT_TRUE(NodeLock::try_take(directory_, file_));
}

TEST_F(NodeLockTest, APidThatIsUsedAgainIsNotTheHolder) {
  ProcessId earlier = ProcessId::own();
  --earlier.started;
  beat_as(earlier, 0);
  EXPECT_EQ(NodeLock::holder(file_), std::nullopt);
}

TEST_F(NodeLockTest, AHeartbeatFromAnotherMachineHoldsTheLockWhateverItsClockSays) {
  const std::jthread other = run_elsewhere();
  EXPECT_TRUE(LockWatch({file_}).is_held(file_));
  EXPECT_FALSE(NodeLock::try_take(directory_, file_));
}

TEST_F(NodeLockTest, AMachineThatLostItsPowerIsReplacedWithNoPerson) {
  beat_as(kElsewhere, 0);
  EXPECT_TRUE(NodeLock::try_take(directory_, file_));
  EXPECT_EQ(NodeLock::holder(file_), std::nullopt);
}

TEST_F(NodeLockTest, AHolderThatWasTakenForDeadGivesWay) {
  std::promise<void> displaced;
  const auto lock = NodeLock::try_take(directory_, file_, [&] { displaced.set_value(); });
  const std::jthread successor = run_elsewhere();
  ASSERT_EQ(displaced.get_future().wait_for(60s), std::future_status::ready);
  EXPECT_TRUE(lock->displaced());
}

}  // namespace
}  // namespace quorra::cluster
