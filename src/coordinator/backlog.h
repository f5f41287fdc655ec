#pragma once

#include <algorithm>
#include <utility>

#include "platform/env/network.h"
#include "study/timeouts.h"

namespace quorra::coordinator {

// How far a leader is behind with those who call it. Nobody's silence counts for that time, since
// the leader may simply not have got round to hearing them (journal/crowds.md).
class Backlog {
 public:
  explicit Backlog(Time now) : noted_at_(now) {}

  // Call it at least once a tick, with the network's backlog. A late call shows that of the loop.
  // The figure falls no faster than time passes, since the last in line have yet to be heard, and
  // those who found no room are waiting to call again.
  void note(Time now, Duration of_network) {
    const Duration elapsed = now - std::exchange(noted_at_, now);
    const Duration of_loop =
        std::min(elapsed - study::kCalmLeaderTick - study::kLeaderTick, study::kLeaderPausedAfter);
    span_ =
        std::clamp<Duration>(std::max({of_network, of_loop, span_ - elapsed}), 0s, kLongestLine);
  }
  Duration span() const { return span_; }

 private:
  Time noted_at_;
  Duration span_{};
};

}  // namespace quorra::coordinator
