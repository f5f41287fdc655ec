#include "coordinator/commit/handoff_ration.h"

#include <algorithm>
#include <utility>

namespace quorra::coordinator {
namespace {

constexpr Duration kLongestGap = 5s;
constexpr Duration kSavedFor = 3s;
constexpr Duration kRoomLasts = 1min;
constexpr double kRunsForEachFolded = 0.5, kRunsForEachFoldedIfSaturated = 0.25;
// So much of the ration can be saved up, or owed.
constexpr Duration kMostTime = 3s;
constexpr double kMostShareOfRoom = 0.25;

}  // namespace

void HandoffRation::step(Time now, const Moment& moment) {
  const Duration elapsed = now - std::exchange(now_, now);
  if (folded_ && moment.committed > last_.committed) served_at_ = now;
  if (last_.possible)
    time_ = std::clamp(time_ + (last_.under_way ? -elapsed : elapsed), -kMostTime, kMostTime);
  if (!saturated_ && !moment.catching_up)
    runs_ += moment.room * seconds(elapsed) / seconds(kRoomLasts);
  const uint32_t before = folded_.value_or(moment.folded);
  folded_ = std::max(before, moment.folded);
  runs_ += (*folded_ - before) * (saturated_ ? kRunsForEachFoldedIfSaturated : kRunsForEachFolded);
  runs_ = std::min(runs_, std::max(kMostShareOfRoom * moment.room, 1.0));
  last_ = moment;
}

size_t HandoffRation::allowed() const {
  // Shards that need longer than that for an epoch would otherwise never catch up.
  const Duration gap = std::max(kLongestGap, last_.catching_up ? 2 * last_.hedge : 0s);
  const bool is_open = time_ > 0s && now_ >= closed_until_;
  return std::max<size_t>(is_open ? static_cast<size_t>(runs_) : 0, now_ - served_at_ >= gap);
}

void HandoffRation::spend(size_t runs, bool more_wait) {
  if (runs == 0) return;
  served_at_ = now_;
  if (more_wait) closed_until_ = now_ + kSavedFor;
  runs_ = std::max(runs_ - static_cast<double>(runs), 0.0);
}

}  // namespace quorra::coordinator
