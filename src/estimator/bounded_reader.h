// The weighted statistics of runs whose values are each known only to lie in an interval.
#pragma once

#include "estimator/binned/run_decoder.h"
#include "estimator/weighted_reader.h"

namespace quorra::estimator {

// Most statistics move only one way when a value rises. So the least and the greatest values that
// the runs can have had give their bounds.
template <class Real>
class BoundedReader {
 public:
  using Figures = WeightedSeries<Real>::Figures;

  BoundedReader(const WeightedReader<Real>& reader, std::span<const Plane> planes)
      : centres_{reader},
        least_{reader},
        most_{reader},
        wants_bounds_(std::ranges::count(planes, Plane::kEstimate) < std::ssize(planes)),
        wants_rank_(std::ranges::count(planes, Plane::kRankErrorBound) > 0) {}

  void assign(std::span<const binned::RoundedValue<Real>> values) {
    using Value = binned::RoundedValue<Real>;
    centres_.choose(values, &Value::centre, &Value::centre);
    if (!wants_bounds_) return centres_.reader.assign(centres_.wet);
    least_.choose(values, &Value::least, &Value::most);
    most_.choose(values, &Value::most, &Value::least);
    double moved = 0;
    for (size_t i = 0; i < centres_.wet.size(); ++i)
      moved = std::max({moved, centres_.at(i) - least_.at(i), most_.at(i) - centres_.at(i)});
    centres_.reader.assign(centres_.wet, moved);
    least_.reader.assign(least_.wet);
    most_.reader.assign(most_.wet);
  }

  Figures read(const Statistic& statistic) {
    Figures figures = centres_.reader.read(statistic);
    const bool is_mean = statistic.kind == Statistic::Kind::kMean;
    const bool is_moment = about(statistic.kind).needs == Option::kMoments;
    if (!wants_bounds_ || (is_moment && !is_mean) || ExtremeRun<Real>::is_wanted(statistic))
      return figures;
    const Figures low = least_.reader.read(statistic), high = most_.reader.read(statistic);
    for (const Plane plane : {Plane::kLower, Plane::kConfidenceLower})
      figures[size_t(plane)] = std::min(low[size_t(plane)], high[size_t(plane)]);
    for (const Plane plane : {Plane::kUpper, Plane::kConfidenceUpper})
      figures[size_t(plane)] = std::max(high[size_t(plane)], low[size_t(plane)]);
    auto& [estimate, lower, upper, bound, confidence_lower, confidence_upper] = figures;
    if (is_mean || has_threshold(statistic.kind)) {
      bound = std::max(estimate - lower, upper - estimate) * kRoundUp<Real>;
    } else if (wants_rank_ && low.front() < high.front()) {
      bound = share_on_either_side(estimate) * kRoundUp<Real>;
    }
    return figures;
  }

 private:
  struct Side {
    WeightedReader<Real> reader;
    std::vector<typename WeightedReader<Real>::Wet> wet;

    void choose(std::span<const binned::RoundedValue<Real>> values, auto key,
                auto key_if_subtracted) {
      wet.clear();
      for (const auto& value : values) {
        wet.push_back(
            {value.*(reader.is_subtracted(value.place) ? key_if_subtracted : key), value.place});
      }
      reader.subtract(wet);
    }
    double at(size_t index) const { return to_value<Real>(wet[index].key); }
  };

  // The weight of the runs that may be above a value or below it, as a share of all.
  Real share_on_either_side(Real value) {
    const auto above = [](Side& side, double threshold, Plane plane) {
      return side.reader.read({Statistic::Kind::kExceedance, threshold})[size_t(plane)];
    };
    constexpr Real kRoundingOfShares = 2 * std::numeric_limits<Real>::epsilon();
    return above(most_, std::nextafter(value, -Real(INFINITY)), Plane::kUpper) -
           above(least_, value, Plane::kLower) + kRoundingOfShares;
  }

  Side centres_, least_, most_;
  const bool wants_bounds_, wants_rank_;
};

}  // namespace quorra::estimator
