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
    EXPECT_EQ(rank_error_statement({.estimator = study}).find("is exact") != std::string::npos,
              estimator::keeps_every_value(bare))
        << runs;
  }
}

TEST(Statement, DoesNotCallAPilotExactOnceItHasBeenExtended) {
  estimator::EstimatorSpec pilot{.planned_runs = 50};
  estimator::state_error(pilot, 2);
  EXPECT_THAT(rank_error_statement({.estimator = pilot}, 50), testing::HasSubstr("is exact"));
  EXPECT_THAT(rank_error_statement({.estimator = pilot}, 50),
              testing::HasSubstr("extended beyond"));
  EXPECT_THAT(rank_error_statement({.estimator = pilot}, 160),
              testing::Not(testing::HasSubstr("is exact")));
}

TEST(Statement, GivesAnErrorInTheFieldsOwnUnitsAndSpeaksOfRanksOnlyForTheOtherFields) {
  Study study{.places = {{.cells = 9}},
              .fields = {{{.name = "depth", .error = {{0.01, 0.005}}}},
                         {{.name = "froude", .error = {{0.1}}}}},
              .estimator = {.kind = estimator::EstimatorKind::kCompact}};
  study.fields[0].units = "m";
  const auto statement = [&] { return error_statement(study, study.fresh_layout()); };
  EXPECT_THAT(statement(), testing::HasSubstr(
                               ": 0.01 m or 0.5% (whichever is more) for depth; 0.1 for froude."));
  EXPECT_THAT(statement(), testing::EndsWith("its field's precision."));
  study.fields.push_back({{.name = "speed"}});
  EXPECT_THAT(statement(), testing::HasSubstr("other fields. The compact estimator guarantees"));
}

TEST(Statement, SpeaksOfNoRankErrorIfTheOtherFieldsAreExact) {
  Study study{.places = {{.cells = 9}}, .fields = {{{.name = "peak"}}}};
  study.fields[0].keep_values = true;
  const auto statement = [&] { return error_statement(study, study.fresh_layout()); };
  EXPECT_EQ(statement(), "The maps of peak are exact: its values are kept.");
  study.fields.push_back({{.name = "depth", .error = {{0.01}}}});
  EXPECT_THAT(statement(),
              testing::EndsWith("precision. The maps of peak are exact: its values are kept."));
  study.fields.push_back({{.name = "speed"}});
  EXPECT_THAT(statement(), testing::HasSubstr("other fields. No error was chosen in advance."));
}

}  // namespace
}  // namespace quorra::study
