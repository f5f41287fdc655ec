#include "study/config/weight_keys.h"

#include <fmt/format.h>

#include <cstring>

#include "platform/os/files.h"
#include "study/sampling/saved_table.h"

namespace quorra::study {
namespace {

constexpr double kHeaviest = 1e100;
constexpr size_t kMostReturnPeriods = 64;
const std::set<std::string> kReservedNames = {"weights",      "return_period", "run_weight",
                                              "counted_rate", "missing_rate",  "withdrawn_run"};
const std::set<std::string> kRateSuffixes = {"_level", "_level_upper", "_level_confidence_lower",
                                             "_level_confidence_upper", "_rate"};

std::optional<size_t> column_of(const ParameterTable& table, const std::string& name) {
  const auto found = std::ranges::find(table.names, name);
  return found == table.names.end() ? std::nullopt : std::optional(found - table.names.begin());
}

std::optional<double> number_in(std::string_view text) {
  return parse_number(text.substr(text.starts_with('+')));
}

// The table that has the weights. Each of its rows is for `repeats` runs, one in each scenario.
struct WeightTable {
  std::string file, text;
  uint32_t repeats;
  ParameterTable table = parse_csv(text, file);

  [[noreturn]] void refuse(size_t row, size_t column, const std::string& rest) const {
    throw UserError(fmt::format("line {} of {}, which is the row of {} {}, has \"{:.40}\" for {}{}",
                                split_rows(text, ',', file).at(row + 1).line, file,
                                repeats > 1 ? "draw" : "run", row, table.rows[row][column],
                                table.names[column], rest));
  }
};

WeightTable read_table(TomlTable& keys, const std::optional<std::string>& tables, Study& study) {
  const Design& design = study.design;
  const uint32_t repeats = design.scenarios.assigned.empty() ? design.scenarios.count() : 1;
  std::string name;
  keys.get("table", name);
  const std::filesystem::path file = study.home / name;
  if (!keys.has("table") || file.lexically_normal() == design.file.lexically_normal()) {
    if (design.file.empty())
      keys.refuse("table", "is missing.\n  Name a CSV file that has a row for each run.");
    study.weights.in_design_table = true;
    return {design.file, study.table_text, repeats};
  }
  std::string text;
  if (tables) {
    text = tables->substr(std::min(design_table_in(*tables).size() + 1, tables->size()));
  } else if (const std::optional<std::string> saved = try_read_file(file)) {
    text = plain_csv_of_numbers(*saved, file.string());
  } else {
    keys.refuse("table", fmt::format("names {}, which cannot be read: {}.", file.string(),
                                     std::strerror(errno)));
  }
  study.table_text += kBetweenTables + text;
  return {file, text, repeats};
}

void check_row_count(const TomlTable& keys, const WeightTable& given, const Study& study) {
  const size_t rows = given.table.rows.size(), needed = study.runs.count / given.repeats;
  const size_t of_design = study.design.given.rows.size() / given.repeats;
  if (rows == needed || (rows == of_design && rows > 0)) return;
  keys.refuse(
      "table",
      fmt::format("has {} rows, but the study has {} {}{}, so weights could go to the wrong runs.\n"
                  "  Give {} one row for each, in their order, or correct runs.count.",
                  rows, needed, given.repeats > 1 ? "draws" : "runs",
                  of_design > needed ? fmt::format(", and design.table {} rows", of_design) : "",
                  given.file));
}

// Programs save the same number with more or fewer digits.
bool are_alike(const std::string& one, const std::string& other) {
  const std::optional<double> a = number_in(one), b = number_in(other);
  if (!a || !b || (parse_whole(one) && parse_whole(other))) return one == other;
  return one == other || std::abs(*a - *b) <= 1e-5 * std::abs(*a);
}

// Whether one column has the other's values, in any order.
bool have_same_values(std::vector<std::string> one, std::vector<std::string> other) {
  const auto order = [](const std::string& text) {
    const double number = number_in(text).value_or(NAN);
    return std::pair(std::isnan(number) ? 0 : number, std::string_view(text));
  };
  std::ranges::sort(one, {}, order), std::ranges::sort(other, {}, order);
  return std::ranges::equal(one, other, are_alike);
}

// A column that design.table has too, or that numbers the runs, shows whose each row is. Real
// numbers may have been revised, as other rates are, so they show it only by their order.
void check_alignment(const WeightTable& given, const Study& study) {
  const ParameterTable &table = given.table, &design = study.design.given;
  for (size_t column = 0; column < table.names.size(); ++column) {
    const std::string& name = table.names[column];
    const std::optional<size_t> shared = column_of(design, name);
    if (std::ranges::count(study.weights.sets, name) ||
        (!shared && name != "run" && name != "draw"))
      continue;
    std::vector<std::string> found, expected;
    for (size_t row = 0; row < table.rows.size(); ++row) {
      found.push_back(table.rows[row][column]);
      expected.push_back(shared ? design.rows[row * given.repeats][*shared] : std::to_string(row));
    }
    const size_t row = std::ranges::mismatch(found, expected, are_alike).in1 - found.begin();
    const bool is_real = shared && design.type_of(*shared) == ColumnType::kReal;
    if (row == found.size() || (is_real && !have_same_values(found, expected))) continue;
    given.refuse(row, column,
                 fmt::format(", where {} \"{:.40}\". Its weights would go to the wrong run.\n  Put "
                             "the rows in the order of the runs, or rename the column if it means "
                             "something else.",
                             shared ? "design.table has" : "it should have", expected[row]));
  }
}

std::vector<double> read_set(const TomlTable& keys, const WeightTable& given,
                             const std::string& name) {
  const std::optional<size_t> column = column_of(given.table, name);
  if (!column) {
    keys.refuse("columns", fmt::format("names \"{}\", which {} lacks.\n  Its columns are: {}.",
                                       name, given.file, fmt::join(given.table.names, ", ")));
  }
  std::vector<double> rates;
  for (size_t row = 0; row < given.table.rows.size(); ++row) {
    const double rate = number_in(given.table.rows[row][*column]).value_or(NAN);
    if (!(rate >= 0 && rate <= kHeaviest)) {
      given.refuse(row, *column,
                   ", which is no weight.\n  Write a plain number from 0 up, such as 0.002. A run "
                   "with 0 is left out of the maps.");
    }
    rates.insert(rates.end(), given.repeats, std::abs(rate));
  }
  if (std::ranges::max(rates) == 0) {
    keys.refuse("columns", fmt::format("names \"{}\", which is 0 in every row of {}, so its maps "
                                       "would be empty.\n  Save the weights with all their digits.",
                                       name, given.file));
  }
  return rates;
}

void read_sets(TomlTable& keys, const std::optional<std::string>& tables, Study& study) {
  Weights& weights = study.weights;
  if (weights.sets.empty() ||
      std::set(weights.sets.begin(), weights.sets.end()).size() < weights.sets.size())
    keys.refuse("columns", "must name each column of weights once, as in columns = [\"rate\"].");
  const WeightTable given = read_table(keys, tables, study);
  check_row_count(keys, given, study);
  for (const std::string& name : weights.sets) weights.rates.push_back(read_set(keys, given, name));
  if (!weights.in_design_table) check_alignment(given, study);
}

void read_return_periods(TomlTable& top, Weights& weights) {
  const std::string key = "return_periods";
  std::vector<double> given;
  top.get(key, given);
  if (given.size() > kMostReturnPeriods ||
      !std::ranges::all_of(given, [](double years) { return years > 0 && years < 1e15; })) {
    top.refuse(key,
               fmt::format("must list at most {} positive numbers of years, such as [10, 100].",
                           kMostReturnPeriods));
  }
  if (!given.empty() && weights.sets.empty()) {
    top.refuse(key,
               "needs each run's annual rate.\n  Add [weights], with the table's column that has "
               "them: columns = [\"rate\"].");
  }
  const std::set distinct(given.begin(), given.end());
  weights.return_periods.assign(distinct.begin(), distinct.end());
}

void read_withdrawn(TomlTable& keys, Study& study) {
  std::vector<uint64_t> runs;
  keys.get("withdrawn", runs);
  for (const uint64_t run : std::set(runs.begin(), runs.end())) {
    if (run >= study.runs.count) {
      keys.refuse("withdrawn",
                  fmt::format("lists {}, but the runs are 0 to {}.\n  If the study has "
                              "been extended, raise runs.count too.",
                              run, study.runs.count - 1));
    }
    study.weights.withdrawn.push_back(RunId(run));
  }
  if (!runs.empty() && std::ranges::none_of(study.fields, &Field::keep_values)) {
    keys.refuse(
        "withdrawn",
        "would change no map, since a run can leave only the fields that have had "
        "keep_values from the start.\n  Run the study again without it, in a new directory.");
  }
}

void choose_fields(TomlTable fields, Study& study) {
  Weights& weights = study.weights;
  for (const Field& field : study.fields) {
    TomlTable keys = fields.subtable(field.name);
    bool weighted = !weights.sets.empty();
    keys.get("weighted", weighted);
    if (!weighted) continue;
    if (weights.sets.empty()) keys.refuse("weighted", "needs [weights], with its `columns`.");
    if (!field.keep_values) {
      fields.refuse(field.name,
                    "cannot be weighted, since it does not keep its values.\n  Give it keep_values "
                    "= true, from the study's start. Or give it weighted = false, if its maps are "
                    "meant to be unweighted.");
    }
    if (field.tolerance || !field.inputs.empty()) {
      keys.refuse(field.tolerance ? "tolerance" : "sensitivity",
                  "assumes equal weights.\n  Remove it, or give the field weighted = false.");
    }
    weights.fields.push_back(field.name);
  }
  for (const Field& field : study.fields) {
    const auto extends = [&](const std::string& stem) {
      return field.name.starts_with(stem) && kRateSuffixes.contains(field.name.substr(stem.size()));
    };
    if ((!weights.empty() && kReservedNames.contains(field.name)) ||
        (!weights.return_periods.empty() && std::ranges::any_of(weights.fields, extends))) {
      fields.refuse(field.name, "would clash with a variable of the weights.\n  Rename the field.");
    }
  }
}

void drop_column(ParameterTable& table, const std::string& name) {
  const std::optional<size_t> column = column_of(table, name);
  if (!column) return;
  const auto drop = [&](auto& row) { row.erase(row.begin() + std::ptrdiff_t(*column)); };
  drop(table.names), drop(table.types);
  std::ranges::for_each(table.rows, drop);
}

}  // namespace

void read_weights(TomlTable& top, const std::optional<std::string>& tables, Study& study) {
  Weights& weights = study.weights;
  TomlTable keys = top.subtable("weights");
  keys.get("columns", weights.sets);
  const bool has_table = keys.has("table");
  read_withdrawn(keys, study);
  keys.finish();
  if (has_table || keys.has("columns")) read_sets(keys, tables, study);
  read_return_periods(top, weights);
  choose_fields(top.subtable("fields"), study);
  if (!weights.sets.empty() && weights.fields.empty())
    keys.refuse("columns",
                "would weight no field.\n  Give one keep_values = true, from the start.");
  if (!weights.sets.empty() && !study.runs.stop_at.empty())
    top.subtable("runs").refuse("stop_at", "assumes equal weights.\n  Remove it, or the weights.");
  if (!weights.empty()) weights.digest = fmt::format("{:016x}", checksum(encode(weights)));
}

// One that the solver may have been meant to use stays a parameter.
std::pair<Design, Design> designs_without_weights(const Study& before, const Study& after) {
  std::pair designs(before.design, after.design);
  for (const Study* study : {&before, &after}) {
    for (const std::string& name : study->weights.sets) {
      const bool was_parameter = study == &after && column_of(before.design.given, name);
      if (!study->weights.in_design_table || was_parameter ||
          before.text.find('{' + name + '}') != std::string::npos)
        continue;
      drop_column(designs.first.given, name), drop_column(designs.second.given, name);
    }
  }
  return designs;
}

bool changes_only_weights(const Study& before, const Study& after) {
  const auto other_keys = [](const Study& study) {
    toml::table keys = toml::parse(study.text);
    keys.erase("weights"), keys.erase("return_periods");
    for (auto&& [name, field] : *keys["fields"].as_table()) field.as_table()->erase("weighted");
    return keys;
  };
  const auto [old_design, new_design] = designs_without_weights(before, after);
  return other_keys(before) == other_keys(after) && old_design.given.rows == new_design.given.rows;
}

}  // namespace quorra::study
