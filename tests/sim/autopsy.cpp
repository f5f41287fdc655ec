#include "sim/autopsy.h"

#include "coordinator/etcd_value.h"
#include "store/mark_file.h"
#include "store/shard_store.h"

namespace quorra::simulated {
namespace {

bool is_newer(const Head& a, const Head& b) {
  return std::pair(a.term, a.index) > std::pair(b.term, b.index);
}

Ledger ledger_in_etcd(const Cluster& cluster) {
  Ledger ledger(cluster.layout.shards());
  for (const std::string& excerpt : cluster.etcd.peek_under("ledger/entries/")) {
    if (const auto sound = from_etcd<Excerpt>(excerpt)) ledger.merge(*sound);
  }
  return ledger;
}

}  // namespace

Autopsy::Autopsy(const Cluster& cluster)
    : replicas_(cluster.shape.replicas), ledger_(cluster.layout.shards()) {
  World scratch(0);
  std::map<RankName, SimulatedDisk> copies;
  for (const RankMachine& rank : cluster.ranks) {
    SimulatedDisk& copy = copies.try_emplace(rank.name(), scratch).first->second;
    copy.restore(rank.disk().durable_image());
    Ledger marks(cluster.layout.shards());
    const MarkFile file(copy, kStudyId, rank.name(), marks);
    heads_[rank.name()] = marks.head();
    for (const Electorate& electorate : marks.electorates()) {
      voters_known_to_[rank.name()].insert(electorate.voters.begin(), electorate.voters.end());
    }
    if (is_newer(marks.head(), ledger_.head())) ledger_ = std::move(marks);
  }
  // The next leader would adopt entries that no rank has yet, and ask for their voters.
  if (const Ledger decided = ledger_in_etcd(cluster); is_newer(decided.head(), ledger_.head())) {
    for (const Electorate& electorate : decided.electorates()) {
      voters_in_etcd_.insert(electorate.voters.begin(), electorate.voters.end());
    }
  }
  for (auto& [name, copy] : copies) {
    Volume volume{copy, kStudyId, cluster.layout.slabs()};
    for (const auto& [shard, store] : ShardStore::recover(volume)) {
      stored_[{name, shard}] = store->stored(ledger_.decided());
    }
  }
}

bool Autopsy::holds(const RankName& rank, ShardId shard, Epoch epoch) const {
  const auto found = stored_.find({rank, shard});
  return (found == stored_.end() ? 0 : found->second) >= epoch;
}

bool Autopsy::fully_replicated() const {
  const LedgerState& state = ledger_.decided();
  for (ShardId shard = 0; shard < state.shards(); ++shard) {
    if (state.holders(shard).size() < replicas_) return false;
    for (const RankName& rank : state.holders(shard)) {
      if (!holds(rank, shard, state.epoch())) return false;
    }
  }
  return true;
}

bool Autopsy::marks_sound(const RankName& rank) const { return heads_.at(rank) == ledger_.head(); }

bool Autopsy::votes(const RankName& rank) const {
  return ledger_.head().index == 0 || voters_in_etcd_.contains(rank) ||
         std::ranges::any_of(ledger_.decided().loads(), [&](const auto& voter) {
           return voter.first == rank || !voters_known_to_.contains(voter.first) ||
                  voters_known_to_.at(voter.first).contains(rank);
         });
}

}  // namespace quorra::simulated
