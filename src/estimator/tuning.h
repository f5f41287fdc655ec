// The bracketed estimator's constants. None is in the data's units. They were searched for on
// synthetic data (journal/step-size.md). Changing any of them changes what old logs replay to.
#pragma once

namespace quorra::estimator::tuning {

// A slab has a round each time that the run count has grown by one part in so many.
constexpr unsigned kRoundsPerGrowth = 4;

// Demand says where markers are wanted: about each percentile, in a narrow core and a broader
// skirt. Widths add up a multiple of the percentile's own standard error, a drift in ranks (long
// runs finish late) and a share of the runs.
constexpr double kCoreErrors = 1;
constexpr double kCoreDrift = 60;
constexpr double kCoreWeightAtEnds = 0.6;
constexpr double kSkirtErrors = 0.6;
constexpr double kSkirtDrift = 40;
constexpr double kSkirtShare = 0.01;
constexpr double kSkirtLeastShare = 0.0012;
constexpr double kSkirtWeight = 0.13;
constexpr double kSkirtWeightAtEnds = 0.1;
constexpr double kFlatDemand = 0.01;

// A gap's cost is its demand, times its mass plus these multiples of its slack and cubed width.
constexpr double kSlackCost = 0.14;
constexpr double kWidthCost = 2;
constexpr double kOuterGapCost = 1.7;  // a factor, because those gaps are long in value
constexpr double kVoidCost = 0.1;      // for each run, added to a gap that spans half the range

// The step.
constexpr double kLogAxisBias = 0.2;
constexpr double kShortestLogGap = 1.0 / 16;  // in doublings
constexpr double kLargestDensityRatio = 1e6;
constexpr double kTailReach = 0.75;
constexpr double kTailOnset = 0.5;

// When a move waits for an observed value instead of stepping. In doublings of density.
constexpr double kDenseGap = 2.5;
constexpr double kSparseGap = 6.5;
constexpr double kSlackDoubt = 0.8;
constexpr int kObserveOnlyBelowRuns = 90;
constexpr double kTieShare = 0.25;  // of a gap's mass, taken to lie below a tie at its top

// How many standard errors a young marker's rank may be from what later values say.
constexpr double kSteppedTolerance = 1.9;
constexpr double kObservedTolerance = 0.15;
constexpr double kPriorCount = 1.4;

// An old extreme becomes a marker once its gap holds this much more than the outermost percentile.
constexpr double kOuterShare = 0.005;
constexpr double kOuterRanks = 4;

// An answer whose bound would exceed kLooseBound snaps to a marker within kSnapShare, if that has
// no more than kTightSlack.
constexpr double kTightSlack = 0.09;
constexpr double kLooseBound = 0.075;
constexpr double kSnapShare = 0.025;

}  // namespace quorra::estimator::tuning
