#include "estimator/packed/model.h"

#include <algorithm>
#include <cmath>

namespace quorra::estimator::packed {

Model::Model(const EstimatorSpec& spec)
    : promise(spec),
      most_escapes(std::clamp(promise.slots() / tuning::kSlotsPerEscape, spec.schedule.most_escapes,
                              tuning::kLateBlock)),
      run_counts_(spec.stated.run_counts),
      ends_claims_(promise.ends_of_claims_save_room()) {
  // Fewer values than there will be markers are best kept as they are.
  const uint32_t worth_keeping =
      std::min({promise.slots() * 3 / 4, run_counts_.front() / 2, 2 * tuning::kLongestBlock});
  const uint32_t warm_up = std::max(tuning::kLongestWarmUp, worth_keeping);
  const uint32_t slots = spec.stated.slots;
  const uint32_t shortest =
      slots ? std::min(slots, tuning::kShortestBlock) : tuning::kShortestBlock;
  for (uint32_t phase = 0; phase < kPhases; ++phase) {
    std::vector<uint32_t>& ends = ends_[phase];
    ends = {(warm_up - phase * 7 % kPhases) * shortest / tuning::kShortestBlock};
    for (uint32_t length = 0; length < tuning::kLateBlock; ends.push_back(ends.back() + length)) {
      length = std::min(shortest + ends.back() / spec.schedule.runs_per_pass * tuning::kUsualPass,
                        tuning::kLateBlock);
    }
  }
  const auto& percentiles = spec.percentiles;
  const auto& errors = spec.stated.errors;
  for (size_t i = 0, j = errors.size() - 1; i < errors.size(); ++i, --j) {
    mirrored_ &= std::abs(percentiles[i] + percentiles[j] - 100) < 1e-9 &&
                 std::abs(errors[i] - errors[j]) < 1e-9;
  }
}

uint32_t Model::usual_end(uint32_t step, uint32_t runs) const {
  const std::vector<uint32_t>& ends = ends_[step % kPhases];
  if (runs < ends.back()) return *std::ranges::upper_bound(ends, runs);
  return runs + tuning::kLateBlock - (runs - ends.back()) % tuning::kLateBlock;
}

uint32_t Model::block_end(uint32_t step, uint32_t runs) const {
  const uint32_t end = usual_end(step, runs);
  if (end == ends_[step % kPhases].front()) return end;
  // A study that is over should leave no escapes waiting.
  const auto planned = std::ranges::upper_bound(run_counts_, runs);
  return planned != run_counts_.end() ? std::min(end, *planned) : end;
}

bool Model::has_round(uint32_t step, uint32_t start, uint32_t end) const {
  if (start == 0 || std::ranges::binary_search(run_counts_, end)) return true;
  uint32_t round = usual_end(step, 0);
  while (round <= start) round = usual_end(step, round + round * tuning::kGrowthPercent / 100);
  return round <= end;
}

Moment Model::moment(uint32_t runs) const {
  const std::span<const stated::Claim> claims = promise.claims();
  Moment now{.runs = runs, .mirrored = mirrored_};
  for (size_t i = 0; i < (mirrored_ ? (claims.size() + 1) / 2 : claims.size()); ++i) {
    stated::Claim claim = claims[i];
    if (mirrored_) {  // the two may have been rounded apart
      const stated::Claim& twin = claims[claims.size() - 1 - i];
      claim.per_under = std::min(claim.per_under, twin.per_over);
      claim.per_over = std::min(claim.per_over, twin.per_under);
      claim.per_run = std::min(claim.per_run, twin.per_run);
      claim.under = std::max(claim.under, twin.over), claim.over = std::max(claim.over, twin.under);
    }
    if (promise.keeps_every_value() && runs <= run_counts_.back()) {  // so every answer is exact
      claim.per_under = claim.per_over = claim.per_run = 0;
    } else if (ends_claims_ && std::min(claim.under, claim.over) < float(runs)) {
      now.tails.push_back(claim);
      claim.per_run = stated::Claim::kAnyRanks;
    }
    const float spread = std::sqrt(claim.level * (1 - claim.level) * float(runs));
    const float urgency = claim.level == 0.5f ? tuning::kUrgency : tuning::kTailUrgency;
    if (i % 3 == 0) now.claims.emplace_back();
    std::fill(
        now.claims.back().begin() + i % 3, now.claims.back().end(),
        Moment::Claim{claim.per_under, claim.per_over, claim.per_run * float(runs),
                      claim.level * float(runs), urgency, urgency / (tuning::kReach * spread + 1)});
  }
  return now;
}

}  // namespace quorra::estimator::packed
