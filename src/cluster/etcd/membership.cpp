#include "cluster/etcd/membership.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorra {
namespace {

// How long a member may lack a leader: when its generation is plainly short of a quorum, and when
// it may only be slow.
constexpr Duration kShortPatience = 4s;
constexpr Duration kLongPatience = 20s;

bool is_blank(const KeeperStatus& keeper) { return !keeper.generation; }
bool is_majority(size_t count, const Roster& roster) { return 2 * count > roster.size(); }

}  // namespace

std::optional<Offer> KeeperView::offer_to(const KeeperStatus& keeper) const {
  for (const KeeperStatus& maker : heard) {
    if (std::ranges::count(maker.offer.incarnations, keeper.incarnation)) return maker.offer;
  }
  return std::nullopt;
}

bool KeeperView::should_found() const {
  return std::ranges::none_of(heard, &KeeperStatus::serving) &&
         std::ranges::none_of(heard, &KeeperStatus::alone) &&
         is_majority(std::ranges::count_if(heard, is_blank), roster) &&
         std::ranges::find_if(heard, is_blank)->name == self.name;
}

Offer KeeperView::founding_offer(uint64_t token) const {
  Offer offer{{self.newest_generation + 1, token}, /*founding=*/true};
  std::vector<std::string> seats;
  for (const auto& [name, address] : roster) {
    const auto keeper = std::ranges::find(heard, name, &KeeperStatus::name);
    if (keeper != heard.end() && is_blank(*keeper)) {
      offer.incarnations.push_back(keeper->incarnation);
      seats.push_back(name + "=" + keeper->peer_url);
    } else {  // A seat that no member will ever take, but that counts towards the quorum's size.
      seats.push_back(fmt::format("{}=https://127.0.0.1:{}", name, seats.size() + 1));
    }
  }
  offer.cluster = fmt::format("{}", fmt::join(seats, ","));
  return offer;
}

bool KeeperView::should_give_up(Duration leaderless) const {
  size_t comrades = 0;
  bool anyone_serves = false;
  for (const KeeperStatus& keeper : heard) {
    if (keeper.serving && keeper.generation > self.generation) return true;
    comrades += keeper.generation == self.generation;
    anyone_serves |= keeper.serving;
  }
  // One that is cut off keeps its data: wiping would bring it no nearer to a quorum.
  if (!anyone_serves && !is_majority(heard.size(), roster)) return false;
  // The last keeper of a roster that has shrunk may be outnumbered by seats that nobody will fill.
  const bool stranded = roster.size() == 1 && !self.alone;
  const bool may_be_slow = self.alone || (is_majority(comrades, roster) && !stranded);
  return leaderless >= (may_be_slow ? kLongPatience : kShortPatience);
}

MemberChange KeeperView::next_change(const std::vector<EtcdMember>& members) const {
  for (const KeeperStatus& keeper : heard) {
    // A starting member fails if the members change under it.
    const bool starting = keeper.generation == self.generation && !keeper.serving;
    if (starting || (is_blank(keeper) && offer_to(keeper))) return {};
  }
  const auto newcomer = std::ranges::find_if(heard, is_blank);
  if (newcomer != heard.end()) {
    // On a fixed port, its former self has its URL.
    const auto former = std::ranges::find(members, newcomer->peer_url, &EtcdMember::peer_url);
    if (former != members.end()) return {.remove = former->id};
    if (members.size() < roster.size()) return {.add = *newcomer};
  }
  if (newcomer == heard.end() && members.size() <= roster.size()) return {};

  const auto is_in_use = [this](const EtcdMember& member) {
    return std::ranges::any_of(heard, [&](const KeeperStatus& keeper) {
      return keeper.generation == self.generation && keeper.peer_url == member.peer_url;
    });
  };
  for (const EtcdMember& member : members) {
    const bool keeper_is_silent = roster.contains(member.name) &&
                                  !std::ranges::count(heard, member.name, &KeeperStatus::name);
    if (!is_in_use(member) && !keeper_is_silent) return {.remove = member.id};
  }
  return {};
}

Offer joining_offer(Generation generation, const KeeperStatus& keeper,
                    const std::vector<EtcdMember>& members) {
  std::vector<std::string> seats;
  for (const EtcdMember& member : members) {
    const bool its_own = member.peer_url == keeper.peer_url;
    seats.push_back((its_own ? keeper.name : std::to_string(member.id)) + "=" + member.peer_url);
  }
  return {generation, false, fmt::format("{}", fmt::join(seats, ",")), {keeper.incarnation}};
}

}  // namespace quorra
