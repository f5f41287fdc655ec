// Placeholders such as {inflow}, in a solver's arguments, environment and input files.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::study {

using Placeholders = std::map<std::string, std::string, std::less<>>;

// Replaces each {name} that has a value. All other braces stay, as does a shell's ${name}, so
// scripts and OpenFOAM dictionaries need no escapes.
std::string fill(std::string_view text, const Placeholders& values);

// The names that fill() would look for in `text`.
std::vector<std::string> placeholders_in(std::string_view text);

}  // namespace quorra::study
