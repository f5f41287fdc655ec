// The estimator for one series, with no tiles, codes or batches: the oracle for every checker.
#pragma once

#include <span>
#include <vector>

#include "estimator/compact_series.h"
#include "estimator/series.h"

namespace quorra::estimator {

template <class Real>
class Reference {
 public:
  explicit Reference(EstimatorSpec spec) : spec_(std::move(spec)), rules_(spec_) {}

  // What a study must serve for `cell` at `step`, bit for bit, given its values in manifest order.
  // One reading for each statistic. `rounded` is as in MapQuestion.
  std::vector<Reading<Real>> read(uint64_t cell, uint32_t step, std::span<const Real> values,
                                  std::span<const Statistic> statistics,
                                  bool rounded = false) const {
    const uint32_t phase = phase_of(cell, step);
    return spec_.kind == EstimatorKind::kCompact
               ? read<CompactSeries<Real>>(CompactRules<Real>(spec_), phase, values, statistics,
                                           rounded)
               : read<BracketedSeries<Real>>(rules_, phase, values, statistics, rounded);
  }

 private:
  template <class Series>
  static std::vector<Reading<Real>> read(const Series::Model& model, uint32_t phase,
                                         std::span<const Real> values,
                                         std::span<const Statistic> statistics, bool rounded) {
    std::vector<KeyOf<Real>> state(model.words());
    Series series(model, state, phase);
    uint32_t runs = 0;
    for (const Real value : values) {
      series.prepare(++runs);
      series.apply(series.classify(to_key(value), runs), runs);
    }
    constexpr Real kNone = std::numeric_limits<Real>::quiet_NaN();
    std::vector<Reading<Real>> readings;
    for (const Statistic& statistic : statistics) {
      readings.push_back(runs == 0 ? Reading<Real>{kNone, kNone, kNone, kNone}
                                   : series.read({statistic, runs, rounded}, runs));
    }
    return readings;
  }

  EstimatorSpec spec_;
  Rules<Real> rules_;
};

}  // namespace quorra::estimator
