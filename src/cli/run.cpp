#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/operate/results.h"
#include "cli/report/outlook.h"
#include "cli/report/progress.h"
#include "cli/report/status.h"
#include "cli/report/table.h"
#include "cli/start/started_study.h"
#include "cli/start_options.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/supervisor.h"
#include "launcher/ending.h"
#include "launcher/retry.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kPoll = 50ms;
constexpr int kPollsPerStatus = 20;  // each costs a round of etcd and of every rank
constexpr auto kTimeoutAtEnd = 5min;

std::string hold_up(const json& status, StartedStudy& started) {
  if (status["waiting_for"] != "") return "Waiting for " + shown(status["waiting_for"]);
  if (status["settings"]["paused"] == true) return "The study is paused, until `quorra resume`.";
  const std::string problem = started.roster().node_status(cluster::kLauncherName).problem;
  return problem.empty() ? launcher::read_wait_reason(started.directory().path())
                         : "The launcher failed: " + problem;
}

// Hosts that cannot hear each other may both have let a `quorra run` begin. The later one stands.
void check_still_launching(StartedStudy& started) {
  const std::optional<cluster::NodeSpec> launcher = started.roster().spec(cluster::kLauncherName);
  if (!launcher || launcher->host_config.host == started.host_config().host) return;
  started.give_way_to(launcher->host_config.host);
  throw UserError(
      fmt::format("a `quorra run` on {} has taken over the launching, so this one has stopped.\n  "
                  "Every acknowledged run is kept. Watch the study with `quorra status`.",
                  launcher->host_config.host));
}

// A drained host has no supervisor to learn where the coordinators are, or that the study is to
// stop.
void stand_in_for_supervisor(StartedStudy& started) try {
  cluster::Roster& roster = started.roster();
  const auto hosts = cluster::active(roster, cluster::Role::kSupervisor);
  const auto shares = [&](const cluster::NodeSpec& spec) {
    return roster.is_shared_with(spec.host_config.host);
  };
  if (!cluster::active(roster, cluster::Role::kSupervisor, started.host_config().host).empty() ||
      std::ranges::any_of(hosts, shares)) {
    return;
  }
  cluster::gossip_once(started.directory(), roster);
  cluster::list_coordinators(roster, roster.wanted_nodes(cluster::start_keys(roster).server));
} catch (const FileError&) {
  // The next round tries again.
}

// Keeps a launcher running until it says that the study has ended. Nothing if interrupted.
std::optional<launcher::Ending> launch_all(StartedStudy& started) {
  const study::StudyDirectory& directory = started.directory();
  const cluster::NodeSpec launcher{cluster::kLauncherName, cluster::Role::kLauncher,
                                   started.host_config()};
  started.roster().set(launcher);
  launcher::clear_ending(directory.path());
  cluster::Restarter restarter(directory, started.roster());
  StatusReader reader(directory);
  fmt::print("Watch it at {}\n", reader.page());
  Progress progress;
  OutlookWatcher outlook(directory);
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  for (int poll = 0; !stop_requested; poll = (poll + 1) % kPollsPerStatus) {
    started.supervisors().keep();
    check_still_launching(started);
    restarter.reap();
    const std::optional<launcher::Ending> ending = launcher::read_ending(directory.path());
    if (!ending) restarter.keep(launcher);
    if (poll == 0 || ending) {
      stand_in_for_supervisor(started);
      const json status = reader.ask_coordinators();
      progress.say(outlook.news(status));
      progress.update(status, hold_up(status, started));
    }
    if (ending) return ending;
    std::this_thread::sleep_for(kPoll);
  }
  return std::nullopt;
}

// Returns whether the maps keep the stated error, if there is one.
bool show_results(const study::StudyDirectory& directory) {
  const std::filesystem::path maps = api::maps_file(directory);
  const Results results = write_results(directory, {.file = maps}, /*at_end=*/true);
  fmt::print("\n{}\nThe maps are in {}\n", results.report, maps.string());
  return results.maps.verdict.outside == 0;
}

// Runs may be added or retried after the launcher has ended, while the results are being written.
bool has_grown(const study::StudyDirectory& directory) {
  const json counts =
      api::ApiClient(api::api_access(directory), kTimeoutAtEnd).get("/v1/attempts")["runs"];
  return counts["waiting"] > 0 || counts["running"] > 0;
}

int run(const StartOptions& options, bool retry_failed) {
  StartedStudy started(options.study_file, *options.directory, options.host_options,
                       Request::Command::kRun);
  fmt::print(stderr, "{}", study::warnings_about(started.study(), started.directory().layout()));
  std::optional<launcher::Ending> ending;
  bool kept = true;
  if (started.wait_until_ready(std::chrono::seconds(options.timeout_s))) {
    api::ApiClient api(api::api_access(started.directory()));
    if (retry_failed) launcher::retry_failed_runs(api);
    do {
      ending = launch_all(started);
      if (!ending || ending->outcome == launcher::Ending::Outcome::kOutOfTime) break;
      kept = show_results(started.directory());
    } while (ending->outcome != launcher::Ending::Outcome::kBroken &&
             has_grown(started.directory()));
  }
  if (!ending || ending->outcome == launcher::Ending::Outcome::kOutOfTime) {
    if (ending) fmt::print("{}\n", ending->message);
    fmt::print("Stopping. Every acknowledged run is kept: the same command resumes the study.\n");
    std::fflush(stdout);
    return ending ? Command::kIncomplete : Command::kInterrupted;
  }
  if (ending->outcome == launcher::Ending::Outcome::kBroken) {
    std::fflush(stdout);
    fmt::print(stderr, "\nerror: {}\n", ending->message);
  }
  if (!kept) return Command::kOutsideStatedError;
  return ending->outcome == launcher::Ending::Outcome::kComplete ? 0 : Command::kIncomplete;
}

Command::Action define(CLI::App& app) {
  const auto options = add_start_options(app);
  const auto retry_failed = std::make_shared<bool>();
  // Fills the gaps that failed runs leave in the maps; the gain was not measured. Off because a run
  // that really diverges only fails again. Turn it on once the cause is mended. See
  // journal/bugs/retried-runs-that-fail-again-block-rest.md.
  app.add_flag("--retry-failed", *retry_failed,
               "Give the runs that have failed their attempts anew");
  return [=] { return run(*options, *retry_failed); };
}

const Command kRun("run", "Run or resume a study to its end, and write its maps", define);

}  // namespace
}  // namespace quorra::cli
