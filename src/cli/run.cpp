#include <fmt/format.h>

#include "api/client/access.h"
#include "api/client/launcher_lease.h"
#include "cli/launching.h"
#include "cli/start/started_study.h"
#include "cli/start_options.h"
#include "launcher/retry.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

cluster::Commission commission_of(const StartOptions& options, StartedStudy& started) {
  cluster::Commission commission = cluster::own_commission();
  commission.study_file = std::filesystem::absolute(options.study_file);
  commission.hosts = started.supervisors().hosts();
  commission.remote_shell = options.host_options.remote_shell;
  return commission;
}

// Nothing if the command is to begin again.
std::optional<int> launch_under_lease(const StartOptions& options, StartedStudy& started) try {
  HeldLease lease(started.directory(), started.host_config(), commission_of(options, started));
  return launch_to_the_end({started.roster(), started.supervisors(), started.host_config(), lease});
} catch (const api::Superseded&) {
  const cluster::LeaseHolder holder = cluster::lease_holder(started.roster());
  const bool is_known = holder.process != ProcessId::own().text();
  started.give_way_to(is_known && !holder.stands_in ? holder.host : "");
  // If this command ended, so would its batch job, with the stand-in and the servers.
  if (options.host_options.are_an_allocation && (!is_known || holder.stands_in) &&
      !cluster::catch_stop_signals()) {
    fmt::print(stderr,
               "This host was not heard from for a while, and now takes the launching back.\n");
    return std::nullopt;
  }
  throw UserError(fmt::format(
      "{} has taken over the launching, so this command has stopped.\n  Every acknowledged run is "
      "kept. Watch the study with `quorra status`, stop it with `quorra down`{}.",
      !is_known          ? "another host"
      : holder.stands_in ? "this host was not heard from, and " + holder.host
                         : "a `quorra run` on " + holder.host,
      holder.stands_in ? ", or give this command again to launch from here" : ""));
}

// The study is to stop with this command, but not with its machine.
void leave_if_shutting_down(StartedStudy& started) {
  if (!cluster::machine_is_shutting_down() || cluster::line_of_stand_ins(started.roster()).empty())
    return;
  fmt::print(stderr, "This machine is shutting down, so another host goes on with the study.\n");
  started.give_way_to("");
}

std::optional<int> run_once(const StartOptions& options, bool retry_failed) {
  StartedStudy started(options.study_file, *options.directory, options.host_options,
                       Request::Command::kRun);
  fmt::print(stderr, "{}", study::warnings_about(started.study(), started.directory().layout()));
  if (!started.wait_until_ready(std::chrono::seconds(options.timeout_s))) return say_interrupted();
  if (retry_failed) {
    api::ApiClient api(api::api_access(started.directory()));
    launcher::retry_failed_runs(api);
  }
  try {
    const std::optional<int> code = launch_under_lease(options, started);
    if (code == Command::kInterrupted) leave_if_shutting_down(started);
    return code;
  } catch (const UserError&) {  // as when it was writing the maps
    leave_if_shutting_down(started);
    throw;
  }
}

int run(StartOptions options, bool retry_failed) {
  while (true) {
    if (const auto code = run_once(options, std::exchange(retry_failed, false))) return *code;
    options.host_options.is_same_model = false;  // it was said of the files as they were then
  }
}

Command::Action define(CLI::App& app) {
  const auto options = add_start_options(app);
  const auto retry_failed = std::make_shared<bool>();
  // Fills the gaps that failed runs leave in the maps; the gain was not measured. Off because a run
  // that really diverges only fails again. Turn it on once the cause is mended. See
  // journal/bugs/retried-runs-that-fail-again-block-rest.md.
  app.add_flag("--retry-failed", *retry_failed, "Also try again the runs that have failed");
  return [=] { return run(*options, *retry_failed); };
}

const Command kRun("run", "Run or resume a study to its end, and write its maps", define);

}  // namespace
}  // namespace quorra::cli
