// The limits of promise.h, for a vector of gaps.
#if defined(QUORRA_STATED_LIMITS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_LIMITS
#undef QUORRA_STATED_LIMITS
#else
#define QUORRA_STATED_LIMITS
#endif

#include "estimator/stated/lines-inl.h"
#include "estimator/stated/promise.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

HWY_INLINE Pack<float> ranks_of(const Claim& claim, Pack<float> under, Pack<float> over,
                                float runs) {
  const Pack<float> own =
      max(max(under * claim.per_under, over * claim.per_over), runs * claim.per_run);
  return pick((under < claim.under) & (over < claim.over), own, Claim::kAnyRanks);
}

HWY_INLINE Pack<float> ranks_allowed(std::span<const Claim> claims, Pack<float> under,
                                     Pack<float> over, float runs) {
  Pack<float> ranks = Claim::kAnyRanks;
  for (const Claim& claim : claims) ranks = min(ranks, ranks_of(claim, under, over, runs));
  return ranks;
}

HWY_INLINE Pack<float> ranks_paced(std::span<const Claim> claims, Pack<float> under,
                                   Pack<float> over, float runs) {
  Pack<float> ranks = Claim::kAnyRanks;
  for (const Claim& claim : claims) {
    const Pack<float> own = ranks_of(claim, under, over, runs);
    ranks = min(ranks, own - (own - runs * claim.per_run) * tuning::kPacedShare);
  }
  return ranks;
}

HWY_INLINE Pack<float> limit_of(Pack<float> ranks) { return Pack<float>(hn::Floor(ranks.v)) * 2; }

HWY_INLINE Pack<float> full_width(Pack<float> limit) {
  return limit - hn::Floor((limit * tuning::kReservedShare).v);
}

// As in series.h.
HWY_INLINE Pack<float> room_in(std::span<const Claim> claims, Pack<float> up_to, Pack<float> below,
                               Pack<float> counted, uint32_t runs) {
  const Pack<float> ranks = ranks_allowed(claims, up_to, counted - below, float(runs + 1));
  return full_width(limit_of(ranks)) - (below - up_to);
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
