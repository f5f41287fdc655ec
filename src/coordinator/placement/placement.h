#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/log/voter_check.h"
#include "coordinator/placement/copy_watch.h"
#include "coordinator/placement/targets.h"

namespace quorra::coordinator {

// Keeps every shard on `replicas` healthy ranks. A shard that should move gets a target, which is
// its future list of holders; the new holders copy it while commits go on; and it is placed on them
// between two epochs, once they are current. Only a failed primary is replaced at once, by one of
// its backups. The shards of a rank that has only gone quiet are copied and loaded, but not placed
// until it is down.
class Placement {
 public:
  Placement(LeaderContext& context, const RankSessions& sessions, Sequencer& sequencer,
            VoterCheck& voters)
      : context_(context), sessions_(sessions), sequencer_(sequencer), voters_(voters) {}

  // Submits the study's first placement, on the ranks that are up.
  void found();
  void step(bool proposal_open);

  std::vector<wire::Copy> copies_for(const RankName& rank) const;
  // The ranks that are taking on shards; and those whose copying or loading has come to a halt.
  std::set<RankName> arriving() const;
  std::vector<RankName> stuck() const { return watch_.stuck(); }
  // Whether commits should pause for a moment: a new copy is nearly current, and another epoch
  // would put it behind again.
  bool holds_commits() const { return holding_since_ && context_.now() - *holding_since_ < 500ms; }
  bool fully_replicated() const { return short_.empty(); }
  bool settled() const { return settled_ && !sequencer_.reshaping(); }
  // Shards with fewer current copies than they should have; and of those, with none.
  const std::vector<ShardId>& short_of_copies() const { return short_; }
  const std::vector<ShardId>& without_copies() const { return lost_; }

 private:
  bool slow_or_draining(const RankName& rank) const;
  // A summary of the ranks' states, which changes whenever the choice of targets might.
  std::string rank_states() const;
  TargetChooser::Candidates candidates() const;
  void choose_targets();
  const RankName* source_for(ShardId shard) const;
  // Another current and healthy holder if there is one, and otherwise `source` again.
  const RankName& other_source(ShardId shard, const RankName& source) const;
  void order_copies(ShardId shard, const Holders& target, const RankName& source);
  void watch_progress();
  // Whether every move off a slow rank is ready, and there is one.
  bool can_leave_slow_ranks() const;
  // A holder is quiet, so the shard stays where it is until that is heard again or is down.
  bool in_suspense(ShardId shard) const;
  // The voters that there would be after every move that is ready.
  std::set<RankName> voters_after_moves() const;
  void step_shard(ShardId shard, bool may_move, bool& nearly_ready);
  // By how many epochs the target's slowest member trails.
  Epoch lag(ShardId shard, const Holders& target) const;

  LeaderContext& context_;
  const RankSessions& sessions_;
  Sequencer& sequencer_;
  VoterCheck& voters_;
  std::map<ShardId, Holders> targets_;
  std::string chosen_for_;
  uint64_t balanced_at_version_ = 0;
  CopyWatch::Work copies_;
  CopyWatch watch_{context_, sessions_, sequencer_};
  std::optional<Time> holding_since_;
  std::vector<ShardId> short_{0};
  std::vector<ShardId> lost_;
  bool settled_ = false;
};

}  // namespace quorra::coordinator
