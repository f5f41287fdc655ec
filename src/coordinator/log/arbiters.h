#pragma once

#include "coordinator/log/voter_check.h"

namespace quorra::coordinator {

// An arbiter is a rank that votes on the ledger whether or not it holds shards. To keep a quorum
// after losing replicas - 1 ranks, a study needs 2 x replicas - 1 voters. This keeps that many
// working ranks appointed.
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
  std::set<RankName> laggards_;  // have taken a whole check's interval to persist an entry
  Time checked_at_;
  uint64_t index_when_checked_ = 0;
};

}  // namespace quorra::coordinator
