#include "study/config/weight_keys.h"

#include <fmt/format.h>

#include <array>
#include <cstring>
#include <map>
#include <numeric>

#include "platform/os/files.h"
#include "study/sampling/placeholders.h"
#include "study/sampling/saved_table.h"

namespace quorra::study {
namespace {

constexpr char kPartial[] = "partial";
constexpr double kHeaviest = 1e100;
constexpr size_t kMostReturnPeriods = 64;
const std::set<std::string> kReservedNames = {"weights",      "return_period", "run_weight",
                                              "counted_rate", "missing_rate",  "withdrawn_run"};
const std::set<std::string> kRateSuffixes = {
    "_level", "_level_lower", "_level_upper", "_level_confidence_lower", "_level_confidence_upper",
    "_rate"};

std::optional<size_t> column_of(const ParameterTable& table, const std::string& name) {
  const auto found = std::ranges::find(table.names, name);
  return found == table.names.end() ? std::nullopt : std::optional(found - table.names.begin());
}

// The table that has the weights. Each of its rows is for `repeats` runs, one in each scenario.
struct WeightTable {
  std::string file;
  TableText text;
  uint32_t repeats;
  ParameterTable table = parse_csv(text.view(), file);

  [[noreturn]] void refuse(size_t row, size_t column, const std::string& rest) const {
    throw UserError(fmt::format("line {} of {}, which is the row of {} {}, has \"{:.40}\" for {}{}",
                                split_rows(text.view(), ',', file).at(row + 1).line, file,
                                repeats > 1 ? "draw" : "run", row, table.rows[row][column],
                                table.names[column], rest));
  }
};

WeightTable read_table(TomlTable& keys, const std::optional<TableText>& tables, Study& study) {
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
    text = tables->of_weights();
  } else if (const std::optional<std::string> saved = try_read_file(file)) {
    text = plain_csv_of_numbers(*saved, file.string());
  } else {
    keys.refuse("table", fmt::format("names {}, which cannot be read: {}.", file.string(),
                                     std::strerror(errno)));
  }
  study.table_text = fmt::format("{}{}{}", study.table_text.view(), kBetweenTables, text);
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
bool are_alike(std::string_view one, std::string_view other) {
  if (one == other) return true;
  const std::optional<double> a = parse_number(one), b = parse_number(other);
  if (!a || !b || (parse_whole(one) && parse_whole(other))) return false;
  return std::abs(*a - *b) <= 1e-5 * std::abs(*a);
}

using Column = std::vector<std::string>;

// The first `count` of every `stride` rows' values, as far as there are any.
Column values_in(const ParameterTable& table, size_t column, size_t count, size_t stride = 1) {
  Column values;
  for (size_t row = 0; row < std::min(count * stride, table.rows.size()); row += stride)
    values.emplace_back(table.rows[row][column]);
  return values;
}

std::vector<std::pair<double, std::string_view>> sort_keys(const Column& column) {
  std::vector<std::pair<double, std::string_view>> keys;
  for (const std::string& text : column) {
    const double number = parse_number(text).value_or(NAN);
    std::isfinite(number) ? keys.emplace_back(number, "") : keys.emplace_back(0, text);
  }
  return keys;
}

bool has_no_repeats(const Column& column) {
  auto keys = sort_keys(column);
  std::ranges::sort(keys);
  return std::ranges::adjacent_find(keys) == keys.end();
}

// Whether one column has the other's values, perhaps with fewer digits, in another order.
bool is_reordered(const Column& one, const Column& other) {
  constexpr double kRounding = 0.02;  // of how far the values have moved
  if (one.size() != other.size()) return false;
  auto a = sort_keys(one), b = sort_keys(other);
  const auto distance = [&] {
    return std::transform_reduce(
        a.begin(), a.end(), b.begin(), 0.0, std::plus(),
        [](auto x, auto y) { return std::abs(x.first - y.first) + (x.second != y.second); });
  };
  const double as_given = distance();
  std::ranges::sort(a), std::ranges::sort(b);
  return distance() < kRounding * as_given;
}

// As shares of their sum, since a table may be scaled as it is sorted.
Column shares_in(const Column& weights) {
  double sum = 0;
  for (const std::string& text : weights) sum += parse_number(text).value_or(0);
  Column shares;
  for (const std::string& text : weights)
    shares.push_back(fmt::to_string(parse_number(text).value_or(0) / sum));
  return shares;
}

// Whether the rows say whose they are: by their runs' numbers, or by what design.table has for
// them.
bool names_its_runs(const WeightTable& given, const Study& study) {
  const ParameterTable &table = given.table, &design = study.design.given;
  Column names;  // with "run", which parse_csv() drops
  for_each_row(given.text.view(), ',', given.file, [&](const CsvRow& row) {
    if (names.empty()) names = row.fields;
  });
  if (std::ranges::count(names, "run") || std::ranges::count(names, "draw")) return true;
  Column keys(table.rows.size());
  for (size_t column = 0; column < table.names.size(); ++column) {
    if (table.names[column] == kIndexColumn ||
        std::ranges::count(study.weights.sets, table.names[column]))
      continue;
    const Column values = values_in(table, column, keys.size());
    for (size_t other = 0; other < design.names.size(); ++other) {
      if (!std::ranges::equal(values, values_in(design, other, keys.size(), given.repeats),
                              are_alike))
        continue;
      for (size_t row = 0; row < keys.size(); ++row) keys[row] += values[row] + ',';
    }
  }
  return has_no_repeats(keys) || (study.weights.in_design_table && !keys[0].empty());
}

// Refuses a table that has a column of `known` in another order. Ids count under any name.
void check_against(const WeightTable& given, const Study& study, const ParameterTable& known,
                   size_t stride, std::string_view source) {
  const ParameterTable& table = given.table;
  for (size_t other = 0; other < known.names.size(); ++other) {
    const Column expected = values_in(known, other, table.rows.size(), stride);
    const bool are_ids = known.type_of(other) != ColumnType::kReal && has_no_repeats(expected);
    for (size_t column = 0; column < table.names.size(); ++column) {
      const bool is_weight = std::ranges::count(study.weights.sets, table.names[column]) > 0;
      if (table.names[column] != known.names[other] && (is_weight || !are_ids)) continue;
      const Column found = values_in(table, column, expected.size());
      if (is_weight ? !is_reordered(shares_in(found), shares_in(expected))
                    : !is_reordered(found, expected))
        continue;
      const size_t row = std::ranges::mismatch(found, expected, are_alike).in1 - found.begin();
      if (row == found.size()) continue;
      given.refuse(
          row, column,
          fmt::format(", where {} \"{:.40}\". The rows seem to have been sorted, so weights "
                      "would go to the wrong runs.\n  Put them in the order of the runs. If they "
                      "are in it, add a column called {}, which counts from 0.",
                      source, expected[row], given.repeats > 1 ? "draw" : "run"));
    }
  }
}

void check_unsorted(const WeightTable& given, const Study& study) {
  if (names_its_runs(given, study)) return;
  check_against(given, study, study.design.given, given.repeats, "design.table has");
  ParameterTable counts{.names = {"", ""}, .types = {ColumnType::kText, ColumnType::kText}};
  for (size_t row = 0; row < given.table.rows.size(); ++row)
    counts.rows.push_back(std::array{std::to_string(row), std::to_string(row + 1)});
  check_against(given, study, counts, 1, "counting the rows gives");
}

WeightTable table_of(const Study& study) {
  const estimator::Scenarios& scenarios = study.design.scenarios;
  const uint32_t repeats = scenarios.assigned.empty() ? scenarios.count() : 1;
  if (study.weights.in_design_table) return {"design.table", study.table_text, repeats};
  return {"weights.table", std::string(study.table_text.of_weights()), repeats};
}

// Without ids, a row is known only by what an edit has left in it. Refuses new weights that differ
// between rows which that does not tell apart, since a sort could be hidden among them.
void check_rows_are_known(const WeightTable& given, const Study& study, const ParameterTable& old) {
  const ParameterTable& table = given.table;
  const size_t rows = std::min(table.rows.size(), old.rows.size());
  Column marks(rows);
  std::vector<size_t> revised;
  for (size_t column = 0; column < table.names.size(); ++column) {
    const std::string& name = table.names[column];
    const bool is_weight = std::ranges::count(study.weights.sets, name) > 0;
    const std::optional<size_t> former = column_of(old, name);
    const Column now = values_in(table, column, rows);
    const Column was = former ? values_in(old, *former, rows) : Column(rows);
    size_t kept = std::transform_reduce(now.begin(), now.end(), was.begin(), size_t{0}, std::plus(),
                                        are_alike);
    if (is_weight && std::ranges::equal(shares_in(now), shares_in(was), are_alike)) kept = rows;
    if (is_weight && kept < rows) revised.push_back(column);
    // One row alone cannot have moved. An index may have been made afresh.
    if (kept + 1 < rows || name == kIndexColumn) continue;
    for (size_t row = 0; row < rows; ++row) marks[row] += was[row] + ',';
  }
  std::map<std::string_view, size_t> firsts;
  for (size_t row = 0; row < rows; ++row) {
    const size_t first = firsts.emplace(marks[row], row).first->second;
    for (const size_t column : revised) {
      if (are_alike(table.rows[row][column], table.rows[first][column])) continue;
      given.refuse(
          row, column,
          fmt::format(". Those weights have changed, and nothing shows whether the rows have been "
                      "sorted too, so they could go to the wrong runs.\n  Put the rows in the "
                      "order of the runs, and add a column called {}, which counts from 0.",
                      given.repeats > 1 ? "draw" : "run"));
    }
  }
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
      found.emplace_back(table.rows[row][column]);
      expected.push_back(shared ? std::string(design.rows[row * given.repeats][*shared])
                                : std::to_string(row));
    }
    const size_t row = std::ranges::mismatch(found, expected, are_alike).in1 - found.begin();
    const bool is_real = shared && design.type_of(*shared) == ColumnType::kReal;
    if (row == found.size() || (is_real && !is_reordered(found, expected))) continue;
    given.refuse(row, column,
                 fmt::format(", where {} \"{:.40}\". Its weights would go to the wrong run.\n  Put "
                             "the rows in the order of the runs, or rename the column if it means "
                             "something else.",
                             shared ? "design.table has" : "it should have", expected[row]));
  }
}

size_t named_column(const TomlTable& keys, const std::string& key, const WeightTable& given,
                    const std::string& name) {
  const std::optional<size_t> column = column_of(given.table, name);
  if (column) return *column;
  keys.refuse(key, fmt::format("names \"{}\", which {} lacks.\n  Its columns are: {}.", name,
                               given.file, fmt::join(given.table.names, ", ")));
}

// Gives return levels an upper confidence limit: with 1,000 stratified events, the 100-year level
// had none without it. Off because only the user knows how the events were drawn. Set it if a fixed
// number came from each stratum. See journal/statistics-of-designs.md.
std::vector<uint32_t> read_strata(TomlTable& keys, const WeightTable& given) {
  std::string name;
  keys.get("strata", name);
  const size_t column = named_column(keys, "strata", given, name);
  std::map<std::string, uint32_t> numbers;
  std::vector<uint32_t> strata;
  for (size_t row = 0; row < given.table.rows.size(); ++row) {
    const std::string_view label = given.table.rows[row][column];
    if (label.empty()) given.refuse(row, column, ".\n  Give each event the name of its stratum.");
    strata.insert(strata.end(), given.repeats,
                  numbers.emplace(in_lower_case(label_of(label)), numbers.size()).first->second);
  }
  if (2 * numbers.size() > given.table.rows.size()) {
    keys.refuse("strata",
                fmt::format("names \"{}\", which has {} values in {} rows, so most strata would "
                            "show no spread.\n  Join neighbouring strata, two events or more each.",
                            name, numbers.size(), given.table.rows.size()));
  }
  return strata;
}

std::vector<double> read_set(const TomlTable& keys, const WeightTable& given,
                             const std::string& name) {
  const size_t column = named_column(keys, "columns", given, name);
  std::vector<double> rates;
  for (size_t row = 0; row < given.table.rows.size(); ++row) {
    const double rate = parse_number(given.table.rows[row][column]).value_or(NAN);
    if (!(rate >= 0 && rate <= kHeaviest)) {
      given.refuse(row, column,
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

void read_sets(TomlTable& keys, const std::optional<TableText>& tables, Study& study) {
  Weights& weights = study.weights;
  if (weights.sets.empty() ||
      std::set(weights.sets.begin(), weights.sets.end()).size() < weights.sets.size())
    keys.refuse("columns", "must name each column of weights once, as in columns = [\"rate\"].");
  const WeightTable given = read_table(keys, tables, study);
  check_row_count(keys, given, study);
  for (const std::string& name : weights.sets) weights.rates.push_back(read_set(keys, given, name));
  if (keys.has("strata")) weights.strata = read_strata(keys, given);
  if (weights.in_design_table) return;
  check_alignment(given, study);
  check_unsorted(given, study);
}

// Adds return levels and rates; there is no gain to measure. Off because the weights must then be
// annual rates. Set it if they are. See journal/weights.md.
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

// Takes runs out of the kept fields without a new study; there is no gain to measure. Off because
// only the user can tell a bad run. List one that has already counted. See journal/weights.md.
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
  const std::vector<std::string> columns = columns_of_weights_alone(study);
  for (FieldSpec& field : study.fields) {
    TomlTable keys = fields.subtable(field.name);
    bool weighted = !weights.sets.empty();
    keys.get("weighted", weighted);
    if (!weighted && !keys.is_list("sensitivity"))
      std::erase_if(field.inputs,
                    [&](const Input& input) { return std::ranges::count(columns, input.name); });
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
    if (field.low_is_worse) weights.low_is_worse.push_back(field.name);
    const WorseEnd taken = field.low_is_worse ? WorseEnd::kLow : WorseEnd::kHigh;
    if (!weights.return_periods.empty() && field.worse_end != taken)
      weights.with_doubtful_ends.push_back(field.name);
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
  TableRows rest;
  for (const TableRow row : table.rows) {
    for (size_t other = 0; other < row.size(); ++other) {
      if (other != column) rest.add(row[other]);
    }
    rest.end_row();
  }
  table.rows = rest;
}

}  // namespace

// Weights allow for rare events that were sampled on purpose: in 160 stratified runs, one cell's
// p99 was 1.70 m, and its 100-year depth 0.54 m. Off because they need kept values, and only the
// user has them. Give them if the runs are not equally likely. See journal/weights.md.
void read_weights(TomlTable& top, const std::optional<TableText>& tables, Study& study) {
  Weights& weights = study.weights;
  TomlTable keys = top.subtable("weights");
  keys.get("columns", weights.sets);
  const bool has_table = keys.has("table"), has_strata = keys.has("strata");
  read_withdrawn(keys, study);
  bool is_partial = false;  // see check_no_event_is_left_out()
  keys.get(kPartial, is_partial);
  keys.finish();
  if (has_table || has_strata || keys.has("columns")) read_sets(keys, tables, study);
  read_return_periods(top, weights);
  if (has_strata && weights.return_periods.empty())
    keys.refuse("strata", "serves only the intervals of return levels.\n  Add return_periods.");
  choose_fields(top.subtable("fields"), study);
  if (!weights.sets.empty() && weights.fields.empty())
    keys.refuse("columns",
                "would weight no field.\n  Give one keep_values = true, from the start.");
  if (!weights.sets.empty() && !study.runs.stop_at.empty())
    top.subtable("runs").refuse("stop_at", "assumes equal weights.\n  Remove it, or the weights.");
  if (weights.empty()) return;
  Bytes all = encode(weights);
  if (has_strata) Encoder(all).put(weights.strata);
  weights.digest = fmt::format("{:016x}", checksum(all));
}

size_t events_left_out(const Study& study) {
  if (study.weights.return_periods.empty()) return 0;
  size_t left_out = 0;
  for (size_t run = study.runs.count; run < study.weights.rates.front().size(); ++run)
    left_out +=
        std::ranges::any_of(study.weights.rates, [&](const auto& set) { return set[run] > 0; });
  return left_out;
}

void check_no_event_is_left_out(const Study& study) {
  const size_t left_out = events_left_out(study);
  if (left_out == 0 || toml::parse(study.text)["weights"][kPartial].value_or(false)) return;
  throw UserError(
      fmt::format("runs.count is {}, which leaves out {} of the table's runs with a rate, so "
                  "return levels would "
                  "be too mild.\n  To run them all, set count = {}. If only a part is meant, as in "
                  "a pilot, add "
                  "{} = true to [weights].",
                  study.runs.count, left_out, study.weights.rates.front().size(), kPartial));
}

void check_weights_unsorted(const Study& before, const Study& after) {
  if (before.weights.sets.empty() || after.weights.sets.empty()) return;
  const WeightTable given = table_of(after);
  if (names_its_runs(given, after)) return;
  const ParameterTable old = table_of(before).table;
  check_against(given, after, old, 1, "the study has had");
  check_rows_are_known(given, after, old);
}

std::vector<std::string> columns_of_weights_alone(const Study& study) {
  if (!study.weights.in_design_table) return {};
  std::vector<std::string> names = study.weights.sets;
  for (const Braces& braces : all_braces_in(study.text)) std::erase(names, braces.name);
  return names;
}

std::string parameters_for_solver(const Study& study, const ParameterTable& parameters, RunId run) {
  const std::vector<std::string> weights = columns_of_weights_alone(study);
  std::string text;
  for (size_t column = 0; column < parameters.names.size(); ++column) {
    if (std::ranges::count(weights, parameters.names[column]) > 0) continue;
    text += fmt::format("{1}{0}{2}{0}{3}{0}", '\0', parameters.names[column],
                        name_of(parameters.type_of(column)), parameters.rows[run][column]);
  }
  return text;
}

Design design_without_weights(const Study& study) {
  Design design = study.design;
  for (const std::string& name : columns_of_weights_alone(study)) drop_column(design.given, name);
  return design;
}

std::pair<Design, Design> designs_without_weights(const Study& before, const Study& after) {
  std::pair designs(before.design, after.design);
  for (const Study* study : {&before, &after}) {
    for (const std::string& name : columns_of_weights_alone(*study)) {
      const bool was_parameter = study == &after && column_of(before.design.given, name);
      if (was_parameter) continue;
      drop_column(designs.first.given, name), drop_column(designs.second.given, name);
    }
  }
  return designs;
}

bool changes_only_weights(const Study& before, const Study& after) {
  const auto other_keys = [](const Study& study) {
    toml::table keys = toml::parse(study.text);
    keys.erase("weights"), keys.erase("return_periods"), keys["runs"].as_table()->erase("count");
    for (auto&& [name, field] : *keys["fields"].as_table()) {
      for (const char* key : {"weighted", "low_is_worse"}) field.as_table()->erase(key);
    }
    return keys;
  };
  const auto [old_design, new_design] = designs_without_weights(before, after);
  return other_keys(before) == other_keys(after) && old_design.given.rows == new_design.given.rows;
}

}  // namespace quorra::study
