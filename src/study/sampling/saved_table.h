// A table of parameters as spreadsheets, pandas and R save it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "study/sampling/table.h"

namespace quorra::study {

// The same table as parse_csv() reads it: `bytes` themselves, if they need nothing. It takes
// UTF-16, semicolons or tabs, and decimal commas, and leaves out empty rows and columns, and an
// unnamed index. Throws UserError, which names `source` and the line, for what a solver would take
// for a number that it is not, such as a row of units or a gap. Columns that are named in
// `text_columns` are left as they are written.
std::string plain_csv(std::string_view bytes, std::string_view source,
                      const std::vector<std::string>& text_columns = {});
// The same for a table that no solver is given, so the caller checks the values that it uses. Each
// row stays on its line, and an unnamed index becomes the column kIndexColumn.
constexpr char kIndexColumn[] = "unnamed_index";
std::string plain_csv_of_numbers(std::string_view bytes, std::string_view source);

// The rows of a table of places, whose columns may have any names. The first row has those, and all
// are as wide. Decimal commas become points in the `numbers` columns, whatever their names' case.
std::vector<CsvRow> rows_of_layer(std::string_view bytes, std::string_view source,
                                  const std::vector<std::string>& numbers);

// The same for a number however it is written, as 1991, 01991 and 1991.0 are. Other text is as it
// is.
std::string label_of(std::string_view value);
std::string in_lower_case(std::string text);

// Throws UserError for 1.950 between semicolons, unless another number shows points to be decimal.
void check_points_are_decimal(std::string_view bytes, std::string_view source,
                              const std::vector<std::string>& text_columns);

}  // namespace quorra::study
