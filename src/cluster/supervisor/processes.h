// Starting and stopping `quorra node` processes. A node is running for as long as it keeps its
// NodeLock, whoever started it, so orphans need no special care.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"
#include "platform/os/descriptor.h"

namespace quorra::cluster {

// How long a rank has to write its last checkpoints, once it has been told to stop.
constexpr std::chrono::seconds kGraceOfRanks{20};

// A host's nodes restart its supervisor. On a host that has none, a keeper does, whose name is this
// and the host's. Whoever stops the supervisor stops that too.
constexpr std::string_view kKeeperPrefix = "keeper-";

// From now on SIGINT, SIGTERM and SIGHUP only set the flag. A second SIGINT ends the process.
const std::atomic<bool>& catch_stop_signals();
// Whether the init process has sent a SIGTERM, as it does to every process before a reboot.
bool machine_is_shutting_down();
// While this is on, a second SIGINT takes effect only when it is turned off. A third does at once.
void defer_second_interrupt(bool defers);
// A descriptor that becomes readable, for good, when that flag is set.
int stop_event();
// Whether the latest such signal came from one of a launcher's jobs, or from a process that has
// gone. If so it waits a second for another. Quorra's own commands, and batch systems, wait for
// what they stop.
bool stop_may_be_a_jobs();

// The pid of the node (or, for kRunLock, of `quorra run`), if it is running on this machine.
// Nothing once the directory has been replaced: its own nodes stop by themselves, and the locks are
// another study's.
std::optional<int> local_pid(const Roster& roster, const std::string& name);

// Whether the node runs on this machine, but was started at a path from which the directory has
// since been moved. It may still serve, but is about to stop.
bool was_left_behind(const study::StudyDirectory& directory, const Roster& roster,
                     const std::string& name);

// The names of this directory's nodes that run on this machine. They are also looked for among its
// processes, so no file need say so.
std::set<std::string> local_nodes(const Roster& roster);

// Asks those of the named that run on this machine to stop, kills any that linger, and returns
// when they have gone.
void stop_processes(const Roster& roster, const std::vector<std::string>& names);
// The same, one role after another.
void stop_nodes(const Roster& roster, const std::vector<NodeSpec>& specs);

// Keeps nodes running, with a growing pause before it restarts one that keeps failing. Each gets a
// session of its own and writes to its log. They outlive the Restarter. The processes of one rank
// share a keepsake, for as long as no other process can have stood in for that rank.
//
// If a node fails to start twice in a row, and has not put the reason in the roster, this does.
class Restarter {
 public:
  Restarter(const study::StudyDirectory& directory, const Roster& roster);
  ~Restarter() { await_newborns(); }

  // Starts the node, unless it is running or its pause is not over. Call it a few times a second.
  // With a `remote_shell`, such as {"ssh", "n02"}, that is given the command line to run.
  void keep(const NodeSpec& spec, const std::vector<std::string>& remote_shell = {});
  // Call it with all that are still to be kept, whenever some may have been given to another host.
  void disown_all_but(const std::vector<NodeSpec>& specs);
  // As stop_processes() does, but only to a process that this has started.
  void stop(const std::string& name);
  // Collects the children that have ended, and says how each did.
  std::vector<std::string> reap();
  // Returns once each child holds its lock or has ended. Until then, a stop would overlook it.
  void await_newborns();

 private:
  using Clock = std::chrono::steady_clock;
  struct Child {
    int pid = 0;
    Clock::time_point started;
    Clock::duration pause{};
    Clock::time_point next_start;
    Descriptor keepsake;
    uintmax_t log_start = 0;
    uint64_t status_version = 0;  // in the roster, when it was started
    int failures = 0;             // to start, in a row
    std::string ending;           // the last of those, and what was said of the first such
    std::string problem;
  };

  void note_failure(const std::string& name, Child& child, int wait_status);

  const study::StudyDirectory& directory_;
  const Roster& roster_;
  std::map<std::string, Child> children_;
};

}  // namespace quorra::cluster
