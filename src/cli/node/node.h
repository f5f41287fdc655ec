#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "cluster/roster/node_lock.h"
#include "cluster/roster/weakness.h"
#include "platform/os/files.h"
#include "platform/os/os_network.h"

namespace quorra::cli {

// What the processes of all roles have in common: their place in the roster, and knowing when to
// stop. A thread of its own does the file work, so that a slow shared disk holds up no loop. It
// also restarts the host's supervisor if that has died.
class Node {
 public:
  // Throws UserError if the roster has no such node.
  Node(const study::StudyDirectory& directory, const std::string& name);

  const study::StudyDirectory& directory() const { return directory_; }
  const study::Study& study() const { return study_; }
  const cluster::NodeSpec& spec() const { return spec_; }
  const std::filesystem::path& data_dir() const { return data_dir_; }
  // The address to bind.
  const std::string& listen_host() const;

  // Calls `bind` with the node's index-th fixed port. A node without fixed ports tries the port of
  // `last`, its last address or URL, so that it is found where it was; and failing that, any free
  // port.
  template <class Bind>
  auto bind_port(uint16_t index, const std::string& last, Bind bind) const {
    if (spec_.port) return bind(static_cast<uint16_t>(spec_.port + index));
    try {
      return bind(port_of(last));
    } catch (const UserError&) {
      return bind(0);
    }
  }
  const cluster::NodeStatus& last_status() const { return last_status_; }
  std::unique_ptr<OsNetwork> open_network(OsLoop& loop) const;
  protocol::NodeCard card(const OsNetwork& network) const;

  // These may be called from any thread, and do not block.
  void announce(const protocol::NodeCard& card, const std::string& problem = {});
  // Until that, so that whoever waits for this rank on any host knows that it is at work.
  void announce_recovery();
  void announce_standing(std::set<std::string> voters, bool has_runs);  // for a leader
  std::map<std::string, cluster::NodeStatus> etcd_members() const;
  cluster::HostPlan host_plan() const;  // for a coordinator

  // Runs the loop until it is stopped, or the process is asked to stop. In that case it
  // calls `before_stop`, if there is one, and runs for a moment longer. It calls `on_stopped`
  // before it waits for the work that is under way.
  void run(OsLoop& loop, Task before_stop = {}, const Task& on_stopped = {});

 private:
  static uint16_t port_of(const std::string& address);
  void note_progress_of_recovery();
  void keep_house(const std::stop_token& stop);
  void await_round(const std::stop_token& stop);
  void exchange_with_roster();
  void take_data_dir();
  void hold_data_folder() const;
  bool keeps_data() const;
  bool follows_the_roster() const;
  bool abandoned();
  bool study_stops();
  bool is_outdated();

  study::StudyDirectory directory_;
  std::mutex roster_mutex_;  // for the items in roster_, and changes_seen_
  cluster::Roster roster_;
  study::Study study_;
  cluster::NodeSpec spec_;
  std::filesystem::path data_dir_;
  std::unique_ptr<cluster::NodeLock> data_lock_;  // if that is outside the study's directory
  cluster::NodeStatus last_status_;
  const std::atomic<bool>& stop_requested_;
  uint64_t changes_seen_ = 0;

  mutable std::mutex mutex_;
  study::ServerSpec server_;  // the roster's newest
  std::optional<cluster::NodeStatus> node_status_;
  bool has_runs_ = false, has_noted_runs_ = false;  // see whereabouts.h
  std::set<std::string> voters_;                    // until they are in the roster
  std::map<std::string, cluster::NodeStatus> etcd_members_;
  cluster::HostPlan host_plan_;
  Time disturbed_;  // when one of those last changed
  std::condition_variable_any disturbance_;

  std::jthread housekeeper_;
};

// Becomes the named node until it is asked to stop. Throws what makes it fail.
void run_node(const std::filesystem::path& study_path, const std::string& name);

}  // namespace quorra::cli
