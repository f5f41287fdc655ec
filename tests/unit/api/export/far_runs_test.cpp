#include "api/export/questions/far_runs.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

namespace quorra::api {
namespace {

// The standard fixes the engine's numbers, but not those of its distributions.
double open_uniform(std::mt19937_64& random) { return (double(random() >> 11) + 0.5) * 0x1p-53; }

// A flood in a valley, which is wider the deeper it is.
RunSketch flood_of(RunId run, double size, double usual) {
  return {run, size, uint64_t(1000 * std::sqrt(size)), std::abs(size - usual)};
}

TEST(FarRuns, HeavyTailsSeldomHaveAny) {
  std::mt19937_64 random(1);
  for (const double index : {0.7, 1.0, 3.0}) {
    for (const RunId count : {20, 100, 500}) {
      int alarms = 0;
      for (int study = 0; study < 500; ++study) {
        std::vector<RunSketch> runs;
        for (RunId run = 0; run < count; ++run) {
          runs.push_back(
              flood_of(run, std::pow(open_uniform(random), -1 / index), std::pow(2, 1 / index)));
        }
        alarms += !far_runs(runs).empty();
      }
      EXPECT_LE(alarms, 15) << "index " << index << ", " << count << " runs";
    }
  }
}

TEST(FarRuns, RunsInFeetAreNamedThoughOthersAreDeeper) {
  std::mt19937_64 random(2);
  std::vector<RunSketch> runs;
  for (RunId run = 0; run < 200; ++run)
    runs.push_back(flood_of(run, 1 + 9 * open_uniform(random), 5.5));
  for (const RunId run : {7, 8}) {
    runs[run] = flood_of(run, run / 3.0, 5.5);
    runs[run].height /= 0.3048;
  }
  const auto far = far_runs(runs);
  ASSERT_EQ(far.size(), 2);
  EXPECT_EQ(far[0].run, 7);
  EXPECT_EQ(far[1].run, 8);
  EXPECT_NEAR(far[0].own / far[0].others, 3.28, 0.5);
}

TEST(FarRuns, ALevelAboveAnotherDatumIsNamed) {
  std::mt19937_64 random(3);
  std::vector<RunSketch> runs;
  for (RunId run = 0; run < 50; ++run) {
    const double rise = open_uniform(random);
    runs.push_back({run, 100 + rise, 1000, 0.1 + std::abs(rise - 0.5)});
  }
  runs[4] = {4, 70, 1000, 30};
  const auto far = far_runs(runs);
  ASSERT_EQ(far.size(), 1);
  EXPECT_EQ(far[0].run, 4);
}

TEST(FarRuns, AFewRunsOrEqualOnesHaveNone) {
  std::vector<RunSketch> runs = {{0, 1, 10, 1}, {1, 1.1, 11, 1}, {2, 900, 9, 900}};
  EXPECT_TRUE(far_runs(runs).empty());
  runs.assign(40, {0, 1, 10, 1});
  runs[0].height = runs[0].distance = 2;
  EXPECT_TRUE(far_runs(runs).empty());
}

}  // namespace
}  // namespace quorra::api
