#include "study/sampling/design.h"

#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "estimator/confidence.h"
#include "platform/base/errors.h"

namespace quorra::study {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Kind = Distribution::Kind;

constexpr std::array kSamplings = {Sampling::kMonteCarlo, Sampling::kLatinHypercube,
                                   Sampling::kSobol};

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
  for (const Sampling sampling : kSamplings) {
    ParameterTable extended = draw_parameters(unit_square(sampling), 100, 350);
    EXPECT_EQ(std::set(extended.rows.begin(), extended.rows.end()).size(), 350);
    extended.rows = extended.rows.first(130);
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
  const ParameterTable table = draw_parameters(unit_square(Sampling::kSobol), 256, 256);
  for (int across = 1; across <= 256; across *= 2) {
    EXPECT_EQ(boxes_hit(table, across, 256 / across), 256) << across;
  }
}

TEST(Design, MonteCarloCoversTheSquareAsIndependentDrawsDo) {
  const ParameterTable table = draw_parameters(unit_square(Sampling::kMonteCarlo), 1, 10'000);
  EXPECT_NEAR(boxes_hit(table, 100, 100), 10'000 * (1 - std::exp(-1)), 150);
}

// As [parameter][run].
std::vector<std::vector<double>> shares_of(Sampling sampling, uint64_t seed, size_t parameters,
                                           uint32_t planned_runs, uint32_t count) {
  std::vector<std::vector<double>> shares;
  for (size_t i = 0; i < parameters; ++i) {
    shares.push_back(
        draw_shares(sampling, seed, "input " + std::to_string(i), i, planned_runs, count));
  }
  return shares;
}

// The first binary digit after the point is number 0.
int sign_of_digit(double share, int digit) { return int(std::ldexp(share, digit + 1)) % 2 * 2 - 1; }

TEST(Design, ARunsNumberSaysNothingOfItsParameters) {
  constexpr uint32_t kRuns = 1024;
  for (const Sampling sampling : kSamplings) {
    for (const std::vector<double>& shares : shares_of(sampling, 1, 4, 600, kRuns)) {
      for (const uint32_t cycle : {2, 3, 4, 8, 12}) {
        std::vector<double> sums(cycle);
        for (uint32_t run = 0; run < kRuns; ++run)
          sums[run % cycle] += sign_of_digit(shares[run], 0);
        for (const double sum : sums) EXPECT_LT(std::abs(sum), 4.5 * std::sqrt(kRuns / cycle));
      }
    }
  }
}

TEST(Design, NoTwoOfTwentyParametersSayAnythingOfAThird) {
  constexpr uint32_t kRuns = 1000;
  for (const Sampling sampling : kSamplings) {
    const auto shares = shares_of(sampling, 1, 20, kRuns, kRuns);
    int most = 0;
    for (size_t choice = 0; choice < size_t{20} * 20 * 20 * 2; ++choice) {
      const size_t a = choice % 20, b = choice / 20 % 20, c = choice / 400 % 20;
      if (a >= b || c == a || c == b) continue;
      int sum = 0;
      for (uint32_t run = 0; run < kRuns; ++run) {
        sum += sign_of_digit(shares[a][run], 0) * sign_of_digit(shares[b][run], 0) *
               sign_of_digit(shares[c][run], int(choice / 8000));
      }
      most = std::max(most, std::abs(sum));
    }
    EXPECT_LT(most, 5 * std::sqrt(kRuns)) << int(sampling);
  }
}

// A chessboard of any scale is the worst that two inputs can do together. Its black half stands for
// the values below the true median.
TEST(Design, ConfidenceHoldsForEveryChessboardWhereverAStudyStopsOrIsExtended) {
  constexpr int kSeeds = 600, kDigits = 8;
  for (const Sampling sampling : kSamplings) {
    for (const auto& [planned, runs] : {std::pair(128U, 128U), {200, 120}, {2, 200}}) {
      const auto ranks =
          estimator::confidence_ranks(50, runs, 0, runs_per_draw(unit_square(sampling)));
      std::array<int, kDigits> held{};
      for (int seed = 0; seed < kSeeds; ++seed) {
        const auto shares = shares_of(sampling, seed, 2, planned, runs);
        for (int digit = 0; digit < kDigits; ++digit) {
          uint32_t black = 0;
          for (uint32_t run = 0; run < runs; ++run) {
            black += sign_of_digit(shares[0][run], digit / 2) ==
                     sign_of_digit(shares[1][run], (digit + 1) / 2);
          }
          held[digit] += ranks.lower <= black && black < ranks.upper;
        }
      }
      // Three standard errors below 95%.
      EXPECT_GT(std::ranges::min(held), 0.923 * kSeeds) << int(sampling) << " of " << planned;
    }
  }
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

TEST(Table, AnEmptyValueInQuotesIsARowAndABlankLineIsNot) {
  EXPECT_THAT(parse_csv("q\n1\n\"\"\n \r\n3\n\n", "t.csv").rows,
              ElementsAre(ElementsAre("1"), ElementsAre(""), ElementsAre("3")));
}

TEST(Table, AColumnIsRealOnlyIfADoubleKeepsAllThatItSays) {
  const auto type_with = [](const std::string& value) {
    return parse_csv("q\n1e3\n" + value, "t.csv").type_of(0);
  };
  for (const char* real : {"0.25", "-0.25", "120.5", "5.", ".5", "+1.5", "7", "1.5e3"})
    EXPECT_EQ(type_with(real), ColumnType::kReal) << real;
  for (const char* text : {"00.5", "-01.5", "1.2.3", "1-5", "--1.5", "1.5m", ".", "-.", "-"})
    EXPECT_EQ(type_with(text), ColumnType::kText) << text;
  EXPECT_EQ(type_with(std::string(400, '9') + ".5"), ColumnType::kText);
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
