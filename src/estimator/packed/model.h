// What all series of a field share: when their blocks end, and what the promise asks at each.
#pragma once

#include <array>
#include <span>
#include <utility>
#include <vector>

#include "estimator/packed/tuning.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::packed {

// The claims after so many runs.
struct Moment {
  struct Claim {
    float per_under, per_over, least;  // ranks of error, as in stated::Claim
    float rank, urgency, decay;        // where its answer is, and how narrow gaps should be there
  };

  uint32_t runs = 0;
  // If the claims are symmetric, only those up to the median are listed, and each gap is judged
  // from its nearer end.
  bool mirrored = false;
  // In threes, which the last is repeated to fill, since the usual three then need no loop.
  std::vector<std::array<Claim, 3>> claims;
  // Those that ask nothing of a gap that is too far from an end ever to hold the answer. They take
  // time, so are listed only if that saves room. `claims` then has only their urgency.
  std::vector<stated::Claim> tails;
};

// Immutable. The manifest is cut into blocks, of which the first is the warm-up. Keys and each
// gap's room are fixed within a block. Steps take turns, so that no epoch pays for all slabs.
class Model {
 public:
  explicit Model(const EstimatorSpec& spec);

  // The first run count above `runs` at which a block ends.
  uint32_t block_end(uint32_t step, uint32_t runs) const;
  // Whether every series has a round after the block from `start` to `end` runs.
  bool has_round(uint32_t step, uint32_t start, uint32_t end) const;
  Moment moment(uint32_t runs) const;

  const stated::Promise promise;
  const uint32_t most_escapes;  // a series with so many has a round early

 private:
  static constexpr uint32_t kPhases = 16;

  // As block_end(), whatever counts are planned.
  uint32_t usual_end(uint32_t step, uint32_t runs) const;

  std::array<std::vector<uint32_t>, kPhases> ends_;  // of the blocks, until they stop growing
  std::vector<uint32_t> run_counts_;
  bool ends_claims_, mirrored_ = true;
};

}  // namespace quorra::estimator::packed
