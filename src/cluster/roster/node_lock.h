// How a node, or `quorra run`, shows that it is running.
//
// A lock may say that something runs, but its absence proves nothing: a file server may drop it,
// and some grant it to each machine separately. So its holder also writes in the lock's file who it
// is, and the time, once a second. Its own machine can then look for the process, and others can
// watch for that heartbeat. They may still take a frozen machine for a dead one, which is why a
// node's disk is fenced as well (os_disk.h).
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "platform/os/files.h"
#include "platform/os/process_id.h"
#include "study/directory/directory.h"

namespace quorra::cluster {

// A thread of its own keeps it, though the lock is dropped or a cleaner deletes its file.
class NodeLock {
 public:
  // Null if another process has it. It may wait as a LockWatch does. `on_displaced` is called on
  // the lock's thread, if another process takes this one's place. Throws UserError.
  static std::unique_ptr<NodeLock> try_take(const study::StudyDirectory& directory,
                                            const std::filesystem::path& file,
                                            std::function<void()> on_displaced = {});
  NodeLock(const NodeLock&) = delete;
  ~NodeLock();

  // The holder's pid, which is 0 if it cannot be seen from here or the file cannot be examined;
  // nothing if there is no sign of one. It never waits, and so goes by the clock to tell whether a
  // heartbeat is recent. Use a LockWatch before anything that a running holder would make harmful.
  static std::optional<int> holder(const std::filesystem::path& file);

  // Whether holder() finds one only because the file has a bad sector. try_take() gets past that.
  static bool is_merely_damaged(const std::filesystem::path& file);

  // Whether another process has taken this one's place, so that this one must stop.
  bool displaced() const { return displaced_; }
  // Leaves the lock to the kernel, so that whoever finds it free knows that the process has gone.
  void hold_until_exit() { until_exit_ = true; }

 private:
  NodeLock(study::StudyDirectory directory, std::filesystem::path file, FileLock lock,
           std::function<void()> on_displaced);
  void keep(const std::stop_token& stop);
  bool renew();
  void beat(const FileLock::Facts& facts) const;

  const study::StudyDirectory directory_;
  const std::filesystem::path file_;
  FileLock lock_;
  const std::function<void()> on_displaced_;
  const ProcessId self_ = ProcessId::own();
  std::string inherited_;  // what the file said when it was taken
  std::optional<std::chrono::steady_clock::time_point> deleted_since_;
  int refusals_ = 0;  // of the lock, in a row
  bool until_exit_ = false;
  std::atomic<bool> displaced_ = false;
  std::jthread keeper_;
};

// Those whose holders, on other machines, keep them locked but show no sign of life, as when a
// batch job is suspended. Blocks for three seconds if there are any.
std::set<std::filesystem::path> frozen_locks(const std::vector<std::filesystem::path>& files);

// Finds out which locks have holders, whatever the machines' clocks say.
class LockWatch {
 public:
  // Blocks for three seconds if a holder on another machine, or from before a reboot, has fallen
  // silent without letting go.
  explicit LockWatch(const std::vector<std::filesystem::path>& files);

  bool is_held(const std::filesystem::path& file) const;
  // The same, but not if it is merely locked, by something that is no NodeLock.
  bool is_held_by_a_node(const std::filesystem::path& file) const;
  // Whether its holder has neither let go nor shown a sign of life. It is dead, or frozen.
  bool is_silent(const std::filesystem::path& file) const { return silent_.contains(file); }
  // Whether this or any earlier watch found it so, on a machine that has another name than this
  // one.
  bool fell_silent_elsewhere(const std::filesystem::path& file) const;
  // Spares later watches the wait.
  void forget_the_silent() const;

 private:
  std::set<std::filesystem::path> beating_;
  std::map<std::filesystem::path, std::string> silent_;  // with what each file said
};

}  // namespace quorra::cluster
