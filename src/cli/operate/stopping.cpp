#include "cli/operate/stopping.h"

#include <fmt/core.h>

#include <thread>

#include "api/client/access.h"
#include "cli/operate/restore.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/host_config.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "launcher/files/unfinished_runs.h"
#include "launcher/node.h"
#include "platform/os/files.h"
#include "platform/os/socket.h"
#include "study/config/study_file.h"
#include "study/directory/high_water_mark.h"
#include "study/directory/origin.h"
#include "study/directory/whereabouts.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 100ms;
constexpr auto kTimeToAccept = 1s;
constexpr auto kWaitForOtherHosts = 30s;

std::vector<cluster::NodeSpec> running_here(const cluster::Roster& roster,
                                            const std::string& host) {
  const std::set<std::string> running = cluster::local_nodes(roster);
  return roster.specs([&](const cluster::NodeSpec& spec) {
    return (host.empty() || spec.host_config.host == host) && running.contains(spec.name);
  });
}

// A backup then has a file for every coordinator. If it is later written over the study, no newer
// mark is left beside it, for which the restored study would wait for ever.
void level_high_water_marks(const study::StudyDirectory& directory,
                            const cluster::Roster& roster) try {
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kCoordinator)) {
    study::FileHighWaterMark mark(directory, spec.name);
    if (!roster.is_running(spec.name) && roster.is_shared_with(spec.host_config.host))
      mark.raise(mark.read().value_or(0));
  }
} catch (const UserError&) {
  // The highest mark stands, and a full disk must not keep the study from stopping.
}

// Unless a leader says otherwise, the note of a running study stands.
void note_how_far_it_got(const study::StudyDirectory& directory) try {
  using study::Reached;
  if (study::FileHighWaterMark(directory, "").heed_notes().read() == 0)
    return study::note_reached(directory.path(), Reached::kNoRun);
  api::ApiClient api(api::api_access(directory), 0ms, [] { return true; });
  const nlohmann::json runs = api.get("/v1/status").at("runs");
  if (runs.is_null()) return;
  const bool has_ended = runs.at("waiting") == 0 && runs.at("running") == 0;
  study::note_reached(directory.path(), runs.at("committed") == 0 ? Reached::kNoRun
                                        : has_ended               ? Reached::kEveryRun
                                                                  : Reached::kSomeRuns);
} catch (const std::runtime_error&) {
  // Nothing may keep the study from stopping.
}

// Those of these nodes' hosts that accept a connection for one, as a frozen process's kernel does.
std::set<std::string> hosts_that_accept(const cluster::Roster& roster,
                                        const std::vector<cluster::NodeSpec>& specs) {
  OsLoop loop;
  std::set<std::string> hosts;
  std::vector<std::shared_ptr<void>> calls;
  for (const cluster::NodeSpec& spec : specs) {
    const Address address = roster.node_status(spec.name).address;
    if (address.empty()) continue;
    calls.push_back(Socket::dial(loop, address, [&](std::unique_ptr<Socket> socket, auto&) {
      if (socket) hosts.insert(spec.host_config.host);
    }));
  }
  loop.after(kTimeToAccept, [&] { loop.stop(); });
  if (!calls.empty()) loop.run();
  return hosts;
}

// Of a host that shares the directory, and whose supervisor shows no sign of life. It has stopped
// only if that let go of its lock, or its machine says so. One that is off cannot.
bool may_be_frozen(const std::string& host, const std::filesystem::path& lock,
                   const cluster::LockWatch& locks, const cluster::Replies& replies) {
  if (cluster::is_loopback(host)) return locks.fell_silent_elsewhere(lock);
  return replies.silent.contains(host) && (locks.fell_silent_elsewhere(lock) ||
                                           (!is_there(lock) && !cluster::is_this_machine(host)));
}

// A host that is in neither set has stopped.
struct Survey {
  std::set<std::string> running;
  std::set<std::string> silent;
};

Survey survey(const study::StudyDirectory& directory, cluster::Roster& roster, cluster::Tell tell) {
  const cluster::Replies replies = cluster::gossip_once(directory, roster, tell);
  const cluster::LockWatch locks(roster.lock_files());
  std::vector<cluster::NodeSpec> unheard = roster.specs();
  std::erase_if(unheard, [&](const cluster::NodeSpec& spec) {
    const std::filesystem::path lock = roster.lock_file(spec.name);
    // Only a frozen node leaves its lock's file deleted.
    if (replies.silent.contains(spec.host_config.host) && !is_there(lock)) return false;
    return !(locks.is_silent(lock) || locks.fell_silent_elsewhere(lock)) ||
           cluster::is_loopback(spec.host_config.host);  // the call would not reach its machine
  });
  Survey found{.running = hosts_that_accept(roster, unheard)};
  locks.forget_the_silent();
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (locks.is_held_by_a_node(roster.lock_file(spec.name)))
      found.running.insert(spec.host_config.host);
  }
  std::set<std::string> unsupervised;  // their nodes may be about to start a new supervisor
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    if (replies.answering.contains(host) || locks.is_held(roster.lock_file(spec.name))) {
      found.running.insert(host);
    } else if (!roster.is_shared_with(host)) {
      (replies.silent.contains(host) ? found.silent : unsupervised).insert(host);
    } else if (may_be_frozen(host, roster.lock_file(spec.name), locks, replies)) {
      found.silent.insert(host);
    }
  }
  found.running.merge(cluster::hosts_with_open_ports(directory, roster, unsupervised));
  return found;
}

// Also those that only the first answers tell of, which might otherwise get the order from a third
// host, and stop unseen.
std::set<std::string> hosts_that_answer(const study::StudyDirectory& directory,
                                        cluster::Roster& roster) {
  std::set<std::string> answering;
  for (std::set<Address> called;;) {
    bool is_news = false;
    for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
      if (!answering.contains(spec.host_config.host))
        is_news |= called.insert(roster.node_status(spec.name).address).second;
    }
    if (!is_news) return answering;
    answering.merge(cluster::gossip_once(directory, roster).answering);
  }
}

// So that a later stop, here or on a host that has the order, need not doubt these.
void note_told(cluster::Roster& roster, const std::set<std::string>& heard,
               const std::set<std::string>& still_running) try {
  const std::set<std::string> apart = cluster::hosts_apart(roster);
  if (apart.empty()) return;
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
    const std::string& host = spec.host_config.host;
    if (heard.contains(host) || !apart.contains(host))
      roster.set_told_to_stop(host, !still_running.contains(host));
  }
} catch (const UserError&) {
  // A full disk must not keep the study from stopping.
}

}  // namespace

void note_long_runs(const study::StudyDirectory& directory) try {
  if (directory.is_replaced() || !is_there(directory.path() / study::Entry::kRuns)) return;
  const study::Study study = study::read_study(directory);
  if (study.runs.continue_codes.empty() && !study.design.has_built_in("restart_dir")) return;
  const cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  launcher::note_unfinished_runs(directory, roster.map().version_of(cluster::Roster::kModeKey));
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "warning: after a restore from this stop, long runs would begin again: {}\n",
             error.what());
}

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

bool may_be_running(const study::StudyDirectory& directory, const std::string& host) {
  cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  const Survey found = survey(directory, roster, cluster::Tell::kNothing);
  return found.running.contains(host) || found.silent.contains(host);
}

Unstopped bring_down(const study::StudyDirectory& directory, Jobs jobs,
                     const std::optional<cluster::ServerMode>& started) {
  cluster::Roster roster(directory);
  if (jobs == Jobs::kEnded) stop_launching(directory, roster);
  // Asked first, so that the order is newer than any start that they know of.
  const bool has_others = cluster::active(roster, cluster::Role::kSupervisor).size() > 1;
  std::set<std::string> heard;
  const bool has_far_jobs = has_others || !launcher::other_machine_with_jobs(directory).empty();
  const cluster::ServerMode down = {.ends_jobs = has_far_jobs && jobs == Jobs::kEnded};
  if (has_others) heard = hosts_that_answer(directory, roster);
  if (started && roster.mode().supersedes(*started)) return {};
  if (roster.mode().kind != down.kind) note_how_far_it_got(directory);
  note_told(roster, heard, {});  // first, so that it travels with the order
  try {
    roster.set(down);
    if (study::examine_origin(directory.path()) == study::Origin::kInPlace)
      study::renew_origin(directory.path());
  } catch (const UserError& error) {
    fmt::print(stderr, "warning: other hosts could not be told to stop: {}\n", error.what());
  }
  stop_here(directory);
  study::note_whereabouts(directory.path(), cluster::hosts_serving_apart(roster));
  level_high_water_marks(directory, roster);
  note_long_runs(directory);
  finish_restore(directory);  // the next is another, and not this one repeated
  for (const auto deadline = Clock::now() + kWaitForOtherHosts;;
       std::this_thread::sleep_for(kPoll)) {
    // A reader that found its own host stopped has started it again, and would keep it running.
    if (roster.mode().reading) roster.set(down);
    const Survey now = survey(directory, roster, cluster::Tell::kMode);
    if (started && roster.mode().supersedes(*started)) return {};
    // A host that is slow to answer may know of a start that the order did not override.
    const auto is_late = [&](const std::string& host) {
      return !heard.contains(host) && !roster.is_shared_with(host);
    };
    if (roster.mode().kind != down.kind && std::ranges::any_of(now.running, is_late))
      roster.set(down);
    heard.insert(now.running.begin(), now.running.end());
    std::set<std::string> left = now.running;
    left.insert(now.silent.begin(), now.silent.end());
    // One that has been heard is only slow.
    const bool stopping =
        std::ranges::any_of(left, [&](auto& host) { return heard.contains(host); });
    if (stopping && Clock::now() < deadline) continue;
    note_told(roster, heard, left);
    std::set<std::string> untold = cluster::hosts_apart(roster);
    std::erase_if(untold, [&](const std::string& host) {
      return heard.contains(host) || roster.was_told_to_stop(host);
    });
    return {left, untold};
  }
}

}  // namespace quorra::cli
