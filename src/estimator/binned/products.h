// The sums that sensitivity needs: of each cell's value times each term of the regression
// (moments/regression.h). A value is the centre of its bin. The sums are doubles, and are added up
// in manifest order, so they are the same whenever the runs are counted.
#pragma once

#include "estimator/binned/centres.h"
#include "estimator/binned/summaries.h"
#include "estimator/binned/summary_bytes.h"
#include "estimator/binned/windows.h"

namespace quorra::estimator::binned {

// It throws as Summaries does.
template <class Real>
class Products {
 public:
  // The scale and the history must outlive this.
  Products(const Scale<Real>& scale, const EstimatorSpec& options, const History& history,
           StepSet steps);

  // For each term, with the later runs added, or nothing if the block was always dry. Blocks
  // ascend. The result lasts until the next call.
  std::span<const ByLane<double>> of(uint32_t block, uint32_t step, const NewCodes& codes);

  // What the sums have for a value that is not dry. It is small enough that no sum overflows.
  double summand(double value) const { return value * kShrink - origin_ * kShrink; }
  static constexpr double kShrink = 0x1p-30;

 private:
  Centres centres_;
  double origin_;  // chosen so that dry runs add nothing
  size_t terms_;
  std::vector<double> polynomials_;  // [run of History::wet][term]
  ByStep<BlockPieces> stored_;
  std::vector<double> table_;  // see look_up()
  std::vector<ByLane<double>> sums_;
};

}  // namespace quorra::estimator::binned
