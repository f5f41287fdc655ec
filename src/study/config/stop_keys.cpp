#include "study/config/stop_keys.h"

#include <fmt/format.h>

#include <cmath>
#include <map>
#include <set>

#include "estimator/confidence.h"

namespace quorra::study {
namespace {

// Rows in a random order go beyond this about once in 30 million times.
constexpr double kLargestKolmogorovStatistic = 3;

// Whether the column's first `some` values could be a random choice among its first `all`.
bool begins_fairly(const ParameterTable& table, size_t column, uint32_t some, uint32_t all) {
  const std::optional<std::vector<double>> numbers = table.numbers(column);
  std::map<std::pair<double, std::string_view>, double> surplus;  // of the first, at each value
  for (uint32_t run = 0; run < all; ++run) {
    const std::string_view text = table.rows[run][column];
    surplus[{numbers ? (*numbers)[run] : 0, text}] += run < some ? 1.0 / some : -1.0 / (all - some);
  }
  double sum = 0, widest = 0;
  for (const auto& [value, share] : surplus) widest = std::max(widest, std::abs(sum += share));
  return widest * std::sqrt(1.0 * some * (all - some) / all) < kLargestKolmogorovStatistic;
}

}  // namespace

void read_stop_at(TomlTable& table, RunsSpec& runs) {
  std::vector<uint64_t> counts;
  table.get("stop_at", counts);
  for (const uint64_t count : std::set(counts.begin(), counts.end())) {
    if (count == 0 || (count > runs.count && table.has("count"))) {
      table.refuse("stop_at", fmt::format("lists {}, but must lie from 1 to runs.count, which is "
                                          "the most runs that the study may have.",
                                          count));
    }
    runs.stop_at.push_back(static_cast<uint32_t>(count));
  }
}

void check_stop_at(const TomlTable& table, const Study& study) {
  if (study.runs.stop_at.empty()) return;
  if (std::ranges::none_of(study.fields, [](const Field& f) { return f.tolerance.has_value(); })) {
    table.refuse("stop_at", "needs a field with a `tolerance`, to say which maps are good enough.");
  }
  const uint32_t first = study.runs.stop_at.front();
  const uint32_t fewest = std::ranges::min(study.design.scenarios.shares(first));
  for (const double percentile : study.estimator.percentiles) {
    const auto [lower, upper] =
        estimator::confidence_ranks(percentile, fewest, 0, runs_per_draw(study.design));
    if (lower > 0 && upper > 0) continue;
    table.refuse(
        "stop_at",
        fmt::format("begins at {} runs, which set no limit to the true p{:g}, so the study "
                    "could never stop there.\n  Begin later, or leave out that percentile.",
                    first, percentile));
  }
  const ParameterTable& given = study.design.given;
  for (size_t column = 0; column < given.names.size(); ++column) {
    for (const uint32_t count : study.runs.stop_at) {
      if (count == study.runs.count || begins_fairly(given, column, count, study.runs.count))
        continue;
      table.refuse("stop_at",
                   fmt::format("would judge the study by the first {} rows of design.table, whose "
                               "{} is unlike that of the rest.\n  Shuffle the table's rows.",
                               count, given.names[column]));
    }
  }
}

}  // namespace quorra::study
