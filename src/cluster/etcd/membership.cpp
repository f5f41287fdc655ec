#include "cluster/etcd/membership.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorra::cluster {
namespace {

// How long a member may lack a leader: when its generation is plainly short of a quorum, and when
// it may only be slow.
constexpr Duration kShortTimeout = 4s;
constexpr Duration kLongTimeout = 20s;

bool is_wiped(const ManagerStatus& manager) { return !manager.generation; }
bool is_majority(size_t count, const EtcdPeers& peers) { return 2 * count > peers.size(); }

}  // namespace

std::optional<JoinTicket> ManagerView::ticket_to(const ManagerStatus& manager) const {
  for (const ManagerStatus& maker : heard) {
    if (std::ranges::count(maker.ticket.incarnations, manager.incarnation)) return maker.ticket;
  }
  return std::nullopt;
}

bool ManagerView::should_found() const {
  return std::ranges::none_of(heard, &ManagerStatus::serving) &&
         std::ranges::none_of(heard, &ManagerStatus::alone) &&
         is_majority(std::ranges::count_if(heard, is_wiped), peers) &&
         std::ranges::find_if(heard, is_wiped)->name == self.name;
}

JoinTicket ManagerView::founding_ticket(uint64_t token) const {
  JoinTicket ticket{{self.newest_generation + 1, token}, /*founding=*/true};
  std::vector<std::string> slots;
  for (const auto& [name, address] : peers) {
    const auto manager = std::ranges::find(heard, name, &ManagerStatus::name);
    if (manager != heard.end() && is_wiped(*manager)) {
      ticket.incarnations.push_back(manager->incarnation);
      slots.push_back(name + "=" + manager->peer_url);
    } else {
      // No member will ever take this slot, but it counts towards the size of a quorum.
      slots.push_back(fmt::format("{}=unix://vacant:{}", name, slots.size() + 1));
    }
  }
  ticket.cluster = fmt::format("{}", fmt::join(slots, ","));
  return ticket;
}

bool ManagerView::should_give_up(Duration leaderless) const {
  size_t in_generation = 0;
  bool anyone_serves = false;
  for (const ManagerStatus& manager : heard) {
    if (manager.serving && manager.generation > self.generation) return true;
    in_generation += manager.generation == self.generation;
    anyone_serves |= manager.serving;
  }
  // One that is cut off keeps its data: wiping would bring it no nearer to a quorum.
  if (!anyone_serves && !is_majority(heard.size(), peers)) return false;
  // The last manager of a peer list that has shrunk may be outnumbered by member slots that nobody
  // will fill.
  const bool stranded = peers.size() == 1 && !self.alone;
  const bool may_be_slow = self.alone || (is_majority(in_generation, peers) && !stranded);
  return leaderless >= (may_be_slow ? kLongTimeout : kShortTimeout);
}

MemberChange ManagerView::next_change(const std::vector<EtcdMember>& members) const {
  for (const ManagerStatus& manager : heard) {
    // A starting member fails if the members change under it.
    const bool starting = manager.generation == self.generation && !manager.serving;
    if (starting || (is_wiped(manager) && ticket_to(manager))) return {};
  }
  const auto newcomer = std::ranges::find_if(heard, is_wiped);
  if (newcomer != heard.end()) {
    // On a fixed port, its former self has its URL.
    const auto former = std::ranges::find(members, newcomer->peer_url, &EtcdMember::peer_url);
    if (former != members.end()) return {.remove = former->id};
    if (members.size() < peers.size()) return {.add = *newcomer};
  }
  if (newcomer == heard.end() && members.size() <= peers.size()) return {};

  const auto is_in_use = [this](const EtcdMember& member) {
    return std::ranges::any_of(heard, [&](const ManagerStatus& manager) {
      return manager.generation == self.generation && manager.peer_url == member.peer_url;
    });
  };
  for (const EtcdMember& member : members) {
    const bool manager_is_silent = peers.contains(member.name) &&
                                   !std::ranges::count(heard, member.name, &ManagerStatus::name);
    if (!is_in_use(member) && !manager_is_silent) return {.remove = member.id};
  }
  return {};
}

JoinTicket joining_ticket(Generation generation, const ManagerStatus& manager,
                          const std::vector<EtcdMember>& members) {
  std::vector<std::string> slots;
  for (const EtcdMember& member : members) {
    const bool its_own = member.peer_url == manager.peer_url;
    slots.push_back((its_own ? manager.name : std::to_string(member.id)) + "=" + member.peer_url);
  }
  return {generation, false, fmt::format("{}", fmt::join(slots, ",")), {manager.incarnation}};
}

}  // namespace quorra::cluster
