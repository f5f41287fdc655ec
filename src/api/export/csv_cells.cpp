#include "api/export/csv_cells.h"

namespace quorra::api {
namespace {

size_t sets_of_weights(const Contents& contents) {
  return contents.study.weights.empty() ? 0 : places_in(contents.weight_axes);
}

}  // namespace

// A spreadsheet would take some texts for formulas. In much of Europe, it splits them at a ';'.
std::string as_text(const std::string& text) {
  constexpr std::string_view kFormulaStarts = "-=+@\t\r";
  std::string safe;
  for (size_t at = 0; at < text.size(); safe += text[at++]) {
    const size_t first =
        at == 0 || text[at - 1] == ';' ? text.find_first_not_of(' ', at) : text.npos;
    if (first != text.npos && kFormulaStarts.find(text[first]) != text.npos) safe += '\'';
  }
  return in_quotes(safe);
}

std::string as_number(double value, const study::Field& field) {
  if (std::isnan(value)) return "";
  return field.precision == estimator::Precision::kFloat32 ? fmt::to_string(float(value))
                                                           : fmt::to_string(value);
}

std::string step_cells(const Contents& contents, const study::FieldSpec& field, size_t step) {
  const auto& time = field.time;
  return fmt::format("{},{},{}", contents.first_step(field) + step,
                     time ? fmt::format("{},{}", time->at(step), as_text(time->units)) : ",",
                     contents.epoch);
}

std::vector<std::string> scenario_cells(const Contents& contents) {
  const estimator::Scenarios& scenarios = contents.scenarios();
  std::vector<std::string> cells;
  for (uint32_t i = 0; i < scenarios.count(); ++i) {
    cells.push_back(fmt::format(",{},{}{}", scenarios.runs_of(i, contents.manifest).size(),
                                scenarios.runs_of(i, contents.failed).size(),
                                scenarios.count() > 1 ? "," + as_text(scenarios.names[i]) : ""));
  }
  return cells;
}

std::string weight_cells(const Contents& contents, const study::Field& field, size_t split,
                         uint32_t scenario) {
  const study::Study& study = contents.study;
  const study::Weights& weights = study.weights;
  if (weights.empty()) return "";
  const bool kept = std::ranges::find(study.fields, field.name, &study::Field::name)->keep_values;
  return fmt::format(",{},{}",
                     weights.apply_to(field.name) ? weights.sets[split % weights.sets.size()] : "",
                     kept ? contents.scenarios().runs_of(scenario, weights.withdrawn).size() : 0);
}

std::string run_weight_heads(const Contents& contents) {
  std::string heads;
  for (size_t set = 0; set < sets_of_weights(contents); ++set)
    heads += ",run_weight" + labels_at(contents.weight_axes, set);
  return heads;
}

std::string run_weight_cells(const Contents& contents, size_t row) {
  std::string cells;
  for (size_t set = 0; set < sets_of_weights(contents); ++set)
    cells += fmt::format(",{}", contents.run_weights[set * contents.manifest.size() + row]);
  return cells;
}

}  // namespace quorra::api
