#pragma once

#include <cstdint>
#include <optional>

#include "platform/env/loop.h"

namespace quorra::coordinator {

// Says how many runs may be handed off during a recovery (journal/handoffs-in-a-recovery.md). Runs
// are then acknowledged before the shards have loaded. Without a ration, they would take the ranks'
// time from the loads, fill the keepers, and stop the study until every shard had caught up.
//
// - Handoffs are under way for at most half of the time.
// - While shards load, the keepers' remaining room is spread over the next minute.
// - While they catch up, one run is handed off for each two that the slowest shard folds.
// - A study that was saturated gains nothing by handoffs, so it gets far fewer.
// - Once it has run out, it is saved up for a few seconds. Each epoch costs a late shard a pass
//   over its state, however few runs it has.
// - In any case, one run is handed off when none has been, or has counted, for a few seconds.
//
// It only computes.
class HandoffRation {
 public:
  struct Moment {
    bool possible = true;      // every shard is sound
    bool under_way = false;    // some run has keepers, and has yet to be committed
    bool catching_up = false;  // nothing is loading, and most ranks are behind
    uint32_t committed = 0;    // runs
    uint32_t folded = 0;       // runs, by the slowest shard
    double room = 0;           // runs, that the keepers could still take
    Duration hedge{};
  };

  HandoffRation(Time now, bool saturated) : saturated_(saturated), now_(now), served_at_(now) {}

  void step(Time now, const Moment& moment);
  // How many more runs may be given keepers now.
  size_t allowed() const;
  // `more_wait`: others have been refused.
  void spend(size_t runs, bool more_wait);

 private:
  const bool saturated_;
  Time now_;
  Time served_at_;  // when a run was last given keepers, or committed
  Time closed_until_;
  Moment last_;
  std::optional<uint32_t> folded_;  // the most so far
  // Loads that take less than this at the start need no handoffs.
  Duration time_ = -1s;
  double runs_ = 0;
};

}  // namespace quorra::coordinator
