// Gives back each run's values from its codes, as far as the bins know them.
#pragma once

#include "estimator/binned/by_code.h"
#include "estimator/binned/later_runs.h"

namespace quorra::estimator::binned {

// What is known of one run's value, as keys (keys.h). All three are the same at a gauge.
template <class Real>
struct RoundedValue {
  uint32_t place;  // as in History::WetRun
  KeyOf<Real> least, centre, most;
};

// Not thread-safe. It throws as Summaries does.
template <class Real>
class RunDecoder {
 public:
  using Values = std::span<const RoundedValue<Real>>;

  explicit RunDecoder(const Spec& spec);
  RunDecoder(const RunDecoder&) = delete;

  // Calls visit(index in `cells`, its values that are not dry) for each of these cells, which
  // ascend and are counted from the strip's first. The history's summaries are not used.
  void for_each_series(const History& history, uint32_t step, std::span<const uint16_t> cells,
                       const std::function<void(size_t, Values)>& visit);

 private:
  void restore_gauge(const History& history, uint32_t step, uint32_t cell);

  const std::vector<uint64_t> gauges_;
  const Scale<Real> scale_;
  const KeptCells kept_;
  const StripFormat format_;
  ByCode<RoundedValue<Real>, 4096> bins_;
  std::vector<RoundedValue<Real>> values_;  // whose places are at first those in History::wet
};

}  // namespace quorra::estimator::binned
