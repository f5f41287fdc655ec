#include "client/transport/forecast.h"

#include <algorithm>

#include "study/staged_runs.h"

namespace quorra::client {
namespace {

// Long enough to send a whole run at leisure, even if many finish together.
constexpr Duration kLeastNotice = 30s;

}  // namespace

// Over the later half of the steps, since the first often includes a long start, or none at all.
Duration Forecast::step_time(Time now) const {
  const uint32_t half = done() / 2;
  const Duration usual = (times_.back() - times_[half]) / std::max(done() - half, 1u);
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
