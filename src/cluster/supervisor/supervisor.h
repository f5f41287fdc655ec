#pragma once

#include <future>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/gossip.h"
#include "cluster/supervisor/host_relay.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/process.h"
#include "study/directory/contacts.h"

namespace quorra::cluster {

// Makes one host match the roster: keeps its nodes running, and stops those that are not wanted.
// It holds nothing that the nodes cannot do without,
// so it may be killed and replaced while the nodes run on.
class Supervisor {
 public:
  // Calls `on_done` when the host's nodes are no longer wanted. `server` stands until the roster
  // has start keys.
  Supervisor(Loop& loop, Network& network, study::StudyDirectory directory,
             study::ServerSpec server, std::string host, Task on_done);

  // Stops the host's nodes on another thread, which then calls `on_stopped`. If the loop runs
  // meanwhile the supervisor only answers calls, so that a slow stop is not taken for silence.
  std::future<void> stop_host(Task on_stopped);
  // Call it when a child has ended, which it would otherwise notice only in half a second.
  void wake();

 private:
  void tick();
  void make_a_pass();
  void note_other_hosts();
  void follow_roster();
  void follow_hosts_that_were_alone();
  void demote_silent_hosts();
  bool can_do_without(const std::string& host) const;
  void drain_dead_lenders();
  std::ptrdiff_t lead_among(const std::set<std::string>& hosts) const;
  bool hears_a_majority() const;
  void trim_logs();

  Loop& loop_;
  study::StudyDirectory directory_;
  study::ServerSpec server_;
  std::string host_;
  Task on_done_;
  Roster roster_;
  Restarter restarter_;
  RosterGossip gossip_;
  HostRelay relay_;
  uint64_t changes_followed_ = 0;
  uint64_t up_by_ = 0;                 // the version of the last order to stay up
  std::set<std::string> hosts_noted_;  // see whereabouts.h
  std::set<std::string> present_;      // the hosts that are neither drained nor absent
  std::set<std::string> of_voters_;    // those of the ranks that vote
  std::vector<Address> to_warn_;  // where a host would be if it had gone back to when it was alone
  Time listen_until_;             // for such a warning, before any coordinator is started
  std::vector<NodeSpec> to_run_;
  std::vector<std::string> to_stop_;
  std::map<std::string, Time> watched_since_;  // by host
  Time disturbed_;                             // by an exit, or a change of the roster
  std::optional<ChildProcess> drain_;
  Time next_drain_;
  bool stopping_ = false;
  Deferred tick_{loop_, [this] { tick(); }};
  Ticker gossip_ticker_;
  Ticker warning_ticker_;
  Ticker log_ticker_;
};

// Waits for its parent, a supervisor, to end, and starts another if the host is still wanted.
void be_keeper(const study::StudyDirectory& directory, const std::string& name);

// Notes in the directory where the coordinators among these listen, for solvers and commands.
void list_coordinators(const Roster& roster, const std::vector<NodeSpec>& wanted_nodes);

}  // namespace quorra::cluster
