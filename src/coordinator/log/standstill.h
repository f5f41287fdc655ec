#pragma once

#include "coordinator/log/takeover.h"

namespace quorra::coordinator {

// A new leader cannot serve while too many voters have no room for a promise or an entry. But then
// no other leader can publish anything either. So it may show what was last published, whenever
// those voters say that they have nothing later. docs/internals/protocol.md gives the argument.
class Standstill {
 public:
  Standstill(LeaderContext& context, const RankSessions& sessions, const Takeover& takeover)
      : context_(context), sessions_(sessions), takeover_(takeover) {}

  // Learns from the ranks what earlier leaders have published.
  void step();
  // By the last reports, however old. For display and pacing.
  bool is_likely() const { return likely_; }
  // The published ledger has all that any leader had published before the ranks were last asked.
  bool is_proven() const { return likely_ && has_everything(true); }

 private:
  bool has_everything(bool answers_only) const;

  LeaderContext& context_;
  const RankSessions& sessions_;
  const Takeover& takeover_;
  bool likely_ = false;
};

}  // namespace quorra::coordinator
