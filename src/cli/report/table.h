#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace quorra::cli {

using Table = std::vector<std::vector<std::string>>;

// Each row on a line that begins with `indent`.
std::string aligned(const Table& table, const std::string& indent = {});
// A string without its quotes, null as a dash, and a fraction to six digits.
std::string shown(const nlohmann::json& value);
// Of a fraction; a dash for null.
std::string percent(const nlohmann::json& share);
// Likewise, but rounded upwards.
std::string percent_bound(const nlohmann::json& share);
// Broken into lines that fit a terminal, and followed by an empty one. Empty text stays empty.
std::string paragraph(const std::string& text);
std::string first_line(const std::string& text);

}  // namespace quorra::cli
