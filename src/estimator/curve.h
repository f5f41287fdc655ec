// The Robbins-Monro step, in scalar code. kernel/curve-inl.h does the same sums, in the same order.
#pragma once

#include <cmath>

#include "estimator/keys.h"
#include "estimator/tuning.h"

namespace quorra::estimator {

// A point on the value axis at which a series counts its values. It is certain that low <= #(values
// <= key) <= high, and `rank` is the best guess at that count. high - low is its slack.
template <class Real>
struct Marker {
  KeyOf<Real> key;
  Real low, rank, high;
};

// A gap holds the keys above one marker, up to and including the next. Its mass is the difference
// of their ranks. It is open if it has room for two different values; only then is anything in it
// unknown.
template <class Real>
bool is_open(const Marker<Real>& a, const Marker<Real>& b) {
  return b.key > a.key + 1;
}

// The gap from a to b, and the markers beyond it. At an end of the list, they repeat a or b.
template <class Real>
struct Window {
  Marker<Real> before, a, b, after;
};

template <class Real>
struct FloatFormat {
  using Key = KeyOf<Real>;
  static constexpr int kMantissaBits = std::numeric_limits<Real>::digits - 1;
  static constexpr Key kBias = std::numeric_limits<Real>::max_exponent - 1;
  static constexpr Key kFirstNormal = Key{1} << kMantissaBits;
  static constexpr Real kLogOfOne = kBias + kMantissaBits;
};

// A signed logarithm with a continuous slope: doublings above half the smallest subnormal.
template <class Real>
Real to_log(KeyOf<Real> key) {
  using Format = FloatFormat<Real>;
  if (key == 0) return 0;
  const KeyOf<Real> size = key < 0 ? -key : key;
  const bool subnormal = size < Format::kFirstNormal;
  const auto bits = subnormal ? std::bit_cast<KeyOf<Real>>(Real(size)) : size;
  const Real whole =
      (bits >> Format::kMantissaBits) + (subnormal ? 1 - Format::kBias : Format::kMantissaBits);
  const Real part = Real(bits & (Format::kFirstNormal - 1)) * (Real(1) / Format::kFirstNormal);
  const Real log = whole + part * (4 - part) * Real(1.0 / 3);
  return key < 0 ? -log : log;
}

template <class Real>
KeyOf<Real> from_log(Real log) {
  using Format = FloatFormat<Real>;
  using Key = KeyOf<Real>;
  const auto whole = Key(std::abs(log));
  const Real part = 2 - std::sqrt(4 - 3 * (std::abs(log) - Real(whole)));
  const bool subnormal = whole <= Format::kMantissaBits;
  const Key exponent = whole - (subnormal ? 1 - Format::kBias : Format::kMantissaBits);
  const Key bits = (exponent << Format::kMantissaBits) + Key(part * Format::kFirstNormal);
  const Key size = subnormal ? Key(std::bit_cast<Real>(bits)) : bits;
  return log < 0 ? -size : size;
}

// How rank is thought to rise across an open gap that has mass: a monotone rational quadratic
// whose slopes at the ends meet the densities of the neighbouring gaps. It is drawn on the value
// axis or on the logarithmic one, whichever it bends less on.
template <class Real>
class Curve {
 public:
  using Key = KeyOf<Real>;

  explicit Curve(const Window<Real>& window) : a_(window.a), b_(window.b) {
    const Fit linear = fit(window, to_value<Real>);
    const Fit log = fit(window, to_log<Real>);
    on_log_ = log.length > Real(tuning::kShortestLogGap) &&
              log.bend() * Real(tuning::kLogAxisBias) < linear.bend();
    fit_ = on_log_ ? log : linear;
  }

  // The step: from the nearer marker, by the count that is missing there times the gain 1 / (n f).
  // `rank` is strictly between the markers' ranks. The result rises with it, and lies in the gap.
  Key key_at(Real rank) const {
    const Real mass = b_.rank - a_.rank;
    const Real slopes = fit_.left.slope + fit_.right.slope;
    const Real share = (rank - a_.rank) / mass;
    const Real left_half = (1 + fit_.left.slope) / (2 + slopes);
    const bool from_left = share <= left_half;
    const End& end = from_left ? fit_.left : fit_.right;
    const Real t = from_left ? share : (b_.rank - rank) / mass;
    const Real half = from_left ? left_half : (1 + fit_.right.slope) / (2 + slopes);

    const Real linear = end.slope - t * (slopes - 2);
    const Real centred = linear - 2 * t;
    const Real divisor = linear + std::sqrt(centred * centred + 4 * t * (1 - t));
    Real way = divisor > 4 * t ? 2 * t / divisor : Real(0.5);
    // Far denser outside than in: the mass is the tail of a mode, and the rest may be void.
    const Real excess =
        end.density / std::sqrt(1 + end.mass / (mass * half)) - Real(tuning::kTailOnset);
    if (excess > 0 && t < half) {
      way = std::min(way, Real(tuning::kTailReach) * t / (excess * std::sqrt(1 - t / half)));
    }
    const Real place = from_left ? fit_.from + fit_.length * way : fit_.to - fit_.length * way;
    return std::clamp<Key>(on_log_ ? from_log(place) : to_key(place), a_.key + 1, b_.key);
  }

  // For a key in the gap.
  Real rank_at(Key key) const {
    const Real place = on_log_ ? to_log<Real>(key) : to_value<Real>(key);
    const Real way = std::clamp<Real>((place - fit_.from) / fit_.length, 0, 1);
    const Real both = way * (1 - way);
    const Real below = way * way + fit_.left.slope * both;
    const Real above = (1 - way) * (1 - way) + fit_.right.slope * both;
    return a_.rank + (b_.rank - a_.rank) * (below / (below + above));
  }

  // By how many doublings the gap is sparser than its two ends, taken together.
  Real sparseness() const {
    return to_log<Real>(to_key(fit_.left.slope * fit_.right.slope)) - FloatFormat<Real>::kLogOfOne;
  }

 private:
  // The neighbouring gap's mass and density (0 if it is closed), and the curve's slope at this
  // end. Densities and slopes are relative to the gap's own.
  struct End {
    Real mass, density, slope;
  };
  struct Fit {
    Real from, to, length;
    End left, right;
    Real bend() const {
      return std::max(left.slope, 1 / left.slope) * std::max(right.slope, 1 / right.slope);
    }
  };

  static Fit fit(const Window<Real>& window, Real (*axis)(Key)) {
    using Limits = std::numeric_limits<Real>;
    const auto length = [&](const Marker<Real>& a, const Marker<Real>& b) {
      return std::clamp(axis(b.key) - axis(a.key), Limits::denorm_min(), Limits::max());
    };
    const auto mass = [](const Marker<Real>& a, const Marker<Real>& b) {
      return std::max(b.rank - a.rank, Real(0.5));
    };
    const Real own_length = length(window.a, window.b), own_mass = mass(window.a, window.b);
    const auto end = [&](const Marker<Real>& a, const Marker<Real>& b) -> End {
      if (!is_open(a, b)) return {mass(a, b), 0, 1};
      const Real density = std::min(mass(a, b) / own_mass * (own_length / length(a, b)),
                                    Real(tuning::kLargestDensityRatio));
      return {mass(a, b), density, (own_mass * density + mass(a, b)) / (own_mass + mass(a, b))};
    };
    End left = end(window.before, window.a), right = end(window.b, window.after);
    if (!is_open(window.b, window.after)) right.slope = 1 / left.slope;
    if (!is_open(window.before, window.a)) left.slope = 1 / right.slope;
    return {axis(window.a.key), axis(window.b.key), own_length, left, right};
  }

  Marker<Real> a_, b_;
  Fit fit_;
  bool on_log_;
};

}  // namespace quorra::estimator
