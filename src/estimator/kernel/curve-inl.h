// curve.h for a vector of series. Lanes whose gap is closed or empty give nonsense, harmlessly.
#if defined(QUORRA_KERNEL_CURVE) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_CURVE
#undef QUORRA_KERNEL_CURVE
#else
#define QUORRA_KERNEL_CURVE
#endif

#include "estimator/curve.h"
#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real>
struct Marker {
  Pack<KeyOf<Real>> key;
  Pack<Real> low, rank, high;
};

template <class Real>
HWY_INLINE Marker<Real> pick(Flags<KeyOf<Real>> where, const Marker<Real>& yes,
                             const Marker<Real>& no) {
  return {pick(where, yes.key, no.key), pick(where, yes.low, no.low),
          pick(where, yes.rank, no.rank), pick(where, yes.high, no.high)};
}

template <class Real>
HWY_INLINE Flags<KeyOf<Real>> is_open(const Marker<Real>& a, const Marker<Real>& b) {
  return b.key > a.key + 1;
}

template <class Real>
struct Window {
  Marker<Real> before, a, b, after;
};

template <class Real>
HWY_INLINE Pack<Real> to_log(Pack<KeyOf<Real>> key) {
  using Format = FloatFormat<Real>;
  using Keys = Pack<KeyOf<Real>>;
  const Keys size = abs(key);
  const auto subnormal = size < Format::kFirstNormal;
  const Keys bits = pick(subnormal, reinterpret<KeyOf<Real>>(convert<Real>(size)), size);
  const Keys offset = pick(subnormal, Keys(1 - Format::kBias), Format::kMantissaBits);
  const Pack<Real> whole = convert<Real>((bits >> Format::kMantissaBits) + offset);
  const Pack<Real> part =
      convert<Real>(bits & (Format::kFirstNormal - 1)) * (Real(1) / Format::kFirstNormal);
  const Pack<Real> log = whole + part * (Pack<Real>(4) - part) * (1.0 / 3);
  return pick(key < 0, -log, pick(key > 0, log, 0));
}

template <class Real>
HWY_INLINE Pack<KeyOf<Real>> from_log(Pack<Real> log) {
  using Format = FloatFormat<Real>;
  using Key = KeyOf<Real>;
  const Pack<Key> whole = convert<Key>(abs(log));
  const Pack<Real> part =
      Pack<Real>(2) - sqrt(Pack<Real>(4) - (abs(log) - convert<Real>(whole)) * 3);
  const auto subnormal = whole <= Format::kMantissaBits;
  const Pack<Key> offset = pick(subnormal, Pack<Key>(1 - Format::kBias), Format::kMantissaBits);
  const Pack<Key> bits =
      ((whole - offset) << Format::kMantissaBits) + convert<Key>(part * Format::kFirstNormal);
  const Pack<Key> size = pick(subnormal, convert<Key>(reinterpret<Real>(bits)), bits);
  return pick(log < 0, -size, size);
}

template <class Real>
class Curve {
 public:
  using Keys = Pack<KeyOf<Real>>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;

  HWY_INLINE explicit Curve(const Window<Real>& gap) : a_(gap.a), b_(gap.b) {
    const Fit linear = fit(gap, to_value<Real>(gap.before.key), to_value<Real>(a_.key),
                           to_value<Real>(b_.key), to_value<Real>(gap.after.key));
    const Fit log = fit(gap, to_log<Real>(gap.before.key), to_log<Real>(a_.key),
                        to_log<Real>(b_.key), to_log<Real>(gap.after.key));
    on_log_ = (log.length > tuning::kShortestLogGap) &
              (log.bend() * tuning::kLogAxisBias < linear.bend());
    fit_ = {pick(on_log_, log.from, linear.from), pick(on_log_, log.to, linear.to),
            pick(on_log_, log.length, linear.length), pick_end(on_log_, log.left, linear.left),
            pick_end(on_log_, log.right, linear.right)};
  }

  HWY_INLINE Keys key_at(Reals rank) const {
    const Reals one = 1;
    const Reals mass = b_.rank - a_.rank;
    const Reals slopes = fit_.left.slope + fit_.right.slope;
    const Reals share = (rank - a_.rank) / mass;
    const Bools from_left = share <= (fit_.left.slope + 1) / (slopes + 2);
    const End end = pick_end(from_left, fit_.left, fit_.right);
    const Reals t = pick(from_left, share, (b_.rank - rank) / mass);
    const Reals half = (end.slope + 1) / (slopes + 2);

    const Reals linear = end.slope - t * (slopes - 2);
    const Reals centred = linear - t * 2;
    const Reals divisor = linear + sqrt(centred * centred + t * 4 * (one - t));
    const Reals smooth = pick(divisor > t * 4, t * 2 / divisor, 0.5);
    const Reals excess = end.density / sqrt(end.mass / (mass * half) + 1) - tuning::kTailOnset;
    const Reals tail = t * tuning::kTailReach / (excess * sqrt(one - t / half));
    const Reals way = pick((excess > 0) & (t < half), min(smooth, tail), smooth);
    const Reals place = pick(from_left, fit_.from + fit_.length * way, fit_.to - fit_.length * way);
    return clamp(pick(on_log_, from_log(place), to_key(place)), a_.key + 1, b_.key);
  }

  HWY_INLINE Reals rank_at(Keys key) const {
    const Reals place = pick(on_log_, to_log<Real>(key), to_value<Real>(key));
    const Reals way = clamp((place - fit_.from) / fit_.length, 0, 1), rest = Reals(1) - way;
    const Reals below = way * way + fit_.left.slope * (way * rest);
    const Reals above = rest * rest + fit_.right.slope * (way * rest);
    return a_.rank + (b_.rank - a_.rank) * (below / (below + above));
  }

  HWY_INLINE Reals sparseness() const {
    return to_log<Real>(to_key(fit_.left.slope * fit_.right.slope)) - FloatFormat<Real>::kLogOfOne;
  }

 private:
  struct End {
    Reals mass, density, slope;
  };
  struct Fit {
    Reals from, to, length;
    End left, right;
    HWY_INLINE Reals bend() const {
      return max(left.slope, Reals(1) / left.slope) * max(right.slope, Reals(1) / right.slope);
    }
  };

  static HWY_INLINE End pick_end(Bools where, const End& yes, const End& no) {
    return {pick(where, yes.mass, no.mass), pick(where, yes.density, no.density),
            pick(where, yes.slope, no.slope)};
  }

  static HWY_INLINE Reals bounded(Reals length) {
    return clamp(length, std::numeric_limits<Real>::denorm_min(), std::numeric_limits<Real>::max());
  }

  static HWY_INLINE End end_of(const Marker<Real>& a, const Marker<Real>& b, Reals length,
                               Reals own_mass, Reals own_length) {
    const Bools open = is_open(a, b);
    const Reals mass = max(b.rank - a.rank, 0.5);
    // Dividing by the subnormal length of a closed gap would be slow on some processors.
    const Reals ratio = own_length / pick(open, bounded(length), 1);
    const Reals density = min(mass / own_mass * ratio, tuning::kLargestDensityRatio);
    return {mass, pick(open, density, 0),
            pick(open, (own_mass * density + mass) / (own_mass + mass), 1)};
  }

  static HWY_INLINE Fit fit(const Window<Real>& gap, Reals before, Reals from, Reals to,
                            Reals after) {
    const Reals length = pick(is_open(gap.a, gap.b), bounded(to - from), 1);
    const Reals mass = max(gap.b.rank - gap.a.rank, 0.5);
    End left = end_of(gap.before, gap.a, from - before, mass, length);
    End right = end_of(gap.b, gap.after, after - to, mass, length);
    right.slope = pick(is_open(gap.b, gap.after), right.slope, Reals(1) / left.slope);
    left.slope = pick(is_open(gap.before, gap.a), left.slope, Reals(1) / right.slope);
    return {from, to, length, left, right};
  }

  Marker<Real> a_, b_;
  Fit fit_;
  Bools on_log_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
