#include "study/sampling/design.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "platform/base/errors.h"

namespace quorra::study {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Kind = Distribution::Kind;

Design unit_square(Sampling sampling) {
  const Distribution unit = {.min = 0, .max = 1};
  return {.sampling = sampling, .seed = 7, .parameters = {{"x", unit}, {"y", unit}}};
}

// How many boxes of a grid over the unit square hold one of the runs from `first` on.
size_t boxes_hit(const ParameterTable& table, int across, int up, size_t first = 0) {
  const std::vector<double> x = *table.numbers(0), y = *table.numbers(1);
  std::set<std::pair<int, int>> boxes;
  for (size_t run = first; run < x.size(); ++run) boxes.emplace(x[run] * across, y[run] * up);
  return boxes.size();
}

TEST(Distribution, QuantilesMatchTheirClosedForms) {
  EXPECT_DOUBLE_EQ((Distribution{.min = 2, .max = 6}).quantile(0.25), 3);
  EXPECT_NEAR((Distribution{Kind::kNormal, 10, 2}).quantile(0.975), 13.919928, 1e-6);
  EXPECT_NEAR((Distribution{Kind::kLognormal, 3, 0.5}).quantile(0.975), 7.993225, 1e-5);
  EXPECT_NEAR((Distribution{Kind::kExtremeValue, 800, 150}).quantile(0.99), 1490.0224, 1e-3);
  EXPECT_NEAR((Distribution{Kind::kExtremeValue, 0, 1, 0.2}).quantile(0.99), 7.546826, 1e-5);
  EXPECT_NEAR((Distribution{Kind::kTriangular, 1, 1, 0, 0, 4}).quantile(0.8125), 2.5, 1e-12);
  // The frequency factors of the hundred-year flood, as Bulletin 17B tabulates them.
  for (const auto& [skew, factor] :
       {std::pair{1.0, 3.02256}, {0.0, 2.32635}, {-0.5, 1.95472}, {2e-4, 2.3265}}) {
    const Distribution law{Kind::kLogPearson3, 3, 0.2, skew};
    EXPECT_NEAR(std::log10(law.quantile(0.99)), 3 + 0.2 * factor, 1e-5);
  }
}

TEST(Distribution, BoundsRestrictTheLawRatherThanPileUpOnIt) {
  for (Distribution law : {Distribution{Kind::kNormal, 1, 2}, Distribution{Kind::kLognormal, 1, 2},
                           Distribution{Kind::kExtremeValue, 1, 2, -0.3},
                           Distribution{Kind::kLogPearson3, 1, 0.3, -0.4},
                           Distribution{Kind::kLogPearson3, 1, 0.3, 0.4}}) {
    const Distribution whole = law;
    law.min = whole.quantile(0.5);
    law.max = whole.quantile(0.9);
    EXPECT_NEAR(law.quantile(0.25), whole.quantile(0.6), 1e-9);
  }
}

TEST(Design, ExtendingAStudyChangesNoRun) {
  for (Sampling sampling : {Sampling::kMonteCarlo, Sampling::kLatinHypercube, Sampling::kSobol}) {
    ParameterTable extended = draw_parameters(unit_square(sampling), 100, 350);
    EXPECT_EQ(std::set(extended.rows.begin(), extended.rows.end()).size(), 350);
    extended.rows.resize(130);
    EXPECT_EQ(extended.rows, draw_parameters(unit_square(sampling), 100, 130).rows);
  }
}

TEST(Design, EachLatinHypercubeHasOneRunInEveryStratum) {
  for (uint32_t first : {0, 100}) {
    const auto table = draw_parameters(unit_square(Sampling::kLatinHypercube), 100, first + 100);
    EXPECT_EQ(boxes_hit(table, 100, 1, first), 100);
    EXPECT_EQ(boxes_hit(table, 1, 100, first), 100);
    EXPECT_GT(boxes_hit(table, 10, 10, first), 50) << "the parameters are correlated";
  }
}

TEST(Design, SobolPointsFillEveryDyadicGrid) {
  const ParameterTable table = draw_parameters(unit_square(Sampling::kSobol), 1, 256);
  for (int across = 1; across <= 256; across *= 2) {
    EXPECT_EQ(boxes_hit(table, across, 256 / across), 256) << across;
  }
}

TEST(Design, MonteCarloCoversTheSquareAsIndependentDrawsDo) {
  const ParameterTable table = draw_parameters(unit_square(Sampling::kMonteCarlo), 1, 10'000);
  EXPECT_NEAR(boxes_hit(table, 100, 100), 10'000 * (1 - std::exp(-1)), 150);
}

TEST(Design, TheSeedChangesParametersAndOrder) {
  Design other = unit_square(Sampling::kSobol);
  other.seed = 8;
  EXPECT_NE(draw_parameters(other, 4, 4).rows,
            draw_parameters(unit_square(Sampling::kSobol), 4, 4).rows);
  EXPECT_NE(launch_order(7, 100), launch_order(8, 100));
  EXPECT_THAT(launch_order(7, 3), ::testing::UnorderedElementsAre(0, 1, 2));
}

TEST(Table, ReadsWhatASpreadsheetWritesAndKeepsTheText) {
  const auto table = parse_csv("\xEF\xBB\xBFq, mesh\r\n1.50,\"a, \"\"b\"\"\"\r\n\r\n2e3,", "t.csv");
  EXPECT_THAT(table.rows, ElementsAre(ElementsAre("1.50", "a, \"b\""), ElementsAre("2e3", "")));
  EXPECT_THAT(*table.numbers(0), ElementsAre(1.5, 2000));
  EXPECT_FALSE(table.numbers(1));
}

TEST(Table, MistakesAreNamed) {
  const auto refused = [](std::string_view text, const char* message) {
    const auto draw = [text] { draw_parameters({.given = parse_csv(text, "t.csv")}, 2, 2); };
    EXPECT_THAT(draw, ThrowsMessage<UserError>(HasSubstr(message)));
  };
  refused("", "is empty");
  refused("site\nx\nM\xFChle\n", "line 3 of t.csv is not UTF-8");
  refused("1,2\n3,4\n", "column called \"1\"");
  refused("a,b\n1,2\n3\n", "row for run 1 has 1");
  refused("a\n\"1\n", "never closed");
  refused("run,a\n1,5\n", "where run 0 belongs");
  refused("a\n1\n", "only 1 rows");
}

}  // namespace
}  // namespace quorra::study
