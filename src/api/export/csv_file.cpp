// The gauges as one table, with a row for each field, gauge and step, and perhaps each run.
#include <fcntl.h>
#include <fmt/format.h>

#include <regex>

#include "api/export/draft.h"
#include "api/export/flat_maps.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

// A spreadsheet would take some texts for formulas. In much of Europe, it splits them at a ';'.
std::string as_text(const std::string& text) {
  static const std::regex kFormula("(^|;)( *[-=+@\t\r])");
  return in_quotes(std::regex_replace(text, kFormula, "$1'$2"));
}

// With just the digits that give it back.
std::string as_number(double value, const study::Field& field) {
  if (std::isnan(value)) return "";
  return field.precision == estimator::Precision::kFloat32 ? fmt::to_string(float(value))
                                                           : fmt::to_string(value);
}

std::string name_of_gauge(const study::FieldSpec& field, size_t gauge) {
  const std::vector<std::string>& names = field.gauge_labels.names;
  return names.empty() ? fmt::to_string(field.gauges[gauge]) : as_text(names[gauge]);
}

class CsvFile final : public MapFile {
 public:
  CsvFile(const std::filesystem::path& path, const Contents& contents)
      : contents_(contents), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
    if (!is_ascii()) put("\xEF\xBB\xBF");  // or Excel would not take it for UTF-8
    put("field,units,gauge,id,step,time,time_units,epoch,runs,failed_runs,");
    if (contents.scenarios().count() > 1) put("scenario,");
    put(contents.gauge_values ? "run,value"
                              : fmt::format("p{}{}", fmt::join(contents.percentiles, ",p"),
                                            sets_ > 0 ? ",weights,withdrawn_runs" : ""));
    for (size_t set = 0; set < sets_ && contents.gauge_values; ++set)
      put(",run_weight" + labels_at(contents.weight_axes, set));
    put(has_warnings_ ? ",warning\n" : "\n");
  }

  void write(const Block&, const Variable&, size_t, const std::byte*) override {
    QUORRA_CHECK(false);
  }

  void write_gauge(const Block& block, const std::byte* values) override {
    const std::vector<double> numbers = as_doubles(block.field, values, block.runs * block.steps);
    const std::string end = warning_cell(block.field) + "\n";
    for (size_t step = 0; step < block.steps; ++step) {
      const std::string start =
          start_of_row(block.field, block.first_cell, block.first_step + step);
      std::string rows;
      for (size_t run = 0; run < block.runs; ++run) {
        const RunId id = contents_.runs.ids()[block.first_run + run];
        rows += fmt::format("{}{},{},{}", start, scenario_cells_[contents_.scenarios().of(id)], id,
                            as_number(numbers[run * block.steps + step], block.field));
        for (size_t set = 0; set < sets_; ++set)
          rows += fmt::format(
              ",{}",
              contents_.run_weights[set * contents_.manifest.size() + block.first_run + run]);
        rows += end;
      }
      put(rows);
    }
  }

  void close() override {
    if (contents_.gauge_values) return;
    for (const study::FieldSpec& field : contents_.fields) {
      for (size_t gauge = 0; gauge < field.gauges.size(); ++gauge) {
        for (size_t split = 0; split < places_in(contents_.splits(field)); ++split)
          put_bands(field, gauge, split);
      }
    }
  }

 private:
  bool is_ascii() const {
    std::string texts;
    for (const study::FieldSpec& field : contents_.fields) {
      for (size_t gauge = 0; gauge < field.gauges.size(); ++gauge)
        texts += start_of_row(field, gauge, 0);
    }
    return std::ranges::all_of(texts, ::isascii);
  }

  std::string start_of_row(const study::FieldSpec& field, size_t gauge, size_t step) const {
    const auto& time = field.time;
    return fmt::format(
        "{},{},{},{},{},{},{}", field.name, as_text(field.units), name_of_gauge(field, gauge),
        field.gauges[gauge], contents_.steps_skipped(field) + step,
        time ? fmt::format("{},{}", time->at(step), as_text(time->units)) : ",", contents_.epoch);
  }

  // For each scenario, the cells that count its runs and name it.
  std::vector<std::string> describe_scenarios() const {
    const estimator::Scenarios& scenarios = contents_.scenarios();
    std::vector<std::string> cells;
    for (uint32_t i = 0; i < scenarios.count(); ++i) {
      cells.push_back(fmt::format(",{},{}{}", scenarios.runs_of(i, contents_.manifest).size(),
                                  scenarios.runs_of(i, contents_.failed).size(),
                                  scenarios.count() > 1 ? "," + as_text(scenarios.names[i]) : ""));
    }
    return cells;
  }

  std::string caveats_of(const study::Field& field) const {
    return study::caveats(contents_.layout, contents_.study.weights, {field.name});
  }

  // A table has nowhere else to say it, and its rows may be filtered.
  std::string warning_cell(const study::Field& field) const {
    return has_warnings_ ? "," + in_quotes(caveats_of(field)) : "";
  }

  // The set that weights a row's percentiles, and how many runs they leave out.
  std::string end_of_row(const study::Field& field, size_t split, uint32_t scenario) const {
    const study::Study& study = contents_.study;
    const study::Weights& weights = study.weights;
    if (weights.empty()) return warning_cell(field) + "\n";
    const bool kept = std::ranges::find(study.fields, field.name, &study::Field::name)->keep_values;
    return fmt::format(
        ",{},{}{}\n", weights.apply_to(field.name) ? weights.sets[split % weights.sets.size()] : "",
        kept ? contents_.scenarios().runs_of(scenario, weights.withdrawn).size() : 0,
        warning_cell(field));
  }

  void put_bands(const study::FieldSpec& field, size_t gauge, size_t split) {
    const std::vector<double>& all = contents_.at_gauges.at(field.name);
    const size_t series = field.steps * field.gauges.size(),
                 each = series * contents_.percentiles.size();
    QUORRA_CHECK(all.size() == each * places_in(contents_.splits(field)));
    const size_t scenario =
        split * contents_.scenarios().count() / places_in(contents_.splits(field));
    const auto values = std::span(all).subspan(split * each, each);
    const std::string end = end_of_row(field, split, scenario);
    std::string rows;
    for (size_t step = 0; step < field.steps; ++step) {
      rows += start_of_row(field, gauge, step) + scenario_cells_[scenario];
      for (size_t at = step * field.gauges.size() + gauge; at < values.size(); at += series)
        rows += "," + as_number(values[at], field);
      rows += end;
    }
    put(rows);
  }

  void put(const std::string& text) {
    write_at(file_, std::exchange(end_, end_ + text.size()), bytes_of(text));
  }

  const Contents& contents_;
  const size_t sets_ = contents_.study.weights.empty() ? 0 : places_in(contents_.weight_axes);
  const std::vector<std::string> scenario_cells_ = describe_scenarios();
  const bool has_warnings_ = std::ranges::any_of(
      contents_.fields, [this](const study::Field& field) { return !caveats_of(field).empty(); });
  const Descriptor file_;
  uint64_t end_ = 0;
};

}  // namespace

std::unique_ptr<MapFile> create_csv(const std::filesystem::path& path, const Contents& contents) {
  return std::make_unique<CsvFile>(path, contents);
}

}  // namespace quorra::api
