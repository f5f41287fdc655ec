#pragma once

#include "protocol/ledger/ledger.h"
#include "sim/cluster.h"

namespace quorra::simulated {

// What the ranks' disks hold. It asks no running node.
class Autopsy {
 public:
  enum class Scope {
    kDurable,  // what they would be sure to hold if the power failed now
    kPresent,  // what a restart would find: unsynced writes and deletions, and etcd's ledger too
  };

  explicit Autopsy(const Cluster& cluster, Scope scope = Scope::kDurable);

  // The newest in the scope.
  const protocol::Ledger& ledger() const { return ledger_; }
  // Whether the rank's files rebuild the shard at this epoch of that ledger, or at a later one.
  bool holds(const RankName& rank, ShardId shard, Epoch epoch) const;
  // Whether the rank has a sound handoff of a run of that ledger's manifest.
  bool keeps(const RankName& rank, RunId run, ShardId shard) const;
  bool has_a_damaged_handoff(const RankName& rank) const { return damaged_.contains(rank); }
  // Whether every shard has `replicas` holders, each of which has the last epoch.
  bool fully_replicated() const;
  // Whether the rank's own ledger is the newest.
  bool ledger_file_sound(const RankName& rank) const;
  // Whether a takeover that adopts any present holder's ledger might ask for the rank's vote.
  bool votes(const RankName& rank) const;
  // The ranks whose directories the study cannot do without: the holders of each shard that no disk
  // can rebuild, and the empty voters that a published entry named, if they make up a quorum.
  // `published` is the last entry that the caller knows to be so.
  std::set<RankName> missing(uint64_t published) const;

 private:
  uint32_t replicas_;
  protocol::Ledger ledger_;
  std::map<RankName, protocol::Head> heads_;
  std::map<RankName, std::set<RankName>> voters_known_to_;
  std::map<std::pair<RankName, ShardId>, Epoch> stored_;
  std::set<std::pair<RankName, wire::HandoffId>> handoffs_;
  std::set<RankName> damaged_;
};

// How many copies of shards have files on the ranks' disks, whether or not they are whole or
// wanted.
size_t copies_on_disk(const Cluster& cluster);

}  // namespace quorra::simulated
