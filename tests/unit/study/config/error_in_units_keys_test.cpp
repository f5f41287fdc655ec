#include <gmock/gmock.h>

#include "study/config/revision.h"
#include "study/config/study_file.h"

namespace quorra::study {
namespace {

using estimator::ErrorInUnits;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

Study study_with_fields(const std::string& lines) {
  return parse_study("name = 'dam'\ncells = 9\nsteps = 4\nruns.count = 10\ntime.step = 1\n" + lines,
                     "dam.toml", "/home");
}

void expect_fields_refused(const std::string& lines, const std::string& message) {
  EXPECT_THAT([&] { study_with_fields(lines); }, ThrowsMessage<UserError>(HasSubstr(message)))
      << lines;
}

std::optional<ErrorInUnits> error_of(const Study& study, const std::string& name) {
  const Layout layout = study.fresh_layout();
  return std::ranges::find(layout.fields, name, &Field::name)->error;
}

TEST(ErrorInUnits, AnyKindOfFieldMayHaveOneBesideFieldsThatHaveNone) {
  for (const std::string top : {"", "error = 2", "estimator = 'compact'"}) {
    const Study study = study_with_fields(top + R"(
fields.depth = {absolute_error = 0.01, relative_error = 0.005, thresholds = [0.3]}
fields.speed = {}
fields.hazard = {expression = 'depth * speed', absolute_error = 0.1}
fields.arrival = {derive = 'arrival_time', from = 'depth', above = 0.1, absolute_error = 2})");
    EXPECT_EQ(error_of(study, "depth"), (ErrorInUnits{0.01, 0.005}));
    EXPECT_EQ(error_of(study, "speed"), std::nullopt);
    EXPECT_EQ(error_of(study, "hazard"), (ErrorInUnits{0.1}));
    EXPECT_EQ(error_of(study, "arrival"), (ErrorInUnits{2}));
  }
}

TEST(ErrorInUnits, ADerivedFieldTakesItsSourcesUnlessItIsATimeOrIsKeptOrHasItsOwn) {
  const Study study = study_with_fields(R"(
fields.depth = {absolute_error = 0.01, relative_error = 0.005, keep = false}
fields.peak = {derive = 'peak', from = 'depth'}
fields.kept = {derive = 'peak', from = 'depth', keep_values = true}
fields.own = {derive = 'peak', from = 'depth', absolute_error = 0.5}
fields.when = {derive = 'time_of_peak', from = 'depth'})");
  EXPECT_EQ(error_of(study, "peak"), (ErrorInUnits{0.01, 0.005}));
  EXPECT_EQ(error_of(study, "kept"), std::nullopt);
  EXPECT_EQ(error_of(study, "own"), (ErrorInUnits{0.5}));
  EXPECT_EQ(error_of(study, "when"), std::nullopt);
}

TEST(ErrorInUnits, OneThatCannotBeKeptIsRefused) {
  for (const std::string number : {"0", "-1", "inf", "nan", "1e-40"})
    expect_fields_refused("fields.depth.absolute_error = " + number, "fields.depth.absolute_error");
  const std::string depth = "[fields.depth]\nabsolute_error = 0.01\n";
  for (const std::string number : {"0", "-0.1", "0.26", "5"})
    expect_fields_refused(depth + "relative_error = " + number, "at most 0.25");
  for (const std::string range : {"10", "[10]", "[10, 0]", "[0, inf]", "[0, 1, 2]"})
    expect_fields_refused(depth + "expected_range = " + range, "it is [0, 10]");
  expect_fields_refused("fields.depth.relative_error = 0.01", "needs absolute_error");
  expect_fields_refused("fields.depth.expected_range = [0, 1]", "needs absolute_error");
}

TEST(ErrorInUnits, ARelativeOneOnWhatMayBeALevelMustBeConfirmed) {
  const std::string errors = "\nabsolute_error = 0.01\nrelative_error = 0.005\n";
  const auto expect_question = [&](const std::string& field, const char* message) {
    expect_fields_refused(field + errors, message);
    EXPECT_NO_THROW(study_with_fields(field + errors + "confirm_relative_error = true"));
  };
  for (const char* level : {"[fields.water_level]", "[fields.WSE]", "[fields.z]\nunits = 'm AOD'",
                            "[fields.depth]\nexpected_range = [1240, 1260]",
                            "[fields.stage]\n[fields.top]\nderive = 'peak'\nfrom = 'stage'"})
    expect_question(level, "seems to be a level above a datum");
  for (const char* unknown : {"[fields.h]", "[fields.z]\nunits = 'm'", "[fields.T]\nunits = 'K'"})
    expect_question(unknown, "nothing shows whether");
  for (const char* from_zero :
       {"[fields.depth]", "[fields.u]\nunits = 'm/s'", "[fields.h]\nexpected_range = [0, 10]",
        "[fields.z]\n[fields.t]\nderive = 'time_of_peak'\nfrom = 'z'"})
    EXPECT_NO_THROW(study_with_fields(from_zero + errors)) << from_zero;
}

TEST(ErrorInUnits, ItIsFixedOnceTheStudyHasBegun) {
  const Study before = study_with_fields("fields.depth.absolute_error = 0.01");
  const auto revise = [&](const std::string& keys) {
    return [&before, keys] {
      check_revision(before, study_with_fields("[fields.depth]\n" + keys), before.fresh_layout(), 1,
                     "/d");
    };
  };
  EXPECT_THAT(revise(""), ThrowsMessage<UserError>(
                              HasSubstr("fields.depth.absolute_error was 0.01, and is now unset")));
  EXPECT_THAT(revise("absolute_error = 0.01\nrelative_error = 0.1"),
              ThrowsMessage<UserError>(HasSubstr("relative_error was unset, and is now 0.1")));
  EXPECT_NO_THROW(revise("absolute_error = 0.01\nexpected_range = [0, 5]")());
}

}  // namespace
}  // namespace quorra::study
