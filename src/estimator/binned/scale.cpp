#include "estimator/binned/scale.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "estimator/narrow.h"
#include "platform/base/errors.h"

namespace quorra::estimator::binned {
namespace {

constexpr double kFinestAbsolute = 1e-30;
// A coarser error is given these, and so is kept with room to spare.
constexpr double kCoarsestAbsolute = 1e20, kCoarsestRelative = 0.25;

template <class Real>
KeyOf<Real> key_of(double value) {
  constexpr double kLargest = std::numeric_limits<Real>::max();
  value = std::clamp(value, -kLargest, kLargest);
  return to_key<Real>(sizeof(Real) == 4 ? narrow(value) : value);
}

// Bins of exactly twice the error would leave no room for rounding. An error of 0.01 gets 60 bins
// to the unit, 0.005 gets 110, and 1 gets 6 in every 10 units. The result is part of the format, so
// this uses no function whose last bit could depend on the C library.
std::pair<double, double> units_and_bins(double absolute) {
  const double fewest = 0.5 / absolute;
  double units = 1, decade = 1;
  while (fewest * units < 4.999) units *= 10;
  while (fewest >= 49.99 * decade) decade *= 10;
  return {units, std::ceil(1.03 * fewest * units / decade) * decade};
}

template <class Real>
Stretches<Real> stretches_for(ErrorInUnits error) {
  if (!(error.absolute >= kFinestAbsolute && error.relative >= 0)) {
    throw UserError(fmt::format(
        "no bins can keep an absolute error of {} and a relative error of {}. Give an absolute "
        "error of at least {}, and a relative error that is not negative.",
        error.absolute, error.relative, kFinestAbsolute));
  }
  constexpr int kFraction = std::numeric_limits<Real>::digits - 1;
  const double absolute = std::min(error.absolute, kCoarsestAbsolute);
  const double relative = std::min(error.relative, kCoarsestRelative);
  const auto [units, bins] = units_and_bins(absolute);
  const double width = units / bins;

  Stretches<Real> all{.units = static_cast<Real>(units), .bins = static_cast<Real>(bins)};
  while (std::ldexp(std::ldexp(1, all.shift) + 1, -kFraction) <= relative) ++all.shift;

  // The edges, the centre and a solver's double are all rounded. Together they move a value by one
  // step between floats, or by three if an edge takes two operations. That must fit in the room.
  const double room = 0.99 * (absolute - width / 2) / (units == 1 ? 1 : 3);
  // With more bins, a float could not find its nearest edge, or a code would not fit in 32 bits.
  constexpr double kMostDecimalBins = sizeof(Real) == 4 ? 0x1.8p20 : 0x1.fp30;
  const int decimal_end =
      std::min({std::ilogb(room) + kFraction + 1, std::ilogb(kMostDecimalBins * width),
                std::ilogb(width) + 1 + kFraction - all.shift});
  const auto end = static_cast<Real>(std::ldexp(1, decimal_end));
  all.decimal_end = to_key(end);
  all.last_decimal = static_cast<KeyOf<Real>>(end / width) - 2;
  while (all.edge(all.last_decimal) < end) ++all.last_decimal;

  all.binary_width = static_cast<Real>(std::ldexp(1, std::ilogb(absolute)));
  const Real binary_end =
      sizeof(Real) == 4 ? std::max(end, std::ldexp(all.binary_width, kFraction - all.shift)) : end;
  all.binary_end = to_key(binary_end);
  all.last_binary =
      all.last_decimal + static_cast<KeyOf<Real>>((binary_end - end) / all.binary_width);
  return all;
}

}  // namespace

template <class Real>
Scale<Real>::Scale(const Spec& spec)
    : stretches_(stretches_for<Real>(spec.error)),
      last_bin_(stretches_.last_binary + 1 +
                ((kLargestKey<Real> - stretches_.binary_end) >> stretches_.shift)),
      dry_(key_of<Real>(spec.dry)),
      greatest_(key_of<Real>(spec.greatest.value_or(INFINITY))),
      exact_{0, dry_} {
  for (const double value : spec.exact) exact_.push_back(key_of<Real>(value));
  std::ranges::sort(exact_);

  std::vector<Key> edges;
  for (const Key key : exact_) edges.insert(edges.end(), {key - 1, key});
  for (const double threshold : spec.options.thresholds) {
    edges.push_back(key_of<Real>(threshold));
    // A double that was rounded to the threshold may have been on either side of it.
    if (sizeof(Real) == 4) edges.push_back(edges.back() - 1);
  }
  for (const Key edge : edges) {
    const bool is_inside = edge >= -kLargestKey<Real> && edge < kLargestKey<Real> &&
                           unsplit_place_of(edge) == unsplit_place_of(edge + 1);
    if (!is_inside || std::ranges::count(splits_, edge) > 0) continue;
    splits_.push_back(edge);
    splits_below_zero_ += edge < 0;
  }
  if (dry_ != 0) splits_.push_back(-1);  // which leaves the code 0 free
  std::ranges::sort(splits_);
  for (const Key split : splits_) codes_above_splits_.push_back(place_of(split + 1));
}

// The key of the bin's inner edge.
template <class Real>
KeyOf<Real> Scale<Real>::start_of(Key bin) const {
  const Stretches<Real>& all = stretches_;
  if (bin <= all.last_decimal) [[likely]] {
    return std::bit_cast<Key>(all.edge(bin - 1));
  }
  if (bin > all.last_binary) return all.binary_end + ((bin - all.last_binary - 1) << all.shift);
  return to_key(to_value<Real>(all.decimal_end) +
                static_cast<Real>(bin - all.last_decimal - 1) * all.binary_width);
}

template <class Real>
Bin<Real> Scale<Real>::unsplit(Code bin) const {
  if (bin == 0) return {0, 0};
  const auto outwards = static_cast<Key>(std::min<Code>(std::abs(bin), last_bin_));
  const Key inner = start_of(outwards), outer = start_of(outwards + 1);
  if (bin < 0) return {1 - outer, -std::max<Key>(inner, 1)};
  return {std::min(inner + 1, kLargestKey<Real>), std::min(outer, kLargestKey<Real>)};
}

template <class Real>
Code Scale<Real>::unsplit_place_of(Key key) const {
  Code low = -last_bin_, high = last_bin_;
  while (low < high) {
    const Code middle = std::midpoint(low, high);
    unsplit(middle).last < key ? low = middle + 1 : high = middle;
  }
  return low;
}

template <class Real>
Code Scale<Real>::place_of(Key key) const {
  return unsplit_place_of(key) + (std::ranges::lower_bound(splits_, key) - splits_.begin()) -
         splits_below_zero_;
}

template <class Real>
Bin<Real> Scale<Real>::bin(Code code) const {
  if (code == kDry) return {dry_, dry_};
  const Code beyond = Code{last_bin_} + std::ssize(splits_);
  code = std::clamp(code, -beyond, beyond);
  size_t passed = 0;
  for (const Code above : codes_above_splits_) passed += above <= code;
  Bin<Real> bin = unsplit(code - static_cast<Code>(passed) + splits_below_zero_);
  if (passed > 0) bin.first = std::max(bin.first, splits_[passed - 1] + 1);
  if (passed < splits_.size()) bin.last = std::min(bin.last, splits_[passed]);
  if (bin.first <= greatest_) bin.last = std::min(bin.last, greatest_);
  return bin;
}

template class Scale<float>;
template class Scale<double>;

}  // namespace quorra::estimator::binned
