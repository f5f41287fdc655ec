// Starts and stops a study's servers, for the commands. Everything here throws UserError.
#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "cli/operate/opening.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/files.h"

namespace quorra::cli {

// Creates and checks the directory, and keeps other commands from changing its roster. Waits for
// its turn.
FileLock lock_for_setup(const std::filesystem::path& path);

// For a command that will start this host's nodes, and has the setup lock. Stops those that a move
// of the directory left behind, and refuses if the host is running where this machine cannot see
// its processes. `answering` is from gossip_once(), and loses the hosts that are stopped.
void take_charge_of(const study::StudyDirectory& directory, cluster::Roster& roster,
                    const std::string& host, std::set<std::string>& answering);

// Stops the whole study, and waits for that. Returns the hosts that may still be running.
std::set<std::string> bring_down(const study::StudyDirectory& directory);
// Stops the nodes that run on this machine; those of one host, if it is named.
void stop_here(const study::StudyDirectory& directory, const std::string& host = {});

// Undoes a start that fails on a host which the study did not have: its processes are stopped, and
// its nodes retired. The host stays if the study may have come to depend on it, because one of its
// servers has run, or was moved there. Make this before the host is added, under the setup lock.
class NewHostGuard {
 public:
  NewHostGuard(const study::StudyDirectory& directory, const cluster::Roster& roster,
               std::string host);
  NewHostGuard(const NewHostGuard&) = delete;
  ~NewHostGuard();

  // The start has succeeded.
  void dismiss() { armed_ = false; }

 private:
  bool may_be_needed() const;

  const study::StudyDirectory directory_;
  const std::string host_;
  const std::vector<cluster::NodeSpec> before_;
  bool armed_;
};

// Starts the hosts' supervisors for a command, and restarts them while it waits. They outlive it.
class Supervisors {
 public:
  // The first host is this machine; `remote_shell` reaches the others.
  Supervisors(const study::StudyDirectory& directory, cluster::Roster& roster,
              std::vector<cluster::HostConfig> host_configs, std::string remote_shell);

  // Starts any supervisor that is not running.
  void keep();
  // Returns once this machine's supervisor can be called by others.
  void wait_until_listening();
  // Returns once the study is serving with these hosts' nodes, saying meanwhile what it waits for;
  // false if a stop signal came first. Gives up when nothing new has happened for `timeout`.
  bool wait_until_ready(std::optional<std::chrono::seconds> timeout);

 private:
  bool is_mine(const nlohmann::json& node) const;

  const study::StudyDirectory& directory_;
  cluster::Roster& roster_;
  std::vector<cluster::HostConfig> host_configs_;
  std::string remote_shell_;
  cluster::Restarter restarter_;
  cluster::LockKeeper run_lock_;
};

// What `quorra up` and `quorra run` share: it opens or creates the study, and starts its servers.
class StartedStudy {
 public:
  // With kRun the servers end when this object or its process does, unless they were up already.
  StartedStudy(const std::filesystem::path& study_file, const std::filesystem::path& path,
               const HostOptions& host_options, cluster::ServerMode::Kind mode);
  // Resumes the study as it was last started, with the mode of kRun.
  explicit StartedStudy(const study::StudyDirectory& directory);
  // Stops the servers that it started, unless they are to be left up.
  ~StartedStudy();

  // Waits for the servers, and hands them what the study file has changed. False if interrupted.
  bool wait_until_ready(std::chrono::seconds timeout);
  void leave_up();

  const study::Study& study() const { return study_; }
  const study::StudyDirectory& directory() const { return *directory_; }
  cluster::Roster& roster() { return *roster_; }
  Supervisors& supervisors() { return *supervisors_; }
  const cluster::HostConfig& host_config() const { return host_config_; }

 private:
  void start(const std::filesystem::path& path, const HostOptions& host_options,
             cluster::ServerMode::Kind mode);
  void apply_changes();

  study::Study study_;
  bool awaits_others_;
  std::optional<FileLock> run_lock_;
  std::optional<study::StudyDirectory> directory_;
  std::optional<cluster::Roster> roster_;
  cluster::HostConfig host_config_;
  std::optional<NewHostGuard> new_host_;  // only if the study was up already
  std::optional<Supervisors> supervisors_;
  bool stop_at_end_ = false;
};

}  // namespace quorra::cli
