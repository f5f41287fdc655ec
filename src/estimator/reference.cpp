#include "estimator/reference.h"

#include "estimator/series.h"

namespace quorra {

template <class Real>
std::vector<Reading<Real>> reference_readings(const EstimatorSpec& spec, uint64_t, uint32_t,
                                              std::span<const Real> values,
                                              std::span<const Statistic> statistics) {
  constexpr Real kNothing = std::numeric_limits<Real>::quiet_NaN();
  std::vector<Reading<Real>> readings(statistics.size(), {kNothing, kNothing, kNothing, kNothing});
  if (values.empty()) return readings;
  const Demand demand(spec.percentiles);
  const Markers<Real> markers = with_series<Real>(spec.kind, [&](auto series) {
    for (int runs = 0; const Real value : values) series.add(value, ++runs, demand);
    return series.unpack(values.size());
  });
  for (size_t i = 0; i < statistics.size(); ++i) readings[i] = markers.read(statistics[i]);
  return readings;
}

template std::vector<Reading<float>> reference_readings(const EstimatorSpec&, uint64_t, uint32_t,
                                                        std::span<const float>,
                                                        std::span<const Statistic>);
template std::vector<Reading<double>> reference_readings(const EstimatorSpec&, uint64_t, uint32_t,
                                                         std::span<const double>,
                                                         std::span<const Statistic>);

}  // namespace quorra
