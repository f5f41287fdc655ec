// Every decision about a marker or a gap. `I` is a key, or a Pack of them; counts have that type
// too. docs/reference/accuracy.md has the argument, under "Why it holds".
#if defined(QUORRA_PACKED_RULES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_RULES
#undef QUORRA_PACKED_RULES
#else
#define QUORRA_PACKED_RULES
#endif

#include "estimator/packed/lanes-inl.h"
#include "estimator/packed/model.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// At least `up_to` values are at or below the key, and at most `below` are below it.
template <class I>
struct Bounds {
  I key, up_to, below;
  bool operator==(const Bounds&) const = default;
};

template <class Real, class I = KeyOf<Real>>
struct Rules {
  using Key = KeyOf<Real>;
  using F = decltype(convert<Real>(I()));
  using Flag = decltype(I() < I());
  using Marker = Bounds<I>;

  static HWY_INLINE F real(I count) { return convert<Real>(count); }

  // The place of a positive number's highest bit.
  static HWY_INLINE I top_bit(I x) {
    constexpr int kMantissaBits = std::numeric_limits<Real>::digits - 1;
    constexpr int kBias = std::numeric_limits<Real>::max_exponent - 1;
    return (reinterpret<Key>(real(x & ~(x >> 1))) >> kMantissaBits) - kBias;
  }
  static HWY_INLINE I lowest_bit(I key) {
    const I capped = key | Key{1} << (kKeyBits<Key> - 2);
    return capped & -capped;
  }
  // About half of b - a, which cannot overflow.
  static HWY_INLINE I half_way(I a, I b) { return (b >> 1) - (a >> 1); }
  // The key in (a, b] that ends in the most zeros.
  static HWY_INLINE I roundest(I a, I b) {
    const I differ = a ^ b;
    return pick(differ < 0, I(0), b & (I(-1) << top_bit((differ & kNoKey<Key>) | 1)));
  }
  // Whether a key is likely to be stored in one byte.
  static HWY_INLINE Flag is_short(I before, I key) {
    return lowest_bit(key) > half_way(before, key) >> tuning::kShortBits;
  }

  // A guess at the values between two markers, plus one. Each one's rank is taken to be half way
  // between its bounds.
  static HWY_INLINE F mass(const Marker& a, const Marker& b) {
    const I doubt = max(a.below - a.up_to + 1, 0) + max(b.below - b.up_to + 1, 0);
    return max(real(b.below - a.up_to + 1) - real(doubt) * 0.5f, 0);
  }

  struct Gap {
    // The markers have counted so many values.
    HWY_INLINE Gap(const Marker& a, const Marker& b, I counted, const Moment& now)
        : width(b.below - a.up_to), guess(mass(a, b)), under(real(a.up_to)) {
      F over = real(counted - b.below);
      if (now.mirrored) {
        const F nearer = min(under, over);
        over = max(under, over), under = nearer;
      }
      for (const auto& three : now.claims) {
#pragma GCC unroll 3
        for (const Moment::Claim& claim : three)
          ranks = min(ranks, max(max(under * claim.per_under, over * claim.per_over), claim.least));
      }
      for (const stated::Claim& claim : now.exact_tails) [[unlikely]] {
          const F own = max(max(under * claim.per_under, over * claim.per_over),
                            claim.per_run * float(now.runs));
          ranks = pick((under < claim.under) & (over < claim.over), min(ranks, own), ranks);
        }
      limit = truncate(ranks) << 1;
      spare = max(limit - max(max(a.below - a.up_to, b.below - b.up_to), 0), 0);
    }

    // How many values it may count in the next block. This and the two tests of a limit in stays()
    // are the whole promise.
    HWY_INLINE I room() const {
      const I left = limit - (spare >> tuning::kReservedBits) - width;
      return pick(left < I(tuning::kLongestBlock), min(max(left, 0), tuning::kMostRoom),
                  tuning::kLongestBlock);
    }

    // The width that rounds aim for: the limit, but less near an answer.
    HWY_INLINE F aim(const Moment& now) const {
      const F top = under + real(width);
      F urgency = 0;
      for (const auto& three : now.claims) {
#pragma GCC unroll 3
        for (const Moment::Claim& claim : three) {
          const F away = max(max(under - claim.rank, F(claim.rank) - top), 0);
          urgency = max(urgency, F(claim.urgency) - away * claim.decay);
        }
      }
      return ranks * (F(2) - urgency);
    }
    // Its width, with what it may come to hold. The root allows for the error of the guess.
    HWY_INLINE F need(const tuning::Weights& weights) const {
      return real(width) * weights.width + guess * weights.mass + sqrt(guess) * weights.root +
             weights.constant;
    }

    I width;
    I limit, spare;  // the most that the width may be, and what the markers' doubt leaves of that
    F guess, under;
    F ranks = stated::Claim::kAnyRanks;
  };

  // A round's first pass, at marker `x`, which is neither an extreme nor a threshold where `free`.
  // `before` is the marker below it as the round found that, and `last` is the last that stayed.
  // Returns whether it stays, perhaps with a rounder key.
  static HWY_INLINE Flag stays(const Marker& last, const Marker& before, Marker& x,
                               const Marker& next, Flag free, bool early, const Moment& now) {
    const I runs = now.runs;
    // Such as an escape without ties.
    const Flag lone = free & (x.up_to == before.up_to + 1) & negated(is_short(before.key, x.key));
    if (any(lone)) {
      const I floor = to_key(to_value<Real>(x.key) * (1 - tuning::kRounding) +
                             to_value<Real>(before.key) * tuning::kRounding);
      // Any key between the two has the `up_to` of the lower, and the `below` of the upper.
      const Marker moved{roundest(max(before.key, min(floor, x.key - 1)), x.key), before.up_to,
                         x.below};
      const Gap above(moved, next, runs, now);
      const Flag moves = lone & (moved.key < x.key) & (above.width <= above.limit);
      x.key = pick(moves, moved.key, x.key), x.up_to = pick(moves, moved.up_to, x.up_to);
    }
    const Gap joined(last, next, runs, now);
    const F unused =
        pick(lone, F(early ? tuning::kUnusedWhenEarly : tuning::kUnused), tuning::kUnused);
    const F usual = joined.aim(now);
    const F aim =
        pick(is_short(last.key, x.key), usual, usual * tuning::kLongKeyAim + tuning::kLongKeyRanks);
    const Flag crowded =
        (real(joined.spare) * unused > real(joined.limit - joined.width) + tuning::kSlack) |
        (joined.need(tuning::kJoin) > aim);
    return negated(free) | (joined.width > joined.limit) | ((joined.width > 0) & crowded);
  }

  // A round's second pass.
  static HWY_INLINE Flag wants_split(const Marker& a, const Marker& b, const Moment& now) {
    const Gap gap(a, b, now.runs, now);
    return (gap.width > 0) & (b.key - 1 > a.key) & (gap.need(tuning::kSplit) > gap.aim(now));
  }

 private:
  static HWY_INLINE Flag negated(Flag flag) {
    if constexpr (Number<I>) {
      return !flag;
    } else {
      return ~flag;
    }
  }
};

// The Robbins-Monro step from `a` to the middle of its gap, and from there to the roundest key
// nearby, which is strictly inside. At an end of the list, `before` is a or `after` is b.
template <class Real, class Key = KeyOf<Real>>
Key step_into(const Bounds<Key>& before, const Bounds<Key>& a, const Bounds<Key>& b,
              const Bounds<Key>& after) {
  using One = Rules<Real>;
  const double left = One::mass(before, a) + 1, own = One::mass(a, b) + 1,
               right = One::mass(b, after) + 1;
  // Keys make a logarithmic axis, which is tried if the values' own is not smooth.
  bool on_keys = false;
  const auto place = [&](const Bounds<Key>& x) {
    return on_keys ? double(x.key) : double(to_value<Real>(x.key)) / 2;
  };
  double way = 0.5;
  for (int axis = 0; axis < 2; ++axis, on_keys = !on_keys) {
    const double length = (place(b) - place(a)) / own;
    const double lower = left * (length / (place(a) - place(before)));
    const double upper = right * (length / (place(after) - place(b)));
    if (lower < tuning::kSmoothTrend * upper && upper < tuning::kSmoothTrend * lower &&
        lower * upper < tuning::kSmoothBend && lower * upper * tuning::kSmoothBend > 1) {
      const double tilt =
          std::sqrt((own * upper + right) * (own + left) / ((own * lower + left) * (own + right)));
      way = tilt / (tilt + 1);
      break;
    }
  }
  const auto at = [&](double share) {
    const double between = place(a) * (1 - share) + place(b) * share;
    return on_keys ? Key(between) : to_key(Real(2 * between));
  };
  const double reach = std::min(way, 1 - way) * tuning::kStepRounding;
  const Key low = std::clamp<Key>(at(way - reach), a.key, b.key - 2);
  return One::roundest(low, std::clamp<Key>(at(way + reach), low + 1, b.key - 1));
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
