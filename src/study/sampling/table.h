// The parameters of a study's runs, and their form as a CSV file.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::study {

// Values are kept as the text that the solver is given, so a column may also name meshes or models.
struct ParameterTable {
  std::vector<std::string> names;
  std::vector<std::vector<std::string>> rows;  // rows[run][column]

  // A column for every run, or nothing unless all of it is numbers.
  std::optional<std::vector<double>> numbers(size_t column) const;
  // "inflow=812.5, roughness=0.014"; empty if there are no parameters.
  std::string describe(size_t run) const;
};

// Letters, digits and underscores, not starting with a digit.
bool is_identifier(std::string_view name);
std::optional<double> parse_number(std::string_view text);

// RFC 4180, with the names in the first row. A first column called "run" must count from 0, and is
// dropped. Throws UserError, which names `source` and the row.
ParameterTable parse_csv(std::string_view text, std::string_view source);

}  // namespace quorra::study
