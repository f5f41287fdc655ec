#pragma once

#include <toml++/toml.h>

#include <chrono>
#include <cmath>
#include <initializer_list>
#include <set>
#include <string>
#include <vector>

namespace quorra::study {

// One table of a study file. Each getter leaves `value` alone if the key is absent, and throws a
// UserError with the file, line and key if the value is wrong. Asking for a key makes it known.
class TomlTable {
 public:
  // `prefix` is the table's dotted name and a dot, or empty for the top of the file.
  TomlTable(const toml::table& table, std::string file, std::string prefix = {});

  bool has(const std::string& key);
  bool is_table(const std::string& key) const { return table_[key].is_table(); }
  bool is_list(const std::string& key) const { return table_[key].is_array(); }
  bool is_text(const std::string& key) const { return table_[key].is_string(); }
  bool is_nan(const std::string& key) { return has(key) && std::isnan(table_[key].value_or(0.0)); }
  std::vector<std::string> keys();  // sorted
  std::vector<std::string> keys_as_written();
  // A number, a text, true or false, as a solver would be given it. The key must be there.
  std::string plain_value(const std::string& key);
  // Likewise, for each item of a list.
  std::vector<std::string> plain_values(const std::string& key);
  // Empty if absent.
  TomlTable subtable(const std::string& key);

  void get(const std::string& key, bool& value);
  void get(const std::string& key, double& value);
  void get(const std::string& key, std::string& value);
  void get(const std::string& key, std::vector<double>& values);
  void get(const std::string& key, std::vector<uint64_t>& values);
  void get(const std::string& key, std::vector<std::string>& values);
  // A number of seconds, or text such as "90s", "5min" or "2h".
  void get(const std::string& key, std::chrono::nanoseconds& value);
  // A number of bytes, or text such as "512 MB" or "4 GiB".
  void get_size(const std::string& key, uint64_t& value);
  template <std::integral T>
  void get(const std::string& key, T& value, int64_t least, int64_t most) {
    if (has(key)) value = static_cast<T>(whole_number(key, least, most));
  }
  // The choices name the enumeration's values, in order.
  template <class Enum>
  void get_choice(const std::string& key, Enum& value, const std::vector<std::string>& choices) {
    if (has(key)) value = static_cast<Enum>(choice(key, choices));
  }

  // Call after the getters: refuses keys that none of them asked for, and then missing ones.
  void finish(std::initializer_list<std::string> required = {});
  // `complaint` follows the key's name, as in "must be positive."
  [[noreturn]] void refuse(const std::string& key, const std::string& complaint) const;

 private:
  std::string plain_text(const std::string& key, const toml::node& node) const;
  int64_t whole_number(const std::string& key, int64_t least, int64_t most) const;
  size_t choice(const std::string& key, const std::vector<std::string>& choices);
  template <class T>
  void get_list(const std::string& key, std::vector<T>& values, const std::string& of_what);
  [[noreturn]] void refuse_value(const std::string& key, const std::string& expected) const;

  const toml::table& table_;
  std::string file_;
  std::string prefix_;
  std::set<std::string> known_;
};

}  // namespace quorra::study
