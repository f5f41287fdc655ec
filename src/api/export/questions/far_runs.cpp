#include "api/export/questions/far_runs.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace quorra::api {
namespace {

using Far = NotableRuns::Far;

constexpr double kFalseAlarms = 0.005;  // the share of studies with a Pareto tail, for each sign
constexpr double kLeastGap = 1.5;       // as a ratio
constexpr size_t kMostFar = 10, kMostGapsBelow = 20, kFewestGapsBelow = 3;
constexpr size_t kMostWider = 5, kFewestWider = 3;
constexpr double kLeastHeightForExtent = 2;

struct Score {
  double score;
  Far far;
};

// In a Pareto tail, whatever its index, k times the logarithm of the ratio of the k-th highest to
// the next are independent exponentials with one mean. So one of them over the sum of m others
// exceeds x with a chance of (1 + x) ^ -m. A lighter tail exceeds it less often.
std::vector<Far> beyond_a_gap(std::vector<Score> all) {
  std::erase_if(all, [](const Score& one) { return !(one.score > 0); });
  std::ranges::stable_sort(all, std::greater(), &Score::score);
  const auto ratio = [&](size_t k) { return all[k - 1].score / all[k].score; };
  const auto gap = [&](size_t k) { return double(k) * std::log(ratio(k)); };
  // The mild half of the runs are all about as far from the median, and are no part of its tail.
  const bool are_distances = !all.empty() && all.front().far.sign == Far::Sign::kDistance;
  const size_t tail = all.size() / (are_distances ? 4 : 2);
  size_t count = 0;
  for (size_t k = 1; k <= std::min(kMostFar, all.size() / 5); ++k) {
    const size_t below = std::min(kMostGapsBelow, tail - k);
    if (below < kFewestGapsBelow) break;
    double sum = 0;
    for (size_t i = 1; i <= below; ++i) sum += gap(k + i);
    // Runs that tie, as at a cap or on a few fixed inputs, say nothing of the tail.
    const double chance = sum > 0 ? std::pow(1 + gap(k) / sum, -double(below)) : 1;
    if (ratio(k) > kLeastGap && chance * double(k * (k + 1)) < kFalseAlarms) count = k;
  }
  std::vector<Far> far;
  for (size_t k = 0; k < count; ++k) {
    far.push_back(all[k].far);
    if (far.back().sign != Far::Sign::kHeightForExtent) far.back().others = all[count].score;
  }
  return far;
}

// A flood that is truly deeper is wider too. One in the wrong units is not.
std::vector<Score> heights_for_extents(std::span<const RunSketch> runs) {
  std::vector<RunSketch> sorted(runs.begin(), runs.end());
  std::ranges::sort(sorted, {},
                    [](const RunSketch& one) { return std::pair(one.extent, one.run); });
  std::vector<Score> scores;
  for (const RunSketch& one : sorted) {
    std::vector<double> heights;
    for (auto wider = std::ranges::upper_bound(sorted, one.extent, {}, &RunSketch::extent);
         wider != sorted.end() && heights.size() < kMostWider; ++wider)
      heights.push_back(wider->height);
    if (heights.size() < kFewestWider) break;
    std::ranges::sort(heights);
    const double usual =
        std::midpoint(heights[(heights.size() - 1) / 2], heights[heights.size() / 2]);
    if (usual > 0)
      scores.push_back(
          {one.height / usual, {one.run, Far::Sign::kHeightForExtent, one.height, usual}});
  }
  return scores;
}

}  // namespace

std::vector<Far> far_runs(std::span<const RunSketch> runs) {
  std::vector<Far> far = beyond_a_gap(heights_for_extents(runs));
  std::erase_if(far, [](const Far& one) { return one.own <= kLeastHeightForExtent * one.others; });
  for (const auto& [sign, figure] : {std::pair(Far::Sign::kHeight, &RunSketch::height),
                                     {Far::Sign::kDistance, &RunSketch::distance}}) {
    std::vector<Score> scores;
    for (const RunSketch& one : runs) scores.push_back({one.*figure, {one.run, sign, one.*figure}});
    for (const Far& one : beyond_a_gap(scores)) {
      if (std::ranges::count(far, one.run, &Far::run) == 0) far.push_back(one);
    }
  }
  std::ranges::sort(far, {}, &Far::run);
  return far;
}

}  // namespace quorra::api
