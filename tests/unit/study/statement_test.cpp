#include "study/statement.h"

#include <gmock/gmock.h>

#include "estimator/stated/promise.h"

namespace quorra::study {
namespace {

// A field that is a time takes none of the study's thresholds, and so has fewer markers.
TEST(Statement, CallsAStudyExactOnlyIfAFieldWithoutThresholdsIsToo) {
  for (uint32_t runs = 20; runs < 200; ++runs) {
    estimator::EstimatorSpec bare{.planned_runs = runs};
    estimator::state_error(bare, 5);
    estimator::EstimatorSpec study = bare;
    study.thresholds = {1, 2, 3, 4};
    EXPECT_EQ(error_statement({.estimator = study}).find("is exact") != std::string::npos,
              estimator::keeps_every_value(bare))
        << runs;
  }
}

TEST(Statement, DoesNotCallAPilotExactOnceItHasBeenExtended) {
  estimator::EstimatorSpec pilot{.planned_runs = 50};
  estimator::state_error(pilot, 2);
  EXPECT_THAT(error_statement({.estimator = pilot}, 50), testing::HasSubstr("is exact"));
  EXPECT_THAT(error_statement({.estimator = pilot}, 50), testing::HasSubstr("extended beyond"));
  EXPECT_THAT(error_statement({.estimator = pilot}, 160),
              testing::Not(testing::HasSubstr("is exact")));
}

}  // namespace
}  // namespace quorra::study
