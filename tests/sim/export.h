#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Reads every shard at one epoch, as `quorra export` does: it keeps that epoch pinned, and asks
// each rank that it has seen hold a shard until one answers. However late the shards are, it must
// get them all. It gives up only after what may cost a pin its files: a change of leader,  a lost
// disk or a drain.
class Export {
 public:
  explicit Export(SimulatedStudy& study);

  bool complete() const { return view_ && unread_.empty(); }
  bool ended() const { return complete() || gave_up_; }
  // Some shard had to be asked for again.
  bool waited() const { return rounds_ > 1; }

 private:
  void renew();
  void read(const protocol::LedgerState& ledger, coordinator::Coordinator& leader);

  SimulatedStudy& study_;
  std::optional<View> view_;
  std::map<ShardId, std::set<RankName>> unread_;  // each with the holders that it has had
  Time pinned_at_;
  Term term_ = 0;
  size_t times_harmed_ = 0;
  uint32_t rounds_ = 0;
  bool gave_up_ = false;
};

}  // namespace quorra::simulated
