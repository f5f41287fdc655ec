#pragma once

#include <algorithm>
#include <optional>

#include "study/timeouts.h"

namespace quorra::coordinator {

// A trouble of clients that is reported every few seconds, and that another leader may or may not
// be spared. It must last twice as long each time that this coordinator has acted on it, so that a
// trouble which every leader would have cannot keep the study in elections.
class Grievance {
 public:
  // The trouble goes on, and has had no break since `unbroken_since`.
  void note(Time now, Time unbroken_since = {}) {
    if (!is_current(now) || first_ < unbroken_since) first_ = now;
    last_ = now;
  }
  void drop() { last_.reset(); }

  bool has_lasted(Time now) const { return has_lasted(now, study::kGrievanceToDepose); }
  bool is_due(Time now) const {
    return has_lasted(now, study::kGrievanceToDepose * (1 << doublings(now)));
  }
  void acted_on(Time now) {
    doublings_ = std::min(doublings(now) + 1, kMostDoublings);
    last_acted_ = now;
    drop();
  }

 private:
  static constexpr uint32_t kMostDoublings = 7;

  bool is_current(Time now) const { return last_ && now - *last_ < study::kGrievanceForgotten; }
  bool has_lasted(Time now, Duration time) const {
    return is_current(now) && *last_ - first_ >= time;
  }
  uint32_t doublings(Time now) const { return now - last_acted_ < 1h ? doublings_ : 0; }

  Time first_;
  std::optional<Time> last_;
  uint32_t doublings_ = 0;
  Time last_acted_;
};

}  // namespace quorra::coordinator
