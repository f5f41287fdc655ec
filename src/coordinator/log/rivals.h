#pragma once

#include <map>

#include "coordinator/rank_sessions.h"
#include "protocol/ledger/timelines.h"

namespace quorra::coordinator {

// The ranks that have seen entries published which a leader's ledger lacks. No leader serves while
// it has one. A coordinator remembers them from term to term, until they report something else, or
// else each takeover could be over before they had called again.
class Rivals {
 public:
  struct Rival {
    protocol::NodeCard card;
    protocol::History history;
    uint64_t length = 0;  // of its ledger
  };

  // After each of the rank's reports.
  void note(const RankView& rank, const protocol::Ledger& ledger);
  // Leaves out those that the ledger supersedes, and those that have only missed a restore.
  std::map<RankName, Rival> of(const LeaderContext& context) const;
  // The length of the longest ledger that this one supersedes, or 0. Some high-water mark may have
  // followed that, so the leader makes its own as long.
  uint64_t longest_superseded_by(const protocol::Ledger& ledger) const;

  // A solver has been told that this head was published. Only a ledger on one host must yield to
  // that: one that spans hosts may have superseded what the solver saw.
  void note_solver(const protocol::Head& seen) { seen_by_a_solver_ = seen; }
  bool is_behind_a_solver(const protocol::Ledger& ledger) const;

 private:
  protocol::Head seen_by_a_solver_;
  std::map<RankName, Rival> rivals_;
};

}  // namespace quorra::coordinator
