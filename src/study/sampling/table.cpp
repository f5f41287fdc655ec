#include "study/sampling/table.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstring>
#include <mutex>
#include <set>
#include <span>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"
#include "platform/base/utf8.h"

namespace quorra::study {
namespace {

using Row = std::vector<std::string>;

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";  // spreadsheets write one

constexpr size_t kSmallestRemembered = 1 << 20;

// Moves one field from the front of `text`, leaving the separator or newline that ends it.
void take_field(std::string_view& text, char separator, std::string_view source,
                std::string& field) {
  const auto is_blank = [separator](char letter) {
    return letter == ' ' || letter == '\r' || (letter == '\t' && separator != '\t');
  };
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  field.clear();
  for (bool first = true; text.starts_with('"'); first = false) {
    const size_t close = text.find('"', 1);
    if (close == text.npos) {
      throw UserError(fmt::format("{} has a quote that is never closed, at: {:.40}", source, text));
    }
    if (!first) field += '"';
    field += text.substr(1, close - 1);
    text.remove_prefix(close + 1);
  }
  size_t end = 0;
  while (end < text.size() && text[end] != separator && text[end] != '\n') ++end;
  std::string_view bare = text.substr(0, end);
  text.remove_prefix(end);
  while (!bare.empty() && is_blank(bare.back())) bare.remove_suffix(1);
  field += bare;
}

// As 0.25 or -12.5, which most of a large table's values are. This takes less time than to parse
// it.
bool is_short_decimal(std::string_view text) {
  constexpr size_t kLongest = 32;  // so it is within a double's range
  text.remove_prefix(text.starts_with('-'));
  size_t point = 0, others = 0;
  for (size_t at = 0; at < text.size(); ++at) {
    if (text[at] >= '0' && text[at] <= '9') continue;
    point = at;
    ++others;
  }
  return others == 1 && text[point] == '.' && point > 0 && (point == 1 || text[0] != '0') &&
         text.size() <= kLongest;
}

// Whether a double keeps all that the text says. It drops leading zeros, and a seed's last digits.
bool is_real(std::string_view text) {
  if (is_short_decimal(text)) return true;
  const std::optional<double> number = parse_number(text);
  if (!number || text.ends_with(')')) return false;  // as in nan(1)
  text.remove_prefix(text.starts_with('+'));
  const std::string_view digits = text.substr(text.starts_with('-'));
  if (digits.size() > 1 && digits[0] == '0' && std::isdigit(digits[1])) return false;
  return std::ranges::any_of(digits, [](char letter) { return letter < '0' || letter > '9'; }) ||
         fmt::format("{:.0f}", *number) == text;
}

ParameterTable parse_afresh(std::string_view text, std::string_view source) {
  check_encoding(text, source);
  ParameterTable table;
  table.rows.reserve(text.size() + 1, text.size() / 2);  // which takes no memory until it is used
  // They are kept for the end, so that a fault of the whole file is named before one of a row.
  std::string wrong_width, wrong_run;
  for_each_row(text, ',', source, [&](const CsvRow& row) {
    const Row& fields = row.fields;
    if (table.names.empty()) return void(table.names = fields);
    if (!wrong_width.empty()) return;
    const size_t run = table.rows.size();
    if (fields.size() != table.names.size()) {
      wrong_width = fmt::format("{} has {} columns, but its row for run {} has {}: {}", source,
                                table.names.size(), run, fields.size(), fmt::join(fields, ","));
      return;
    }
    const bool has_run = table.names.front() == "run";
    if (has_run && wrong_run.empty() && fields.front() != std::to_string(run)) {
      wrong_run = fmt::format(
          "{} has run \"{}\" where run {} belongs. Runs are its rows, counted from 0: put them in "
          "order, or remove the column.",
          source, fields.front(), run);
    }
    table.rows.push_back(std::span(fields).subspan(has_run));
  });
  if (table.names.empty()) {
    throw UserError(
        fmt::format("{} is empty. It needs a row of names, then a row for each run.", source));
  }
  check_names(table.names, source);
  if (!wrong_width.empty()) throw UserError(wrong_width);
  if (!wrong_run.empty()) throw UserError(wrong_run);
  if (table.names.front() == "run") table.names.erase(table.names.begin());
  for (size_t column = 0; column < table.names.size(); ++column)
    table.types.push_back(narrowest_type(table.rows, column));
  return table;
}

}  // namespace

ColumnType narrowest_type(const TableRows& rows, size_t column) {
  if (std::ranges::all_of(rows, [&](TableRow row) { return parse_whole(row[column]).has_value(); }))
    return ColumnType::kWhole;
  const bool real = std::ranges::all_of(rows, [&](TableRow row) { return is_real(row[column]); });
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
  for (const TableRow row : rows) {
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
    for (const TableRow row : rows) values.push_back(convert(row[column].data()));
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
    pairs.push_back(fmt::format("{}={}", names[column], rows.at(run)[column]));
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

void for_each_row(std::string_view text, char separator, std::string_view source,
                  const std::function<void(const CsvRow&)>& take) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  for (CsvRow row = {1}; !text.empty();) {
    const std::string_view before = text;
    const size_t start = text.front() > ' ' ? 0 : text.find_first_not_of(" \t\r");
    const bool is_blank = start == text.npos || text[start] == '\n';
    size_t width = 0;
    for (bool has_more = true; has_more; ++width) {
      if (width == row.fields.size()) row.fields.emplace_back();
      take_field(text, separator, source, row.fields[width]);
      has_more = text.starts_with(separator);
      if (!text.empty()) text.remove_prefix(1);
    }
    row.fields.resize(width);
    if (!is_blank) take(row);
    const std::string_view taken = before.substr(0, before.size() - text.size());
    for (size_t at = 0; (at = taken.find('\n', at)) != taken.npos; ++at) ++row.line;
  }
}

std::vector<CsvRow> split_rows(std::string_view text, char separator, std::string_view source) {
  std::vector<CsvRow> rows;
  rows.reserve(std::ranges::count(text, '\n') + 1);
  for_each_row(text, separator, source, [&](const CsvRow& row) { rows.push_back(row); });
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

bool is_ascii_text(std::string_view text) {
  uint64_t bits = 0;
  for (size_t at = 0; at < text.size(); at += sizeof bits) {
    uint64_t some = 0;
    at + sizeof some <= text.size() ? std::memcpy(&some, &text[at], sizeof some)
                                    : std::memcpy(&some, &text[at], text.size() - at);
    bits |= some;
  }
  return (bits & 0x8080808080808080) == 0 && text.find('\0') == text.npos;
}

void check_encoding(std::string_view text, std::string_view source) {
  if (is_ascii_text(text)) return;
  const size_t bad = std::min(utf8_prefix(text), text.find('\0'));
  if (bad == text.size()) return;
  throw UserError(fmt::format(
      "line {} of {} is not UTF-8, so its values could not be shown as they are.\n  Save the file "
      "as UTF-8, which a spreadsheet may call \"CSV UTF-8\".",
      1 + std::ranges::count(text.substr(0, bad), '\n'), source));
}

ParameterTable parse_csv(std::string_view text, std::string_view source) {
  if (text.size() < kSmallestRemembered) return parse_afresh(text, source);
  static std::mutex mutex;
  static std::pair<uint64_t, ParameterTable> last;
  const uint64_t digest = checksum(bytes_of(text));
  if (const std::scoped_lock lock(mutex); last.first == digest) return last.second;
  ParameterTable table = parse_afresh(text, source);
  const std::scoped_lock lock(mutex);
  last = {digest, table};
  return table;
}

}  // namespace quorra::study
