// The gauges as one table, with a row for each field, gauge and step, and perhaps each run.
#include <fcntl.h>
#include <fmt/format.h>

#include "api/export/csv_cells.h"
#include "api/export/draft.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

std::string name_of_gauge(const study::FieldSpec& field, size_t gauge) {
  const std::vector<std::string>& names = field.gauge_labels.names;
  return names.empty() ? fmt::to_string(field.gauges[gauge]) : as_text(names[gauge]);
}

class CsvFile final : public MapFile {
 public:
  CsvFile(const std::filesystem::path& path, const Contents& contents)
      : contents_(contents), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
    if (!is_ascii()) put(kByteOrderMark);
    put("field,units,gauge,id,step,time,time_units,epoch,runs,failed_runs,");
    if (contents.scenarios().count() > 1) put("scenario,");
    put(contents.gauge_values
            ? "run,value"
            : fmt::format("p{}{}", fmt::join(contents.percentiles, ",p"),
                          contents.study.weights.empty() ? "" : ",weights,withdrawn_runs"));
    if (contents.gauge_values) put(run_weight_heads(contents));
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
        rows += run_weight_cells(contents_, block.first_run + run) + end;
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
    return fmt::format("{},{},{},{},{}", field.name, as_text(field.units),
                       name_of_gauge(field, gauge), field.gauges[gauge],
                       step_cells(contents_, field, step));
  }

  std::string caveats_of(const study::Field& field) const {
    return study::caveats(contents_.layout, contents_.study.weights, {field.name},
                          contents_.most_missing_rate());
  }

  // A table has nowhere else to say it, and its rows may be filtered.
  std::string warning_cell(const study::Field& field) const {
    return has_warnings_ ? "," + in_quotes(caveats_of(field)) : "";
  }

  void put_bands(const study::FieldSpec& field, size_t gauge, size_t split) {
    const std::vector<double>& all = contents_.at_gauges.at(field.name);
    const size_t series = field.steps * field.gauges.size(),
                 each = series * contents_.percentiles.size();
    QUORRA_CHECK(all.size() == each * places_in(contents_.splits(field)));
    const size_t scenario =
        split * contents_.scenarios().count() / places_in(contents_.splits(field));
    const auto values = std::span(all).subspan(split * each, each);
    const std::string end =
        weight_cells(contents_, field, split, scenario) + warning_cell(field) + "\n";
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
  const std::vector<std::string> scenario_cells_ = scenario_cells(contents_);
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
