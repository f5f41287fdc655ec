#include "study/statement.h"

#include <fmt/format.h>

#include <cmath>

#include "estimator/stated/promise.h"
#include "study/guarantee.h"

namespace quorra::study {

namespace {

std::string describe_error(estimator::ErrorInUnits error, const std::string& units) {
  const std::string absolute = with_units(error.absolute, units);
  if (error.relative == 0) return absolute;
  return fmt::format("{} or {:g}% (whichever is more)", absolute, 100 * error.relative);
}

}  // namespace

std::string error_statement(const Study& study, const Layout& layout, uint32_t counted) {
  std::vector<std::string> errors;
  for (const FieldSpec& field : study.fields) {
    if (const auto error = guarantee_of(layout, field).in_units)
      errors.push_back(fmt::format("{} for {}", describe_error(*error, field.units), field.name));
  }
  std::vector<std::string> sentences;
  if (!errors.empty()) {
    sentences.push_back(fmt::format(
        "Every percentile is within this much of the exact percentile of the runs that are "
        "counted: {}. This holds in every cell and step, at every epoch, for any values in any "
        "order, once each is rounded to its field's precision.",
        fmt::join(errors, "; ")));
  }
  if (const std::string in_rank = rank_error_statement(layout, counted); !in_rank.empty()) {
    if (!errors.empty()) sentences.emplace_back("The rest is about the other fields.");
    sentences.push_back(in_rank);
  }
  for (const Field& field : layout.fields) {
    if (is_exact(field))
      sentences.push_back(
          fmt::format("The maps of {} are exact: its values are kept.", field.name));
  }
  return fmt::to_string(fmt::join(sentences, " "));
}

std::string rank_error_statement(const Layout& layout, uint32_t counted) {
  const std::optional<Guarantee> guarantee = guarantee_in_rank(layout);
  if (!guarantee) return "";
  const estimator::EstimatorSpec& spec = layout.estimator;
  const auto is_better = [&](const Field& field) {
    return field.keep_values || guarantee_of(layout, field).is_bounded;
  };
  if (!std::ranges::all_of(layout.fields, is_better)) {
    return "The compact estimator guarantees nothing of an estimate, but that it lies between the "
           "least and the greatest value.";
  }
  if (!guarantee->is_chosen()) {
    if (!has_rank_errors(layout)) return "";
    return "No error was chosen in advance. The estimate in each cell and step is within its own "
           "bound, its rank error, of the exact percentile of the runs that are counted.";
  }
  const estimator::StatedError& stated = spec.stated;
  const uint32_t runs = std::max(stated.run_counts.front(), counted);
  std::vector<std::string> errors;
  std::vector<uint32_t> places;
  for (size_t i = 0; i < spec.percentiles.size(); ++i) {
    errors.push_back(fmt::format("{:.3g} at p{:g}", stated.errors[i], spec.percentiles[i]));
    places.push_back(estimator::allowed_ranks(stated.errors[i], runs));
  }
  std::string text = fmt::format(
      "The estimate in every cell and step is within this many percentile points of the exact "
      "percentile of the runs that are counted: {}. This holds at every epoch, for any values in "
      "any "
      "order, whichever runs fail, are retried or are added. Among {} sorted values, each rounded "
      "to "
      "its field's precision, that is at most {} places away.",
      fmt::join(errors, ", "), runs, fmt::join(places, ", "));
  estimator::EstimatorSpec fewest_markers = spec;  // a field need not have the study's thresholds
  fewest_markers.thresholds.clear();
  if (runs > stated.run_counts.back() || !estimator::keeps_every_value(fewest_markers)) return text;
  return text + fmt::format(
                    " Up to {} runs every percentile of every cell and step is exact, but for that "
                    "rounding, since so few values cost little to hold. If the study is extended "
                    "beyond that, only the error above holds.",
                    stated.run_counts.back());
}

std::string scenarios_statement(const Study& study) {
  const estimator::Scenarios& scenarios = study.design.scenarios;
  if (scenarios.names.empty()) return "";
  std::vector<std::string> each;
  for (const uint32_t runs : scenarios.shares(study.runs.count))
    each.push_back(fmt::format("{} ({} runs)", scenarios.names[each.size()], runs));
  return fmt::format("Each scenario has its own maps, state and errors: {}.",
                     fmt::join(each, ", "));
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
  return fmt::format("{:g}{}", value, units.empty() || units == "1" ? "" : " " + units);
}

double rounded_up(double bound, int digits) {
  if (bound <= 0) return 0;
  const double unit = std::pow(10, std::floor(std::log10(bound)) + 1 - digits);
  return std::ceil(bound * (1 - 2e-6) / unit) * unit;
}

}  // namespace quorra::study
