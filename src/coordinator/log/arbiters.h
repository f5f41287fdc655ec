#pragma once

#include "coordinator/log/voter_check.h"

namespace quorra::coordinator {

// With fewer than 2 x replicas - 1 voters, the loss of replicas - 1 leaves no quorum. So that many
// working ranks are kept as arbiters, which vote whether or not they hold shards.
class Arbiters {
 public:
  Arbiters(const LeaderContext& context, const RankSessions& sessions, Sequencer& sequencer,
           VoterCheck& voters)
      : context_(context), sessions_(sessions), sequencer_(sequencer), voters_(voters) {}

  void step();

 private:
  void find_laggards();
  bool may_be_arbiter(const RankName& name) const;
  std::set<RankName> choose_spares(size_t wanted) const;
  std::set<RankName> choose() const;

  const LeaderContext& context_;
  const RankSessions& sessions_;
  Sequencer& sequencer_;
  VoterCheck& voters_;
  std::set<RankName> laggards_;  // at the last check, had not marked what the one before it saw
  Time checked_at_;
  uint64_t index_when_checked_ = 0;
};

}  // namespace quorra::coordinator
