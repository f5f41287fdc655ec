// Starts a whole study, as `quorra up` and `quorra run` do. Everything here throws UserError.
#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "cli/operate/supervisors.h"
#include "cli/start/edit.h"
#include "cli/start/host_start.h"
#include "cli/start/model_check.h"
#include "cli/start/opening.h"

namespace quorra::cli {

class StartedStudy {
 public:
  // With kRun the servers end when this object or its process does, unless they were up already.
  StartedStudy(const std::filesystem::path& study_file, const std::filesystem::path& path,
               const HostOptions& host_options, Request::Command command);
  // Resumes the study as it was last started, until this object ends.
  explicit StartedStudy(const study::StudyDirectory& directory);
  // Stops the servers that it started, unless they are to be left up, or another command has them.
  ~StartedStudy();

  // Waits for the servers, and hands them what the study file has changed. False if interrupted.
  bool wait_until_ready(std::chrono::seconds timeout);
  void leave_up();
  // Leaves the servers, and the jobs that it can adopt, to the `quorra run` on that host; or,
  // without one, to the stand-ins.
  void give_way_to(const std::string& host);
  // Whether they end with this object.
  bool has_the_servers() const { return own_mode_.has_value(); }

  const study::Study& study() const { return study_; }
  const study::StudyDirectory& directory() const { return *directory_; }
  cluster::Roster& roster() { return *roster_; }
  Supervisors& supervisors() { return *supervisors_; }
  const cluster::HostConfig& host_config() const { return host_config_; }

 private:
  void start(const std::filesystem::path& path, const HostOptions& host_options,
             Request::Command command);
  void start_in_turn(const std::filesystem::path& path, const HostOptions& host_options,
                     Request::Command command);
  void take_run_lock(const cluster::Roster& roster);
  void borrow_from_absent_hosts();
  void settle_model();
  bool settle_edit(std::chrono::seconds timeout);
  void stop_own_servers();

  std::filesystem::path study_file_;
  study::Study study_;
  bool awaits_others_;
  const bool is_same_model_ = false;
  std::optional<ModelCheck> model_;
  std::unique_ptr<cluster::NodeLock> run_lock_;
  std::unique_ptr<cluster::NodeLock> model_lock_;  // see kModelLock
  std::optional<study::StudyDirectory> directory_;
  std::optional<cluster::Roster> roster_;
  cluster::HostConfig host_config_;
  std::optional<NewHostGuard> new_host_;  // only if the study was up already
  std::optional<Supervisors> supervisors_;
  std::chrono::system_clock::time_point began_;
  std::set<std::string> hosts_at_first_;
  std::optional<cluster::ServerMode> own_mode_;  // with which this command started the servers
  // That of another host's `quorra run`, which may only be cut off from here.
  std::optional<cluster::ServerMode> displaced_mode_;
  // That of a `quorra run` whose hosts lost their power, and which a reader puts back.
  std::optional<cluster::ServerMode> cut_short_;
  std::optional<Edit> edit_;  // unless the study is only read
  uint64_t last_stop_ = 0;    // the version of the stop that this start follows, if any
  bool found_host_running_ = false;
  bool has_served_ = false;
  bool has_given_way_ = false;
  bool may_borrow_ = false;
  bool reading_ = false;
};

// Whether `quorra run` or `up` is waiting for a reader to stop the servers that it started.
bool reader_should_give_way(const cluster::Roster& roster);

// Whether some coordinator answers; and, if the directory has the study as stopped, serves.
bool is_running(const study::StudyDirectory& directory);

// Starts the study's servers, and returns once they are ready. They stop when the result is
// destroyed, and the other readers have ended. It is null if they were meant to be running. If
// another command has them, and they do not answer, it waits a minute for them to do so, or for
// that command to end.
std::unique_ptr<StartedStudy> start_if_stopped(const study::StudyDirectory& directory);

}  // namespace quorra::cli
