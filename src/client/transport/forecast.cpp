#include "client/transport/forecast.h"

#include <algorithm>

#include "study/staged_runs.h"

namespace quorra::client {
namespace {

// Long enough to send a whole run at leisure, even if many finish together.
constexpr Duration kLeastNotice = 30s;
constexpr uint32_t kFewestTimed = 4;  // steps

}  // namespace

// It looks back as many steps as remain, since a solver's pace drifts. But it leaves out the first
// half, which often includes a long start, or none at all.
Duration Forecast::step_time(Time now) const {
  const uint32_t latest = std::min(done() - done() / 2, std::max(steps_ - done(), kFewestTimed));
  const Duration usual = (times_.back() - times_[done() - latest]) / std::max(latest, 1u);
  return std::max(usual, now - times_.back());
}

Duration Forecast::remaining(Time now) const { return step_time(now) * (steps_ - done()); }

// Each run is due for the same share of its life, so that about kRunsDue are due at any time.
bool Forecast::due(Time now, bool was_due) const {
  if (concurrency_ <= study::kRunsDue || done() + 1 >= steps_) return true;
  if (done() == 0) return false;
  const Duration life = now - times_.front() + remaining(now);
  const Duration notice = std::max(kLeastNotice, life / concurrency_ * study::kRunsDue);
  return remaining(now) - step_time(now) <= notice * (was_due ? 2 : 1);
}

}  // namespace quorra::client
