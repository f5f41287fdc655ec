#include "cli/operate/stopping.h"

#include <fmt/core.h>

#include <thread>

#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/processes.h"
#include "launcher/node.h"
#include "platform/os/files.h"
#include "study/config/study_file.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/origin.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 100ms;
constexpr auto kWaitForOtherHosts = 30s;

std::vector<cluster::NodeSpec> running_here(const cluster::Roster& roster,
                                            const std::string& host) {
  std::vector<cluster::NodeSpec> specs = roster.specs();
  std::erase_if(specs, [&](const cluster::NodeSpec& spec) {
    return (!host.empty() && spec.host_config.host != host) ||
           !cluster::local_pid(roster, spec.name);
  });
  return specs;
}

// A backup then has a file for every coordinator. If it is later written over the study, no newer
// mark is left beside it, for which the restored study would wait for ever.
void level_high_water_marks(const study::StudyDirectory& directory, const cluster::Roster& roster) {
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kCoordinator)) {
    study::FileHighWaterMark mark(directory, spec.name);
    if (!FileLock::holder(roster.lock_file(spec.name)) &&
        cluster::uses_this_directory(roster, spec.host_config.host))
      mark.raise(mark.read().value_or(0));
  }
}

}  // namespace

void stop_launching(const study::StudyDirectory& directory, const cluster::Roster& roster) {
  cluster::stop_processes(roster, {cluster::kLauncherName});
  try {
    launcher::end_orphaned_jobs(directory, study::read_study(directory));
  } catch (const std::exception& error) {
    fmt::print(stderr, "warning: solvers may be left running: {}\n", error.what());
  }
}

void stop_here(const study::StudyDirectory& directory, const std::string& host) {
  cluster::Roster roster(directory);
  cluster::await_locks(roster);
  // A supervisor would restart its nodes, and they it, so it goes first and takes them along.
  for (std::vector<cluster::NodeSpec> left; !(left = running_here(roster, host)).empty();
       roster.refresh()) {
    std::vector<cluster::NodeSpec> first = left;
    std::erase_if(first, [](const cluster::NodeSpec& spec) {
      return spec.role != cluster::Role::kLauncher && spec.role != cluster::Role::kSupervisor;
    });
    cluster::stop_nodes(roster, first.empty() ? left : first);
  }
}

std::set<std::string> bring_down(const study::StudyDirectory& directory) {
  cluster::Roster roster(directory);
  stop_launching(directory, roster);
  // Asked first, so that the order is newer than any start that they know of.
  const bool has_others = cluster::active(roster, cluster::Role::kSupervisor).size() > 1;
  const cluster::Replies before =
      has_others ? cluster::gossip_once(directory, roster) : cluster::Replies();
  try {
    roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kDown});
    if (study::examine_origin(directory.path()) == study::Origin::kInPlace)
      study::record_origin(directory.path());
  } catch (const UserError& error) {
    fmt::print(stderr, "warning: other hosts could not be told to stop: {}\n", error.what());
  }
  stop_here(directory);
  level_high_water_marks(directory, roster);
  for (const auto deadline = Clock::now() + kWaitForOtherHosts;;
       std::this_thread::sleep_for(kPoll)) {
    // A reader that found its own host stopped has started it again, and would keep it running.
    if (roster.mode().reading) roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kDown});
    const cluster::Replies now = cluster::gossip_once(directory, roster, cluster::Tell::kMode);
    std::set<std::string> left;
    bool stopping = false;  // a supervisor is silent while it stops its nodes
    for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
      const std::string& host = spec.host_config.host;
      const bool shares = cluster::uses_this_directory(roster, host);
      const bool runs =
          now.answering.contains(host) || FileLock::holder(roster.lock_file(spec.name));
      if (!runs && (shares || !now.silent.contains(host))) continue;
      left.insert(host);
      stopping |= runs || before.answering.contains(host);
    }
    if (!stopping || Clock::now() > deadline) return left;
  }
}

}  // namespace quorra::cli
