// An answer as one table, with a row for each field, feature and step, and perhaps each run.
#include <fcntl.h>
#include <fmt/compile.h>

#include "api/export/csv_cells.h"
#include "api/export/draft.h"
#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

constexpr size_t kTextAtOnce = 1 << 20;

bool is_a_column(const Variable& variable) {
  using enum estimator::Statistic::Kind;
  if (variable.plane == estimator::Plane::kRankErrorBound)
    return variable.kind == kMean || variable.of_saltelli;
  return variable.kind != kSkewness && variable.kind != kKurtosis && !variable.is_at_zero();
}

class TableFile final : public MapFile {
 public:
  TableFile(const std::filesystem::path& path, const Contents& contents)
      : contents_(contents), file_(open_file(path.c_str(), O_WRONLY)) {
    if (!file_) throw std::runtime_error(error_text());
    for (const std::string& name : contents.features.names) names_.push_back(as_text(name));
    for (const study::FieldSpec& field : contents.fields) {
      for (const Variable& variable : kVariables) {
        const size_t count = contents.count(field, variable) / places_in(contents.splits(field));
        for (size_t i = 0; i < count && is_a_column(variable); ++i) add_column(field, variable, i);
      }
    }
    const std::string& where = contents.options.question.where;
    const std::string warning = warning_about(contents);
    if (!where.empty()) end_ += "," + as_text(where);
    if (!warning.empty()) end_ += "," + as_text(warning);
    std::string texts = fmt::format("{}{}", fmt::join(names_, ""), end_);
    for (const study::FieldSpec& field : contents.fields)
      texts += start_of_row(field) + time_cells(field, 0);
    if (!std::ranges::all_of(texts, ::isascii)) text_ = kByteOrderMark;
    text_ += "field,units,feature,on_mesh,step,time,time_units,epoch,runs,failed_runs";
    if (contents.scenarios().count() > 1) text_ += ",scenario";
    contents.options.each_run ? head_runs() : head_statistics();
    text_ +=
        fmt::format("{}{}\n", where.empty() ? "" : ",where", warning.empty() ? "" : ",warning");
    end_ += "\n";
  }

  void write(const Block& block, const Variable& variable, size_t index,
             const std::byte* values) override {
    if (contents_.options.each_run || !is_a_column(variable)) return;
    const size_t count =
        contents_.count(block.field, variable) / places_in(contents_.splits(block.field));
    auto& columns = figures_[{block.field.name, block.split, block.first_step}];
    columns.resize(columns_.size());
    std::vector<double>& column = columns[add_column(block.field, variable, index % count)];
    column.resize(contents_.study.place_of(block.field).cells);
    std::ranges::copy(as_doubles(block.field, values, block.cells), &column[block.first_cell]);
  }

  void write_kept(const Block& block, const std::byte* values) override {
    const std::vector<double> numbers = as_doubles(block.field, values, block.runs * block.cells);
    const std::string start = start_of_row(block.field),
                      time = time_cells(block.field, block.first_step);
    for (size_t run = 0; run < block.runs; ++run) {
      const size_t row = block.first_run + run;
      const RunId id = contents_.runs.ids()[row];
      const std::string middle =
          fmt::format("{}{},{},", time, scenario_cells_[contents_.scenarios().of(id)], id);
      const std::string end = run_weight_cells(contents_, row) + end_;
      for (size_t cell = 0; cell < block.cells; ++cell) {
        begin_row(start, block.field, block.first_cell + cell);
        text_.append(middle)
            .append(as_number(numbers[run * block.cells + cell], block.field))
            .append(end);
      }
    }
  }

  void close() override {
    for (const study::FieldSpec& field : contents_.fields) {
      for (size_t split = 0; split < places_in(contents_.splits(field)); ++split) {
        for (size_t step = 0; step < field.steps && !contents_.options.each_run; ++step)
          put_statistics(field, split, step);
      }
    }
    flush();
  }

 private:
  // Named as a flat map is, but without its field, its scenario or its weights.
  size_t add_column(const study::FieldSpec& field, const Variable& variable, size_t index) {
    const std::string label =
        variable.axis() ? "_" + contents_.axes(field, variable).back().labels[index] : "";
    const std::string name = (label + variable.suffix).substr(1);
    if (std::ranges::count(columns_, name) == 0) columns_.push_back(name);
    return std::ranges::find(columns_, name) - columns_.begin();
  }

  void head_runs() { text_ += ",run,value" + run_weight_heads(contents_); }
  void head_statistics() {
    text_ += fmt::format(",{}", fmt::join(columns_, ","));
    if (has_rates()) text_ += ",per_year,counted_rate,missing_rate";
    if (!contents_.study.weights.empty()) text_ += ",weights,withdrawn_runs";
  }
  bool has_rates() const { return !contents_.study.weights.return_periods.empty(); }

  static std::string start_of_row(const study::FieldSpec& field) {
    return fmt::format("{},{},", field.name, as_text(field.units));
  }
  std::string time_cells(const study::FieldSpec& field, size_t step) const {
    return "," + step_cells(contents_, field, step);
  }

  void begin_row(const std::string& start, const study::FieldSpec& field, size_t feature) {
    if (text_.size() > kTextAtOnce) flush();
    text_ += start;
    if (contents_.study.place_of(field).name != "feature") return text_.push_back(',');
    fmt::format_to(std::back_inserter(text_), FMT_COMPILE("{},{:.4g}"), names_[feature],
                   contents_.features.on_mesh[feature]);
  }

  void put_statistics(const study::FieldSpec& field, size_t split, size_t step) {
    const auto& columns = figures_.at({field.name, split, step});
    const size_t scenario =
        split * contents_.scenarios().count() / places_in(contents_.splits(field));
    const std::string start = start_of_row(field),
                      middle = time_cells(field, step) + scenario_cells_[scenario],
                      end = weight_cells(contents_, field, split, scenario) + end_;
    const size_t of_mean = std::ranges::find(columns_, "mean") - columns_.begin();
    const bool has_mean =
        of_mean < columns.size() && !columns[of_mean].empty();  // as an answer has
    const bool gives_rates = contents_.study.weights.give_rates_to(field.name);
    for (size_t feature = 0; feature < contents_.study.place_of(field).cells; ++feature) {
      begin_row(start, field, feature);
      text_ += middle;
      for (const std::vector<double>& column : columns)
        text_.append(",").append(column.empty() ? "" : as_number(column[feature], field));
      if (gives_rates) {
        const double rate = contents_.counted_rates[split];
        const double mean = has_mean ? columns[of_mean][feature] : NAN;
        text_ += fmt::format(",{},{},{}", as_number(rate * mean, field), rate,
                             contents_.missing_rates[split]);
      } else if (has_rates()) {
        text_ += ",,,";
      }
      text_ += end;
    }
  }

  void flush() {
    write_at(file_, std::exchange(written_, written_ + text_.size()), bytes_of(text_));
    text_.clear();
  }

  const Contents& contents_;
  const std::vector<std::string> scenario_cells_ = scenario_cells(contents_);
  const Descriptor file_;
  std::vector<std::string> names_;    // of the features, as they are written
  std::vector<std::string> columns_;  // of the statistics that any field has
  // By field, split and step, as [column][feature]. A column that the field lacks is empty.
  std::map<std::tuple<std::string, size_t, size_t>, std::vector<std::vector<double>>> figures_;
  std::string end_;   // of every row
  std::string text_;  // that is yet to be written
  uint64_t written_ = 0;
};

}  // namespace

std::unique_ptr<MapFile> create_table(const std::filesystem::path& path, const Contents& contents) {
  return std::make_unique<TableFile>(path, contents);
}

}  // namespace quorra::api
