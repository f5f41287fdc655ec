#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/operate/results.h"
#include "cli/report/progress.h"
#include "cli/report/status.h"
#include "cli/report/summary.h"
#include "cli/report/table.h"
#include "cli/start/started_study.h"
#include "cli/start_options.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/supervisor.h"
#include "launcher/ending.h"
#include "launcher/model_guard.h"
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
constexpr size_t kMostFailuresPrinted = 20;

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
    return cluster::uses_this_directory(roster, spec.host_config.host);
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
      progress.update(status, hold_up(status, started));
    }
    if (ending) return ending;
    std::this_thread::sleep_for(kPoll);
  }
  return std::nullopt;
}

std::string failures(json failed, size_t most) {
  if (failed.empty()) return "";
  const size_t count = failed.size();
  if (count > most) failed.erase(failed.begin() + most, failed.end());
  return fmt::format(
      "\n{} failed on every attempt. The maps leave them out, which biases the percentiles if\n"
      "failure depends on the parameters. Their logs are in runs/; --retry-failed tries again.\n"
      "{}{}",
      count == 1 ? "1 run" : fmt::format("{} runs", count), readable_runs(failed, "  "),
      count > most ? "  ... report.txt lists them all.\n" : "");
}

std::string unchecked_meshes(const json& counts) {
  if (counts.value("without_centres", 0) == 0) return "";
  return fmt::format(
      "The order of the cells was not checked for {} of the {} counted runs, because they gave no "
      "centres of the study's mesh.",
      shown(counts["without_centres"]), shown(counts["committed"]));
}

// Returns whether the maps keep the stated error, if there is one.
bool write_results(const study::StudyDirectory& directory, const study::Study& study,
                   const launcher::Ending& ending) {
  api::ApiClient api(api::api_access(directory), kTimeoutAtEnd);
  const std::filesystem::path maps = api::maps_file(directory);
  const api::Exported exported = export_with_progress(directory, study, {.file = maps});
  launcher::note_final_maps(directory.path());
  const api::Verdict& verdict = exported.verdict;
  const bool kept = verdict.outside == 0;
  const json failed = api.get("/v1/runs?state=failed")["runs"];
  const json counts = api.get("/v1/attempts")["runs"];
  const json model = api.get("/v1/model");
  launcher::note_model(directory.path(), model);
  std::string tolerances = exported.tolerance_verdict;
  using enum launcher::Ending::Outcome;
  if (counts["total"] < study.runs.count && counts["committed"] > 0 &&
      (ending.outcome == kComplete || ending.outcome == kSomeFailed)) {
    tolerances +=
        fmt::format(" So the study stopped at {} of its {} runs. To go on, lower a tolerance.",
                    shown(counts["total"]), study.runs.count);
  }
  const std::string accuracy =
      counts["committed"] == 0
          ? ""
          : paragraph(verdict.statement) + paragraph(kept ? verdict.text : "") +
                paragraph(unchecked_meshes(counts)) + readable_accuracy(exported.accuracy);
  const auto report = [&](size_t most_failures) {
    return fmt::format("{}{}: {} of {} runs counted, {} resubmitted, {} failed.\n{}\n{}{}{}{}",
                       paragraph(kept ? "" : "WARNING: " + verdict.text), directory.identity().name,
                       shown(counts["committed"]), shown(counts["total"]),
                       shown(counts["resubmitted"]), failed.size(), failures(failed, most_failures),
                       paragraph(tolerances), paragraph(model.at("statement").get<std::string>()),
                       paragraph(ending.remarks) + paragraph(ending.core_time), accuracy);
  };
  replace_file(directory.path() / study::Entry::kReport, report(SIZE_MAX));
  fmt::print("\n{}\nThe maps are in {}\n", report(kMostFailuresPrinted), maps.string());
  return kept;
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
  fmt::print(stderr, "{}", study::warnings_about(started.study()));
  std::optional<launcher::Ending> ending;
  bool kept = true;
  if (started.wait_until_ready(std::chrono::seconds(options.timeout_s))) {
    api::ApiClient api(api::api_access(started.directory()));
    if (retry_failed) launcher::retry_failed_runs(api);
    do {
      ending = launch_all(started);
      if (!ending || ending->outcome == launcher::Ending::Outcome::kOutOfTime) break;
      kept = write_results(started.directory(), started.study(), *ending);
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
