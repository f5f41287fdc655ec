#pragma once

#include <chrono>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"

namespace quorra::cli {

// The words of `remote_shell`, with the host's name in place.
std::vector<std::string> remote_command(const std::string& remote_shell, const std::string& host);

// Starts the hosts' supervisors for a command, and restarts them while it waits. They outlive it.
// Everything here throws UserError.
class Supervisors {
 public:
  // The first host is this machine; `remote_shell` reaches the others. `run_lock` is the
  // command's, if it has one.
  Supervisors(const study::StudyDirectory& directory, cluster::Roster& roster,
              std::vector<cluster::HostConfig> host_configs, std::string remote_shell,
              const cluster::NodeLock* run_lock = nullptr);

  std::vector<std::string> hosts() const;
  // Starts any supervisor that is not running.
  void restart();
  // The same, but throws if the study has been stopped or taken away.
  void keep();
  // Returns once those that it started have shown that they run, or after some seconds.
  void await_newborns() { restarter_.await_newborns(); }
  // Returns once this machine's supervisor can be called by others.
  void wait_until_listening();
  // Returns once the study is serving with these hosts' nodes, saying meanwhile what it waits for;
  // false if a stop signal came first. Gives up when nothing new has happened for `timeout`.
  // Calls `if_slow` once, if the study does not serve within some seconds.
  bool wait_until_ready(std::optional<std::chrono::seconds> timeout,
                        std::function<void()> if_slow = {});

 private:
  bool is_yet_to_drain(const nlohmann::json& node) const;
  bool is_mine(const nlohmann::json& node) const;

  const study::StudyDirectory& directory_;
  cluster::Roster& roster_;
  std::vector<cluster::HostConfig> host_configs_;
  std::string remote_shell_;
  cluster::Restarter restarter_;
  const cluster::NodeLock* run_lock_;
};

}  // namespace quorra::cli
