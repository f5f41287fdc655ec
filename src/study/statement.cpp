#include "study/statement.h"

#include <fmt/format.h>

#include "estimator/stated/promise.h"

namespace quorra::study {

std::string error_statement(const estimator::EstimatorSpec& spec) {
  if (spec.kind != estimator::EstimatorKind::kStated) return "";
  const estimator::StatedError& stated = spec.stated;
  const uint32_t runs = stated.run_counts.front();
  std::string text =
      fmt::format("Once {} runs are counted, ", fmt::join(stated.run_counts, " or "));
  estimator::EstimatorSpec fewest_markers = spec;  // a field need not have the study's thresholds
  fewest_markers.thresholds.clear();
  if (estimator::keeps_every_value(fewest_markers)) {
    return text +
           "every percentile of every cell and step is exact, but for rounding to its field's "
           "precision. A study this small keeps its values, since that takes less memory.";
  }
  std::vector<std::string> errors;
  std::vector<uint32_t> places;
  for (size_t i = 0; i < spec.percentiles.size(); ++i) {
    errors.push_back(fmt::format("{:.3g} at p{:g}", stated.errors[i], spec.percentiles[i]));
    places.push_back(estimator::allowed_ranks(stated.errors[i], runs));
  }
  text += fmt::format(
      "the estimate in every cell and step is within this many percentile points of the exact "
      "percentile of those runs: {}. Among {} sorted values, each rounded to its field's "
      "precision, "
      "that is at most {} places away. ",
      fmt::join(errors, ", "), runs, fmt::join(places, ", "));
  if (stated.window == 0) return text + "This holds for any values, finishing in any order.";
  text += fmt::format(
      "This assumes that runs are launched in a shuffled order, with at most {} launched and not "
      "yet counted, as Quorra's launcher ensures unless failed runs are retried later",
      stated.window);
  if (stated.run_counts.size() > 1) text += ", and that added runs are drawn like the first";
  return text + fmt::format(
                    ". It then holds for any values and run times, except with a probability of "
                    "{:g} for each cell and step. Every cell is checked at the end.",
                    estimator::kRiskPerSeries);
}

std::string stopping_statement(const Study& study) {
  if (study.runs.stop_at.empty()) return "";
  std::vector<std::string> tolerances;
  for (const FieldSpec& field : study.fields) {
    if (!field.tolerance) continue;
    tolerances.push_back(
        fmt::format("{} for {}", with_units(*field.tolerance, field.units), field.name));
  }
  return fmt::format(
      "The study ends after {} runs, and not {}, if every true percentile is then within its "
      "tolerance of the map ({}), with 95% confidence, in {:g}% of the series that vary, as "
      "judged from a sample. "
      "At each of those counts it waits for the last run to end, which leaves cores idle for up to "
      "the length of a run.",
      fmt::join(study.runs.stop_at, " or "), study.runs.count, fmt::join(tolerances, ", "),
      kSeriesWithinTolerance);
}

std::string with_units(double value, const std::string& units) {
  return fmt::format("{:.{}g}{}", value, value < 1000 ? 3 : 6,
                     units.empty() || units == "1" ? "" : " " + units);
}

}  // namespace quorra::study
