#pragma once

#include <span>

#include "platform/env/loop.h"

namespace quorra::coordinator {

// Slows commits to the speed at which the ranks count their logs (journal/saturation.md). A rank
// takes no more records once a log is overgrown, and a count can take half a minute. So runs are
// spaced out as the logs near that length, and acknowledgments slow down instead of stopping.
//
// The study follows the rank that is furthest behind, but only down to a third of the speed of
// most. A rank that is slower still becomes late, and is dealt with as any other.
//
// It only computes.
class Pace {
 public:
  // As in wire::RankStats.
  struct Rank {
    double log_arrears = 0;
    double counting_time = 0;
  };

  void step(Time now, std::span<const Rank> ranks);
  // These runs are being committed.
  void spend(size_t runs) { owed_ += double(runs); }
  // An epoch of only binned fields, whose time goes by its runs, has been appended.
  void note_epoch(size_t runs, Duration took);

  bool allows_more() const { return owed_ <= 0; }
  // So that an epoch is short, as is the wait after it.
  size_t most_runs() const;

 private:
  Time now_;
  double seconds_per_run_ = 0;
  double runs_in_time_ = 1e9;  // for an epoch
  double owed_ = 0;            // runs that have yet to be waited for
};

}  // namespace quorra::coordinator
