#pragma once

#include <deque>
#include <optional>

#include "platform/env/loop.h"

namespace quorra::coordinator {

// How long recent runs took, by which to tell one that is far slower than its peers, as when its
// time step has collapsed. It only informs the user: no attempt is ended for being slow.
class RunTimes {
 public:
  void add(Duration taken);
  // For a run of this age: how many times the usual it has taken, if that is remarkable.
  std::optional<double> slowness(Duration age) const;

 private:
  std::deque<Duration> recent_;
  Duration median_{};
};

}  // namespace quorra::coordinator
