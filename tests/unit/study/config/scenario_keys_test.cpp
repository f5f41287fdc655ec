#include <fmt/core.h>
#include <gmock/gmock.h>

#include "study/config/revision.h"
#include "study/config/study_file.h"

namespace quorra::study {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr char kTwo[] = "[scenarios.raised]\nlevee = 2.5\n[scenarios.baseline]\nlevee = 0\n";
constexpr char kTable[] = "[design]\ntable = 't.csv'\n";
const std::string kByColumn = std::string(kTable) + "scenario = 'plan'\n";

Study study_with(uint32_t runs, const std::string& more, const std::string& table = "") {
  return parse_study(fmt::format("name = 'a'\ncells = 9\nsteps = 1\nerror = 2\nruns.count = {}\n"
                                 "parameters.x = {{distribution = 'uniform', min = 0, max = 1}}\n"
                                 "[fields.peak]\n{}",
                                 runs, more),
                     "study.toml", "/", table);
}

ParameterTable parameters(const Study& study) {
  return draw_parameters(study.design, study.estimator.planned_runs, study.runs.count);
}

TEST(Scenarios, TakeTurnsInTheOrderOfTheFileWithTheDrawsOfAStudyByItself) {
  const std::string table = "q\n7\n8\n9\n";
  const Study both = study_with(6, std::string(kTable) + kTwo, table);
  const ParameterTable shared = parameters(both), alone = parameters(study_with(3, kTable, table));
  EXPECT_THAT(shared.names, ElementsAre("q", "scenario", "levee", "x"));
  for (size_t draw = 0; const auto& row : alone.rows) {
    EXPECT_THAT(shared.rows[2 * draw], ElementsAre(row[0], "raised", "2.5", row[1]));
    EXPECT_THAT(shared.rows[2 * draw++ + 1], ElementsAre(row[0], "baseline", "0", row[1]));
  }
  EXPECT_THAT(both.estimator.stated.run_counts, ElementsAre(3));
}

TEST(Scenarios, AColumnMayAssignThem) {
  const Study study = study_with(5, "sensitivity = true\n" + kByColumn, "plan\nb\nb\na\nb\na\n");
  EXPECT_THAT(study.design.scenarios.names, ElementsAre("b", "a"));
  const ParameterTable table = parameters(study);
  EXPECT_EQ(table.rows[2].back(), table.rows[0].back());
  EXPECT_EQ(table.rows[4].back(), table.rows[1].back());
  const Layout layout = study.fresh_layout();
  const auto inputs = layout.spec_of(layout.fields[0]).inputs;
  ASSERT_EQ(inputs.size(), 1);
  for (uint32_t run = 0; run < 5; ++run)
    EXPECT_NEAR(inputs[0](run) / 0x1p16, std::stod(table.rows[run].back().data()), 1e-4);
}

TEST(Scenarios, TheRunsOfADrawAreLaunchedTogether) {
  std::vector<uint32_t> together;
  for (const uint32_t draw : launch_order(7, 50))
    together.insert(together.end(), {2 * draw, 2 * draw + 1});
  EXPECT_EQ(launch_order(7, 100, {{"a", "b"}}), together);
}

TEST(Scenarios, MistakesAreNamed) {
  const std::string two = kTwo, paired = "keep_values = true\ncompare_with = 'a'\n";
  const std::tuple<uint32_t, std::string, std::string, std::string> cases[] = {
      {4, "compare_with = 'raised'\n" + two, "", "needs keep_values"},
      {4, paired + two, "", "cannot be \"a\""},
      {3, paired + kByColumn, "plan\na\nb\na\n", "b has 1 and a has 2"},
      {4, paired + kByColumn, "plan,q\na,1\na,2\nb,2\nb,1\n", "runs 0 and 2 differ in q"},
      {6, paired + kByColumn, "plan,q\na,1\na,2\na,3\nb,1\nb,3\nb,4\n", "runs 1 and 4 differ in q"},
      {2, kByColumn + two, "plan\nraised\nraised\n", "no run the scenario baseline"},
      {5, two, "", "For 5 runs of each, give 10"},
      {4, two + "wall = 1", "", "scenarios.raised.wall is missing"},
      {4, "[scenarios.a]\nx = 1", "", "scenarios.a.x is the name of another"},
      {4, "[scenarios.a]\ny = [1]", "", "must be a finite number"},
      {4, "[scenarios.'a/b']", "", "not a usable name"},
      {4, kTable + two, "q\n1\n", "which is 2 in each scenario"},
      {2, kTable + two, "scenario\nraised\nbaseline\n", "set design.scenario"},
      {2, kByColumn, "q\n1\n2\n", "must name a column"},
      {2, kByColumn, "plan\nwall\nWall\n", "both wall and Wall"},
      {2, kByColumn, "plan,q\nwall,1\n,2\n", "gives run 1 the scenario \"\""},
      {2, kByColumn + two, "plan\nraised\nbase\n", "Use one of: raised, baseline"}};
  for (const auto& one : cases) {
    EXPECT_THAT([&] { study_with(get<0>(one), get<1>(one), get<2>(one)); },
                ThrowsMessage<UserError>(HasSubstr(get<3>(one))));
  }
  EXPECT_THAT(warnings_about(study_with(2, kTable + two, "q\n1\n2\n")), HasSubstr("set it to 4"));
}

TEST(Scenarios, AreFixedWhenTheStudyBegins) {
  const Study before = study_with(4, kTwo);
  const auto revise = [&](const std::string& more) {
    check_revision(before, study_with(8, more), before.fresh_layout(), 4, "dir");
  };
  EXPECT_NO_THROW(revise(kTwo));
  EXPECT_THROW(revise(""), UserError);
  EXPECT_THROW(revise("[scenarios.baseline]\nlevee = 0\n[scenarios.raised]\nlevee = 2.5"),
               UserError);
  EXPECT_THROW(revise("[scenarios.raised]\nlevee = 2.5\n[scenarios.baseline]\nlevee = 1"),
               UserError);
}

}  // namespace
}  // namespace quorra::study
