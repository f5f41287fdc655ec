// Hands a command over to bindings/python/quorra/feed. Everything here throws UserError.
#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::cli {

// JSON holds only UTF-8, and a path may be any bytes. So each byte goes as a letter of Latin-1.
nlohmann::json bytewise(const nlohmann::json& value);

// A descriptor from which Python can read what may be too long for an argument.
int file_to_inherit(std::string_view contents);

// `command` is from study::feed_command().
[[noreturn]] void become_python(std::vector<std::string> command, std::string argument);

}  // namespace quorra::cli
