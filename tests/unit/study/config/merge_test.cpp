#include "study/config/merge.h"

#include <gmock/gmock.h>

#include "study/config/study_file.h"

namespace quorra::study {
namespace {

using namespace std::string_literals;
using testing::ElementsAre;
using testing::IsEmpty;

Merged after(const Definition& last, const Definition& file, const Definition& present) {
  return merge(key_digests(last), file, present);
}

TEST(Merge, AFileThatMissedNothingStandsAsItIsWritten) {
  const Definition last{"a = 1\nb = 2", "x\n1\n"}, file{"# why\nb = 3\n[c]\nd = 4", "x\n2\n"};
  const Merged merged = after(last, file, last);
  EXPECT_EQ((Definition{merged.study, merged.table}), file);
  EXPECT_THAT(merged.kept, IsEmpty());
  EXPECT_THAT(merged.conflicts, IsEmpty());
}

TEST(Merge, CommentsAndSpellingsAreNoEdit) {
  const Merged merged =
      after({"t.a = 1000\nb = 'x'"}, {"b = \"x\" # new\r\n[t]\r\na = 1_000"}, {"t.a = 2\nc = 3"});
  EXPECT_EQ(merged.study, "t.a = 2\nc = 3");
  EXPECT_THAT(merged.kept, ElementsAre("b", "t.a", "c"));
}

TEST(Merge, OnlyDifferentChangesOfOneKeyConflict) {
  EXPECT_THAT(after({"a = 1"}, {"a = 2"}, {"a = 2"}).conflicts, IsEmpty());
  const Merged merged = after({"a = 1\nb = 1"}, {"b = 1"}, {"a = 3\nb = 2"});
  EXPECT_THAT(merged.conflicts, ElementsAre("a is 3 in the study, and unset in this file."));
  EXPECT_EQ(merged.study, "b = 2\n");
}

TEST(Merge, EachTableIsAKey) {
  const Definition last{"", "x\0r"s}, present{"", "x\0s"s};
  EXPECT_EQ(after(last, {"", "y\0r"s}, present).table, "y\0s"s);
  EXPECT_THAT(after(last, {"", "x\0t"s}, present).conflicts,
              ElementsAre("Both have changed the rows of weights.table."));
}

TEST(Merge, TwoEditsTogetherKeepEveryValueAndTheOrderOfTheNames) {
  const std::string text = R"(
    name = "Wehr \"Süd\"\n\\"
    cells = 9
    steps = 2
    time.step = 0.30000000000000004
    gauges = {"z z" = 1, a = 2}
    scenarios.wall.height = 1e-7
    scenarios.base.height = 3.0
    [fields."u.x"]
    [runs]
    count = 4
    command = ['sh', '-c', """echo 'a'
  b"""]
  )";
  const Merged merged = after({text}, {text + "max_attempts = 7"}, {text + "concurrency = 3"});
  const Study one = parse_study(text, "", "/"), both = parse_study(merged.study, "", "/");
  EXPECT_EQ(std::pair(both.runs.max_attempts, both.runs.concurrency), std::pair(7u, 3u));
  EXPECT_EQ(std::tie(both.name, both.time, both.runs.command),
            std::tie(one.name, one.time, one.runs.command));
  EXPECT_THAT(both.design.scenarios.names, ElementsAre("wall", "base"));
  EXPECT_EQ(both.design.settings.rows, one.design.settings.rows);
  EXPECT_EQ(both.gauge_labels.names, one.gauge_labels.names);
  EXPECT_EQ(both.fields.at(0).name, "u.x");
}

}  // namespace
}  // namespace quorra::study
