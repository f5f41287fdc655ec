#include "study/config/error_keys.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "estimator/stated/promise.h"

namespace quorra::study {
namespace {

using estimator::EstimatorKind;

constexpr size_t kMostPercentiles = 250;
constexpr size_t kMostThresholds = 16;
constexpr double kLargestError = 25;

// One for each percentile, in the order of the file.
std::vector<double> read_errors(TomlTable& top, const std::vector<double>& percentiles) {
  std::vector<double> errors;
  if (top.is_list("error")) {
    top.get("error", errors);
  } else {
    double at_median = 0;
    top.get("error", at_median);
    for (const double p : percentiles) errors.push_back(at_median * estimator::default_share(p));
  }
  if (errors.size() != percentiles.size()) {
    top.refuse("error", fmt::format("lists {} errors for {} percentiles.\n  Give one for each, or "
                                    "a single number for the median.",
                                    errors.size(), percentiles.size()));
  }
  if (!std::ranges::all_of(errors, [](double e) { return e >= 0 && e <= kLargestError; })) {
    top.refuse("error", fmt::format("must be from 0 to {} percentile points.\n  With error = 2, "
                                    "the median lies between p48 and p52.",
                                    kLargestError));
  }
  return errors;
}

void read_threshold_list(TomlTable& table, std::vector<double>& thresholds) {
  table.get("thresholds", thresholds);
  if (!std::ranges::all_of(thresholds, [](double value) { return std::isfinite(value); })) {
    table.refuse("thresholds", "must be finite numbers.");
  }
  const std::set<double> distinct(thresholds.begin(), thresholds.end());
  thresholds.assign(distinct.begin(), distinct.end());
  if (distinct.size() > kMostThresholds) {
    table.refuse("thresholds", fmt::format("may list at most {}.\n  Any others can still be read "
                                           "afterwards, with bounds.",
                                           kMostThresholds));
  }
}

}  // namespace

void read_thresholds(TomlTable& table, estimator::EstimatorKind kind, Field& field) {
  read_threshold_list(table, field.thresholds);
  if (field.thresholds.empty() || kind == EstimatorKind::kStated || field.keep_values ||
      field.error)
    return;
  bool has_maps = true;
  if (!field.derived) table.get("keep", has_maps);
  if (!has_maps) return;
  table.refuse(
      "thresholds",
      "are counted exactly only in a study that states its error, or with keep_values.\n  Add "
      "absolute_error to the field or error = 2 to the study, or ask for them afterwards with "
      "`quorra export --exceed`.");
}

void read_accuracy_keys(TomlTable& top, estimator::EstimatorSpec& spec) {
  top.get("percentiles", spec.percentiles);
  const auto inside = [](double p) { return p > 0 && p < 100; };
  if (spec.percentiles.empty() || !std::ranges::all_of(spec.percentiles, inside)) {
    top.refuse("percentiles",
               "must list at least one number, each above 0 and below 100.\n"
               "  The minimum and the maximum are always kept.");
  }
  std::vector<double> errors(spec.percentiles.size());
  if (top.has("error")) {
    if (top.has("estimator")) {
      top.refuse("estimator",
                 "cannot be chosen together with `error`, which has an estimator of "
                 "its own.\n  Keep one of them.");
    }
    spec.kind = EstimatorKind::kStated;
    errors = read_errors(top, spec.percentiles);
  } else {
    bool compact = false;
    top.get_choice("estimator", compact, {"bracketed", "compact"});
    spec.kind = compact ? EstimatorKind::kCompact : EstimatorKind::kBracketed;
  }

  std::map<double, double> sorted;
  for (size_t i = 0; i < errors.size(); ++i) sorted.emplace(spec.percentiles[i], errors[i]);
  if (sorted.size() > kMostPercentiles) {
    top.refuse("percentiles", fmt::format("may list at most {}.\n  Any others can still be read "
                                          "afterwards.",
                                          kMostPercentiles));
  }
  spec.percentiles.clear();
  for (const auto& [percentile, error] : sorted) {
    spec.percentiles.push_back(percentile);
    if (spec.kind == EstimatorKind::kStated) spec.stated.errors.push_back(error);
  }
  read_threshold_list(top, spec.thresholds);
}

void plan_run_counts(TomlTable table, Study& study) {
  const RunsSpec& runs = study.runs;
  estimator::EstimatorSpec& spec = study.estimator;
  if (spec.kind != EstimatorKind::kStated) {
    for (const char* key : {"order", "window", "extensions"}) {
      if (!table.has(key)) continue;
      table.refuse(key, "matters only to a stated error.\n  Add error = 2, or remove it.");
    }
    return;
  }
  std::set<uint32_t> counts(runs.stop_at.begin(), runs.stop_at.end());
  counts.insert(runs.count);
  for (const uint64_t count : runs.extensions) {
    if (count > UINT32_MAX) table.refuse("extensions", "lists more runs than a study can have.");
    if (count > runs.count) counts.insert(static_cast<uint32_t>(count));
  }
  std::set<uint32_t> draws;
  for (const uint32_t count : counts) draws.insert(study.design.scenarios.draws(count));
  spec.stated.run_counts.assign(draws.begin(), draws.end());
}

}  // namespace quorra::study
