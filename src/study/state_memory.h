// What a rank holds beside its settled state, and how an epoch is kept from adding much to that.
#pragma once

#include <algorithm>
#include <memory>

#include "estimator/estimator.h"
#include "study/layout.h"

namespace quorra::study {

class FieldCosts;

// States of recent epochs are kept for readers, while what they alone hold is within this share.
constexpr double kFormerStatesShare = 1.0 / 64;

// If a slab's round falls between two runs of an epoch, the slab exists twice until that epoch is
// published. So many bytes of a rank's state may.
constexpr double most_doubled(double state) { return std::min(state, std::max(state / 14, 180e6)); }

// What a stated error's markers take now, with their backlog; and what is planned for a whole
// field's, at their peak in an ordinary order. The plan is 0 for the other estimators.
size_t marker_bytes(const estimator::SlabState& state);
double planned_markers(const Layout& layout, const Field& field, uint32_t runs);

// What a stated error takes, in a whole study of so many runs, beyond the plan with which it
// began. Ranks count both parts against their budgets for overflow.
struct BeyondSlots {
  double growth = 0;    // in any order, once the study is extended beyond its declared counts
  double overflow = 0;  // at most, if runs are late or are retried
};
BeyondSlots beyond_slots(const Layout& layout, uint32_t runs);
BeyondSlots beyond_slots(const Layout& layout, const Field& field, uint32_t runs);

// Of a rank's values. A longer epoch would save nothing, and its records are held three times over.
// Codes do not count: only their records tell their size, and the budget for those limits them.
constexpr double kMostEpochBytes = 650e6;

// Keeps an epoch small, and within most_doubled(). It is the leader's: a shard folds whatever was
// committed.
class EpochCap {
 public:
  explicit EpochCap(const Layout& layout);

  // At least 1. Of any two manifests that it is given, the longer begins with the shorter.
  size_t most_runs_after(std::span<const RunId> manifest) const;

 private:
  size_t runs_until_too_much_doubles() const;

  const Layout& layout_;
  std::vector<std::shared_ptr<const FieldCosts>> costs_;  // by field
  mutable std::pair<uint32_t, size_t> last_answer_{UINT32_MAX, 0};
  mutable std::vector<uint32_t> counted_;  // by scenario, for that answer
};

}  // namespace quorra::study
