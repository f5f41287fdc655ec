// How wide a gap may be. room(), and the two tests of a limit in thinning-inl.h, are the whole
// promise. docs/reference/accuracy.md has the argument, under "Why it holds".
#if defined(QUORRA_PACKED_LIMIT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_LIMIT
#undef QUORRA_PACKED_LIMIT
#else
#define QUORRA_PACKED_LIMIT
#endif

#include "estimator/packed/model.h"
#include "estimator/packed/tally-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Room has four bits. This much stands for more than any block can use up.
constexpr uint32_t kAmple = 15;

// At one moment. `T` is one `Lane`, or a vector of them.
template <class Lane, class T = Lane>
class Limits {
 public:
  explicit Limits(const Moment& now)
      : claims_(now.claims.size()),
        tails_(now.tails.size()),
        mirrored_(now.mirrored),
        may_be_ample_(now.runs > tuning::kLongestBlock) {
    for (size_t i = 0; i < 3 * claims_.size(); ++i)
      claims_[i / 3][i % 3].set(now.claims[i / 3][i % 3], now.claims[i / 3][i % 3].least);
    for (size_t i = 0; const stated::Claim& tail : now.tails) {
      tails_[i].set(tail, tail.per_run * float(now.runs));
      tails_[i].under = count(tail.under), tails_[i++].over = count(tail.over);
    }
  }

  // The fewest ranks of error that any percentile allows, when it could lie in a gap that has so
  // many values on each side. The limit is twice their whole number.
  HWY_INLINE T ranks(T under, T over) const {
    if (mirrored_) {
      const T nearer = min(under, over);
      over = max(under, over), under = nearer;
    }
    T least = count(stated::Claim::kAnyRanks);
    for (const auto& [a, b, c] : claims_)
      least =
          min(min(least, a.ranks(under, over)), min(b.ranks(under, over), c.ranks(under, over)));
    for (const Tail& tail : tails_) [[unlikely]] {
        // 0 if the gap is too far from that end ever to hold the answer, and otherwise 1.
        const T binds = min(min(max(tail.under, under) - under, max(tail.over, over) - over), T(1));
        least = min(least, max(tail.ranks(under, over), least - least * binds));
      }
    return least;
  }

  // The part of its limit that counting leaves. When many values come into one gap, the first of
  // them become markers that are this far from full, and the rest can be dropped between those.
  static HWY_INLINE T reserved(T ranks) {
    const T few = count(tuning::kUnreservedRanks);
    return times(max(ranks, few) - few, share(tuning::kReserved));
  }

  // How many values a gap may count in a block, of which this is the first run. Of the `counted`
  // values, `under` are known to be below it. There is no room beyond the extremes.
  HWY_INLINE T room(T under, T width, T counted) const {
    static_assert(std::has_single_bit(tuning::kLongestBlock));
    const T rest = counted - under, half = ranks(under, rest - width);
    const T room = max(half + half - reserved(half), width) - width;
    const T is_ample = min(room >> std::countr_zero(tuning::kLongestBlock), T(Lane(may_be_ample_)));
    return (min(room, T(kAmple - 1)) + is_ample) * min(min(under, rest), T(1));
  }

 private:
  static HWY_INLINE T count(float ranks) {
    return T(
        Lane(std::min(ranks, sizeof(Lane) == 2 ? INT16_MAX / 2 : 2 * stated::Claim::kAnyRanks)));
  }
  // Ranks for each value are rounded down to 16 bits, all after the point.
  static HWY_INLINE T share(float ranks) {
    const Lane parts = uint16_t(std::min<float>(ranks * 0x1p16f, UINT16_MAX));
    return T(std::is_integral_v<Lane> ? parts : Lane(parts * 0x1p-16f));
  }
  static HWY_INLINE T times(T values, T share) {
    if constexpr (!std::is_integral_v<Lane>) {
      return values * share;
    } else if constexpr (sizeof(Lane) == 2) {
      return hn::MulHigh(values.v, share.v);
    } else {
      return (values >> 16) * share + ((values & T(UINT16_MAX)) * share >> 16);
    }
  }

  struct alignas(sizeof(T)) Claim {
    void set(const auto& claim, float ranks) {
      per_under = share(claim.per_under), per_over = share(claim.per_over), least = count(ranks);
    }
    HWY_INLINE T ranks(T under, T over) const {
      return max(max(times(under, per_under), times(over, per_over)), least);
    }

    T per_under, per_over, least;
  };
  struct Tail : Claim {
    T under, over;
  };

  std::vector<std::array<Claim, 3>> claims_;
  std::vector<Tail> tails_;
  bool mirrored_;
  bool may_be_ample_;  // markers that are adopted in the warm-up may face a longer block
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
