#include "study/field.h"

namespace quorra::study {

// About a step later, so that interpolating towards it distorts nothing, but never so near that
// float32 could confuse the two.
Never Never::after(std::span<const double> times, estimator::Precision precision) {
  auto latest = static_cast<float>(times.back());
  if (latest < times.back()) latest = std::nextafter(latest, INFINITY);
  const double step = times.size() > 1 ? (times.back() - times.front()) / (times.size() - 1) : 1;
  return {precision == estimator::Precision::kFloat32 ? latest : times.back(),
          static_cast<float>(latest + std::max(step, std::abs(times.back()) / 1024))};
}

}  // namespace quorra::study
