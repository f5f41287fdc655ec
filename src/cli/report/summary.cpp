#include "cli/report/summary.h"

#include <fmt/format.h>

#include "cli/report/table.h"

namespace quorra::cli {
namespace {

using nlohmann::json;

std::string remark_on(const json& attempts) {
  if (!attempts.empty() && attempts.back().contains("progress")) {
    return percent(attempts.back()["progress"]) + " sent";
  }
  for (auto attempt = attempts.rbegin(); attempt != attempts.rend(); ++attempt) {
    if (!attempt->contains("reason")) continue;
    return fmt::format("attempt {}: {}", shown((*attempt)["attempt"]),
                       first_line((*attempt)["reason"]));
  }
  return "";
}

// Empty unless a field has an error in its own units.
std::string errors_in_units(const json& accuracy) {
  Table table = {{"", "", "guaranteed", "measured", "share of the guarantee"},
                 {"field", "percentile", "", "worst", "worst, typical"}};
  uint64_t measured_series = 0;
  for (const auto& [name, field] : accuracy["fields"].items()) {
    if (!field.contains("absolute_error")) continue;
    const std::string units =
        field["units"] == "" || field["units"] == "1" ? "" : " " + shown(field["units"]);
    const json relative = field.value("relative_error", json(0));
    const std::string stated =
        shown(field["absolute_error"]) + units + (relative == 0 ? "" : " or " + percent(relative));
    uint64_t series = 0;
    for (const json& figures : field["percentiles"]) {
      series = figures["measured"]["series"];
      json measured = series > 0 ? figures["measured_in_units"] : json();
      table.push_back({name, shown(figures["percentile"]), stated,
                       shown(measured["worst"]) + (series > 0 ? units : ""),
                       percent(measured["worst_share"]) + ", " + percent(measured["mean_share"])});
    }
    measured_series += series;
  }
  if (table.size() == 2) return "";
  return fmt::format(
      "Error in the field's units, against the exact quantiles of these {} runs.\n"
      "The guarantee is for every cell and step; the measurement, for {} that kept their "
      "values.\n{}",
      shown(accuracy["runs"]), measured_series, aligned(table, "  "));
}

}  // namespace

std::string readable_runs(const json& runs, const std::string& indent) {
  Table table = {{"RUN", "STATE", "ATTEMPTS"}};
  for (const json& run : runs) {
    std::vector<std::string> row = {shown(run["run"]), shown(run["state"]),
                                    shown(run["attempts"].size())};
    const json parameters = run.value("parameters", json::object());
    for (const auto& [name, value] : parameters.items()) {
      if (table.size() == 1) table.front().push_back(name);
      row.push_back(shown(value));
    }
    row.push_back(remark_on(run["attempts"]));
    table.push_back(std::move(row));
  }
  return aligned(table, indent);
}

std::string readable_accuracy(const json& accuracy) {
  Table table = {{"", "", "guaranteed", "", "measured", ""},
                 {"field", "percentile", "worst", "typical", "worst", "typical"}};
  uint64_t measured_series = 0;
  std::string notes;
  for (const auto& [name, field] : accuracy["fields"].items()) {
    if (field.contains("absolute_error")) continue;
    uint64_t series = 0;
    for (const json& figures : field["percentiles"]) {
      json bound = field["guaranteed"] == true ? figures["bound"] : json();
      json measured = figures.value("measured", json());
      series = measured.is_object() ? measured.value("series", uint64_t{0}) : 0;
      if (series == 0) measured = json();
      table.push_back({name, shown(figures["percentile"]), percent_bound(bound["worst"]),
                       percent_bound(bound["mean"]), percent(measured["worst"]),
                       percent(measured["mean"])});
      if (figures["at_resolution"] == 0) continue;
      table[0].resize(table.back().size());
      table[1].resize(table.back().size());
      table[0].push_back("at float32's resolution,");
      table[1].push_back("and so left out");
      table.back().push_back(
          fmt::format("{} of {}", shown(figures["at_resolution"]), shown(field["series"])));
    }
    measured_series += series;
  }
  for (const json& warning : accuracy["warnings"]) {
    // The maps' own warning is at the top of the report.
    if (warning != accuracy.value("warning", json())) notes += "warning: " + shown(warning) + "\n";
  }
  const std::string in_units = errors_in_units(accuracy);
  if (!in_units.empty() && table.size() == 2) return in_units + notes;
  return fmt::format(
      "{}Rank error against the exact quantiles of these {} runs (1% is one percentile point).\n"
      "The bounds are over {}; the measurement, over {} that kept their values.\n{}{}",
      in_units.empty() ? "" : in_units + "\n", shown(accuracy["runs"]),
      accuracy["stride"] == 1 ? "every cell and step" : "a sample of the cells", measured_series,
      aligned(table, "  "), notes);
}

}  // namespace quorra::cli
