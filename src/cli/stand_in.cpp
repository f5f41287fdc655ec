// What a supervisor starts in the place of a `quorra run` whose host has been lost.
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include "api/client/access.h"
#include "api/client/definition.h"
#include "api/client/launcher_lease.h"
#include "api/client/model.h"
#include "cli/command.h"
#include "cli/launching.h"
#include "cli/operate/stopping.h"
#include "cli/report/table.h"
#include "launcher/counted_jobs.h"
#include "launcher/files/model_files.h"
#include "launcher/retry.h"
#include "platform/os/files.h"
#include "study/directory/names.h"

namespace quorra::cli {
namespace {

using Mode = cluster::ServerMode;

// Solvers inherit these from whoever launches them.
void take_on_habits(const cluster::Commission& commission) {
  ::umask(commission.file_mask);
  rlimit stack{};
  ::getrlimit(RLIMIT_STACK, &stack);
  stack.rlim_cur = std::min<rlim_t>(commission.stack_limit, stack.rlim_max);
  ::setrlimit(RLIMIT_STACK, &stack);
  std::error_code absent;
  std::filesystem::current_path(commission.work_dir, absent);
}

// Before the lease is taken, so that a host that is fit gets it instead.
void check_can_launch(const study::StudyDirectory& directory) {
  study::check_linked_runs(directory);
  api::ApiClient api(api::api_access(directory));
  const study::Study study = api::published_study(api, directory);
  if (!is_there(study.home))
    throw UserError(fmt::format("it does not have the folder {}", study.home.string()));
  const bool submits = study.runs.scheduler == study::SchedulerKind::kSlurm;
  const std::string program = submits ? "sbatch" : study.runs.command.at(0);
  const bool is_found = program == "quorra" || program.find('{') != program.npos ||
                        is_there(study.home / program) || on_search_path(program);
  if (!is_found && study.runs.scheduler != study::SchedulerKind::kPacked)
    throw UserError(fmt::format("it does not have the program {}", program));
  const std::string objection =
      launcher::ModelFiles(study, directory.path())
          .objection_to(api.get("/v1/model"), launcher::ModelFiles::Purpose::kStandIn);
  if (!objection.empty()) throw UserError(objection);
}

struct Tally {
  uint32_t counted = 0;
  std::set<RunId> failed;
};

Tally tally_of(api::ApiClient& api) {
  const std::vector<RunId> failed = launcher::failed_runs(api);
  return {api.get("/v1/model").at("runs"), {failed.begin(), failed.end()}};
}

// If this host's time is up, or no run has counted here, the fault may be this host's alone. Only
// the last one in the line ends the study for that.
void leave_if_unfit(cluster::Roster& roster, api::ApiClient& api, const Tally& before,
                    const launcher::Ending& ending) {
  using enum launcher::Ending::Outcome;
  roster.refresh();
  if (ending.outcome == kComplete || cluster::line_of_stand_ins(roster).empty()) return;
  if (ending.outcome == kOutOfTime) throw UserError(ending.message);
  const Tally now = tally_of(api);
  std::vector<RunId> failed_here;
  std::ranges::set_difference(now.failed, before.failed, std::back_inserter(failed_here));
  // One run may well fail anywhere.
  if (now.counted > before.counted || (ending.outcome == kSomeFailed && failed_here.size() < 2))
    return;
  if (!failed_here.empty()) launcher::retry_failed_runs(api, failed_here);
  throw UserError("no run counted on it: " + ending.message);
}

// This one first. Hosts that `quorra run` started share its directory, and its remote shell.
std::vector<cluster::HostConfig> hosts_to_keep(const cluster::Roster& roster,
                                               const cluster::Commission& commission,
                                               const cluster::HostConfig& here) {
  std::vector<cluster::HostConfig> kept = {here};
  if (std::ranges::count(commission.hosts, here.host) == 0) return kept;
  for (const std::string& host : commission.hosts) {
    const std::optional<cluster::NodeSpec> spec = roster.spec(cluster::supervisor_name(host));
    if (spec && host != here.host) kept.push_back(spec->host_config);
  }
  return kept;
}

// Servers that were to end with `quorra run` now end with the study, whichever host finishes it.
// A signal is taken for this host's shutdown, and leaves the study to the next stand-in.
int go_on(cluster::Roster& roster, const cluster::Commission& commission,
          const cluster::HostConfig& here) {
  const study::StudyDirectory& directory = roster.directory();
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  const Mode until_the_end{Mode::Kind::kRun};
  int code = Command::kRefused;
  {
    const std::string last_host = cluster::lease_holder(roster).host;
    HeldLease lease(directory, here, commission);
    spdlog::warn("{} has taken over the launching", here.host);
    try {
      roster.refresh();
      if (roster.mode().kind == Mode::Kind::kRun && !roster.mode().reading)
        roster.set(until_the_end);
      Supervisors supervisors(directory, roster, hosts_to_keep(roster, commission, here),
                              commission.remote_shell);
      roster.set_runner(here.host, ProcessId::own());
      roster.set_kept_hosts(ProcessId::own(), supervisors.hosts());
      api::ApiClient api(api::api_access(directory));
      const Tally before = tally_of(api);
      if (before.counted > 0 && !roster.is_shared_with(last_host))
        launcher::BadEndings(directory.path()).add_lost_host(last_host, before.counted);
      code = launch_to_the_end({roster, supervisors, here, lease, [&](const auto& ending) {
                                  leave_if_unfit(roster, api, before, ending);
                                }});
    } catch (const std::runtime_error&) {
      lease.leave_to_another();
      throw;
    }
  }
  roster.refresh();
  if (!stop_requested || !cluster::may_be_stood_in_for(roster)) stop_launching(directory, roster);
  roster.refresh();
  if (!stop_requested && roster.mode() == until_the_end)
    bring_down(directory, Jobs::kEnded, until_the_end);
  return code;
}

// This directory has the folder that its invitation had, and the project may have moved since.
void follow_the_project(study::StudyDirectory& directory) {
  const auto commission = cluster::open_commission_in(cluster::Roster(directory));
  if (!commission) return;
  study::Study study;
  study.home = std::filesystem::path(commission->study_file).lexically_normal().parent_path();
  study.runs.client_memory = directory.identity().client_memory;
  directory.revise(study);
}

int stand_in(study::StudyDirectory directory, const std::string& name) {
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %L %v");
  follow_the_project(directory);
  cluster::Roster roster(directory);
  const std::string host = name.substr(cluster::kStandInPrefix.size());
  const cluster::HostConfig here = roster.spec(cluster::supervisor_name(host)).value().host_config;
  const auto lock = cluster::NodeLock::try_take(directory, roster.lock_file(name));
  const std::optional<cluster::Commission> commission = cluster::open_commission_in(roster);
  if (!lock || !commission) return 0;
  try {
    take_on_habits(*commission);
    check_can_launch(directory);
    return go_on(roster, *commission, here);
  } catch (const api::Superseded& error) {
    spdlog::info(error.what());
    return 0;
  } catch (const api::ApiError&) {
    throw;  // which is no fault of this host's
  } catch (const std::runtime_error& error) {
    roster.refresh();
    if (cluster::open_commission_in(roster))
      cluster::post_why_not_standing_in(roster, host, first_line(error.what()));
    throw;
  }
}

const Command kStandIn("stand-in", "", [](CLI::App& app) -> Command::Action {
  const auto name = std::make_shared<std::string>();
  app.add_option("--name", *name, "Its lock's, which ends with the host's")->required();
  const auto path = add_directory_option(app);
  return [=] { return stand_in(study::StudyDirectory(*path), *name); };
});

}  // namespace
}  // namespace quorra::cli
