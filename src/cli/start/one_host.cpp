#include "cli/start/one_host.h"

#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "cli/operate/invitation.h"
#include "cli/operate/stopping.h"
#include "cli/operate/supervisors.h"
#include "cli/operate/turn.h"
#include "cli/start/host_start.h"
#include "cli/start/opening.h"
#include "cluster/custody/roll_call.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "platform/os/process.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

constexpr auto kLeavingTogether = 500ms;

// A new host may bring the third member that etcd was waiting for, and the second must not then be
// given to a dead one. Hosts that have a member already are left to those that hear a majority.
void pass_over_dead_spares(cluster::Roster& roster, const study::ServerSpec& server,
                           const std::string& own_host) {
  std::set<std::string> silent = cluster::call_the_roll(roster.directory(), roster).silent;
  silent.erase(own_host);
  for (const cluster::NodeSpec& spec : roster.wanted_nodes(server)) {
    if (spec.role == cluster::Role::kEtcd) silent.erase(spec.host_config.host);
  }
  for (const std::string& host : silent) {
    if (roster.absence(host) == cluster::Absence::kNone)
      cluster::set_absent(roster, host, cluster::Absence::kSilent);
  }
}

// How many nodes the host is to have, of each role that it gets more of. A join that was cut short
// is finished, instead of another being begun.
std::map<cluster::Role, uint32_t> counts_after(const cluster::Roster& roster,
                                               const HostStart& start) {
  const std::string& host = start.host_config.host;
  std::map<cluster::Role, uint32_t> counts = roster.joining(host);
  if (!counts.empty() && !cluster::active(roster, cluster::Role::kSupervisor, host).empty())
    return counts;
  counts = start.decision.to_add;
  for (auto& [role, count] : counts) count += cluster::active(roster, role, host).size();
  return counts;
}

// How many of the ranks to replace come from other hosts.
size_t arriving(const cluster::Roster& roster, const Request& request, const HostStart& start) {
  return std::ranges::count_if(request.to_replace, [&](const std::string& name) {
    return roster.spec(name).value().host_config.host != start.host_config.host;
  });
}

// How many nodes of each role are yet to be added. Refuses if the host has no room for them.
std::map<cluster::Role, uint32_t> nodes_to_add(const study::Study& study, const Request& request,
                                               const HostStart& start) {
  const cluster::Roster& roster = start.roster;
  const cluster::HostConfig& host_config = start.host_config;
  std::map<cluster::Role, uint32_t> to_add = counts_after(roster, start);
  for (auto& [role, count] : to_add)
    count -= std::min<size_t>(count, cluster::active(roster, role, host_config.host).size());
  if (to_add.empty() && !request.counts.empty()) {
    fmt::print("Starting the nodes that {} had. To add more, repeat this once it is serving.\n",
               host_config.host);
  }
  std::vector<cluster::NodeSpec> replaced;
  for (const std::string& name : request.to_replace) replaced.push_back(roster.spec(name).value());
  if (study.server.replicas > 1)
    cluster::check_keeps_second_host(roster, replaced, host_config.host, start.decision.running);
  check_room(roster.directory(), roster, study, host_config,
             to_add[cluster::Role::kRank] + arriving(roster, request, start));
  return to_add;
}

void join(cluster::Roster roster, const study::Study& study, const Request& request,
          const HostStart& start, std::map<cluster::Role, uint32_t> to_add) {
  const cluster::HostConfig& host_config = start.host_config;
  const std::map<cluster::Role, uint32_t> counts = counts_after(roster, start);
  const bool gets_ranks = to_add[cluster::Role::kRank] + arriving(roster, request, start) > 0;
  if (to_add[cluster::Role::kEtcd] > 0 ||
      (gets_ranks && cluster::active(roster, cluster::Role::kEtcd, host_config.host).empty()))
    pass_over_dead_spares(roster, study.server, host_config.host);
  roster.set_joining(host_config.host, counts);
  cluster::configure_host(roster, host_config);
  for (const std::string& name : request.to_replace) {
    cluster::replace_rank(roster, roster.spec(name).value(), host_config);
    fmt::print("Replaced {}\n", name);
  }
  for (const auto& [role, count] : to_add) {
    for (uint32_t i = 0; i < count; ++i) {
      fmt::print("Added {}\n", cluster::add_node(roster, role, host_config, true));
    }
  }
  if (gets_ranks) cluster::add_last_resorts(roster, host_config);
  cluster::keep_enough_ranks(roster, host_config.host,
                             study::fewest_replicas(cluster::start_keys(roster).server));
  roster.set_joining(host_config.host, {});
  const cluster::ServerMode mode = roster.mode();
  if (request.command == Request::Command::kServer ? !roster.wants(host_config.host) || mode.reading
                                                   : mode.was_up)
    roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kUp});
}

// A batch job's host will not be back, so the study must not be left waiting for it. The host says
// so before it counts the others, so that hosts that all leave together do not drain into each
// other.
void take_leave(cluster::Roster& roster, Supervisors& supervisors, const std::string& host) {
  const study::StudyDirectory& directory = roster.directory();
  cluster::set_absent(roster, host, cluster::Absence::kLeft);
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
  std::this_thread::sleep_for(kLeavingTogether);
  const std::set<std::string> up = cluster::call_the_roll(directory, roster).up;
  roster.refresh();
  const auto stays = [&](const cluster::NodeSpec& rank) {
    const std::string& its_host = rank.host_config.host;
    return up.contains(its_host) && roster.absence(its_host) == cluster::Absence::kNone;
  };
  const uint32_t replicas = study::fewest_replicas(cluster::start_keys(roster).server);
  const auto enough_stay = [&] {
    return std::ranges::count_if(cluster::active(roster, cluster::Role::kRank), stays) >= replicas;
  };
  if (cluster::active(roster, cluster::Role::kRank, host).empty() || !enough_stay()) return;

  // The job may be killed at any point from here on, and must then come back as it was.
  std::map<cluster::Role, uint32_t> counts;
  for (const cluster::Role role :
       {cluster::Role::kRank, cluster::Role::kCoordinator, cluster::Role::kEtcd}) {
    counts[role] = std::ranges::count(cluster::active(roster, role, host), false,
                                      &cluster::NodeSpec::last_resort);
  }
  roster.set_joining(host, counts);
  for (cluster::NodeSpec rank : cluster::active(roster, cluster::Role::kRank, host)) {
    rank.state = cluster::NodeSpec::State::kLeaving;
    roster.set(rank);
  }
  fmt::print(stderr, "Draining {}, so that the study can go on without it\n", host);
  ChildProcess drain({.command = {own_program(), "drain", host, "--dir", directory.path()},
                      .environment = own_environment(),
                      .output = STDERR_FILENO});
  for (; drain.running() && enough_stay(); roster.refresh()) {
    supervisors.restart();  // a batch system signals every process of the job
    std::this_thread::sleep_for(200ms);
  }
}

void stay(const study::StudyDirectory& directory, cluster::Roster& roster,
          const cluster::HostConfig& host_config, Request::Command command) try {
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  {
    Supervisors supervisors(directory, roster, {host_config}, {});
    supervisors.wait_until_listening();
    std::fflush(stdout);
    for (; !stop_requested && roster.wants(host_config.host); roster.refresh()) {
      supervisors.restart();
      std::this_thread::sleep_for(200ms);
    }
    if (command == Request::Command::kServer && roster.wants(host_config.host))
      take_leave(roster, supervisors, host_config.host);
  }
  stop_here(directory, host_config.host);
} catch (const UserError&) {
  stop_here(directory, host_config.host);
  throw;
}

}  // namespace

bool start_host(const std::string& path, const std::string& invitation, const Request& request,
                Wait wait) {
  std::vector<cluster::MapItem> heard;
  // A boot line names an invitation only in case the directory is lost.
  const bool dispensable = request.command == Request::Command::kBoot &&
                           study::StudyDirectory::holds_study(path) &&
                           !std::filesystem::exists(invitation);
  if (!invitation.empty() && !dispensable) heard = accept_invitation(invitation, path);
  const study::StudyDirectory directory(path);
  std::optional<HostStart> start;
  std::optional<NewHostGuard> new_host;
  take_turn(directory.path(), [&] {
    cluster::catch_stop_signals();  // a host that is half added, or half started, is of no use
    study::Study study = study::read_study(directory);
    start = prepare_start(directory, request, heard);
    if (!start->decision.why_idle.empty()) return;
    study.runs.count = cluster::start_keys(start->roster).runs;  // ours may be out of date
    const std::map<cluster::Role, uint32_t> to_add = nodes_to_add(study, request, *start);
    commit_to_start(*start);
    if (!new_host) new_host.emplace(directory, start->roster, start->host_config.host);
    join(cluster::Roster(directory), study, request, *start, to_add);
    if (wait == Wait::kUntilStopped && request.command == Request::Command::kServer) {
      cluster::Roster roster(directory);
      cluster::lend(roster, start->host_config.host);
    }
  });
  if (!start->decision.why_idle.empty()) {
    fmt::print("Nothing was started, since {}.\n", start->decision.why_idle);
    return true;
  }

  cluster::Roster roster(directory);
  if (wait == Wait::kUntilStopped) {
    stay(directory, roster, start->host_config, request.command);
    new_host->dismiss();
    return true;
  }
  Supervisors supervisors(directory, roster, {start->host_config}, {});
  supervisors.wait_until_listening();
  new_host->dismiss();
  // Or the next `quorra down` on another host might overlook this one.
  if (request.command == Request::Command::kServer)
    cluster::gossip_once(directory, roster, cluster::Tell::kNodesAndStatuses);
  if (wait == Wait::kUntilListening) return true;
  if (!supervisors.wait_until_ready(std::nullopt)) return false;
  fmt::print("{} is serving {}.\n", start->host_config.host, directory.identity().name);
  return true;
}

}  // namespace quorra::cli
