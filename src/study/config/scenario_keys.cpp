#include "study/config/scenario_keys.h"

#include <fmt/format.h>

#include <numeric>

#include "study/sampling/placeholder_check.h"

namespace quorra::study {
namespace {

using estimator::Scenarios;

constexpr char kUsableNames[] =
    "Use letters, digits, _, - and ., beginning with a letter or a digit.";

// It may become part of a file's name.
bool is_usable(std::string_view name) {
  const auto allowed = [](char c) { return is_in_names(c) || c == '-' || c == '.'; };
  return !name.empty() && std::isalnum(static_cast<unsigned char>(name[0])) &&
         std::ranges::all_of(name, allowed);
}

void assign_from_column(const TomlTable& keys, Design& design) {
  const ParameterTable& table = design.given;
  const size_t column =
      std::ranges::find(table.names, design.scenario_column) - table.names.begin();
  if (column == table.names.size()) {
    keys.refuse("scenario", fmt::format("must name a column of design.table, which has: {}.",
                                        fmt::join(table.names, ", ")));
  }
  auto& [names, assigned] = design.scenarios;
  const bool declared = !names.empty();
  for (const TableRow row : table.rows) {
    const std::string name(row[column]);
    const size_t index = std::ranges::find(names, name) - names.begin();
    if (index == names.size() && (declared || !is_usable(name) || index == Scenarios::kMost)) {
      keys.refuse("scenario",
                  fmt::format("gives run {} the scenario \"{}\".\n  {}", assigned.size(), name,
                              declared ? fmt::format("Use one of: {}.", fmt::join(names, ", "))
                              : is_usable(name)
                                  ? fmt::format("A study may have at most {}.", Scenarios::kMost)
                                  : kUsableNames));
    }
    if (index == names.size()) names.push_back(name);
    assigned.push_back(static_cast<uint8_t>(index));
  }
  for (size_t index = 0; index < names.size(); ++index) {
    if (std::ranges::count(assigned, index) > 0) continue;
    keys.refuse("scenario", fmt::format("gives no run the scenario {0}, and none can be added "
                                        "later.\n  Add its rows, or remove [scenarios.{0}].",
                                        names[index]));
  }
}

// "Levee" beside "levee" is likelier a slip than a design, and some disks cannot tell them apart.
void check_names(const TomlTable& table, const std::string& key,
                 const std::vector<std::string>& names) {
  std::map<std::string, std::string> seen;
  for (const std::string& name : names) {
    std::string lower = name;
    for (char& letter : lower) letter = static_cast<char>(std::tolower(letter));
    const auto [other, is_new] = seen.emplace(lower, name);
    if (is_new) continue;
    table.refuse(
        key, fmt::format(
                 "has both {} and {}.\n  Spell them alike, or make them differ by more than case.",
                 other->second, name));
  }
}

ParameterTable read_settings(TomlTable& scenarios, const Design& design) {
  ParameterTable settings;
  std::set<std::string> keys;
  for (const std::string& name : design.scenarios.names) {
    for (const std::string& key : scenarios.subtable(name).keys()) keys.insert(key);
  }
  std::set<std::string> taken(kBuiltInPlaceholders.begin(), kBuiltInPlaceholders.end());
  for (const std::string& name : parameter_names(design)) taken.insert(name);
  const bool gives_name = taken.insert(kScenarioParameter).second;
  if (gives_name) settings.names = {kScenarioParameter};
  settings.names.insert(settings.names.end(), keys.begin(), keys.end());
  for (const std::string& name : design.scenarios.names) {
    TomlTable table = scenarios.subtable(name);
    if (gives_name) settings.rows.add(name);
    for (const std::string& key : keys) {
      if (!table.has(key))
        table.refuse(key, "is missing.\n  Every scenario must set the same keys.");
      if (!is_identifier(key))
        table.refuse(key, "is not a usable name.\n  Use a letter, then letters, digits or _.");
      if (taken.contains(key))
        table.refuse(key, "is the name of another placeholder.\n  Rename one of them.");
      settings.rows.add(table.plain_value(key));
    }
    settings.rows.end_row();
  }
  for (size_t column = 0; column < settings.names.size(); ++column)
    settings.types.push_back(gives_name && column == 0 ? ColumnType::kText
                                                       : narrowest_type(settings.rows, column));
  return settings;
}

void give_each_run_a_row(const TomlTable& keys, uint32_t runs, Design& design) {
  auto& rows = design.given.rows;
  const uint32_t repeats = design.scenario_column.empty() ? design.scenarios.count() : 1;
  if (!design.file.empty() && rows.size() * repeats < runs) {
    keys.refuse("table", fmt::format("has only {} rows, but runs.count is {}{}.\n  Add rows to the "
                                     "end of {}, or ask for fewer runs.",
                                     rows.size(), runs,
                                     repeats > 1 ? fmt::format(", which is {} in each scenario",
                                                               runs / repeats)
                                                 : "",
                                     design.file.filename().string()));
  }
  if (repeats == 1) return;
  for (const TableRow row : std::exchange(rows, {})) {
    for (uint32_t copy = 0; copy < repeats; ++copy) rows.push_back(row);
  }
}

}  // namespace

// A column may differ between scenarios by design. But if it has just the baseline's values in
// another order, so have the rows. If it has most of them, an event may have been dropped and
// another added, and only a column of ids can show otherwise.
std::string why_unpaired(const Design& design, uint32_t scenario, uint32_t baseline) {
  const std::vector<std::string>& names = design.scenarios.names;
  std::vector<RunId> all(design.scenarios.assigned.size());
  std::iota(all.begin(), all.end(), 0);
  const std::vector<RunId> runs = design.scenarios.runs_of(scenario, all),
                           partners = design.scenarios.runs_of(baseline, all);
  const auto because = [](const std::string& fault) {
    return fmt::format(
        "pairs the scenarios' rows of design.table in their order, but {}.\n  Give each scenario "
        "the same events in the same order, with a column of their ids.",
        fault);
  };
  if (runs.size() != partners.size()) {
    return because(fmt::format("{} has {} and {} has {}", names[scenario], runs.size(),
                               names[baseline], partners.size()));
  }
  std::string doubt;
  bool has_ids = false;
  for (size_t column = 0; column < design.given.names.size(); ++column) {
    std::vector<std::string_view> own, theirs, shared;
    for (const RunId run : runs) own.emplace_back(design.given.rows[run][column]);
    for (const RunId run : partners) theirs.emplace_back(design.given.rows[run][column]);
    const size_t draw = std::ranges::mismatch(own, theirs).in1 - own.begin();
    std::ranges::sort(own), std::ranges::sort(theirs);
    if (draw == own.size()) {
      has_ids = has_ids || std::ranges::adjacent_find(own) == own.end();
      continue;
    }
    std::ranges::set_intersection(own, theirs, std::back_inserter(shared));
    if (2 * shared.size() <= own.size()) continue;
    doubt = because(fmt::format("runs {} and {} differ in {}", partners[draw], runs[draw],
                                design.given.names[column]));
    if (own == theirs) return doubt;
  }
  return has_ids ? "" : doubt;
}

void read_compare_with(TomlTable& table, const Study& study, FieldSpec& field) {
  const std::string key = "compare_with";
  if (!table.has(key)) return;
  const Scenarios& scenarios = study.design.scenarios;
  if (scenarios.count() == 1)
    table.refuse(key, "needs two scenarios or more.\n  Give each a [scenarios.NAME] table.");
  uint32_t baseline = 0;
  table.get_choice(key, baseline, scenarios.names);
  if (const char* why = why_no_change_of(field)) table.refuse(key, why);
  for (uint32_t scenario = 0; scenario < scenarios.count(); ++scenario) {
    if (const std::string why = why_unpaired(study.design, scenario, baseline); !why.empty())
      table.refuse(key, why);
  }
  field.compare_with = scenarios.names[baseline];
}

std::string why_uneven(const Scenarios& scenarios, uint64_t runs) {
  const uint32_t count = scenarios.count();
  if (!scenarios.assigned.empty() || runs % count == 0) return "";
  return fmt::format(
      "counts the runs of all {0} scenarios, so it must be a multiple of {0}. For {1} runs of "
      "each, give {2}.",
      count, runs, runs * count);
}

// Scenarios compare designs on the same draws; the gain was not measured. Off because they divide
// the runs among them. Give them in place of a study for each design. See journal/scenarios.md.
void read_scenarios(TomlTable& top, Study& study) {
  Design& design = study.design;
  TomlTable scenarios = top.subtable("scenarios");
  const TomlTable keys = top.subtable("design"), runs = top.subtable("runs");
  std::vector<std::string>& names = design.scenarios.names = scenarios.keys_as_written();
  if (names.size() > Scenarios::kMost)
    top.refuse("scenarios", fmt::format("may hold at most {} tables.", Scenarios::kMost));
  for (const std::string& name : names) {
    if (!is_usable(name))
      scenarios.refuse(name, fmt::format("is not a usable name.\n  {}", kUsableNames));
  }
  check_names(top, "scenarios", names);
  if (!design.scenario_column.empty()) {
    assign_from_column(keys, design);
    check_names(keys, "scenario", names);
  }
  if (!names.empty() && design.scenario_column != kScenarioParameter &&
      std::ranges::count(parameter_names(design), kScenarioParameter) > 0) {
    top.refuse("scenarios",
               "fill {scenario}, but a parameter or a column has that name.\n  Rename it. If that "
               "column gives each run's scenario, set design.scenario = \"scenario\".");
  }
  if (!names.empty()) design.settings = read_settings(scenarios, design);

  const auto check_even = [&](const char* key, uint64_t count) {
    if (const std::string why = why_uneven(design.scenarios, count); !why.empty())
      runs.refuse(key, why);
  };
  check_even("count", study.runs.count);
  for (const uint32_t count : study.runs.stop_at) check_even("stop_at", count);
  for (const uint64_t count : study.runs.extensions) check_even("extensions", count);
  give_each_run_a_row(keys, study.runs.count, design);
}

}  // namespace quorra::study
