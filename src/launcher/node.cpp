#include "launcher/node.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <random>

#include "api/client/access.h"
#include "launcher/doorbell.h"
#include "launcher/edits.h"
#include "launcher/files/model_guard.h"
#include "launcher/files/work_dirs.h"
#include "launcher/launcher.h"
#include "launcher/lease.h"
#include "launcher/local_scheduler.h"
#include "launcher/schedulers.h"
#include "launcher/slurm_scheduler.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process_id.h"

namespace quorra::launcher {
namespace {

// Exists from the first launcher's start until it has seen its last job end.
std::filesystem::path jobs_flag_file(const study::StudyDirectory& directory) {
  return directory.path() / study::Entry::kLauncher / "may-have-jobs";
}

// The flag names this machine if the jobs are its processes, and no batch job's end will end them.
void raise_jobs_flag(const study::StudyDirectory& directory, const study::Study& study) {
  const BatchSystem* const system = present_batch_system();
  const bool are_ours_to_end = study.runs.scheduler != study::SchedulerKind::kSlurm &&
                               !(system && std::getenv(system->id_variable));
  try {
    replace_file(jobs_flag_file(directory), are_ours_to_end ? host_name() : "");
  } catch (const FileError& error) {
    if (!lacks_room(error.code())) throw;
    replace_file(jobs_flag_file(directory), "");
  }
}

std::atomic<bool> was_resumed = false;

class StudyChanged : public std::exception {};

// Once `stop` is set, calls give up after two seconds: frozen servers must not delay it.
std::unique_ptr<Servers> first_launchers_servers(const study::StudyDirectory& directory,
                                                 const study::Study& study, Lease& lease,
                                                 const std::atomic<bool>& stop) {
  const auto client = std::make_shared<api::ApiClient>(api::api_access(directory), 0ms,
                                                       [&stop] { return stop.load(); });
  return servers_through(
      [client, &lease, &stop, edits = EditWatch(directory, study)](
          const std::string& target, const nlohmann::json& body) mutable {
        nlohmann::json answer = lease.call(*client, target, body);
        if (!stop && edits.shows_an_edit(answer, *client))
          throw UserError("the study has been edited, so the launcher starts again.");
        return answer;
      },
      fmt::format("{} {:x}", kFirstOwner, std::random_device()()));
}

// A further launcher may outlive a `quorra run` that is killed, and the next may bring another
// file, or be given in another folder. So these calls throw StudyChanged before they show a claim,
// or the ledger after a call that failed, whose claim may yet have been granted.
std::unique_ptr<Servers> further_launchers_servers(const study::StudyDirectory& directory,
                                                   const study::Study& study,
                                                   const std::atomic<bool>& stop) {
  const auto client = std::make_shared<api::ApiClient>(api::api_access(directory), 0ms,
                                                       [&stop] { return stop.load(); });
  const auto is_started_otherwise = [home = study.home, path = directory.path()] {
    return study::has_proposal(path) || study::StudyDirectory(path).identity().home != home;
  };
  return servers_through([client, is_started_otherwise, &stop, edits = EditWatch(directory, study),
                          sure = false](const std::string& target,
                                        const nlohmann::json& body) mutable {
    const bool doubt = !std::exchange(sure, false);
    nlohmann::json answer = body.is_null() ? client->get(target) : client->post(target, body);
    const bool has_claims = answer.contains("granted") && !answer["granted"].empty();
    if (!stop &&
        (edits.shows_an_edit(answer, *client) || ((doubt || has_claims) && is_started_otherwise())))
      throw StudyChanged();
    sure = true;
    return answer;
  });
}

// A launcher, put together on the real operating system.
class Shift {
 public:
  Shift(const study::StudyDirectory& directory, const study::Study& study, const Site& site,
        bool further, const std::atomic<bool>& stop)
      : directory_(directory),
        further_(further),
        stop_(stop),
        stop_is_doubtful_(site.stop_is_doubtful),
        may_be_succeeded_(site.may_be_succeeded),
        lease_(directory, site, stop),
        servers_(further ? further_launchers_servers(directory, study, stop)
                         : first_launchers_servers(directory, study, lease_, stop)),
        work_dirs_(study, directory.path(), directory.credentials(),
                   directory.layout().estimator.planned_runs),
        scheduler_(make_scheduler(directory, study.runs, site.allocation, work_dirs_, further)),
        peers_(directory.path(), further ? site.allocation.name : "", study.runs.silence_timeout,
               site.term != 0 ? std::optional(site.term) : std::nullopt),
        doorbell_(site.host, site.listen.empty() ? site.host : site.listen, peers_.own().notify),
        launcher_(make_config(study, site.allocation), *servers_, *scheduler_, work_dirs_) {
    hold_to_one_model(work_dirs_.model_files(), directory, stop);
    std::signal(SIGCONT, [](int) { was_resumed = true; });
  }

  // Returns nothing, and ends every job, if it is stopped or `goes_on` says no. That is asked
  // before each step, and is given the launcher's wait reason.
  std::optional<Ending> work(
      const std::function<bool(const Peers&, const std::string&)>& goes_on) try {
    std::optional<Ending> ending;
    while (!stop_ && !ending) {
      if (std::optional<PeerNews> news =
              peers_.read(LauncherClock::now(), launcher_.needs_all_jobs())) {
        if (further_ && directory_.is_replaced()) break;
        launcher_.hear(std::move(*news));
      }
      if (!goes_on(peers_, launcher_.wait_reason())) break;
      post(false);  // before the first claim, so that no attempt's owner is unknown
      if (was_resumed.exchange(false)) launcher_.resume(LauncherClock::now());
      ending = launcher_.step(LauncherClock::now());
      post(false);
      if (ending) break;
      for (const study::FinishNotice& notice : doorbell_.wait(launcher_.pause())) {
        launcher_.hear(notice, LauncherClock::now());
      }
    }
    lease_.check();
    // If it is the study that stops, end_orphaned_jobs() comes next.
    has_left_jobs_ = !ending && scheduler_->queues() && may_be_succeeded_();
    if (has_left_jobs_) return std::nullopt;
    post(true);  // first, or further launchers would take up the runs that we give up
    if (!ending) has_left_jobs_ = !launcher_.stop(stop_is_doubtful_());
    return ending;
  } catch (const api::Superseded& error) {  // the attempts and the files are now its successor's
    spdlog::warn(error.what());
    if (!scheduler_->queues() && !lease_.has_passed_on_this_machine()) scheduler_->cancel_all();
    has_left_jobs_ = true;
    return std::nullopt;
  }
  bool has_left_jobs() const { return has_left_jobs_; }

 private:
  LauncherConfig make_config(const study::Study& study, const Allocation& allocation) {
    LauncherConfig config = {
        .runs = study.runs,
        .seed = study.design.seed,
        .scenarios = study.design.scenarios,
        .expected_capacity = expected_commit_capacity(directory_.layout(), study.server.threads),
        .window = study.runs.window,
        .notify = doorbell_.target(),
        .owner = peers_.owner(),
        .predecessor = peers_.own(),
        .dir = directory_.path(),
        .confer =
            [this] {
              post(false);
              if (auto news = peers_.read_now(LauncherClock::now(), true))
                launcher_.hear(std::move(*news));
            },
        .confirm_lease = [this] { lease_.confirm(); }};
    if (allocation.end) {
      config.end = LauncherClock::now() + (*allocation.end - std::chrono::system_clock::now());
    }
    return config;
  }

  void post(bool left) {
    Post post = launcher_.post();
    post.left = left;
    const auto now = LauncherClock::now();
    if (peers_.is_due(post, now) && !directory_.is_replaced()) peers_.post(std::move(post), now);
  }

  const study::StudyDirectory& directory_;
  const bool further_;
  const std::atomic<bool>& stop_;
  const std::function<bool()> stop_is_doubtful_, may_be_succeeded_;
  Lease lease_;
  std::unique_ptr<Servers> servers_;
  WorkDirs work_dirs_;
  std::unique_ptr<Scheduler> scheduler_;
  Peers peers_;
  Doorbell doorbell_;
  Launcher launcher_;
  bool has_left_jobs_ = false;
};

}  // namespace

void run_launcher(const study::StudyDirectory& directory, const study::Study& study,
                  const Site& site, const std::atomic<bool>& stop) {
  Shift shift(directory, study, site, false, stop);
  if (!stop) raise_jobs_flag(directory, study);
  std::optional<std::string> said;
  const std::optional<Ending> ending = shift.work([&](const Peers&, const std::string& reason) {
    try {
      if (reason != said) write_wait_reason(directory.path(), reason);
      said = reason;
    } catch (const FileError&) {  // the reason may be a full disk. The next step tries again
    }
    return true;
  });
  if (directory.is_replaced() || shift.has_left_jobs()) return;
  if (other_machine_with_jobs(directory).empty()) forget_jobs(directory);
  if (!ending) return;
  spdlog::info("the study has ended. {}", ending->message);
  write_ending(directory.path(), *ending);
}

std::optional<Ending> run_further_launcher(const study::StudyDirectory& directory,
                                           const study::Study& study, const Site& site,
                                           std::chrono::seconds patience,
                                           const std::atomic<bool>& stop) try {
  std::string said;
  return Shift(directory, study, site, true, stop)
      .work([&](const Peers& peers, const std::string& reason) {
        if (std::exchange(said, reason) != reason && !reason.empty()) spdlog::info(reason);
        return !peers.first_has_left() && peers.silence_of_first(LauncherClock::now()) < patience;
      });
} catch (const StudyChanged&) {
  spdlog::info("the study has been started with another file, so that is read again");
  return std::nullopt;
}

std::string other_machine_with_jobs(const study::StudyDirectory& directory) {
  const std::string machine = try_read_file(jobs_flag_file(directory)).value_or("");
  return machine == host_name() ? "" : machine;
}

void forget_jobs(const study::StudyDirectory& directory) {
  std::filesystem::remove(reach(jobs_flag_file(directory)));
}

void end_orphaned_jobs(const study::StudyDirectory& directory, const study::Study& study) {
  if (!std::filesystem::exists(reach(jobs_flag_file(directory)))) return;
  static const std::atomic<bool> kStopAtOnce = true;
  run_launcher(directory, study, {}, kStopAtOnce);
  if (is_there(jobs_flag_file(directory)) && other_machine_with_jobs(directory).empty() &&
      !directory.is_replaced())
    throw UserError(
        "the scheduler could not be told to end them.\n  Give `quorra down` once it answers.");
}

void end_jobs_left_here(const study::StudyDirectory& directory, const study::Study& study) {
  end_orphaned_jobs(directory, study);
  if (study.runs.scheduler == study::SchedulerKind::kLocal)
    LocalScheduler(directory.timeline()).cancel_all();
}

}  // namespace quorra::launcher
