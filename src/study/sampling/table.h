// The parameters of a study's runs, and their form as a CSV file.
#pragma once

#include <cctype>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "study/sampling/table_rows.h"

namespace quorra::study {

// The narrowest type that holds every value of a column as it is meant. So 0042 is text.
enum class ColumnType : uint8_t { kWhole, kReal, kText };
const char* name_of(ColumnType type);
ColumnType narrowest_type(const TableRows& rows, size_t column);

// Values are kept as the text that the solver is given, so a column may also name meshes or models.
struct ParameterTable {
  std::vector<std::string> names;
  TableRows rows;                 // rows[run][column]
  std::vector<ColumnType> types;  // of the first columns; those after them are drawn reals

  ColumnType type_of(size_t column) const {
    return column < types.size() ? types[column] : ColumnType::kReal;
  }
  // A column for every run, or nothing unless all of it is numbers. It is for putting the runs in
  // order, so a NaN is given as infinity.
  std::optional<std::vector<double>> numbers(size_t column) const;
  // A column as its type says. The texts last as long as the table.
  using Column = std::variant<std::vector<int64_t>, std::vector<double>, std::vector<const char*>>;
  Column typed(size_t column) const;
  // "inflow=812.5, roughness=0.014"; empty if there are no parameters.
  std::string describe(size_t run) const;
};

inline bool is_in_names(unsigned char letter) { return std::isalnum(letter) || letter == '_'; }
// Letters, digits and underscores, not starting with a digit.
bool is_identifier(std::string_view name);
std::optional<double> parse_number(std::string_view text);
// Only if the number is written in the one usual way.
std::optional<int64_t> parse_whole(std::string_view text);

struct CsvRow {
  size_t line = 0;
  std::vector<std::string> fields;
};

// The steps of parse_csv(). They throw as it does. Blank lines are not rows. Text must be UTF-8,
// since neither JSON nor NetCDF could give other bytes back as they are.
bool is_ascii_text(std::string_view text);
void check_encoding(std::string_view text, std::string_view source);
void for_each_row(std::string_view text, char separator, std::string_view source,
                  const std::function<void(const CsvRow&)>& take);
std::vector<CsvRow> split_rows(std::string_view text, char separator, std::string_view source);
void check_names(const std::vector<std::string>& names, std::string_view source);

// RFC 4180 in UTF-8, with the names in the first row. A first column called "run" must count from
// 0, and is dropped. Throws UserError, which names `source` and the row.
//
// Stored studies are read with this, and the ledger has a digest of the rows, so what it makes of a
// text must never change. A user's file goes through plain_csv() first.
//
// It remembers its last large table, so a process that reads its study again does not parse that.
ParameterTable parse_csv(std::string_view text, std::string_view source);

}  // namespace quorra::study
