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
  for (const json& warning : accuracy["warnings"]) notes += "warning: " + shown(warning) + "\n";
  return fmt::format(
      "Rank error against the exact quantiles of these {} runs (1% is one percentile point).\n"
      "The bounds are over {}; the measurement, over {} that kept their values.\n{}{}",
      shown(accuracy["runs"]),
      accuracy["stride"] == 1 ? "every cell and step" : "a sample of the cells", measured_series,
      aligned(table, "  "), notes);
}

}  // namespace quorra::cli
