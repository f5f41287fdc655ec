#include "study/config/merge.h"

#include <fmt/format.h>

#include <map>
#include <sstream>

#include "study/config/parse_toml.h"
#include "study/config/toml_table.h"
#include "study/sampling/table.h"

namespace quorra::study {
namespace {

constexpr char kTable[] = "{}";  // the value of a TOML table, whose own keys follow it
constexpr char kDesignRows[] = "the rows of design.table";
constexpr char kWeightRows[] = "the rows of weights.table";

// Names and values, in TOML. They stay in the order of the file, which gauges and scenarios go by.
using Keys = std::vector<std::pair<std::string, std::string>>;

std::string as_toml(const toml::node& node) {
  std::ostringstream text;
  text << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
  return text.str();
}

void add_keys(const toml::table& table, const std::string& prefix, Keys& keys) {
  for (const std::string& key : TomlTable(table, "").keys_as_written()) {
    const std::string name = prefix + (is_identifier(key) ? key : as_toml(toml::value(key)));
    const toml::table* inner = table[key].as_table();
    keys.emplace_back(name, inner ? kTable : as_toml(*table.get(key)));
    if (inner) add_keys(*inner, name + '.', keys);
  }
}

Keys keys_of(const Definition& file) {
  Keys keys;
  add_keys(parse_toml(file.study, "study.toml"), "", keys);
  const size_t of_design = keys.emplace_back(kDesignRows, file.table.of_design()).second.size();
  keys.emplace_back(kWeightRows, file.table.view().substr(of_design));
  return keys;
}

std::string file_with(const Keys& keys) {
  const std::map<std::string, std::string> sorted(keys.begin(), keys.end());
  std::string text;
  for (const auto& [name, value] : keys) {
    const auto inner = sorted.lower_bound(name + '.');
    if (value != kTable || inner == sorted.end() || !inner->first.starts_with(name + '.'))
      text += fmt::format("{} = {}\n", name, value);
  }
  return text;
}

// A key that is not set has an empty value.
uint64_t digest_of_value(std::string_view value) {
  return value.empty() ? 0 : checksum(bytes_of(value));
}

std::string conflict(std::string_view name, std::string_view mine, std::string_view theirs) {
  if (name == kDesignRows || name == kWeightRows) return fmt::format("Both have changed {}.", name);
  return fmt::format("{} is {:.200} in the study, and {:.200} in this file.", name,
                     theirs.empty() ? "unset" : theirs, mine.empty() ? "unset" : mine);
}

}  // namespace

std::vector<KeyDigest> key_digests(const Definition& file) {
  std::vector<KeyDigest> digests;
  for (const auto& [name, value] : keys_of(file)) digests.push_back({name, digest_of_value(value)});
  return digests;
}

Merged merge(const std::vector<KeyDigest>& before, const Definition& file,
             const Definition& present) {
  std::map<std::string_view, uint64_t> was;
  for (const auto& [name, digest] : before) was[name] = digest;
  const Keys mine = keys_of(file), theirs = keys_of(present);
  std::map<std::string_view, std::string_view> now(theirs.begin(), theirs.end());

  Keys keys = mine;
  for (auto next = keys.begin(); const auto& [name, value] : theirs) {
    const auto found = std::ranges::find(keys, name, &Keys::value_type::first);
    next = (found == keys.end() ? keys.emplace(next, name, "") : found) + 1;
  }
  Merged merged;
  for (auto& [name, value] : keys) {
    if (value == now[name]) continue;
    if (digest_of_value(value) == was[name]) {
      if (value != kTable && now[name] != kTable) merged.kept.push_back(name);
      value = now[name];
    } else if (digest_of_value(now[name]) != was[name]) {
      merged.conflicts.push_back(conflict(name, value, now[name]));
    }
  }
  for (const auto& [name, rows] : std::span(keys).last(kKeysOfTables)) merged.table += rows;
  keys.resize(keys.size() - kKeysOfTables);
  std::erase_if(keys, [](const auto& key) { return key.second.empty(); });
  const auto are_those_of = [&](const Keys& other) {
    return std::is_permutation(keys.begin(), keys.end(), other.begin(),
                               other.end() - kKeysOfTables);
  };
  merged.study = are_those_of(mine)     ? file.study
                 : are_those_of(theirs) ? present.study
                                        : file_with(keys);
  return merged;
}

bool has_key(const Study& study, std::string_view dotted_name) {
  return bool(toml::parse(study.text).at_path(dotted_name));
}

}  // namespace quorra::study
