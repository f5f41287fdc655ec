#include "study/sampling/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <set>
#include <span>

#include "platform/base/errors.h"
#include "platform/base/utf8.h"

namespace quorra::study {
namespace {

using Row = std::vector<std::string>;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";  // spreadsheets write one

// Removes one field from the front of `text`, leaving the separator or newline that ends it.
std::string take_field(std::string_view& text, char separator, std::string_view source) {
  const std::string_view blanks = separator == '\t' ? " \r" : " \t\r";
  const auto skip = [&text](size_t count) { text.remove_prefix(std::min(count, text.size())); };
  skip(text.find_first_not_of(blanks));
  std::string field;
  for (bool first = true; text.starts_with('"'); first = false) {
    const size_t close = text.find('"', 1);
    if (close == text.npos) {
      throw UserError(fmt::format("{} has a quote that is never closed, at: {:.40}", source, text));
    }
    if (!first) field += '"';
    field += text.substr(1, close - 1);
    skip(close + 1);
  }
  const std::string_view bare = text.substr(0, text.find_first_of(std::string{separator, '\n'}));
  skip(bare.size());
  return field.append(bare.substr(0, bare.find_last_not_of(blanks) + 1));
}

void drop_run_column(ParameterTable& table, std::string_view source) {
  table.names.erase(table.names.begin());
  for (size_t run = 0; run < table.rows.size(); ++run) {
    Row& row = table.rows[run];
    if (row.front() != std::to_string(run)) {
      throw UserError(
          fmt::format("{} has run \"{}\" where run {} belongs. Runs are its rows, counted from 0: "
                      "put them in order, or remove the column.",
                      source, row.front(), run));
    }
    row.erase(row.begin());
  }
}

// Whether a double keeps all that the text says. It drops leading zeros, and a seed's last digits.
bool is_real(std::string_view text) {
  const std::optional<double> number = parse_number(text);
  if (!number || text.ends_with(')')) return false;  // as in nan(1)
  text.remove_prefix(text.starts_with('+'));
  const std::string_view digits = text.substr(text.starts_with('-'));
  if (digits.size() > 1 && digits[0] == '0' && std::isdigit(digits[1])) return false;
  return digits.find_first_not_of("0123456789") != digits.npos ||
         fmt::format("{:.0f}", *number) == text;
}

}  // namespace

ColumnType narrowest_type(const std::vector<Row>& rows, size_t column) {
  if (std::ranges::all_of(rows,
                          [&](const Row& row) { return parse_whole(row[column]).has_value(); }))
    return ColumnType::kWhole;
  const bool real = std::ranges::all_of(rows, [&](const Row& row) { return is_real(row[column]); });
  return real ? ColumnType::kReal : ColumnType::kText;
}

const char* name_of(ColumnType type) {
  switch (type) {
    case ColumnType::kWhole:
      return "whole";
    case ColumnType::kReal:
      return "real";
    case ColumnType::kText:
      break;
  }
  return "text";
}

std::optional<std::vector<double>> ParameterTable::numbers(size_t column) const {
  std::vector<double> values;
  for (const Row& row : rows) {
    const std::optional<double> value = parse_number(row[column]);
    if (!value) return std::nullopt;
    values.push_back(std::isnan(*value) ? INFINITY : *value);
  }
  return values;
}

ParameterTable::Column ParameterTable::typed(size_t column) const {
  const auto each = [&](auto convert) {
    std::vector<decltype(convert(""))> values;
    values.reserve(rows.size());
    for (const Row& row : rows) values.push_back(convert(row[column].c_str()));
    return values;
  };
  switch (type_of(column)) {
    case ColumnType::kWhole:
      return each([](const char* text) { return parse_whole(text).value(); });
    case ColumnType::kReal:
      return each([](const char* text) { return parse_number(text).value(); });
    case ColumnType::kText:
      break;
  }
  return each([](const char* text) { return text; });
}

std::string ParameterTable::describe(size_t run) const {
  Row pairs;
  for (size_t column = 0; column < names.size(); ++column) {
    pairs.push_back(names[column] + '=' + rows.at(run)[column]);
  }
  return fmt::to_string(fmt::join(pairs, ", "));
}

bool is_identifier(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, is_in_names) && !std::isdigit(name.front());
}

std::optional<double> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  double value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

std::optional<int64_t> parse_whole(std::string_view text) {
  int64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return std::to_string(value) == text ? std::optional(value) : std::nullopt;
}

std::vector<CsvRow> split_rows(std::string_view text, char separator, std::string_view source) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<CsvRow> rows;
  for (size_t line = 1; !text.empty();) {
    const char* const begin = text.data();
    const bool is_blank = text.substr(0, text.find('\n')).find_first_not_of(" \t\r") == text.npos;
    CsvRow row = {line, {take_field(text, separator, source)}};
    while (text.starts_with(separator)) {
      text.remove_prefix(1);
      row.fields.push_back(take_field(text, separator, source));
    }
    if (!text.empty()) text.remove_prefix(1);
    line += std::count(begin, text.data(), '\n');
    if (!is_blank) rows.push_back(std::move(row));
  }
  return rows;
}

void check_names(const Row& names, std::string_view source) {
  std::set<std::string_view> seen;
  for (const std::string& name : names) {
    if (is_identifier(name) && seen.insert(name).second) continue;
    throw UserError(fmt::format(
        "{} has a column called \"{}\". Its first row must give each column a name of "
        "its own, of letters, digits and underscores, with no units, and no title above.",
        source, name));
  }
}

void check_encoding(std::string_view text, std::string_view source) {
  const size_t bad = std::min(utf8_prefix(text), text.find('\0'));
  if (bad == text.size()) return;
  throw UserError(fmt::format(
      "line {} of {} is not UTF-8, so its values could not be shown as they are.\n  Save the file "
      "as UTF-8, which a spreadsheet may call \"CSV UTF-8\".",
      1 + std::ranges::count(text.substr(0, bad), '\n'), source));
}

ParameterTable parse_csv(std::string_view text, std::string_view source) {
  check_encoding(text, source);
  std::vector<CsvRow> rows = split_rows(text, ',', source);
  if (rows.empty()) {
    throw UserError(
        fmt::format("{} is empty. It needs a row of names, then a row for each run.", source));
  }
  check_names(rows.front().fields, source);
  ParameterTable table = {rows.front().fields};
  for (CsvRow& row : std::span(rows).subspan(1)) table.rows.push_back(std::move(row.fields));
  for (size_t run = 0; run < table.rows.size(); ++run) {
    if (table.rows[run].size() == table.names.size()) continue;
    throw UserError(fmt::format("{} has {} columns, but its row for run {} has {}: {}", source,
                                table.names.size(), run, table.rows[run].size(),
                                fmt::join(table.rows[run], ",")));
  }
  if (table.names.front() == "run") drop_run_column(table, source);
  for (size_t column = 0; column < table.names.size(); ++column)
    table.types.push_back(narrowest_type(table.rows, column));
  return table;
}

}  // namespace quorra::study
