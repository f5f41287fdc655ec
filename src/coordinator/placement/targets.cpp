#include "coordinator/placement/targets.h"

#include <algorithm>
#include <ranges>

namespace quorra::coordinator {
namespace {

// These bound the copying, and the extra states in memory, of one round; and the time to choose it.
constexpr int kMostArriving = 4;
constexpr size_t kMostPrimariesEvened = 128;
// The parts of rebuilding a shard, by roughly how much each slows a rank's other such work.
constexpr int kWorkToSend = 1;
constexpr int kWorkToLoad = 2;
constexpr int kWorkToReceive = 3;

bool among(uint32_t rank, std::span<const uint32_t> holders) {
  return std::ranges::find(holders, rank) != holders.end();
}

std::vector<uint32_t> without(std::vector<uint32_t> holders, uint32_t rank) {
  std::erase(holders, rank);
  return holders;
}

}  // namespace

TargetChooser::TargetChooser(const protocol::LedgerState& ledger, const Candidates& candidates,
                             uint32_t replicas, std::span<const wire::CopySize> sizes)
    : replicas_(replicas), shards_(ledger.shards()) {
  for (ShardId shard = 0; shard < sizes.size(); ++shard) shards_[shard].size = sizes[shard];
  std::set<RankName> names;
  for (const auto& [name, member] : ledger.members()) names.insert(name);
  for (const auto& [name, candidate] : candidates) names.insert(name);
  for (const RankName& name : names) {
    ranks_.push_back({.name = name, .paired = std::vector<uint16_t>(names.size())});
  }
  shares_.resize(ranks_.size());
  room_.resize(ranks_.size());

  std::map<std::string, uint32_t> hosts;
  for (const auto& [name, candidate] : candidates) {
    const Id id = candidates_.emplace_back(id_of(name));
    ranks_[id].host = hosts.try_emplace(candidate.host, hosts.size()).first->second;
    ranks_[id].busy = candidate.busy;
    ranks_[id].memory = candidate.most_primaries - std::ssize(ledger.primary_shards(name));
    room_[id] = candidate.room;
    if (candidate.kept_disk > 0) ranks_[id].kept_room = double(candidate.kept_disk);
    for (const auto& [shard, bytes] : candidate.kept_bytes) {
      if (shard < shards_.size())
        shards_[shard].kept_bytes = std::max(shards_[shard].kept_bytes, double(bytes));
    }
    for (const auto& [shard, epoch] : candidate.copies) {
      if (shard < shards_.size()) shards_[shard].copies[id] = epoch;
    }
  }
  for (Rank& rank : ranks_) rank.paired_hosts.resize(hosts.size());
  paired_hosts_.assign(hosts.size(), std::vector<int>(hosts.size()));
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    if (ledger.holders(shard).empty()) continue;
    for (const RankName& name : ledger.holders(shard))
      shards_[shard].holders.push_back(id_of(name));
    shards_[shard].home = id_of(ledger.home(shard));
    shards_[shard].back_on_one_host = ledger.is_back_on_one_host(shard);
    count(shard, shards_[shard].holders, 1);
  }
}

TargetChooser::Id TargetChooser::id_of(const RankName& name) const {
  const auto found = std::ranges::lower_bound(ranks_, name, {}, &Rank::name);
  QUORRA_CHECK(found != ranks_.end() && found->name == name);
  return static_cast<Id>(found - ranks_.begin());
}

Holders TargetChooser::names_of(const Ids& ids) const {
  Holders names;
  for (const Id id : ids) names.push_back(ranks_[id].name);
  return names;
}

void TargetChooser::count(ShardId shard, const Ids& holders, int weight) {
  for (const Id rank : holders) {
    ranks_[rank].kept_room -= weight * shards_[shard].kept_bytes;
    if (rank == holders.front()) {
      ranks_[rank].primaries += weight;
      shares_[shards_[shard].home][rank] += weight;
    } else {
      ranks_[rank].backups += weight;
      ranks_[holders.front()].paired[rank] += weight;
      const std::optional<uint32_t> from = ranks_[holders.front()].host, to = ranks_[rank].host;
      if (!from || !to) continue;
      ranks_[holders.front()].paired_hosts[*to] += weight;
      paired_hosts_[*from][*to] += weight;
    }
  }
}

std::pair<int, int> TargetChooser::crowding(Id primary, Id backup) const {
  const std::optional<uint32_t> from = ranks_[primary].host, to = ranks_[backup].host;
  if (!from || !to) return {};
  return {ranks_[primary].paired_hosts[*to], paired_hosts_[*from][*to]};
}

int TargetChooser::share(Id home, Id primary) const {
  const auto found = shares_[home].find(primary);
  return found == shares_[home].end() ? 0 : found->second;
}

bool TargetChooser::shares_host(Id rank, std::span<const Id> others) const {
  return std::ranges::any_of(
      others, [&](Id other) { return other != rank && ranks_[other].host == ranks_[rank].host; });
}

int TargetChooser::clashes(const Ids& holders) const {
  return static_cast<int>(
      std::ranges::count_if(holders, [&](Id rank) { return shares_host(rank, holders); }));
}

bool TargetChooser::fits(ShardId shard, Id rank) const {
  return room_[rank].fits(shards_[shard].size) || shards_[shard].copies.contains(rank) ||
         among(rank, shards_[shard].holders);
}

void TargetChooser::take_room(ShardId shard, Id rank) {
  if (!shards_[shard].copies.contains(rank)) room_[rank].take(shards_[shard].size);
}

std::optional<TargetChooser::Id> TargetChooser::pick_backup(ShardId shard, const Ids& holders,
                                                            bool urgent, const Ids& barred) const {
  const std::map<Id, Epoch>& copies = shards_[shard].copies;
  std::optional<Id> best;
  std::tuple<bool, bool, int64_t, int, int, std::pair<int, int>> lowest;
  for (const Id id : candidates_) {
    if (among(id, holders) || among(id, barred) || !fits(shard, id)) continue;
    const Rank& rank = ranks_[id];
    const auto copy = copies.find(id);
    const int paired = holders.empty() ? 0 : ranks_[holders.front()].paired[id];
    const auto crowded = holders.empty() ? std::pair(0, 0) : crowding(holders.front(), id);
    const std::tuple cost{shares_host(id, holders),
                          rank.busy,
                          copy == copies.end() ? 1 : -int64_t{copy->second},
                          paired * kWorkToReceive + (urgent ? rank.rebuilding : 0),
                          rank.backups,
                          crowded};
    if (!best || cost < lowest) std::tie(best, lowest) = std::pair(id, cost);
  }
  return best;
}

std::vector<protocol::Place> TargetChooser::found() {
  Ids ranks = candidates_;
  // rank-9 before rank-10
  std::ranges::stable_sort(ranks, {}, [this](Id id) { return ranks_[id].name.size(); });
  const uint64_t shards = shards_.size();
  std::vector<protocol::Place> places(shards);
  // Ranks take turns, so that each one's backups land on many others.
  for (uint64_t turn = 0; turn * ranks.size() < shards; ++turn) {
    for (uint64_t rank = 0; rank < ranks.size(); ++rank) {
      const auto shard = static_cast<ShardId>(rank * shards / ranks.size() + turn);
      if (shard >= (rank + 1) * shards / ranks.size()) continue;
      Ids holders{ranks[rank]};
      while (holders.size() < std::min<size_t>(replicas_, ranks.size())) {
        holders.push_back(*pick_backup(shard, holders));
      }
      count(shard, holders, 1);
      places[shard] = {shard, names_of(holders)};
    }
  }
  return places;
}

std::map<ShardId, Holders> TargetChooser::repair(const std::set<RankName>& keep,
                                                 const std::set<RankName>& failed,
                                                 const std::set<RankName>& full,
                                                 const std::set<RankName>& awake) {
  std::vector<Ids> staying(shards_.size());
  std::vector<bool> urgent(shards_.size());
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    const Ids& present = shards_[shard].holders;
    std::ranges::copy_if(present, std::back_inserter(staying[shard]),
                         [&](Id id) { return ranks_[id].host || keep.contains(ranks_[id].name); });
    if (staying[shard].size() > 1 && staying[shard].front() != present.front()) {
      std::ranges::stable_sort(staying[shard], {}, [this](Id id) { return ranks_[id].inherited; });
      ++ranks_[staying[shard].front()].inherited;
    }
    urgent[shard] =
        std::ranges::any_of(present, [&](Id id) { return failed.contains(ranks_[id].name); });
    if (!urgent[shard] || staying[shard].empty()) continue;
    const Id source = staying[shard].front();
    ranks_[source].rebuilding += kWorkToSend + (source == present.front() ? 0 : kWorkToLoad);
  }
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard].holders.size() > replicas_) drop_surplus(shard, staying[shard], full);
    const Ids holders = replace_missing(shard, std::move(staying[shard]), urgent[shard]);
    if (holders != shards_[shard].holders) moves_[shard] = names_of(holders);
  }
  for (ShardId shard = 0; shard < shards_.size() && !full.empty(); ++shard) {
    if (!moves_.contains(shard)) relieve(shard, full, shards_[shard].holders);
  }
  spread_kept_values();
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard].back_on_one_host) restore_second_host(shard);
  }
  fit_primaries(awake);
  return moves_;
}

TargetChooser::Ids TargetChooser::target_of(ShardId shard) const {
  const auto planned = moves_.find(shard);
  if (planned == moves_.end()) return shards_[shard].holders;
  Ids holders;
  for (const RankName& name : planned->second) holders.push_back(id_of(name));
  return holders;
}

void TargetChooser::retarget(ShardId shard, const Ids& holders) {
  count(shard, target_of(shard), -1);
  count(shard, holders, 1);
  moves_[shard] = names_of(holders);
  if (holders == shards_[shard].holders) moves_.erase(shard);
}

bool TargetChooser::give_to_rank_with_memory(ShardId shard,
                                             const std::function<bool(Id)>& eligible) {
  std::optional<Id> best;
  const auto cost = [this](Id id) { return std::pair(ranks_[id].busy, ranks_[id].primaries); };
  for (const Id id : candidates_) {
    if (ranks_[id].memory > 0 && eligible(id) && (!best || cost(id) < cost(*best))) best = id;
  }
  if (!best) return false;
  const Ids target = target_of(shard);
  if (!among(*best, target)) take_room(shard, *best);
  --ranks_[*best].memory;
  retarget(shard, with_primary(*best, target));
  return true;
}

void TargetChooser::fit_primaries(const std::set<RankName>& awake) {
  std::set<ShardId> homeless;
  std::vector<int64_t> excess;  // for each rank, of the primaries that it has now
  for (const Rank& rank : ranks_) excess.push_back(-rank.memory);
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    if (!moves_.contains(shard)) continue;
    const Id present = shards_[shard].holders.front(), next = target_of(shard).front();
    if (next == present) continue;
    --excess[present];
    if (ranks_[next].host && --ranks_[next].memory < 0) homeless.insert(shard);
  }
  if (homeless.empty() && std::ranges::max(excess) <= 0) return;

  // First to those who need copy least. A later choice then keeps to the copies that this begins.
  enum Who { kHolders, kWithCopies, kAnyWithDisk };
  for (const Who who : {kHolders, kWithCopies, kAnyWithDisk}) {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      const Ids& present = shards_[shard].holders;
      const Ids target = target_of(shard);
      const bool too_many = target.front() == present.front() && excess[present.front()] > 0;
      const auto eligible = [&](Id id) {
        return among(id, target) || (who == kWithCopies && shards_[shard].copies.contains(id)) ||
               (who == kAnyWithDisk && fits(shard, id));
      };
      if ((too_many || homeless.contains(shard)) && give_to_rank_with_memory(shard, eligible)) {
        excess[present.front()] -= too_many;
        homeless.erase(shard);
      }
    }
  }
  lacked_memory_ = !homeless.empty() || std::ranges::max(excess) > 0;
  for (const ShardId shard : homeless) {
    const Id primary = shards_[shard].holders.front();
    if (!awake.contains(ranks_[primary].name)) continue;
    Ids holders = without(target_of(shard), primary);
    holders.insert(holders.begin(), primary);
    holders.resize(std::min<size_t>(holders.size(), replicas_));
    retarget(shard, holders);
  }
}

bool TargetChooser::can_keep(ShardId shard, Id rank) const {
  const double bytes = shards_[shard].kept_bytes;
  return fits(shard, rank) &&
         (bytes == 0 || bytes < ranks_[rank].kept_room || among(rank, shards_[shard].holders));
}

// The wettest shards go first, so that few need move.
void TargetChooser::spread_kept_values() {
  for (const Id spent : candidates_) {
    std::multimap<double, ShardId, std::greater<>> held;
    for (ShardId shard = 0; shard < shards_.size() && ranks_[spent].kept_room <= 0; ++shard) {
      if (!moves_.contains(shard) && among(spent, shards_[shard].holders))
        held.emplace(shards_[shard].kept_bytes, shard);
    }
    for (const auto& [bytes, shard] : held) {
      if (bytes == 0 || ranks_[spent].kept_room > 0) break;
      Ids barred = shards_[shard].holders;
      for (const Id id : candidates_) {
        if (!can_keep(shard, id)) barred.push_back(id);
      }
      relieve(shard, {ranks_[spent].name}, barred);
    }
  }
}

void TargetChooser::relieve(ShardId shard, const std::set<RankName>& full, const Ids& barred) {
  const Ids& present = shards_[shard].holders;
  Ids holders = present;
  for (size_t i = 0; i < holders.size(); ++i) {
    if (!full.contains(ranks_[holders[i]].name)) continue;
    const Ids others = without(holders, holders[i]);
    const std::optional<Id> heir = pick_backup(shard, others, false, barred);
    if (!heir) continue;
    // A second host is worth waiting for room, but a third is not.
    const bool spans_hosts = std::ranges::any_of(
        others, [&](Id id) { return ranks_[id].host && ranks_[id].host != ranks_[*heir].host; });
    if (!spans_hosts && shares_host(*heir, others) && !shares_host(holders[i], others)) continue;
    take_room(shard, *heir);
    holders[i] = *heir;
  }
  if (holders == present) return;
  count(shard, present, -1);
  count(shard, holders, 1);
  moves_[shard] = names_of(holders);
}

// Commits wait for this, so it is not left to balance(). The holder that has least makes way.
void TargetChooser::restore_second_host(ShardId shard) {
  const Ids target = target_of(shard);
  const std::optional<uint32_t> host = ranks_[target.front()].host;
  const auto is_there = [&](Id id) { return ranks_[id].host == host; };
  if (!host || target.size() < 2 || !std::ranges::all_of(target, is_there)) return;
  const std::map<Id, Epoch>& copies = shards_[shard].copies;
  const auto reach = [&](Id id) { return copies.contains(id) ? copies.at(id) : 0; };
  Ids holders = without(target, std::ranges::min(std::views::reverse(target), {}, reach));
  const std::optional<Id> heir = pick_backup(shard, holders);
  lacked_room_ |= !std::ranges::all_of(candidates_, [&](Id id) { return fits(shard, id); });
  if (!heir || shares_host(*heir, holders)) return;
  take_room(shard, *heir);
  holders.push_back(*heir);
  retarget(shard, holders);
}

// A copy that is an epoch or two behind is on its way, so only its absence counts against it.
void TargetChooser::drop_surplus(ShardId shard, Ids& holders,
                                 const std::set<RankName>& full) const {
  const auto demerits = [&](Id id) {
    const Rank& rank = ranks_[id];
    return std::tuple(!rank.host, shares_host(id, holders), !shards_[shard].copies.contains(id),
                      full.contains(rank.name), ranks_[holders.front()].paired[id], rank.backups);
  };
  const auto drop_one = [&] {
    std::erase(holders, std::ranges::max(holders | std::views::drop(1), {}, demerits));
  };
  while (holders.size() > replicas_) drop_one();
  if (holders.size() < std::max(replicas_, 2U)) return;
  // If they are all on one host, one makes way for a rank on another.
  const auto is_elsewhere = [&](Id id) { return ranks_[id].host != ranks_[holders.front()].host; };
  const auto could_help = [&](Id id) { return is_elsewhere(id) && fits(shard, id); };
  if (std::ranges::none_of(holders, is_elsewhere) && std::ranges::any_of(candidates_, could_help))
    drop_one();
}

TargetChooser::Ids TargetChooser::replace_missing(ShardId shard, Ids holders, bool urgent) {
  const Ids& present = shards_[shard].holders;
  while (holders.size() < replicas_) {
    const std::optional<Id> next = pick_backup(shard, holders, urgent);
    lacked_room_ |= !std::ranges::all_of(candidates_, [&](Id id) { return fits(shard, id); });
    if (!next) break;
    take_room(shard, *next);
    if (urgent) ranks_[*next].rebuilding += kWorkToReceive;
    holders.push_back(*next);
  }
  // With nobody to take its place, a holder stays, since it may come back.
  for (const Id rank : present) {
    if (holders.size() < replicas_ && !among(rank, holders)) holders.push_back(rank);
  }
  count(shard, present, -1);
  count(shard, holders, 1);
  return holders;
}

void TargetChooser::move(ShardId shard, const Ids& holders, Id receiver) {
  count(shard, shards_[shard].holders, -1);
  count(shard, holders, 1);
  ++ranks_[receiver].arriving;
  ranks_[receiver].memory -= receiver == holders.front();
  take_room(shard, receiver);
  moves_[shard] = names_of(holders);
}

bool TargetChooser::has_room(Id rank) const {
  return !ranks_[rank].busy && room_[rank].spare > 0 && ranks_[rank].arriving < kMostArriving;
}

// Unless the receiver is a holder already, one must make way: one on its host, or else the one that
// backs it up most often. That keeps the backups spread while a rank is still taking its share.
TargetChooser::Ids TargetChooser::with_primary(Id receiver, const Ids& present) const {
  const auto leaving = std::ranges::max_element(present, {}, [&](const Id& rank) {
    return std::tuple(rank == receiver, shares_host(receiver, {&rank, 1}),
                      ranks_[receiver].paired[rank], ranks_[rank].backups);
  });
  Ids holders = without(present, *leaving);
  holders.insert(holders.begin(), receiver);
  return holders;
}

bool TargetChooser::move_a_primary() {
  const Id receiver = std::ranges::min(candidates_, {}, [this](Id id) {
    return std::tuple(ranks_[id].busy || ranks_[id].memory <= 0, ranks_[id].primaries);
  });
  if (!may_lead_more(receiver)) return false;
  std::optional<ShardId> best;
  std::tuple<std::tuple<bool, int, int>, int, bool> highest;
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    const Ids& present = shards_[shard].holders;
    const Id home = shards_[shard].home;
    const int donor_load = ranks_[present.front()].primaries;
    if (donor_load < ranks_[receiver].primaries + 2 || moves_.contains(shard) ||
        !can_keep(shard, receiver))
      continue;
    const std::tuple first{home == receiver, donor_load,
                           share(home, receiver) - share(home, present.front())};
    if (best && first < std::get<0>(highest)) continue;
    const std::tuple merit{first, -ranks_[receiver].paired[with_primary(receiver, present).back()],
                           among(receiver, present)};
    if (!best || merit >= highest) std::tie(best, highest) = std::pair(shard, merit);
  }
  if (best) move(*best, with_primary(receiver, shards_[*best].holders), receiver);
  return best.has_value();
}

// Moves the shard to a rank that has at least as much of its block. Unless that rank has fewer
// primaries, it gives one in return. The sum of the squares of the shares must grow, so that
// gathering comes to an end.
bool TargetChooser::gather(ShardId shard, Id receiver, std::span<const ShardId> receivers_shards) {
  const Id donor = shards_[shard].holders.front();
  const auto gain = [this](ShardId moved, Id from, Id to) {
    return share(shards_[moved].home, to) - share(shards_[moved].home, from) + 1;
  };
  if (receiver == donor || gain(shard, donor, receiver) <= 0 || !may_lead_more(receiver) ||
      !can_keep(shard, receiver))
    return false;
  if (ranks_[receiver].primaries >= ranks_[donor].primaries) {
    std::optional<ShardId> given;
    for (const ShardId other : receivers_shards) {
      if (moves_.contains(other) || shards_[other].home == shards_[shard].home ||
          !can_keep(other, donor))
        continue;
      if (!given || gain(other, receiver, donor) > gain(*given, receiver, donor)) given = other;
    }
    if (!given || !may_lead_more(donor)) return false;
    if (gain(shard, donor, receiver) + gain(*given, receiver, donor) <= 0) return false;
    move(*given, with_primary(donor, shards_[*given].holders), donor);
  }
  move(shard, with_primary(receiver, shards_[shard].holders), receiver);
  return true;
}

void TargetChooser::gather_blocks() {
  std::vector<std::vector<ShardId>> primaries(ranks_.size());
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    primaries[shards_[shard].holders.front()].push_back(shard);
  }
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    const std::map<Id, int>& shares = shares_[shards_[shard].home];
    if (shares.size() == 1 || moves_.contains(shard)) continue;
    std::vector<std::pair<Id, int>> largest_first(shares.begin(), shares.end());
    std::ranges::stable_sort(largest_first, std::greater(), &std::pair<Id, int>::second);
    for (const auto& [receiver, share] : largest_first) {
      if (gather(shard, receiver, primaries[receiver])) break;
    }
  }
}

void TargetChooser::move_backups() {
  const auto backups_of = [this](Id id) { return ranks_[id].backups; };
  const int fewest = backups_of(std::ranges::min(candidates_, {}, backups_of));
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    const Ids& present = shards_[shard].holders;
    // Each as it would be after the move, or is without it.
    const auto cost = [&](const Ids& all, Id backup, int added) {
      return std::tuple(clashes(all), ranks_[all.front()].paired[backup] + added,
                        backups_of(backup) + added);
    };
    for (size_t i = 1; i < present.size() && !moves_.contains(shard); ++i) {
      if (cost(present, present[i], 0) <= std::tuple(0, 1, fewest + 1)) continue;  // none is better
      Ids holders = without(present, present[i]);
      const Id receiver = *pick_backup(shard, holders);
      holders.push_back(receiver);
      if (cost(holders, receiver, 1) < cost(present, present[i], 0) && has_room(receiver) &&
          can_keep(shard, receiver)) {
        move(shard, holders, receiver);
      }
    }
  }
}

std::map<ShardId, Holders> TargetChooser::balance() {
  for (Shard& shard : shards_) shard.copies.clear();  // only loads matter here
  while (moves_.size() < kMostPrimariesEvened && move_a_primary()) continue;
  if (moves_.empty()) gather_blocks();
  if (moves_.empty()) move_backups();
  return moves_;
}

}  // namespace quorra::coordinator
