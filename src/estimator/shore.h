// Percentiles of series that are dry in some runs
// (journal/bugs/dry-ground-is-averaged-as-a-level.md).
#pragma once

#include "estimator/sketch.h"

namespace quorra::estimator {

// No value lies between a series' levels and a dry mark beyond them, but an estimate may. A sketch
// does not know where the levels begin. Its counts do prove that they have begun by some marker, so
// an estimate short of that marker is moved onto it, or onto the mark.
template <class Real>
class Shore {
 public:
  // A sketch that `is_stated` counts its extremes exactly, and none of its bounds may grow.
  Shore(SketchReader<Real>& reader, Real mark, bool is_stated)
      : reader_(reader), mark_(mark), is_stated_(is_stated) {}

  // For what the reader has just read with these arguments.
  void mend(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            std::span<TileReading<Real>> readings) const {
    if (std::ranges::count(plans, kPercentile, &Plan::kind) == 0) return;
    const Real runs = plans[0].runs;
    const std::array probes{Plan({kMinimum}, runs), Plan({kMaximum}, runs),
                            counting(to_key(mark_), runs), counting(to_key(mark_) - 1, runs)};
    std::array<TileReading<Real>, probes.size()> probed;
    reader_.read(first, stride, count, probes, probed.data());
    for (size_t lane = 0; lane < count; ++lane) {
      const bool is_lowest = probed[0][0][lane] == mark_;
      if (is_lowest == (probed[1][0][lane] == mark_)) continue;
      Count edge = count_in(lane_of(probed[is_lowest ? 2 : 3], lane), runs);
      if (const Real exact = is_lowest ? edge.fewest : edge.most; is_stated_)
        edge = {exact, exact, exact};
      for (size_t i = 0; i < plans.size(); ++i) {
        if (plans[i].kind != kPercentile) continue;
        const Reading<Real> now =
            moved(first + lane * stride, plans[i], is_lowest, edge, lane_of(readings[i], lane));
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = now[plane];
      }
    }
  }

 private:
  using enum Statistic::Kind;
  using Plan = StatisticPlan<Real>;
  // Of the values up to some key.
  struct Count {
    Real fewest, guess, most;
  };

  static Plan counting(KeyOf<Real> key, uint32_t runs) {
    Plan plan({kExceedance}, runs);
    plan.threshold = plan.surely_not_above = key;
    return plan;
  }
  static Count count_in(const Reading<Real>& exceedance, double runs) {
    const auto up_to = [&](Plane plane) {
      return Real(std::round(runs - runs * exceedance[size_t(plane)]));
    };
    return {up_to(Plane::kUpper), up_to(Plane::kEstimate), up_to(Plane::kLower)};
  }
  static Reading<Real> lane_of(const TileReading<Real>& tile, size_t lane) {
    return {tile[0][lane], tile[1][lane], tile[2][lane], tile[3][lane]};
  }
  Reading<Real> read(size_t cell, const Plan& plan) const {
    TileReading<Real> tile;
    reader_.read(cell - cell % kTileCells, 1, cell % kTileCells + 1, {&plan, 1}, &tile);
    return lane_of(tile, cell % kTileCells);
  }

  // `edge` counts the values on the lower side of the void.
  Reading<Real> moved(size_t cell, const Plan& plan, bool mark_is_lowest, Count edge,
                      const Reading<Real>& old) const {
    const auto [estimate, lower, upper, bound] = old;
    Plan nearest = plan;  // the rank nearest to the mark that is surely a level's
    nearest.target = std::clamp<Real>(mark_is_lowest ? edge.most + 1 : edge.fewest, 1, plan.runs);
    const Real wetter = mark_is_lowest ? 1 : -1;
    if (estimate == mark_ || wetter * (plan.target - nearest.target) >= bound * plan.runs)
      return old;

    Real level = read(cell, nearest)[size_t(mark_is_lowest ? Plane::kUpper : Plane::kLower)];
    if (kNarrowed<Real> && level != 0) level = to_value<Real>(to_key(level) - int(wetter));
    if (wetter * estimate >= wetter * level) return old;
    const auto bound_of = [&](Real value) {
      const auto up_to = [&](auto key) {
        return count_in(read(cell, counting(key, plan.runs)), plan.runs);
      };
      return plan.bound(to_key(value), up_to(to_key(value)).fewest, up_to(to_key(value) - 1).most);
    };
    const bool is_wet =
        (plan.target > edge.guess) == mark_is_lowest && !(is_stated_ && bound_of(level) > bound);
    const Real chosen = is_wet ? level : mark_;
    return {chosen, std::min(lower, chosen), std::max(upper, chosen), bound_of(chosen)};
  }

  SketchReader<Real>& reader_;
  const Real mark_;
  const bool is_stated_;
};

}  // namespace quorra::estimator
