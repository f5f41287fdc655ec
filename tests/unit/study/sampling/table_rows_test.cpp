#include <fmt/core.h>
#include <gmock/gmock.h>

#include "platform/base/errors.h"
#include "study/sampling/design.h"
#include "study/sampling/saved_table.h"

namespace quorra::study {
namespace {

using ::testing::ElementsAre;

// Large enough to be remembered.
std::string large_table(std::string_view last_row) {
  std::string text = "event,q\n";
  for (int row = 0; row < 100'000; ++row) text += fmt::format("storm-{0},{0}.5\n", row);
  return text.append(last_row);
}

TEST(TableRows, ARowThatIsAddedToOneCopyIsInNoOther) {
  const TableRows all = parse_csv("a,b\n1,\n3,4\n", "t.csv").rows;
  TableRows longer = all, other = all.first(1);
  longer.push_back(all[0]);
  other.push_back(std::vector<std::string>{"x", "y"});
  EXPECT_THAT(all, ElementsAre(ElementsAre("1", ""), ElementsAre("3", "4")));
  EXPECT_THAT(longer, ElementsAre(all[0], all[1], all[0]));
  EXPECT_THAT(other, ElementsAre(all[0], ElementsAre("x", "y")));
  EXPECT_NE(other, all);
  EXPECT_EQ(other.first(1), all.first(1));
}

TEST(TableRows, ALargeTableIsHeldOnceHoweverOftenItIsReadOrDrawn) {
  const ParameterTable table = parse_csv(large_table(""), "t.csv");
  const char* const place = table.rows[7][1].data();
  EXPECT_EQ(parse_csv(large_table(""), "t.csv").rows[7][1].data(), place);
  EXPECT_EQ(draw_parameters({.given = table}, 9, 9).rows[7][1].data(), place);
}

TEST(TableRows, ALargeTableIsNotTakenForTheLastOne) {
  EXPECT_EQ(parse_csv(large_table("last,1\n"), "t.csv").rows.back()[1], "1");
  EXPECT_EQ(parse_csv(large_table("last,2\n"), "t.csv").rows.back()[1], "2");
  const std::string with_gap = large_table("last,NA\n");
  EXPECT_EQ(plain_csv(with_gap, "t.csv", {"q"}), with_gap);
  EXPECT_THROW(plain_csv(with_gap, "t.csv"), UserError);
}

TEST(TableRows, OneBadRowAmongManySoundOnesIsRefused) {
  for (const char* row : {"last,nan\n", "last,1%\n", "last,\n", "last\n", "last,1,2\n", "Total,9\n",
                          "event,q\n", "last,1\r2\n", "\xE9t\xE9,1\n"})
    EXPECT_THROW(plain_csv(large_table(row), "t.csv"), UserError) << row;
}

}  // namespace
}  // namespace quorra::study
