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
// half, which often includes a long start, or none at all. Nor does it look back for longer than
// the notice that it gives, or a run that has slowed down would be due long before its time.
Duration Forecast::step_time(Time now) const {
  const Time since = times_.back() - notice(times_.back() - times_.front());
  const auto recent =
      static_cast<uint32_t>(times_.end() - std::ranges::upper_bound(times_, since) - 1);
  const uint32_t latest =
      std::min(done() - done() / 2, std::max(std::min(steps_ - done(), recent), kFewestTimed));
  const Duration usual = (times_.back() - times_[done() - latest]) / std::max(latest, 1u);
  return std::max(usual, now - times_.back());
}

Duration Forecast::remaining(Time now) const { return step_time(now) * (steps_ - done()); }

// Each run is due for the same share of its life, so that about kRunsDue are due at any time.
Duration Forecast::notice(Duration life) const {
  return std::max(kLeastNotice, life / std::max(concurrency_, study::kRunsDue) * study::kRunsDue);
}

bool Forecast::due(Time now, bool was_due) const {
  if (concurrency_ <= study::kRunsDue || done() + 1 >= steps_) return true;
  if (done() == 0) return false;
  const Duration life = now - times_.front() + remaining(now);
  return remaining(now) - step_time(now) <= notice(life) * (was_due ? 2 : 1);
}

}  // namespace quorra::client
