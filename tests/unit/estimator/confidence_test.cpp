#include "estimator/confidence.h"

#include <gtest/gtest.h>

#include "estimator/accuracy.h"

namespace quorra::estimator {
namespace {

std::pair<uint32_t, uint32_t> ranks(double percentile, uint32_t counted, uint32_t uncounted = 0) {
  const ConfidenceRanks found = confidence_ranks(percentile, counted, uncounted);
  return {found.lower, found.upper};
}

TEST(Confidence, TheMedianHasTheRanksOfTheSignTest) {
  EXPECT_EQ(ranks(50, 0), std::pair(0U, 0U));
  EXPECT_EQ(ranks(50, 5), std::pair(0U, 0U));
  EXPECT_EQ(ranks(50, 6), std::pair(1U, 6U));
  EXPECT_EQ(ranks(50, 100), std::pair(40U, 61U));
}

TEST(Confidence, ATailHasNoLimitUntilARunIsLikelyToLieBeyondIt) {
  EXPECT_EQ(ranks(99, 367).second, 0);
  EXPECT_EQ(ranks(99, 368).second, 368);
  EXPECT_EQ(ranks(1, 367).first, 0);
  EXPECT_EQ(ranks(1, 368).first, 1);
}

TEST(Confidence, UncountedRunsMayLieOnEitherSide) {
  EXPECT_EQ(ranks(50, 90, 10), std::pair(30U, 61U));
  EXPECT_EQ(ranks(50, 60, 40), std::pair(0U, 0U));
  EXPECT_EQ(ranks(99, 3973, 27).second, 3973);
  EXPECT_EQ(ranks(99, 3972, 28).second, 0);
}

TEST(Confidence, RunsThatAreWorthHalfADrawGetTheIntervalOfHalfAsMany) {
  const ConfidenceRanks median = confidence_ranks(50, 200, 0, 2);
  EXPECT_EQ(std::pair(median.lower, median.upper), std::pair(79U, 122U));
  EXPECT_EQ(confidence_ranks(99, 735, 0, 2).upper, 0);
  EXPECT_EQ(confidence_ranks(99, 736, 0, 2).upper, 736);
  EXPECT_EQ(confidence_ranks(50, 1, 0, 2).upper, 0);
}

TEST(Confidence, AnyRankCanBeAskedForAsAPercentile) {
  for (const uint32_t runs : {1, 7, 4000, 1 << 20}) {
    for (uint32_t rank = 1; rank <= runs; ++rank) {
      ASSERT_EQ(target_rank(percentile_at(rank, runs), runs), rank);
    }
  }
}

}  // namespace
}  // namespace quorra::estimator
