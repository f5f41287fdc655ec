#include "estimator/rules.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "estimator/tuning.h"

namespace quorra::estimator {
namespace {

WordLayout layout_for(uint32_t planned_runs) {
  if (planned_runs <= 12'000) return {14, 7, 24, 16'383};
  if (planned_runs <= 120'000) return {17, 4, 25, 131'071};
  if (planned_runs <= 490'000) return {19, 3, 26, 490'000};
  return {20, 4, 28, 1'015'000};
}

double rise(double z) { return z / std::sqrt(1 + z * z); }

// Uses only + - * / and sqrt, which round alike everywhere.
double demand_below(double share, double runs, const std::vector<double>& percentiles) {
  using namespace tuning;
  double demand = kFlatDemand * share;
  for (const double percentile : percentiles) {
    const double level = percentile / 100;
    const double central = 4 * level * (1 - level);  // 1 at the median, 0 at the ends
    const double error = std::sqrt(level * (1 - level) / runs);
    const double core = kCoreErrors * error + kCoreDrift * central * std::sqrt(central) / runs;
    const double skirt =
        kSkirtErrors * error + (kSkirtDrift / runs + kSkirtShare) * central + kSkirtLeastShare;
    demand += (central + kCoreWeightAtEnds * (1 - central)) * rise((share - level) / core);
    demand += (kSkirtWeight * central + kSkirtWeightAtEnds * (1 - central)) *
              rise((share - level) / skirt);
  }
  return demand;
}

}  // namespace

template <class Real>
Rules<Real>::Rules(const EstimatorSpec& spec)
    : layout_(layout_for(spec.planned_runs)), percentiles_(spec.percentiles) {
  QUORRA_CHECK(!percentiles_.empty());
  for (uint32_t runs = kWarmUp + 1; runs < 4 * max_runs();) {
    spans_.push_back(std::exchange(runs, runs + runs / tuning::kRoundsPerGrowth));
  }
}

template <class Real>
uint32_t Rules<Real>::next_round(uint32_t step, uint32_t runs) const {
  if (runs < kWarmUp) return kWarmUp;
  const auto round_in = [phase = phase_of(step)](auto span) {
    return span[0] + (span[1] - span[0]) * phase / kPhases;
  };
  const auto next = std::ranges::upper_bound(spans_, runs);
  return round_in(next != spans_.begin() && round_in(next - 1) > runs ? next - 1 : next);
}

template <class Real>
Rules<Real>::Moment Rules<Real>::moment(uint32_t runs) const {
  const int doublings = std::bit_width(runs) - 1;
  const int half = runs >> (doublings - 1) & 1;
  const int bins = std::min(2 << doublings, 16384);
  Era& era = eras_[2 * doublings + half];
  std::call_once(era.filled, [&] {
    const double typical_runs = (1.25 + 0.5 * half) * (1 << doublings);
    for (int bin = 0; bin <= bins; ++bin) {
      era.demand.push_back(demand_below(double(bin) / bins, typical_runs, percentiles_));
    }
  });
  const auto heavy = [runs](double outside) {
    return Real((outside * 0.01 + tuning::kOuterShare) * runs + tuning::kOuterRanks);
  };
  return {.runs = Real(runs),
          .per_run = 1 / Real(runs),
          .demand_scale = Real(bins) / Real(runs),
          .demand_table = era.demand.data(),
          .last_bin = bins,
          .heavy_bottom = heavy(percentiles_.front()),
          .heavy_top = heavy(100 - percentiles_.back())};
}

template class Rules<float>;
template class Rules<double>;

}  // namespace quorra::estimator
