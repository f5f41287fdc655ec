#include "study/config/toml_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <sstream>

#include "platform/base/errors.h"
#include "platform/base/text.h"

namespace quorra::study {
namespace {

using Units = std::map<std::string, double>;
const Units kSeconds = {{"ms", 1e-3}, {"s", 1}, {"min", 60}, {"h", 3600}, {"d", 86400}};
const Units kBytes = {{"B", 1},        {"kB", 1e3},    {"KB", 1e3},     {"MB", 1e6},
                      {"GB", 1e9},     {"TB", 1e12},   {"KiB", 0x1p10}, {"MiB", 0x1p20},
                      {"GiB", 0x1p30}, {"TiB", 0x1p40}};
constexpr double kMostSeconds = 1e9;
constexpr double kMostBytes = 1e18;

// A number, or a number and a unit; 0 if it is neither.
double quantity(const toml::node& node, const Units& units) {
  if (node.is_number()) return node.value_or(0.0);
  const std::string text = node.value_or(std::string());
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  while (*end == ' ') ++end;
  const auto unit = units.find(end);
  return unit == units.end() ? 0 : number * unit->second;
}

std::string advice(const std::string& word, const std::set<std::string>& known) {
  const auto nearest =
      std::ranges::min_element(known, {}, [&](const auto& k) { return edit_distance(word, k); });
  if (nearest != known.end() && edit_distance(word, *nearest) <= 1 + nearest->size() / 3) {
    return fmt::format("Did you mean \"{}\"?", *nearest);
  }
  return fmt::format("Use one of: {}.", fmt::join(known, ", "));
}

}  // namespace

TomlTable::TomlTable(const toml::table& table, std::string file, std::string prefix)
    : table_(table), file_(std::move(file)), prefix_(std::move(prefix)) {}

bool TomlTable::has(const std::string& key) {
  known_.insert(key);
  return table_.contains(key);
}

std::vector<std::string> TomlTable::keys() {
  std::vector<std::string> keys;
  for (const auto& [key, value] : table_) keys.emplace_back(key.str());
  return keys;
}

std::vector<std::string> TomlTable::keys_as_written() {
  std::vector<std::string> names = keys();
  std::ranges::sort(names, std::less(),
                    [&](const std::string& key) { return table_.get(key)->source().begin; });
  return names;
}

std::string TomlTable::plain_value(const std::string& key) {
  QUORRA_CHECK(has(key));
  return plain_text(key, table_.at(key));
}

std::vector<std::string> TomlTable::plain_values(const std::string& key) {
  std::vector<std::string> values;
  if (!has(key)) return values;
  if (!is_list(key)) refuse_value(key, "a list");
  for (const toml::node& item : *table_[key].as_array()) values.push_back(plain_text(key, item));
  return values;
}

std::string TomlTable::plain_text(const std::string& key, const toml::node& node) const {
  if (node.is_string()) return node.value_or(std::string());
  if (node.is_boolean()) return fmt::to_string(node.value_or(false));
  if (node.is_integer()) return fmt::to_string(node.value_or(int64_t{0}));
  const double number = node.value_or(std::nan(""));
  if (!std::isfinite(number)) refuse_value(key, "a finite number, text in quotes, true or false");
  return fmt::to_string(number);
}

TomlTable TomlTable::subtable(const std::string& key) {
  static const toml::table kEmpty;
  const toml::table* table = has(key) ? table_[key].as_table() : &kEmpty;
  if (!table) refuse_value(key, fmt::format("a table, written [{}{}]", prefix_, key));
  return {*table, file_, prefix_ + key + "."};
}

void TomlTable::get(const std::string& key, bool& value) {
  if (!has(key)) return;
  if (!table_[key].is_boolean()) refuse_value(key, "true or false");
  value = table_[key].value_or(false);
}

void TomlTable::get(const std::string& key, double& value) {
  if (!has(key)) return;
  value = table_[key].value_or(std::nan(""));
  if (!std::isfinite(value)) refuse_value(key, "a finite number");
}

void TomlTable::get(const std::string& key, std::string& value) {
  if (!has(key)) return;
  if (!table_[key].is_string()) refuse_value(key, "text in quotes");
  value = table_[key].value_or(std::string());
}

template <class T>
void TomlTable::get_list(const std::string& key, std::vector<T>& values,
                         const std::string& of_what) {
  if (!has(key)) return;
  const toml::array* list = table_[key].as_array();
  if (!list) refuse_value(key, "a list of " + of_what);
  values.clear();
  for (const toml::node& item : *list) {
    const std::optional<T> value = item.value<T>();
    if (!value || item.is_boolean()) refuse_value(key, "a list of " + of_what);
    values.push_back(*value);
  }
}

void TomlTable::get(const std::string& key, std::vector<double>& values) {
  get_list(key, values, "numbers");
}

void TomlTable::get(const std::string& key, std::vector<uint64_t>& values) {
  get_list(key, values, "whole numbers, none negative");
}

void TomlTable::get(const std::string& key, std::vector<std::string>& values) {
  get_list(key, values, "texts in quotes");
}

void TomlTable::get(const std::string& key, std::chrono::nanoseconds& value) {
  if (!has(key)) return;
  const double seconds = quantity(*table_.get(key), kSeconds);
  if (!(seconds > 0 && seconds < kMostSeconds)) {
    refuse_value(key, "a positive time, such as 30 (seconds), \"5min\" or \"2h\"");
  }
  value = std::chrono::nanoseconds(std::llround(seconds * 1e9));
}

void TomlTable::get_size(const std::string& key, uint64_t& value) {
  if (!has(key)) return;
  const double bytes = quantity(*table_.get(key), kBytes);
  if (!(bytes >= 1 && bytes < kMostBytes)) {
    refuse_value(key, "a positive size, such as \"512 MB\" or \"4 GiB\"");
  }
  value = static_cast<uint64_t>(bytes);
}

int64_t TomlTable::whole_number(const std::string& key, int64_t least, int64_t most) const {
  const std::optional<int64_t> value = table_[key].value<int64_t>();
  if (!value || table_[key].is_boolean() || *value < least || *value > most) {
    refuse_value(key, fmt::format("a whole number from {} to {}", least, most));
  }
  return *value;
}

size_t TomlTable::choice(const std::string& key, const std::vector<std::string>& choices) {
  std::string word;
  get(key, word);
  const auto found = std::ranges::find(choices, word);
  if (found == choices.end()) {
    refuse(key, fmt::format("cannot be \"{}\".\n  {}", word,
                            advice(word, {choices.begin(), choices.end()})));
  }
  return found - choices.begin();
}

void TomlTable::finish(std::initializer_list<std::string> required) {
  for (const std::string& key : keys()) {
    if (!known_.contains(key)) refuse(key, "is not a known key.\n  " + advice(key, known_));
  }
  for (const std::string& key : required) {
    if (!has(key))
      refuse(key, "is missing.\n  Every study needs it: see docs/reference/study-file.md.");
  }
}

void TomlTable::refuse(const std::string& key, const std::string& complaint) const {
  const toml::node* node = table_.get(key);
  const std::string line = node ? fmt::format(":{}", node->source().begin.line) : "";
  throw UserError(fmt::format("{}{}: {}{} {}", file_, line, prefix_, key, complaint));
}

void TomlTable::refuse_value(const std::string& key, const std::string& expected) const {
  std::ostringstream written;
  written << table_[key];
  refuse(key, fmt::format("is {:.60}, but must be {}.", written.str(), expected));
}

}  // namespace quorra::study
