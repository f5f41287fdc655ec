#include "cluster/custody/inheritance.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "cluster/roster/assignment.h"
#include "cluster/roster/node_lock.h"
#include "cluster/supervisor/processes.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::cluster {
namespace {

constexpr Duration kTimeForAHeartbeat = 2s;

// A host that is up and keeps a rank. This machine comes first, since what it can see is known.
std::optional<HostConfig> choose_heir(const Roster& roster, const std::set<std::string>& up,
                                      const std::vector<NodeSpec>& leaving) {
  std::optional<HostConfig> heir;
  for (const NodeSpec& rank : active(roster, Role::kRank)) {
    if (!up.contains(rank.host_config.host) || is_among(rank.name, leaving)) continue;
    const std::string supervisor = supervisor_name(rank.host_config.host);
    heir = roster.spec(supervisor).value().host_config;
    if (local_pid(roster, supervisor)) break;
  }
  return heir;
}

// For a rank whose host has stopped.
bool finds_data(const Roster& roster, const std::string& heir, const NodeSpec& rank) {
  return roster.is_shared_with(rank.host_config.host) && roster.is_shared_with(heir) &&
         sees_its_data(roster, rank) &&
         (roster.outer_folder(rank).empty() || local_pid(roster, supervisor_name(heir)));
}

// A host that has lost its network, but not the shared directory, would deny that it is absent.
void retire_servers_that_are_cut_off(Roster& roster, const std::set<std::string>& up,
                                     const std::vector<NodeSpec>& leaving) {
  for (const NodeSpec& named : leaving) {
    const NodeSpec spec = roster.spec(named.name).value();
    const std::string& host = spec.host_config.host;
    if ((spec.role != Role::kCoordinator && spec.role != Role::kEtcd) ||
        spec.state == NodeSpec::State::kRetired || up.contains(host) ||
        !roster.is_running(supervisor_name(host))) {
      continue;
    }
    roster.set(spec, NodeSpec::State::kRetired);
    fmt::print("Retired {} first, since {} does not answer\n", spec.name, host);
  }
}

// The process of a rank that has been replaced here is suspended on its old host, and keeps both
// its lock and its folder. It is left with them under other names, as if it had a directory of its
// own.
void set_aside_if_suspended(const Roster& roster, const NodeSpec& rank) {
  const std::string& heir = rank.host_config.host;
  if (rank.home || !local_pid(roster, supervisor_name(heir)) || !roster.is_running(rank.name) ||
      roster.node_status(rank.name).address.starts_with(heir + ":")) {
    return;
  }
  const std::filesystem::path lock = roster.lock_file(rank.name), folder = roster.data_dir(rank);
  const std::string heartbeat = FileLock::examine(lock).note;
  std::this_thread::sleep_for(kTimeForAHeartbeat);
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

std::optional<HostConfig> claim_inheritance(Roster& roster, const std::vector<NodeSpec>& leaving,
                                            const std::set<std::string>& up) {
  const auto stays_here = [&](const NodeSpec& spec) { return up.contains(spec.host_config.host); };
  const auto is_cut_off = [&](const NodeSpec& spec) {
    return !stays_here(spec) && roster.is_running(supervisor_name(spec.host_config.host));
  };
  const bool has_lost = std::ranges::any_of(leaving, is_cut_off) &&
                        std::ranges::none_of(active(roster, Role::kCoordinator), stays_here);
  std::optional<HostConfig> heir = has_lost ? std::nullopt : choose_heir(roster, up, leaving);
  if (heir) retire_servers_that_are_cut_off(roster, up, leaving);
  return heir;
}

void supply_votes(Roster& roster, std::vector<MissingVote> missing, const HostConfig& heir,
                  const std::vector<NodeSpec>& leaving, const std::set<std::string>& up) {
  QUORRA_CHECK(up.contains(heir.host));
  // No rank is given up while another that stands in is still starting, since that may be enough.
  bool one_is_starting = false;
  for (MissingVote& vote : missing) {
    NodeSpec& rank = vote.rank;
    QUORRA_CHECK(rank.role == Role::kRank);
    const std::string host = rank.host_config.host;
    if (!up.contains(host) && !roster.is_running(supervisor_name(host)) &&
        finds_data(roster, heir.host, rank)) {
      if (is_among(rank.name, leaving)) rank.state = NodeSpec::State::kLeaving;
      borrow_node(roster, rank, heir);
      fmt::print("Started {} on {}, since its vote is needed\n", rank.name, heir.host);
      rank = roster.spec(rank.name).value();
    }
    if (host == heir.host && vote.may_replace && is_among(rank.name, leaving))
      set_aside_if_suspended(roster, rank);
    one_is_starting |=
        rank.host_config.host == heir.host && (rank.home || is_among(rank.name, leaving));
  }
  std::optional<std::string> lost;  // one host's at most, or it would be more than a lost disk
  for (auto& [rank, may_replace] : missing) {
    if (one_is_starting || !may_replace || !is_among(rank.name, leaving)) continue;
    if (lost.value_or(rank.host_config.host) != rank.host_config.host) continue;
    lost = rank.host_config.host;
    if (start_keys(roster).server.replicas > 1)
      check_keeps_second_host(roster, leaving, heir.host, up);
    // In one write with the move, so that the rank leaves even if this command is killed.
    rank.state = NodeSpec::State::kLeaving;
    replace_rank(roster, rank, heir);
    fmt::print("Replaced {} on {}, to hand over its vote\n", rank.name, heir.host);
  }
}

}  // namespace quorra::cluster
