// Placeholders such as {inflow}, in a solver's arguments, environment and input files.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace quorra::study {

using Placeholders = std::map<std::string, std::string, std::less<>>;

// A name in braces. The views are into the text in which it was found.
struct Braces {
  enum class Form : uint8_t {
    kPlain,      // {inflow}
    kFormatted,  // {inflow:8.2f}
    kJinja,      // {{ inflow }}
    kOther,      // { inflow }, {inflow*2} or {{ inflow | round }}, which are never filled
  };
  std::string_view whole, name, format;
  Form form = Form::kPlain;
};

// Whether it has Python's f"..." or .format().
bool has_format_strings(std::string_view text);

// In order. A shell's ${name} is none. In a text that has format strings, only the plain
// form is, since the others are then that program's own.
std::vector<Braces> braces_in(std::string_view text);

// With those others too.
std::vector<Braces> all_braces_in(std::string_view text);

// What takes the place of `braces`. Throws UserError if the value does not suit their format.
std::string formatted(const Braces& braces, const std::string& value);

// Replaces each placeholder that has a value. All other braces stay, so scripts and OpenFOAM
// dictionaries need no escapes. Throws as formatted() does.
std::string fill(std::string_view text, const Placeholders& values);

}  // namespace quorra::study
