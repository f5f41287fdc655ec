#pragma once

#include "ledger/ledger.h"
#include "sim/cluster.h"

namespace quorra::simulated {

// What the ranks' disks would be sure to hold if the power failed now. It asks no running node.
class Autopsy {
 public:
  explicit Autopsy(const Cluster& cluster);

  // The newest on any disk.
  const Ledger& ledger() const { return ledger_; }
  // Whether the rank's files rebuild the shard at this epoch of that ledger, or at a later one.
  bool holds(const RankName& rank, ShardId shard, Epoch epoch) const;
  // Whether every shard has `replicas` holders, each of which has the last epoch.
  bool fully_replicated() const;
  // Whether the rank's own ledger is the newest.
  bool marks_sound(const RankName& rank) const;
  // Whether a takeover that adopts any present voter's ledger might ask for the rank's vote.
  bool votes(const RankName& rank) const;

 private:
  uint32_t replicas_;
  Ledger ledger_;
  std::map<RankName, Head> heads_;
  std::map<RankName, std::set<RankName>> voters_known_to_;
  std::set<RankName> voters_in_etcd_;  // only if its ledger is newer than every rank's
  std::map<std::pair<RankName, ShardId>, Epoch> stored_;
};

}  // namespace quorra::simulated
