// What a study with a stated error must serve for one series, worked out a value at a time.
#pragma once

#include "estimator/packed/model.h"
#include "estimator/stated/series.h"

namespace quorra::estimator::stated {

template <class Real>
class Definition {
 public:
  explicit Definition(const EstimatorSpec& spec) : slotted_(spec), packed_(spec) {}

  // One reading for each plan, after `values`, which are not empty. So many of the manifest's runs
  // were counted in slots, by an earlier release.
  std::vector<Reading<Real>> read(uint32_t step, std::span<const Real> values,
                                  std::span<const StatisticPlan<Real>> plans,
                                  uint32_t slotted_runs = 0) const;

 private:
  Series<Real>::Model slotted_;
  packed::Model packed_;
};

}  // namespace quorra::estimator::stated
