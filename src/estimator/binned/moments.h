// Reads moments from histograms, and sensitivity from those and the products. The figures and their
// bounds are those of estimator/moments, for values that were moved to the centres of their bins.
#pragma once

#include "estimator/binned/products.h"
#include "estimator/moments/reading.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator::binned {

// For one question that has passed its check, and at least one run. It throws as Summaries does.
template <class Real>
class MomentReader {
 public:
  // All of these must outlive it.
  MomentReader(const Scale<Real>& scale, const EstimatorSpec& options, const History& history,
               StepSet steps, const MapQuestion& question);

  // This comes before any of a block's cells is chosen, unless all of them are always dry.
  void go_to(uint32_t block, uint32_t step, const NewCodes& codes);
  // The cell is counted from the strip's first.
  void choose(uint32_t cell, const Histogram& histogram);
  Reading<Real> read(const Statistic& statistic) const;

 private:
  void choose_shares(uint32_t lane, double scale);

  const Regression& regression_;
  uint32_t runs_;
  Centres centres_;
  std::optional<Code> mark_;  // its place
  std::optional<Products<Real>> products_;
  std::optional<moments::TileShares> shares_;
  std::span<const ByLane<double>> block_products_;
  // Of the chosen series, which is in the tile's first lane.
  moments::TileSums<double> sums_{};
  std::optional<moments::SeriesMoments> series_;
  bool has_shares_ = false;
  // How far its values may have moved: at most, and as shares of that, on average.
  double reach_ = 0, mean_reach_ = 0, mean_square_reach_ = 0;
};

}  // namespace quorra::estimator::binned
