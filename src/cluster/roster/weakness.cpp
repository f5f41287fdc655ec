#include "cluster/roster/weakness.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

namespace quorra::cluster {
namespace {

using Hosts = std::multiset<std::string>;

// A host without which fewer than `needed` of these are left.
std::optional<std::string> vital_host(const Hosts& hosts, size_t needed) {
  for (const std::string& host : hosts) {
    if (hosts.size() - hosts.count(host) < needed) return host;
  }
  return std::nullopt;
}

std::string weakness_of_ranks(const Hosts& ranks, uint32_t replicas) {
  if (replicas == 1) return "each shard has one copy. Raise server.replicas, or add a second rank";
  const std::set<std::string> hosts(ranks.begin(), ranks.end());
  // Nothing is promised of a loss that leaves fewer ranks than replicas.
  const auto leaves_enough = [&](const std::string& host) {
    return ranks.size() - ranks.count(host) >= replicas;
  };
  if (hosts.size() >= kHostsForQuorum ||
      (hosts.size() > 1 && std::ranges::none_of(hosts, leaves_enough))) {
    return "";
  }
  return fmt::format(
      "only {} ranks that are up, and it takes three hosts to vote without one. Add a rank on "
      "another, with `quorra server --ranks 1`",
      fmt::format("{} {}", fmt::join(hosts, " and "), hosts.size() == 1 ? "has" : "have"));
}

}  // namespace

HostPlan::HostPlan(const Roster& roster, const study::ServerSpec& server) {
  for (const NodeSpec& spec : roster.specs()) {
    if ((spec.role == Role::kCoordinator || spec.role == Role::kEtcd) &&
        spec.state == NodeSpec::State::kActive &&
        roster.absence(spec.host_config.host) == Absence::kNone) {
      spare_hosts.insert(spec.host_config.host);
    }
  }
  for (const NodeSpec& spec : roster.wanted_nodes(server)) {
    const std::string& host = spec.host_config.host;
    if (spec.role == Role::kCoordinator) coordinators.insert(host);
    if (spec.role == Role::kRank && spec.state == NodeSpec::State::kLeaving)
      leaving.insert(spec.name);
    if (spec.role == Role::kEtcd) members[spec.name] = host;
    if (spec.role != Role::kSupervisor && spec.role != Role::kLauncher) spare_hosts.erase(host);
  }
}

Weakness find_weakness(const HostPlan& plan, const WorkingServers& working, uint32_t replicas) {
  std::set<std::string> up = plan.spare_hosts;
  for (const Hosts* hosts : {&working.ranks, &working.coordinators, &working.members})
    up.insert(hosts->begin(), hosts->end());
  if (up.size() < kHostsForQuorum) return {};

  const auto planned = std::views::values(plan.members);
  const size_t majority = plan.members.size() / 2 + 1;
  const auto vital_to_etcd = vital_host({planned.begin(), planned.end()}, majority);
  const auto vital_to_coordinators = vital_host(plan.coordinators, 1);
  if (!vital_to_etcd && !plan.members.empty() &&
      (working.members.empty() || vital_host(working.members, majority))) {
    return {fmt::format("only {} of etcd's {} members are working. Start their hosts, or wait for "
                        "spares to take over",
                        working.members.size(), plan.members.size()),
            true};
  }
  if (!vital_to_coordinators && vital_host(working.coordinators, 1)) {
    return {
        "the working coordinators are all on one host. Start the others' hosts, or wait for "
        "spares to take over",
        true};
  }
  if (vital_to_etcd) {
    return {
        fmt::format("etcd has no majority without {}. Add members on other hosts, with `quorra "
                    "server --etcd 1`, or make server.etcd_members odd",
                    *vital_to_etcd)};
  }
  if (vital_to_coordinators) {
    return {
        fmt::format("only {} has a coordinator. Add one on another host, with `quorra server "
                    "--coordinators 1`",
                    *vital_to_coordinators)};
  }
  return {weakness_of_ranks(working.ranks, replicas)};
}

}  // namespace quorra::cluster
