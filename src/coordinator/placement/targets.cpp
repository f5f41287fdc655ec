#include "coordinator/placement/targets.h"

#include <algorithm>

namespace quorra::coordinator {
namespace {

// Bounds the copying, and the extra states in memory, of one round.
constexpr int kMostArriving = 4;
// The parts of rebuilding a shard, by roughly how much each slows a rank's other such work.
constexpr int kWorkToSend = 1;
constexpr int kWorkToLoad = 2;
constexpr int kWorkToReceive = 3;

bool among(const RankName& rank, const Holders& holders) {
  return std::ranges::find(holders, rank) != holders.end();
}

Holders without(Holders holders, const RankName& rank) {
  std::erase(holders, rank);
  return holders;
}

}  // namespace

TargetChooser::TargetChooser(const protocol::LedgerState& ledger, Candidates candidates,
                             uint32_t replicas)
    : ledger_(ledger), candidates_(std::move(candidates)), replicas_(replicas) {
  for (const auto& [name, candidate] : candidates_) loads_[name];
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) count(ledger.holders(shard), 1);
}

void TargetChooser::count(const Holders& holders, int weight) {
  for (const RankName& rank : holders) {
    (rank == holders.front() ? loads_[rank].primaries : loads_[rank].backups) += weight;
    pairings_[{holders.front(), rank}] += weight;
  }
}

int TargetChooser::pairing(const RankName& primary, const RankName& backup) const {
  const auto found = pairings_.find({primary, backup});
  return found == pairings_.end() ? 0 : found->second;
}

bool TargetChooser::shares_host(const RankName& rank, const Holders& others) const {
  return std::ranges::any_of(others, [&](const RankName& other) {
    return other != rank && candidates_.contains(other) &&
           candidates_.at(other).host == candidates_.at(rank).host;
  });
}

int TargetChooser::clashes(const Holders& holders) const {
  return static_cast<int>(std::ranges::count_if(
      holders, [&](const RankName& rank) { return shares_host(rank, holders); }));
}

std::optional<RankName> TargetChooser::pick_backup(ShardId shard, const Holders& holders,
                                                   bool urgent) const {
  std::optional<RankName> best;
  std::tuple<bool, bool, int64_t, int, int> lowest;
  for (const auto& [name, candidate] : candidates_) {
    if (among(name, holders)) continue;
    const auto copy = candidate.copies.find(shard);
    const int paired = holders.empty() ? 0 : pairing(holders.front(), name);
    const std::tuple cost{shares_host(name, holders), candidate.busy,
                          copy == candidate.copies.end() ? 1 : -int64_t{copy->second},
                          paired * kWorkToReceive + (urgent ? loads_.at(name).rebuilding : 0),
                          loads_.at(name).backups};
    if (!best || cost < lowest) std::tie(best, lowest) = std::pair(name, cost);
  }
  return best;
}

std::vector<protocol::Place> TargetChooser::found() {
  std::vector<RankName> ranks;
  for (const auto& [name, candidate] : candidates_) ranks.push_back(name);
  std::ranges::stable_sort(ranks, {}, &RankName::size);  // rank-9 before rank-10
  const uint64_t shards = ledger_.shards();
  std::vector<protocol::Place> places(shards);
  // Ranks take turns, so that each one's backups land on many others.
  for (uint64_t turn = 0; turn * ranks.size() < shards; ++turn) {
    for (uint64_t rank = 0; rank < ranks.size(); ++rank) {
      const auto shard = static_cast<ShardId>(rank * shards / ranks.size() + turn);
      if (shard >= (rank + 1) * shards / ranks.size()) continue;
      Holders holders{ranks[rank]};
      while (holders.size() < std::min<size_t>(replicas_, ranks.size())) {
        holders.push_back(*pick_backup(shard, holders));
      }
      count(holders, 1);
      places[shard] = {shard, std::move(holders)};
    }
  }
  return places;
}

std::map<ShardId, Holders> TargetChooser::repair(const std::set<RankName>& keep,
                                                 const std::set<RankName>& failed) {
  std::vector<Holders> staying(ledger_.shards());
  std::vector<bool> urgent(ledger_.shards());
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    const Holders& present = ledger_.holders(shard);
    std::ranges::copy_if(present, std::back_inserter(staying[shard]), [&](const RankName& rank) {
      return candidates_.contains(rank) || keep.contains(rank);
    });
    if (staying[shard].size() > 1 && staying[shard].front() != present.front()) {
      std::ranges::stable_sort(staying[shard], {},
                               [this](const RankName& rank) { return loads_[rank].inherited; });
      ++loads_[staying[shard].front()].inherited;
    }
    urgent[shard] =
        std::ranges::any_of(present, [&](const RankName& rank) { return failed.contains(rank); });
    if (!urgent[shard] || staying[shard].empty()) continue;
    const RankName& source = staying[shard].front();
    loads_[source].rebuilding += kWorkToSend + (source == present.front() ? 0 : kWorkToLoad);
  }
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    Holders holders = replace_missing(shard, std::move(staying[shard]), urgent[shard]);
    if (holders != ledger_.holders(shard)) moves_[shard] = std::move(holders);
  }
  return moves_;
}

Holders TargetChooser::replace_missing(ShardId shard, Holders holders, bool urgent) {
  const Holders& present = ledger_.holders(shard);
  while (holders.size() < replicas_) {
    const std::optional<RankName> next = pick_backup(shard, holders, urgent);
    if (!next) break;
    if (urgent) loads_[*next].rebuilding += kWorkToReceive;
    holders.push_back(*next);
  }
  // With nobody to take its place, a holder stays: it may come back, and it is still a voter.
  for (const RankName& rank : present) {
    if (holders.size() < replicas_ && !among(rank, holders)) holders.push_back(rank);
  }
  count(present, -1);
  count(holders, 1);
  return holders;
}

void TargetChooser::move(ShardId shard, Holders holders, const RankName& receiver) {
  count(ledger_.holders(shard), -1);
  count(holders, 1);
  ++loads_[receiver].arriving;
  moves_[shard] = std::move(holders);
}

bool TargetChooser::has_room(const RankName& rank) const {
  return !candidates_.at(rank).busy && loads_.at(rank).arriving < kMostArriving;
}

// Unless the receiver is a holder already, one must make way: one on its host, or else the one that
// backs it up most often. That keeps the backups spread while a rank is still taking its share.
Holders TargetChooser::with_primary(const RankName& receiver, const Holders& present) const {
  const auto leaving = std::ranges::max_element(present, {}, [&](const RankName& rank) {
    return std::tuple(rank == receiver, shares_host(receiver, {rank}), pairing(receiver, rank),
                      loads_.at(rank).backups);
  });
  Holders holders = without(present, *leaving);
  holders.insert(holders.begin(), receiver);
  return holders;
}

bool TargetChooser::move_a_primary() {
  const auto neediest = std::ranges::min_element(candidates_, {}, [this](const auto& rank) {
    return std::tuple(rank.second.busy, loads_.at(rank.first).primaries);
  });
  const RankName& receiver = neediest->first;
  if (!has_room(receiver)) return false;
  std::optional<protocol::Place> best;
  std::tuple<bool, int, bool, int, bool> highest;
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    const Holders& present = ledger_.holders(shard);
    const int donor_load = loads_[present.front()].primaries;
    if (moves_.contains(shard) || donor_load < loads_[receiver].primaries + 2) continue;
    const Holders holders = with_primary(receiver, present);
    const std::tuple merit{ledger_.home(shard) == receiver, donor_load,
                           ledger_.home(shard) != present.front(),
                           -pairing(receiver, holders.back()), among(receiver, present)};
    if (!best || merit >= highest)
      std::tie(best, highest) = std::pair(protocol::Place{shard, holders}, merit);
  }
  if (best) move(best->shard, std::move(best->holders), receiver);
  return best.has_value();
}

// Each shard that is away from home costs every run a flow. If its return overloads the home, the
// next round passes on a shard that does not belong there, so fewer are away each time.
void TargetChooser::send_primaries_home() {
  std::map<RankName, int> guests;
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    const RankName& primary = ledger_.holders(shard).front();
    guests[primary] += ledger_.home(shard) != primary;
  }
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    const Holders& present = ledger_.holders(shard);
    const RankName& home = ledger_.home(shard);
    if (home == present.front() || !candidates_.contains(home) || !has_room(home)) continue;
    if (guests[home]-- > 0 || loads_[home].primaries < loads_[present.front()].primaries) {
      move(shard, with_primary(home, present), home);
    }
  }
}

void TargetChooser::move_backups() {
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    const Holders& present = ledger_.holders(shard);
    for (size_t i = 1; i < present.size() && !moves_.contains(shard); ++i) {
      Holders holders = without(present, present[i]);
      const RankName receiver = *pick_backup(shard, holders);
      holders.push_back(receiver);
      // Each as it would be after the move, or is without it.
      const auto cost = [&](const Holders& all, const RankName& backup, int added) {
        return std::tuple(clashes(all), pairing(all.front(), backup) + added,
                          loads_[backup].backups + added);
      };
      if (cost(holders, receiver, 1) < cost(present, present[i], 0) && has_room(receiver)) {
        move(shard, std::move(holders), receiver);
      }
    }
  }
}

std::map<ShardId, Holders> TargetChooser::balance() {
  for (auto& [name, candidate] : candidates_) candidate.copies.clear();  // only loads matter here
  while (move_a_primary()) continue;
  if (moves_.empty()) send_primaries_home();
  if (moves_.empty()) move_backups();
  return moves_;
}

}  // namespace quorra::coordinator
