#include "launcher/node.h"

#include <spdlog/spdlog.h>

#include "api/client/access.h"
#include "launcher/doorbell.h"
#include "launcher/launcher.h"
#include "launcher/local_scheduler.h"
#include "launcher/slurm_scheduler.h"
#include "launcher/work_dirs.h"
#include "platform/os/files.h"

namespace quorra::launcher {
namespace {

// Exists from a launcher's start until it has seen its last job end.
std::filesystem::path jobs_flag_file(const study::StudyDirectory& directory) {
  return directory.path() / study::Entry::kLauncher / "may-have-jobs";
}

std::unique_ptr<Scheduler> make_scheduler(const study::RunsSpec& runs,
                                          const std::string& timeline) {
  if (runs.scheduler == study::SchedulerKind::kLocal)
    return std::make_unique<LocalScheduler>(timeline);
  return std::make_unique<SlurmScheduler>(timeline, runs.slurm);
}

std::optional<Ending> step_until_done(Launcher& launcher, Doorbell& doorbell,
                                      const study::StudyDirectory& directory,
                                      const std::atomic<bool>& stop) {
  std::string wait_reason = read_wait_reason(directory.path());
  while (!stop) {
    if (std::optional<Ending> ending = launcher.step(LauncherClock::now())) return ending;
    if (launcher.wait_reason() != wait_reason)
      write_wait_reason(directory.path(), wait_reason = launcher.wait_reason());
    for (const study::FinishNotice& notice : doorbell.wait(launcher.pause())) {
      launcher.hear(notice, LauncherClock::now());
    }
  }
  return std::nullopt;
}

}  // namespace

void run_launcher(const study::StudyDirectory& directory, const study::Study& study,
                  api::ApiAccess access, const std::string& host, const std::string& listen,
                  const std::atomic<bool>& stop) {
  const auto servers = servers_over_http(std::move(access), [&stop] { return stop.load(); });
  const auto scheduler = make_scheduler(study.runs, directory.timeline());
  Doorbell doorbell(scheduler->queues() ? "" : host, listen.empty() ? host : listen);
  WorkDirs work_dirs(study, directory.path(), directory.credentials(),
                     directory.layout().estimator.planned_runs);
  Launcher launcher({study.runs, study.design.seed, expected_commit_capacity(directory.layout()),
                     directory.layout().estimator.stated.window, doorbell.target()},
                    *servers, *scheduler, work_dirs);
  if (!stop) replace_file(jobs_flag_file(directory), "");
  const std::optional<Ending> ending = step_until_done(launcher, doorbell, directory, stop);
  if (!ending) launcher.stop();
  if (directory.is_replaced()) return;
  std::filesystem::remove(jobs_flag_file(directory));
  if (!ending) return;
  spdlog::info("the study has ended. {}", ending->message);
  write_ending(directory.path(), *ending);
}

void end_orphaned_jobs(const study::StudyDirectory& directory, const study::Study& study) {
  if (!std::filesystem::exists(jobs_flag_file(directory))) return;
  static const std::atomic<bool> kStopAtOnce = true;
  run_launcher(directory, study, api::api_access(directory), {}, {}, kStopAtOnce);
}

}  // namespace quorra::launcher
