#pragma once

#include "coordinator/sequencer.h"

namespace quorra {

// With fewer than 2 x replicas - 1 voters, the loss of replicas - 1 leaves no quorum. So that many
// working ranks are kept as arbiters, which vote whether or not they hold shards.
class Arbiters {
 public:
  Arbiters(const Reign& reign, const Roster& roster, Sequencer& sequencer)
      : reign_(reign), roster_(roster), sequencer_(sequencer) {}

  void step();

 private:
  bool can_vote(const RankName& name) const;
  std::set<RankName> choose() const;

  const Reign& reign_;
  const Roster& roster_;
  Sequencer& sequencer_;
  Sequencer::Ticket appointment_ = 0;
};

}  // namespace quorra
