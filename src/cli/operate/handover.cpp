#include "cli/operate/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "api/client/access.h"
#include "cli/operate/turn.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_disk.h"
#include "platform/os/os_network.h"
#include "protocol/wire/messages.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 100ms;
constexpr Duration kTimeToAnswer = 2s;

// A coordinator answers WhoLeads, and a member manager tells its status to whoever calls.
std::vector<std::string> answering(const study::StudyDirectory& directory,
                                   const std::map<Address, cluster::NodeSpec>& nodes,
                                   const std::set<std::string>& hosts_up) {
  std::vector<std::string> alive;
  if (nodes.empty()) return alive;
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  std::map<Address, std::unique_ptr<Link>> calls;
  for (const auto& [address, spec] : nodes) {
    const auto hang_up = [&, called = address] {
      calls.erase(Address(called));
      if (calls.empty()) loop.stop();
    };
    Link& link = *(calls[address] = network.connect(address));
    link.start({[&alive, hang_up, who = spec.name](ByteView, Buffer) {
                  alive.push_back(who);
                  Task{hang_up}();
                },
                [hang_up](const std::string&) { Task{hang_up}(); }});
    link.send(encode(wire::Message(wire::WhoLeads{})), {});
  }
  loop.after(kTimeToAnswer, [&] { loop.stop(); });
  loop.run();
  for (const auto& [address, unanswered] : calls) {
    const cluster::NodeSpec& spec = nodes.at(address);
    if (hosts_up.contains(spec.host_config.host)) alive.push_back(spec.name);
  }
  return alive;
}

std::optional<std::string> why_not_serving(const study::StudyDirectory& directory,
                                           const cluster::Roster& roster,
                                           const std::vector<cluster::NodeSpec>& wanted_nodes) {
  // From the roster, since a drained host's own list of contacts is no longer kept up.
  std::vector<std::string> urls;
  for (const cluster::NodeSpec& spec : wanted_nodes) {
    const std::string url = roster.node_status(spec.name).url;
    if (spec.role == cluster::Role::kCoordinator && !url.empty()) urls.push_back(url);
  }
  api::ApiAccess access = api::api_access(directory);
  access.urls = [urls] { return urls; };
  try {
    const nlohmann::json status = api::ApiClient(access, 0ms).get("/v1/status");
    if (status.at("serving") != true) return status.at("waiting_for").get<std::string>();
    const std::string leader = status.at("leader").is_string() ? status.at("leader") : "";
    if (std::ranges::count(wanted_nodes, leader, &cluster::NodeSpec::name)) return std::nullopt;
    return "one of the remaining coordinators to lead";
  } catch (const api::ApiError& error) {
    if (!error.temporary()) throw;
    return std::string("a coordinator to answer (") + error.what() + ")";
  }
}

// The leader's list of the votes that it waits for, with each rank's spec.
struct MissingVote {
  cluster::NodeSpec rank;
  bool may_replace = false;
};

std::vector<MissingVote> missing_votes(const study::StudyDirectory& directory,
                                       const cluster::Roster& roster, Decided decided) try {
  const nlohmann::json status = api::ApiClient(api::api_access(directory), 0ms).get("/v1/status");
  std::vector<MissingVote> missing;
  for (const nlohmann::json& vote : status.value("missing_votes", nlohmann::json::array())) {
    if (const auto rank = roster.spec(vote.at("rank")))
      missing.push_back(
          {*rank, vote.at(decided == Decided::kByAPerson ? "replaceable" : "certain")});
  }
  return missing;
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;
  return {};
}

bool is_among(const cluster::NodeSpec& spec, const std::vector<cluster::NodeSpec>& specs) {
  return std::ranges::count(specs, spec.name, &cluster::NodeSpec::name) > 0;
}

// A host that is up and keeps a rank. This machine comes first, since what it can see is known.
std::optional<cluster::HostConfig> choose_heir(const cluster::Roster& roster,
                                               const std::set<std::string>& up,
                                               const std::vector<cluster::NodeSpec>& leaving) {
  std::optional<cluster::HostConfig> heir;
  for (const cluster::NodeSpec& rank : cluster::active(roster, cluster::Role::kRank)) {
    if (!up.contains(rank.host_config.host) || is_among(rank, leaving)) continue;
    const std::string supervisor = cluster::supervisor_name(rank.host_config.host);
    heir = roster.spec(supervisor).value().host_config;
    if (cluster::local_pid(roster, supervisor)) break;
  }
  return heir;
}

// For a rank whose host has stopped.
bool finds_data(const cluster::Roster& roster, const std::string& heir,
                const cluster::NodeSpec& rank) {
  return cluster::uses_this_directory(roster, rank.host_config.host) &&
         cluster::uses_this_directory(roster, heir) && cluster::sees_its_data(roster, rank) &&
         (roster.outer_folder(rank).empty() ||
          cluster::local_pid(roster, cluster::supervisor_name(heir)));
}

// A host that has lost its network, but not the shared directory, would deny that it is absent.
void retire_servers_that_are_cut_off(cluster::Roster& roster, const std::set<std::string>& up,
                                     const std::vector<cluster::NodeSpec>& leaving) {
  for (const cluster::NodeSpec& named : leaving) {
    cluster::NodeSpec spec = roster.spec(named.name).value();
    const std::string& host = spec.host_config.host;
    if ((spec.role != cluster::Role::kCoordinator && spec.role != cluster::Role::kEtcd) ||
        spec.state == cluster::NodeSpec::State::kRetired || up.contains(host) ||
        !roster.is_running(cluster::supervisor_name(host))) {
      continue;
    }
    spec.state = cluster::NodeSpec::State::kRetired;
    roster.set(spec);
    fmt::print("Retired {} first, since {} does not answer\n", spec.name, host);
  }
}

// The process of a rank that has been replaced here is suspended on its old host, and keeps both
// its lock and its folder. It is left with them under other names, as if it had a directory of its
// own.
void set_aside_if_suspended(const cluster::Roster& roster, const cluster::NodeSpec& rank) {
  const std::string& heir = rank.host_config.host;
  if (rank.home || !cluster::local_pid(roster, cluster::supervisor_name(heir)) ||
      !roster.is_running(rank.name) ||
      roster.node_status(rank.name).address.starts_with(heir + ":")) {
    return;
  }
  const std::filesystem::path lock = roster.lock_file(rank.name), folder = roster.data_dir(rank);
  const std::string heartbeat = FileLock::examine(lock).note;
  std::this_thread::sleep_for(kTimeToAnswer);
  if (heartbeat.empty() || FileLock::examine(lock).note != heartbeat) return;
  const std::filesystem::path aside = folder.string() + ".replaced";
  std::error_code error;
  if (is_there(folder)) std::filesystem::rename(reach_name(folder), reach_name(aside), error);
  if (error) return;
  remove_file(lock);
  fmt::print("Moved the folder of the suspended {} to {}, to be deleted after the drain\n",
             rank.name, aside.string());
}

}  // namespace

void stand_in_for_the_dead(const study::StudyDirectory& directory, cluster::Roster& roster,
                           const std::vector<cluster::NodeSpec>& leaving,
                           const std::set<std::string>& up, Decided decided) {
  std::optional<cluster::HostConfig> heir;
  // Two hosts that are cut apart, but share the directory, may each be draining the other. The
  // first to retire the other's coordinators wins.
  take_turn(directory.path(), [&] {
    roster.refresh();
    const auto stays_here = [&](const cluster::NodeSpec& spec) {
      return up.contains(spec.host_config.host);
    };
    const auto is_cut_off = [&](const cluster::NodeSpec& spec) {
      return !stays_here(spec) &&
             roster.is_running(cluster::supervisor_name(spec.host_config.host));
    };
    const bool has_lost =
        std::ranges::any_of(leaving, is_cut_off) &&
        std::ranges::none_of(cluster::active(roster, cluster::Role::kCoordinator), stays_here);
    heir = has_lost ? std::nullopt : choose_heir(roster, up, leaving);
    if (heir) retire_servers_that_are_cut_off(roster, up, leaving);
  });
  if (!heir) return;

  std::vector<MissingVote> missing = missing_votes(directory, roster, decided);
  // No rank is given up while another that stands in is still starting, since that may be enough.
  bool one_is_starting = false;
  for (MissingVote& vote : missing) {
    cluster::NodeSpec& rank = vote.rank;
    const std::string host = rank.host_config.host;
    if (!up.contains(host) && !roster.is_running(cluster::supervisor_name(host)) &&
        finds_data(roster, heir->host, rank)) {
      if (is_among(rank, leaving)) rank.state = cluster::NodeSpec::State::kLeaving;
      cluster::borrow_node(roster, rank, *heir);
      fmt::print("Started {} on {}, since its vote is needed\n", rank.name, heir->host);
      rank = roster.spec(rank.name).value();
    }
    if (host == heir->host && vote.may_replace && is_among(rank, leaving))
      set_aside_if_suspended(roster, rank);
    one_is_starting |=
        rank.host_config.host == heir->host && (rank.home || is_among(rank, leaving));
  }
  std::optional<std::string> lost;  // one host's at most, or it would be more than a lost disk
  for (auto& [rank, may_replace] : missing) {
    if (one_is_starting || !may_replace || !is_among(rank, leaving)) continue;
    if (lost.value_or(rank.host_config.host) != rank.host_config.host) continue;
    lost = rank.host_config.host;
    if (cluster::start_keys(roster).server.replicas > 1)
      cluster::check_keeps_second_host(roster, leaving, heir->host, up);
    // In one write with the move, so that the rank leaves even if this command is killed.
    rank.state = cluster::NodeSpec::State::kLeaving;
    cluster::replace_rank(roster, rank, *heir);
    fmt::print("Replaced {} on {}, to hand over its vote\n", rank.name, heir->host);
  }
  std::fflush(stdout);
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
}

RollCall call_the_roll(const study::StudyDirectory& directory, cluster::Roster& roster) {
  RollCall roll;
  const auto is_news = [&](const std::string& host) {
    return roster.absence(host) == cluster::Absence::kNone;
  };
  for (int call = 0; call == 0 || (call == 1 && std::ranges::any_of(roll.silent, is_news));
       ++call) {
    roll.up.merge(cluster::gossip_once(directory, roster).answering);
    roll.silent.clear();
    for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
      if (!roll.up.contains(spec.host_config.host)) roll.silent.insert(spec.host_config.host);
    }
  }
  return roll.up.empty() ? RollCall() : roll;
}

std::set<std::string> suspended_hosts(const cluster::Roster& roster, const RollCall& roll) {
  std::map<std::filesystem::path, std::string> hosts;
  std::vector<std::filesystem::path> locks;
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (!roll.silent.contains(spec.host_config.host) || !roster.is_running(spec.name)) continue;
    hosts[locks.emplace_back(roster.lock_file(spec.name))] = spec.host_config.host;
  }
  const std::set<std::filesystem::path> frozen = cluster::frozen_locks(locks);
  std::set<std::string> suspended;
  for (const std::filesystem::path& lock : frozen) suspended.insert(hosts.at(lock));
  for (const auto& [lock, host] : hosts) {
    if (!frozen.contains(lock) && cluster::NodeLock::holder(lock)) suspended.erase(host);
  }
  return suspended;
}

// The folders first, since without its locks the host is no longer known to be suspended.
void void_locks_of(const cluster::Roster& roster, const std::string& host) {
  std::vector<cluster::NodeSpec> specs = roster.specs();
  std::erase_if(specs,
                [&](const cluster::NodeSpec& spec) { return spec.host_config.host != host; });
  std::vector<std::filesystem::path> beside_data;  // which another copy of the study may hold
  for (const cluster::NodeSpec& spec : specs) {
    if (spec.role != cluster::Role::kRank || !cluster::sees_its_data(roster, spec)) continue;
    const std::filesystem::path folder = roster.data_dir(spec);
    void_disk_lock(folder);
    beside_data.emplace_back(roster.directory().place_outside(folder).value_or(folder)) += ".lock";
  }
  std::ranges::for_each(cluster::frozen_locks(beside_data), remove_file);
  for (const cluster::NodeSpec& spec : specs) remove_file(roster.lock_file(spec.name));
}

void pass_over_silent_hosts(cluster::Roster& roster, const RollCall& roll) {
  for (const std::string& host : roll.silent) {
    if (roster.absence(host) == cluster::Absence::kNone &&
        !roster.is_running(cluster::supervisor_name(host))) {
      cluster::set_absent(roster, host, cluster::Absence::kSilent);
    }
  }
}

std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         const std::set<std::string>& hosts_up,
                                         std::chrono::seconds timeout) {
  const study::ServerSpec server = cluster::start_keys(roster).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    std::map<Address, cluster::NodeSpec> leaving;
    for (const cluster::NodeSpec& spec : nodes) {
      if (spec.role != cluster::Role::kCoordinator && spec.role != cluster::Role::kEtcd) continue;
      leaving[roster.node_status(spec.name).address] = spec;
    }
    leaving.erase("");
    // By address, which a node that retired long ago may have passed on.
    for (const cluster::NodeSpec& spec : roster.wanted_nodes(server))
      leaving.erase(roster.node_status(spec.name).address);
    const std::vector<std::string> alive = answering(directory, leaving, hosts_up);
    if (alive.empty() || Clock::now() > deadline) return alive;
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
    roster.refresh();
  }
}

std::optional<std::string> await_service(const study::StudyDirectory& directory,
                                         cluster::Roster& roster, std::chrono::seconds timeout) {
  const study::ServerSpec server = cluster::start_keys(roster).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    const std::optional<std::string> wanted =
        why_not_serving(directory, roster, roster.wanted_nodes(server));
    if (!wanted || Clock::now() > deadline) return wanted;
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
    roster.refresh();
  }
}

}  // namespace quorra::cli
