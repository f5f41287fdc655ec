#pragma once

#include <optional>

#include "estimator/rate_limits.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator {

// Exact weighted statistics of one series after another, as docs/guide/hazard-maps.md defines them.
// It adds up the weights in ordered buckets, and sorts only those that an answer falls in.
template <class Real>
class WeightedSeries {
 public:
  using Key = KeyOf<Real>;
  // Indexed by Plane. Only a level has the last two.
  using Figures = std::array<Real, size_t(Plane::kConfidenceUpper) + 1>;
  struct Wet {
    Key key;
    uint32_t run;  // its place in the manifest
  };

  // Throws UserError unless the weighting has `runs`, and suits the question.
  WeightedSeries(const MapQuestion& question, const Weighting& weighting, uint32_t runs);

  bool has_weight(uint32_t run) const { return weights_[run] > 0; }
  uint32_t runs_with_weight() const { return runs_with_weight_; }

  // The series has these values, each of another run that has weight, and `dry` in the rest. They
  // must stay as they are while it is read. The bounds of moments allow each value to be off by
  // `moved`.
  void assign(std::span<const Wet> wet, Key dry, double moved = 0);

  // For one of the question's statistics that needs no sensitivity. NaN if no run has weight.
  Figures read(const Statistic& statistic);

 private:
  struct Moments {
    double mean, deviation, skewness, kurtosis;
    double root_mean_square;
  };
  struct Reached {
    Key key;
    bool shared;  // by several runs
  };
  static constexpr uint32_t kNoValue = UINT32_MAX;

  size_t bucket_of(Key key) const { return (uint64_t(high_) - uint64_t(key)) >> shift_; }
  double rate_of(Weight weight) const;
  Weight above(Key threshold) const;
  // Of the runs above the threshold, or else of the others.
  double rate_beyond(Key threshold, bool is_above) const;
  // The highest key with that much at or above it, which is from 1 to all that is counted.
  Reached reached_by(Weight weight);
  Figures point(Weight weight);
  Figures exceedance(const Statistic& statistic) const;
  Figures level(double period);
  std::pair<Real, Real> confidence(double weight);
  std::pair<Real, Real> stratified_confidence(StratifiedLevel& strata, double weight);
  Figures moment(Statistic::Kind kind);
  Moments find_moments() const;

  const std::vector<double> rates_;
  const std::vector<Weight> weights_;
  const Weight missing_;
  const double missing_squares_;
  const int exponent_;
  const bool rounded_, wants_confidence_, from_below_;
  Weight counted_ = 0, lightest_ = 0, heaviest_ = 0;
  double squares_ = 0;
  uint32_t runs_with_weight_ = 0;

  std::span<const Wet> wet_;
  Key dry_ = 0, low_ = 0, high_ = 0;
  Weight dry_weight_ = 0, above_dry_ = 0;
  double moved_ = 0;
  int shift_ = 0;
  // Buckets go from the highest keys down. Each is a list of places in wet_.
  std::vector<Weight> through_;  // of each bucket and those before it
  std::vector<uint32_t> first_, next_;
  std::vector<std::pair<Key, Weight>> bucket_;  // descending
  std::vector<std::pair<Key, Weight>> sorted_;  // the worst first
  std::optional<Moments> moments_;
  std::optional<StratifiedLevel> strata_;
  std::vector<StratifiedLevel::Event> events_;
  bool strata_have_series_ = false;
};

}  // namespace quorra::estimator
