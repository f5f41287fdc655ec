#include "cli/report/table.h"

#include <fmt/format.h>

#include <cmath>

namespace quorra::cli {

std::string aligned(const Table& table, const std::string& indent) {
  std::vector<size_t> widths;
  for (const auto& row : table) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : table) {
    std::string line = indent;
    for (size_t i = 0; i < row.size(); ++i) line += fmt::format("{:<{}}", row[i], widths[i] + 2);
    text += line.substr(0, line.find_last_not_of(' ') + 1) + "\n";
  }
  return text;
}

std::string shown(const nlohmann::json& value) {
  if (value.is_null()) return "-";
  if (value.is_number_float()) return fmt::format("{:.6g}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

std::string percent(const nlohmann::json& share) {
  return share.is_number() ? fmt::format("{:.2f}%", 100 * share.get<double>()) : "-";
}

std::string percent_bound(const nlohmann::json& share) {
  if (!share.is_number()) return "-";
  // The margin is that of the bound's own rounding to float32.
  return percent(std::ceil(1e4 * share.get<double>() * (1 - 2e-6)) / 1e4);
}

std::string paragraph(const std::string& text) {
  constexpr size_t kWidth = 100;
  std::string lines = text;
  for (size_t start = 0; lines.size() - start > kWidth;) {
    size_t space = lines.rfind(' ', start + kWidth);
    if (space == std::string::npos || space < start) space = lines.find(' ', start);
    if (space == std::string::npos) break;
    lines[space] = '\n';
    start = space + 1;
  }
  return lines.empty() ? "" : lines + "\n\n";
}

std::string first_line(const std::string& text) { return text.substr(0, text.find('\n')); }

}  // namespace quorra::cli
