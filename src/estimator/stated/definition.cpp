#include "estimator/stated/definition.h"

#include "estimator/packed/series-inl.h"

namespace quorra::estimator::stated {

// A packed marker's rank is taken to be half way between its bounds.
template <class Key>
struct Counts<packed::HWY_NAMESPACE::Bounds<Key>> {
  using Marker = packed::HWY_NAMESPACE::Bounds<Key>;

  static float up_to(Marker x) { return x.up_to; }
  static float below(Marker x) { return x.below; }
  static float rank(Marker x) { return (up_to(x) + below(x) + 1) / 2; }
  static float first_rank(Marker x) { return std::min(rank(x), below(x) + 1); }
  static float last_rank(Marker x) { return std::max(rank(x), up_to(x)); }
};

template <class Real>
std::vector<Reading<Real>> Definition<Real>::read(uint32_t step, std::span<const Real> values,
                                                  std::span<const StatisticPlan<Real>> plans,
                                                  uint32_t slotted_runs) const {
  const auto read_all = [&](auto markers) {
    Reader<Real> reader(slotted_.promise, slotted_.thresholds, values.size());
    reader.open(markers);
    std::vector<Reading<Real>> readings;
    for (const StatisticPlan<Real>& plan : plans) readings.push_back(reader.read(plan));
    return readings;
  };
  const size_t converted_at = std::min<size_t>(slotted_runs, values.size());
  Series<Real> slotted(slotted_, step);
  for (const Real value : values.first(converted_at)) slotted.add(to_key(value));
  const Markers<Real> old = slotted.admitted();
  if (converted_at == values.size()) return read_all(old.view());

  using Packed = packed::HWY_NAMESPACE::Series<Real>;
  using Marker = Packed::Marker;
  Packed series(packed_, slotted_.thresholds, step);
  if (converted_at > 0) series.adopt(converted_at, old.template bounds<Marker>());
  for (const Real value : values.subspan(converted_at)) series.add(to_key(value));
  const std::vector<Marker> markers = series.admitted();
  std::vector<KeyOf<Real>> keys(markers.size());
  std::ranges::transform(markers, keys.begin(), &Marker::key);
  return read_all(MarkerView<Real, Marker>{keys.data(), markers.data(), markers.size()});
}

template class Definition<float>;
template class Definition<double>;

}  // namespace quorra::estimator::stated
