#include "study/sampling/saved_table.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <regex>
#include <set>
#include <span>
#include <utility>

#include "platform/base/codec.h"
#include "platform/base/errors.h"
#include "platform/base/text.h"

namespace quorra::study {
namespace {

// What programs write for a value that they lack. A spreadsheet's errors begin with #.
const std::set<std::string_view> kGaps = {"",     "NA",   "N/A",  "n/a", "na", "<NA>",
                                          "NULL", "null", "None", "-",   "?",  "."};
constexpr size_t kLongestNumber = 64;

bool matches(const std::string& text, const std::regex& pattern) {
  return text.size() <= kLongestNumber && std::regex_match(text, pattern);
}

bool is_nan(std::string_view text) {
  static const std::regex kNan(R"([-+]?(nan(\(\w*\))?|1\.#([qs]nan|ind)\d*))", std::regex::icase);
  const size_t start = text.starts_with('-') || text.starts_with('+');
  const bool may_be = text.size() >= start + 3 &&
                      (std::tolower(uint8_t(text[start])) == 'n' || text[start + 2] == '#');
  return may_be && matches(std::string(text), kNan);
}

bool is_number(std::string_view text) { return !is_nan(text) && parse_number(text).has_value(); }

bool is_gap(const std::string& text) {
  return kGaps.contains(text) || is_nan(text) || text.starts_with('#');
}

bool has_decimal_comma(const std::string& text) {
  static const std::regex kNumber(R"([-+]?\d+,\d+([eE][-+]?\d+)?)");
  return text.find(',') != text.npos && matches(text, kNumber);
}

// As in 1,200 or 1.200, which may be a little above one.
bool may_have_thousands(const std::string& text, char mark) {
  static const std::regex kNumber(R"([-+]?[1-9]\d{0,2}[.,]\d{3})");
  return text.find(mark) != text.npos && matches(text, kNumber);
}

// A number as a cell shows it: with a mark between thousands, a percent sign, brackets, a currency,
// or a space or minus that is not ASCII.
bool is_dressed_number(const std::string& text) {
  static const std::regex kDigits(R"([-+]?[\d.,]*\d[\d.,]*-?)");
  static const std::regex kDate(R"(\d\d?\.\d\d?\.\d+)");
  // As in (1 0 0) or 1,2,3. A mark between thousands has three digits after it, or lakhs two.
  static const std::regex kList(R"(\(?[-+]?[\d.]+(( +[-+]?[\d.]+)+|(, ?[-+]?[\d.]+){2,})\)?)");
  static const std::regex kGrouped(R"(\(?[-+]?[1-9]\d{0,2}(,\d\d)*([ ,]\d{3})+(\.\d*)?\)?)");
  if (std::ranges::any_of(text, [](unsigned char c) { return c < 0x80 && std::isalpha(c); }))
    return false;
  if (matches(text, kList) && !matches(text, kGrouped)) return false;
  std::string bare = text;
  std::erase_if(bare, [](unsigned char c) {
    return c >= 0x80 || std::string_view(" '%$()").find(char(c)) != std::string_view::npos;
  });
  return matches(bare, kDigits) && !matches(bare, kDate);
}

bool is_word(const std::string& text) {
  return !is_number(text) && !is_gap(text) && !has_decimal_comma(text) && !is_dressed_number(text);
}

bool is_total(const CsvRow& row) {
  static const std::regex kLabel("(grand )?(totals?|sum):?", std::regex::icase);
  const std::string& label = row.fields[0];
  return label.find_first_of("0123456789") == label.npos && matches(label, kLabel);
}

// The first row tells, since names seldom have these in them, and then mostly in quotes.
char separator_of(std::string_view text) {
  const size_t start = text.find_first_not_of(",; \t\n");
  if (start == text.npos) return ',';
  const size_t begin = text.rfind('\n', start) + 1;
  std::string names;
  for (bool is_quoted = false;
       const char letter : text.substr(begin, text.find('\n', start) - begin)) {
    is_quoted ^= letter == '"';
    names += is_quoted ? '"' : letter;
  }
  const auto count = [&](char letter) { return std::ranges::count(names, letter); };
  if (const char commonest = std::ranges::max({',', ';', '|'}, {}, count); count(commonest) > 0)
    return commonest;
  return names.substr(0, names.find_last_not_of(" \t") + 1).find('\t') != names.npos ? '\t' : ',';
}

std::string quoted(const std::string& field) {
  const bool is_bare = !field.empty() && field.find_first_of(",\"\n") == field.npos &&
                       !std::isspace(uint8_t(field.front())) &&
                       !std::isspace(uint8_t(field.back()));
  if (is_bare) return field;
  std::string text = "\"";
  for (const char letter : field) text.append(letter == '"' ? 2 : 1, letter);
  return text + '"';
}

class Sheet {
 public:
  enum Use : uint8_t { kRuns, kNumbers, kLayer };

  Sheet(std::string text, std::string_view source, Use use = kRuns) : source_(source) {
    check_encoding(text, source);
    if (text.starts_with("sep=") && text.find('\n') == 5) text.erase(0, 5);  // a hint to Excel
    separator_ = separator_of(text);
    rows_ = split_rows(text, separator_, source);
    // One pair of quotes is how a table of one column says that a value is empty.
    std::erase_if(rows_, [](const CsvRow& row) {
      return row.fields.size() > 1 && std::ranges::all_of(row.fields, &std::string::empty);
    });
    if (rows_.empty()) return;
    if (names()[0].starts_with("# ")) names()[0].erase(0, 2);  // as NumPy writes them
    if (use == kNumbers && has_index()) names()[0] = kIndexColumn;
    if (use == kLayer) {
      for (const CsvRow& row : values()) check_quotes(row);
    }
    drop_unnamed_columns();
    if (use != kLayer) check_names(names(), fmt::format("line {} of {}", rows_[0].line, source));
    for (const CsvRow& row : values()) {
      if (row.fields.size() == names().size()) continue;
      refuse(
          row,
          fmt::format("has {} values, but line {} names {} columns", row.fields.size(),
                      rows_[0].line, names().size()),
          fmt::format("The names must be in the first row, with one row for each {} below it and "
                      "nothing else. Between commas, numbers need decimal points.",
                      use == kLayer ? "feature" : "run"));
    }
  }

  void doubt_points() { doubts_points_ = true; }
  const std::vector<CsvRow>& rows() const { return rows_; }

  // Returns the columns that hold numbers.
  std::vector<size_t> mend_numbers(const std::vector<std::string>& text_columns) {
    if (rows_.empty()) return {};
    std::vector<size_t> columns;
    for (size_t column = 0; column < names().size(); ++column) {
      if (std::ranges::count(text_columns, names()[column]) == 0 && holds_numbers(column))
        columns.push_back(column);
    }
    if (separator_ != ',') use_decimal_points(columns);
    return columns;
  }

  void check_numbers(const std::vector<std::string>& text_columns) {
    const std::vector<size_t> columns = mend_numbers(text_columns);
    if (columns.empty()) return;
    if (const CsvRow& last = values().back();
        is_total(last) && std::ranges::count(text_columns, names()[0]) == 0)
      refuse(last, "holds totals, but would be a run",
             "Delete it, or name its first column in design.text.");
    for (const CsvRow& row : values()) check_row(row, columns);
  }

  std::string text(bool keep_lines = false) const {
    std::string text;
    for (size_t line = 1; const CsvRow& row : rows_) {
      if (keep_lines) text.append(row.line - std::exchange(line, row.line + 1), '\n');
      for (const std::string& field : row.fields) text += quoted(field) + ',';
      text.back() = '\n';
    }
    return text;
  }

  bool is_how_it_reads(std::string_view bytes) const {
    if (separator_ != ',' || wide_encoding_of(bytes)) return false;
    size_t count = 0;
    bool is_same = true;
    for_each_row(bytes, ',', source_, [&](const CsvRow& row) {
      is_same = is_same && count < rows_.size() && rows_[count++].fields == row.fields;
    });
    return is_same && count == rows_.size();
  }

 private:
  std::vector<std::string>& names() { return rows_[0].fields; }
  std::span<CsvRow> values() { return std::span(rows_).subspan(1); }

  [[noreturn]] void refuse(const CsvRow& row, std::string_view fact,
                           std::string_view remedy) const {
    throw UserError(fmt::format("line {} of {} {}: {:.80}\n  {}", row.line, source_, fact,
                                fmt::to_string(fmt::join(row.fields, std::string(1, separator_))),
                                remedy));
  }

  // A stray quote that a later one closes takes in whole rows, and leaves the row as wide as it
  // was, with its unnamed columns.
  void check_quotes(const CsvRow& row) {
    for (const std::string& value : row.fields) {
      size_t lines = 0;
      for (size_t at = 0; (at = value.find('\n', at)) != value.npos;) lines += value[++at] != '\n';
      if (lines == 0 ||
          size_t(std::ranges::count(value, separator_)) != lines * (row.fields.size() - 1))
        continue;
      refuse(row, "opens a quote that takes in the rows below it",
             "Close it, or remove it. If the text is meant so, put it on one line.");
    }
  }

  // The rows' labels, which pandas and R put before all the other columns.
  bool has_index() { return names()[0].empty() || names()[0] == "Unnamed: 0"; }

  // Those that are empty, and the index.
  void drop_unnamed_columns() {
    size_t width = 0;
    for (const CsvRow& row : rows_) width = std::max(width, row.fields.size());
    const auto is_empty = [](const CsvRow& row, size_t column) {
      return column >= row.fields.size() || row.fields[column].empty();
    };
    for (size_t column = width; column-- > 0 && width > 1;) {
      const bool is_index = column == 0 && has_index();
      if (!is_index &&
          !std::ranges::all_of(rows_, [&](auto& row) { return is_empty(row, column); }))
        continue;
      --width;
      for (CsvRow& row : rows_) {
        if (column < row.fields.size()) row.fields.erase(row.fields.begin() + column);
      }
    }
  }

  // Whether at least half of what it has are meant as numbers.
  bool holds_numbers(size_t column) {
    size_t numbers = 0, words = 0;
    for (const CsvRow& row : values()) {
      const std::string& value = row.fields[column];
      if (is_number(value)) {
        ++numbers;
      } else if (!is_gap(value)) {
        ++(is_word(value) ? words : numbers);
      }
    }
    return numbers > 0 && numbers >= words;
  }

  void refuse_thousands(size_t column, char mark) {
    for (const CsvRow& row : values()) {
      if (!may_have_thousands(row.fields[column], mark)) continue;
      refuse(row, fmt::format("has {}, whose \"{}\" may mark thousands", row.fields[column], mark),
             "Save the numbers without marks between thousands, and with one kind of decimal mark. "
             "If this one is decimal, save the table with commas between its values, and decimal "
             "points.");
    }
  }

  // Between semicolons a comma is decimal, unless the other numbers say otherwise.
  void use_decimal_points(const std::vector<size_t>& columns) {
    const auto find = [&](const auto& is_it) {
      return std::ranges::find_if(values(), [&](const CsvRow& row) {
        return std::ranges::any_of(columns, [&](size_t at) { return is_it(row.fields[at]); });
      });
    };
    const auto shows = [&](char mark) {
      return values().end() != find([&](const std::string& value) {
               return (is_number(value) || has_decimal_comma(value)) &&
                      value.find(mark) != value.npos && !may_have_thousands(value, mark);
             });
    };
    const bool shows_comma = shows(','), shows_point = shows('.');
    if (separator_ != ';' && !shows_comma) return;
    const bool has_comma = find(has_decimal_comma) != values().end();
    for (const size_t column : columns) {
      // A sheet that gave 1,200 three decimals would have given 950 some too.
      const bool has_whole = std::ranges::any_of(values(), [&](const CsvRow& row) {
        const std::string& value = row.fields[column];
        return value.size() > 1 && is_number(value) && value.find('.') == value.npos;
      });
      if (shows_point || (has_whole && !shows_comma)) refuse_thousands(column, ',');
      if (has_comma || ((has_whole || doubts_points_) && !shows_point))
        refuse_thousands(column, '.');
    }
    for (CsvRow& row : values()) {
      for (const size_t column : columns) {
        std::string& value = row.fields[column];
        if (has_decimal_comma(value)) std::ranges::replace(value, ',', '.');
      }
    }
  }

  // A word among numbers may be meant, as "PMF" is among return periods. But not the names again,
  // nor a column's only word just below its name, nor a note at the foot.
  bool is_no_run(const CsvRow& row, size_t column) {
    const auto has_word = [column](const CsvRow& one) { return is_word(one.fields[column]); };
    if (&row == &values().front()) return std::ranges::count_if(values(), has_word) == 1;
    return row.fields == names() ||
           (row.fields.size() > 1 && &row == &values().back() &&
            std::ranges::count(row.fields, "") + 1 == std::ssize(row.fields));
  }

  void check_row(const CsvRow& row, const std::vector<size_t>& columns) {
    const auto remedy = [&](std::string_view first, size_t column) {
      return fmt::format("{} If the solver is to get it as it is, add \"{}\" to design.text.",
                         first, names()[column]);
    };
    if (std::ranges::all_of(columns, [&](size_t at) { return is_number(row.fields[at]); })) return;
    for (const size_t column : columns) {
      if (!is_word(row.fields[column]) || !is_no_run(row, column)) continue;
      refuse(row, "has no numbers where the other rows have, but would be a run",
             remedy("Delete it, if it holds units, names or a note.", column));
    }
    for (const size_t column : columns) {
      const std::string& value = row.fields[column];
      if (is_number(value) || is_word(value)) continue;
      refuse(row,
             fmt::format("has \"{}\" for {}, which a solver could misread", value, names()[column]),
             remedy("Write a plain number such as 1234.5, or delete the row if it holds units.",
                    column));
    }
  }

  std::string_view source_;
  char separator_ = ',';
  bool doubts_points_ = false;
  std::vector<CsvRow> rows_;
};

// Whether a Sheet would surely find nothing to mend or refuse, as in most large tables: it has
// names and commas, no quotes and no gaps, and each column is all numbers or all words. This keeps
// no row, and so saves a string for each value (journal/large-tables.md).
bool is_plainly_sound(std::string_view bytes) {
  if (bytes.find('"') != bytes.npos || !is_ascii_text(bytes)) return false;
  for (size_t at = 0; (at = bytes.find('\r', at)) != bytes.npos;) {
    if (!bytes.substr(++at).starts_with('\n')) return false;
  }
  std::vector<std::string> names;
  std::vector<char> are_numbers;
  bool is_sound = separator_of(bytes) == ',', ends_with_total = false;
  for_each_row(bytes, ',', "", [&](const CsvRow& row) {
    if (names.empty()) return void(names = row.fields);
    is_sound = is_sound && row.fields.size() == names.size();
    for (size_t column = 0; is_sound && column < names.size(); ++column) {
      const std::string& value = row.fields[column];
      if (are_numbers.size() == column) are_numbers.push_back(is_number(value));
      is_sound = are_numbers[column] ? is_number(value) : is_word(value);
    }
    ends_with_total = is_sound && !are_numbers[0] && is_total(row);
  });
  return is_sound && !ends_with_total && !are_numbers.empty() &&
         std::ranges::all_of(names, is_identifier) &&
         std::set(names.begin(), names.end()).size() == names.size();
}

}  // namespace

std::string plain_csv(std::string_view bytes, std::string_view source,
                      const std::vector<std::string>& text_columns) {
  static std::atomic<uint64_t> last_plain = 0;  // a start reads the same table several times
  const uint64_t digest = checksum(bytes_of(bytes), checksum(encode(text_columns)));
  if (digest == last_plain) return std::string(bytes);
  if (!is_plainly_sound(bytes)) {
    Sheet sheet(as_plain_text(bytes), source);
    sheet.check_numbers(text_columns);
    if (!sheet.is_how_it_reads(bytes)) return sheet.text();
  }
  last_plain = digest;
  return std::string(bytes);
}

std::string plain_csv_of_numbers(std::string_view bytes, std::string_view source) {
  Sheet sheet(as_plain_text(bytes), source, Sheet::kNumbers);
  sheet.mend_numbers({});
  return sheet.text(/*keep_lines=*/true);
}

std::vector<CsvRow> rows_of_layer(std::string_view bytes, std::string_view source,
                                  const std::vector<std::string>& numbers) {
  Sheet sheet(as_plain_text(bytes), source, Sheet::kLayer);
  if (sheet.rows().empty()) return {};
  std::vector<std::string> texts = sheet.rows()[0].fields;
  std::erase_if(texts, [&](const std::string& name) {
    return std::ranges::count(numbers, in_lower_case(name), in_lower_case) > 0;
  });
  sheet.doubt_points();
  sheet.mend_numbers(texts);
  return sheet.rows();
}

std::string label_of(std::string_view value) {
  const double number = parse_number(value).value_or(NAN);
  if (std::abs(number) < 0x1p53) return fmt::to_string(number + 0.0);  // which is never -0
  if (value.ends_with(".0") && std::isfinite(number)) value.remove_suffix(2);
  return std::string(value);
}

std::string in_lower_case(std::string text) {
  for (char& letter : text) letter = char(std::tolower(uint8_t(letter)));
  return text;
}

void check_points_are_decimal(std::string_view bytes, std::string_view source,
                              const std::vector<std::string>& text_columns) {
  std::string text = as_plain_text(bytes);
  if (!text.starts_with("sep=") && separator_of(text) == ',') return;
  Sheet sheet(std::move(text), source);
  sheet.doubt_points();
  sheet.mend_numbers(text_columns);
}

}  // namespace quorra::study
