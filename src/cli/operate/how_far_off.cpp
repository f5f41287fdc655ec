#include "cli/operate/how_far_off.h"

#include <fmt/format.h>

#include "cli/report/table.h"
#include "study/statement.h"

namespace quorra::cli {
namespace {

bool is_mostly_the_estimators(const api::StatisticErrors& errors) {
  return errors.estimator && errors.estimator->worst > errors.sampling.worst / 2;
}

// Three columns.
std::vector<std::string> figures_of(const api::ErrorInValue& error, const api::MapErrors& field) {
  const auto size = [&](double value) {
    return study::with_units(study::rounded_up(value, 2), value > 0 ? field.units : "");
  };
  std::string place;
  if (size(error.worst) != size(error.typical)) {
    place = fmt::format("cell {}", error.cell);
    if (field.has_steps) place += fmt::format(", step {}", error.step);
  }
  return {size(error.typical), size(error.worst), place};
}

std::string missing_limits(const api::StatisticErrors& errors) {
  if (errors.lacks_lower_limit && errors.lacks_upper_limit) return "no limits";
  return errors.lacks_lower_limit   ? "no lower limit"
         : errors.lacks_upper_limit ? "no upper limit"
                                    : "";
}

std::string runs_to_halve(const api::StatisticErrors& errors) {
  if (!errors.estimator) return "";
  if (errors.runs_needed == 0) return "too many are missing";
  if (!missing_limits(errors).empty()) return fmt::format("{} for a limit", errors.runs_needed);
  if (errors.sampling.worst == 0) return "";
  return fmt::format("{:.0f}{}", study::rounded_up(double(errors.runs_needed), 2),
                     is_mostly_the_estimators(errors) ? "*" : "");
}

std::string table_of(const api::MapErrors& field) {
  Table table = {{"", "estimator", "", "", "sampling", "", "", "runs to"},
                 {"", "typical", "worst", "at", "typical", "worst", "at", "halve that"}};
  std::vector<std::string> open;
  for (const api::StatisticErrors& one : field.statistics) {
    const std::string limits = missing_limits(one);
    const bool none_has_limits = one.sampling.open_series == field.series_read;
    std::vector<std::string> estimator = {"", "", ""}, sampling = {"", "", limits};
    if (one.estimator) estimator = figures_of(*one.estimator, field);
    if (limits.empty() && none_has_limits) sampling.back() = "no limit";
    if (sampling.back().empty()) {
      sampling = figures_of(one.sampling, field);
      if (one.sampling.open_series > 0)
        open.push_back(fmt::format("{} at {}", one.sampling.open_series, one.statistic));
    }
    auto& row = table.emplace_back(std::vector{one.statistic});
    row.insert(row.end(), estimator.begin(), estimator.end());
    row.insert(row.end(), sampling.begin(), sampling.end());
    row.push_back(runs_to_halve(one));
  }
  const char* series = field.has_steps ? "cells and steps" : "cells";
  std::string title = field.field + (field.choice.empty() ? "" : ", " + field.choice);
  if (field.series_read < field.series)
    title += fmt::format(", from {} of its {} {}", field.series_read, field.series, series);
  std::string text = title + "\n" + aligned(table, "  ");
  if (std::ranges::any_of(table, [](const auto& row) { return row.back().ends_with('*'); }))
    text +=
        "* Over half of that sampling error is the estimator's, which more runs may not shrink.\n";
  if (open.empty()) return text + "\n";
  return text +
         paragraph(fmt::format("That leaves out the {} where the runs cannot yet tell whether "
                               "the true value is dry, never comes, or has a limit: {}.",
                               series, fmt::join(open, ", ")));
}

}  // namespace

std::string how_far_off(const std::vector<api::MapErrors>& fields) {
  if (fields.empty()) return "";
  std::string text = paragraph(
      "How far off could the maps be? The estimator's error is the most that a map can differ from "
      "the exact percentile of these runs. The sampling error is the most that it differs from "
      "what infinitely many runs would give, with 95% confidence. A typical error is the median "
      "over the wet cells.");
  for (const api::MapErrors& field : fields) text += table_of(field);
  return text;
}

}  // namespace quorra::cli
