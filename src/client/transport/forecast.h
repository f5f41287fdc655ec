#pragma once

#include <vector>

#include "platform/env/loop.h"

namespace quorra::client {

// Predicts when a run will finish, from the times of its steps, and so whether it is *due*: near
// enough to its end to be staged. Until then its senders do not call the ranks at all. Staging a
// run early would only fill a rank's memory, and staging it late would lengthen its `finish`
// (journal/staging.md).
class Forecast {
 public:
  // `concurrency` is the study's, or 0 for a run that is always due.
  Forecast(Time began, uint32_t steps, uint32_t concurrency)
      : times_{began}, steps_(steps), concurrency_(concurrency) {}

  // So many steps of every field have now been computed.
  void advance(uint32_t steps, Time now) { times_.resize(steps + 1, now); }
  Duration remaining(Time now) const;
  // A run that `was_due` stays so unless it has slowed down a great deal.
  bool due(Time now, bool was_due) const;

 private:
  uint32_t done() const { return times_.size() - 1; }
  Duration step_time(Time now) const;
  // How long before its end a run is due, if it lasts for `life`.
  Duration notice(Duration life) const;

  std::vector<Time> times_;  // by the number of steps done
  uint32_t steps_;
  uint32_t concurrency_;
};

}  // namespace quorra::client
