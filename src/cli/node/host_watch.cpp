#include "cli/node/host_watch.h"

#include <algorithm>

namespace quorra::cli {
namespace {

constexpr Duration kDialPeriod = 500ms;
// Less than a dead host's shards take to be copied again, so that its member is missed first.
constexpr Duration kManagerSilence = 2500ms;

}  // namespace

HostWatch::HostWatch(Loop& loop, Network& network, const Node& node)
    : node_(node),
      managers_(loop, network, kManagerSilence),
      ticker_(loop, kDialPeriod, [this] { hear_members(node_.host_plan()); }) {}

std::multiset<std::string> HostWatch::hear_members(const cluster::HostPlan& plan) {
  cluster::EtcdPeers peers;
  for (const auto& [name, member] : node_.etcd_members()) {
    if (plan.members.contains(name)) peers[name] = member.address;
  }
  std::vector<cluster::ManagerStatus> serving = managers_.hear(peers);
  std::erase_if(serving, [](const cluster::ManagerStatus& manager) { return !manager.serving; });
  std::ranges::sort(serving, std::greater(), &cluster::ManagerStatus::generation);
  std::multiset<std::string> hosts;
  for (const cluster::ManagerStatus& manager : serving) {
    if (manager.generation == serving.front().generation)
      hosts.insert(plan.members.at(manager.name));
  }
  return hosts;
}

void HostWatch::amend(coordinator::Health& health) {
  if (!health.fully_replicated && !health.checking) return;
  using State = coordinator::RankHealth::State;
  const cluster::HostPlan plan = node_.host_plan();
  cluster::WorkingServers working{.members = hear_members(plan)};
  for (const protocol::NodeCard& card : health.coordinators) working.coordinators.insert(card.host);
  for (const coordinator::RankHealth& rank : health.ranks) {
    if (rank.state != State::kDown && rank.state != State::kDraining &&
        rank.state != State::kRetired) {
      working.ranks.insert(rank.card.host);
    }
  }
  const cluster::Weakness weakness = cluster::find_weakness(plan, working, health.replicas);
  health.weakness = weakness.text;
  health.fully_replicated &= weakness.text.empty();
  health.settled = !weakness.passing && !health.checking;
  health.checking &= !weakness.passing;
}

}  // namespace quorra::cli
