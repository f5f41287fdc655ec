#include "accuracy/classic.h"

#include <algorithm>
#include <cmath>

namespace quorra::accuracy {
namespace {

double push(size_t level, double value, double iterate) {
  return kPercentiles[level] / 100 - (value <= iterate);
}

}  // namespace

Classic::Classic(size_t runs) {
  for (size_t seen = 0; seen < runs; ++seen) {
    melissa_gain_.push_back(std::pow(seen + 1, -0.5 - 0.5 * seen / runs));
    tuned_gain_.push_back(std::pow(seen + 1, -0.6));
  }
}

Estimates Classic::melissa(std::span<const float> values) const {
  Estimates iterates;
  iterates.fill(values[0]);
  for (size_t seen = 1; seen < values.size(); ++seen) {
    for (size_t i = 0; i < iterates.size(); ++i) {
      iterates[i] += melissa_gain_[seen] * push(i, values[seen], iterates[i]);
    }
  }
  return iterates;
}

Estimates Classic::tuned(std::span<const float> values) const {
  Estimates iterates, sums;
  iterates.fill(values[0]);
  sums = iterates;
  double least = values[0], most = values[0];
  for (size_t seen = 1; seen < values.size(); ++seen) {
    least = std::min<double>(least, values[seen]);
    most = std::max<double>(most, values[seen]);
    const double spread = std::abs(iterates[3] - iterates[1]);
    const double gain = tuned_gain_[seen] * (spread > 0 ? spread : most - least);
    for (size_t i = 0; i < iterates.size(); ++i) {
      iterates[i] =
          std::clamp(iterates[i] + gain * push(i, values[seen], iterates[i]), least, most);
      sums[i] += iterates[i];
    }
  }
  for (double& sum : sums) sum /= values.size();
  std::ranges::sort(sums);
  return sums;
}

}  // namespace quorra::accuracy
