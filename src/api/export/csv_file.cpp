// The gauges as one table, with a row for each field, gauge and step, and perhaps each run.
#include <fcntl.h>
#include <fmt/format.h>

#include "api/export/draft.h"
#include "api/export/flat_maps.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

// A spreadsheet would take some texts for formulas.
std::string as_text(const std::string& text) {
  return in_quotes(text.find_first_of("=+-@\t\r") == 0 ? "'" + text : text);
}

// With just the digits that give it back.
std::string as_number(double value, const study::Field& field) {
  if (std::isnan(value)) return "";
  return field.precision == estimator::Precision::kFloat32 ? fmt::to_string(float(value))
                                                           : fmt::to_string(value);
}

std::string name_of_gauge(const study::FieldSpec& field, size_t gauge) {
  return fmt::to_string(field.gauges[gauge]);
}

class CsvFile final : public MapFile {
 public:
  CsvFile(const std::filesystem::path& path, const Contents& contents)
      : contents_(contents), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
    if (!is_ascii()) put("\xEF\xBB\xBF");  // or Excel would not take it for UTF-8
    put("field,units,gauge,id,step,time,time_units,epoch,runs,failed_runs,");
    put(contents.gauge_values ? "run,value\n"
                              : fmt::format("p{}\n", fmt::join(contents.percentiles, ",p")));
  }

  void write(const Block&, const Variable&, size_t, const std::byte*) override {
    QUORRA_CHECK(false);
  }

  void write_gauge(const Block& block, const std::byte* values) override {
    const std::vector<double> numbers = as_doubles(block.field, values, block.runs * block.steps);
    for (size_t step = 0; step < block.steps; ++step) {
      const std::string start =
          start_of_row(block.field, block.first_cell, block.first_step + step);
      std::string rows;
      for (size_t run = 0; run < block.runs; ++run) {
        rows += fmt::format("{},{},{}\n", start, contents_.manifest[block.first_run + run],
                            as_number(numbers[run * block.steps + step], block.field));
      }
      put(rows);
    }
  }

  void close() override {
    if (contents_.gauge_values) return;
    for (const study::FieldSpec& field : contents_.fields) {
      for (size_t gauge = 0; gauge < field.gauges.size(); ++gauge) put_bands(field, gauge);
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
    return fmt::format("{},{},{},{},{},{},{},{},{}", field.name, as_text(field.units),
                       name_of_gauge(field, gauge), field.gauges[gauge],
                       contents_.steps_skipped(field) + step,
                       time ? fmt::format("{},{}", time->at(step), as_text(time->units)) : ",",
                       contents_.epoch, contents_.manifest.size(), contents_.failed.size());
  }

  void put_bands(const study::FieldSpec& field, size_t gauge) {
    const std::vector<double>& values = contents_.at_gauges.at(field.name);
    const size_t series = field.steps * field.gauges.size();
    QUORRA_CHECK(values.size() == series * contents_.percentiles.size());
    std::string rows;
    for (size_t step = 0; step < field.steps; ++step) {
      rows += start_of_row(field, gauge, step);
      for (size_t at = step * field.gauges.size() + gauge; at < values.size(); at += series)
        rows += "," + as_number(values[at], field);
      rows += '\n';
    }
    put(rows);
  }

  void put(const std::string& text) {
    write_at(file_, std::exchange(end_, end_ + text.size()), bytes_of(text));
  }

  const Contents& contents_;
  const Descriptor file_;
  uint64_t end_ = 0;
};

}  // namespace

std::unique_ptr<MapFile> create_csv(const std::filesystem::path& path, const Contents& contents) {
  return std::make_unique<CsvFile>(path, contents);
}

}  // namespace quorra::api
