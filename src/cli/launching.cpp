#include "cli/launching.h"

#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "api/client/launcher_lease.h"
#include "cli/command.h"
#include "cli/operate/results.h"
#include "cli/report/outlook.h"
#include "cli/report/progress.h"
#include "cli/report/status.h"
#include "cli/report/table.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/supervisor.h"
#include "launcher/ending.h"
#include "platform/os/files.h"
#include "study/directory/entries.h"

namespace quorra::cli {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kLaunchingPoll = 50ms;
constexpr int kPollsPerStatus = 20;  // each costs a round of etcd and of every rank
constexpr auto kTimeoutAtEnd = 5min;

// What keeps the solvers from the servers. A look may be slow, so none is taken while runs count.
class Obstacle {
 public:
  std::string follow(StatusReader& reader, const json& status) {
    const bool advances = std::exchange(committed_, status["committed"]) != status["committed"];
    if (advances) {
      idle_ = 0, text_.clear();
    } else if (++idle_ % kStatusesPerLook == 0) {
      text_ = reader.obstacle_to_solvers(status);
    }
    return text_;
  }

 private:
  static constexpr int kStatusesPerLook = 5;
  json committed_;
  int idle_ = 0;
  std::string text_;
};

std::string hold_up(const json& status, const cluster::Roster& roster) {
  if (status["waiting_for"] != "") return "Waiting for " + shown(status["waiting_for"]);
  if (status["settings"]["paused"] == true) return "The study is paused, until `quorra resume`.";
  const std::string problem = roster.node_status(cluster::kLauncherName).problem;
  return problem.empty() ? launcher::read_wait_reason(roster.directory().path())
                         : "The launcher failed: " + problem;
}

// A drained host has no supervisor to learn where the coordinators are, or that the study is to
// stop.
void do_without_a_supervisor(cluster::Roster& roster, const std::string& host) try {
  const auto hosts = cluster::active(roster, cluster::Role::kSupervisor);
  const auto shares = [&](const cluster::NodeSpec& spec) {
    return roster.is_shared_with(spec.host_config.host);
  };
  if (!cluster::active(roster, cluster::Role::kSupervisor, host).empty() ||
      std::ranges::any_of(hosts, shares)) {
    return;
  }
  cluster::gossip_once(roster.directory(), roster);
  cluster::list_coordinators(roster, roster.wanted_nodes(cluster::start_keys(roster).server));
} catch (const FileError&) {
  // The next round tries again.
}

// Another host's start, or a failed one on this host, may have changed these. So may a successor,
// of whose term the roster may be just about to hear.
void stay_on_record(cluster::Roster& roster, HeldLease& lease,
                    const cluster::NodeSpec& launcher) try {
  const std::string& host = launcher.host_config.host;
  if (roster.spec(launcher.name).value_or(launcher).host_config.host != host &&
      lease.is_confirmed_now())
    roster.set(launcher);
  if (!roster.runner(host)) roster.set_runner(host, ProcessId::own());
} catch (const FileError&) {
  // The next round tries again.
}

// Keeps a launcher running until it says that the study has ended. Nothing if interrupted.
std::optional<launcher::Ending> launch_all(const Launching& launching,
                                           cluster::Restarter& restarter) {
  const auto& [roster, supervisors, host_config, lease, judge] = launching;
  const study::StudyDirectory& directory = roster.directory();
  const cluster::NodeSpec launcher{cluster::kLauncherName, cluster::Role::kLauncher, host_config};
  launcher::clear_ending(directory.path());
  StatusReader reader(directory);
  fmt::print("Watch it at {}\n", reader.page());
  Progress progress;
  OutlookWatcher outlook(directory);
  Obstacle obstacle;
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  for (int poll = 0; !stop_requested; poll = (poll + 1) % kPollsPerStatus) {
    supervisors.keep();
    lease.check(roster);
    if (lease.is_called_off(roster)) break;
    restarter.reap();
    const std::optional<launcher::Ending> ending = launcher::read_ending(directory.path());
    if (!ending) restarter.keep(launcher);
    if (poll == 0 || ending) {
      stay_on_record(roster, lease, launcher);
      do_without_a_supervisor(roster, host_config.host);
      json status = reader.ask_coordinators();
      if (!ending && status["waiting_for"] == "")
        status["waiting_for"] = obstacle.follow(reader, status);
      progress.say(outlook.news(status));
      progress.update(status, hold_up(status, roster));
    }
    if (ending) return ending;
    std::this_thread::sleep_for(kLaunchingPoll);
  }
  return std::nullopt;
}

// One that was paused between confirming its lease and renaming its draft would put older results
// in the place of ours. It cannot without that draft.
void forestall_predecessors(const study::StudyDirectory& directory) {
  const auto name_of = [&](study::Entry entry) { return (directory.path() / entry).filename(); };
  std::vector<std::filesystem::path> drafts = list_folder(directory.path());
  std::erase_if(drafts, [&](const std::filesystem::path& file) {
    return !(file.extension() == ".partial" &&
             file.stem().stem() == name_of(study::Entry::kMaps)) &&
           !(WriteGuard::is_draft(file) &&
             file.stem().stem() == '.' + name_of(study::Entry::kReport).native());
  });
  if (drafts.empty()) return;
  WriteGuard::check();  // or they may be a successor's
  std::ranges::for_each(drafts, remove_file);
}

// Returns whether the maps keep the stated error, if there is one.
bool show_results(const study::StudyDirectory& directory, HeldLease& lease) {
  const std::filesystem::path maps = api::maps_file(directory);
  const WriteGuard guard([&] { lease.confirm(); });
  if (lease.follows_another()) forestall_predecessors(directory);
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

int launch_and_report(const Launching& launching, cluster::Restarter& restarter) {
  using enum launcher::Ending::Outcome;
  const study::StudyDirectory& directory = launching.roster.directory();
  std::optional<launcher::Ending> ending;
  bool kept = true;
  do {
    ending = launch_all(launching, restarter);
    if (!ending) return say_interrupted();
    launching.judge(*ending);
    if (ending->outcome == kOutOfTime) {
      fmt::print("{}\n", ending->message);
      say_interrupted();
      return Command::kIncomplete;
    }
    kept = show_results(directory, launching.lease);
  } while (ending->outcome != kBroken && has_grown(directory));
  if (ending->outcome == kBroken) {
    std::fflush(stdout);
    fmt::print(stderr, "\nerror: {}\n", ending->message);
  }
  if (!kept) return Command::kOutsideStatedError;
  return ending->outcome == kComplete ? 0 : Command::kIncomplete;
}

}  // namespace

int launch_to_the_end(const Launching& launching) {
  cluster::Restarter restarter(launching.roster.directory(), launching.roster);
  try {
    return launch_and_report(launching, restarter);
  } catch (const api::NoRoom& error) {
    fmt::print(stderr, "error: {}\nThe report is in {}\n", error.what(),
               (launching.roster.directory().path() / study::Entry::kReport).string());
    return Command::kIncomplete;
  } catch (const std::runtime_error&) {
    // Whatever went wrong, it may be because another host has gone on, or has finished the study.
    try {
      launching.roster.refresh();
      launching.lease.check(launching.roster);
    } catch (const api::Superseded&) {
      if (!cluster::hosts_apart(launching.roster).empty())
        cluster::gossip_once(launching.roster.directory(), launching.roster);
      restarter.stop(cluster::kLauncherName);
      throw;
    }
    throw;
  }
}

int say_interrupted() {
  fmt::print("Stopping. Every acknowledged run is kept: the same command resumes the study.\n");
  std::fflush(stdout);
  return Command::kInterrupted;
}

}  // namespace quorra::cli
