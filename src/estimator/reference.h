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

  // What a study must serve for a cell at `step`, bit for bit, given its values in manifest order.
  // One reading for each statistic. `rounded` is as in MapQuestion.
  std::vector<Reading<Real>> read(uint32_t step, std::span<const Real> values,
                                  std::span<const Statistic> statistics,
                                  bool rounded = false) const {
    return spec_.kind == EstimatorKind::kCompact
               ? read<CompactSeries<Real>>(CompactRules<Real>(spec_), step, values, statistics,
                                           rounded)
               : read<BracketedSeries<Real>>(rules_, step, values, statistics, rounded);
  }

 private:
  template <class Series>
  static std::vector<Reading<Real>> read(const Series::Model& model, uint32_t step,
                                         std::span<const Real> values,
                                         std::span<const Statistic> statistics, bool rounded) {
    Series series(model, step);
    for (const Real value : values) series.add(to_key(value));
    const auto runs = static_cast<uint32_t>(values.size());
    constexpr Real kNone = std::numeric_limits<Real>::quiet_NaN();
    std::vector<Reading<Real>> readings;
    for (const Statistic& statistic : statistics) {
      readings.push_back(runs == 0 ? Reading<Real>{kNone, kNone, kNone, kNone}
                                   : series.read({statistic, runs, rounded}));
    }
    return readings;
  }

  EstimatorSpec spec_;
  Rules<Real> rules_;
};

}  // namespace quorra::estimator
