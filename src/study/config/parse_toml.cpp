#include "study/config/parse_toml.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/base/errors.h"

namespace quorra::study {
namespace {

// The parser limits how deeply values are nested, but overflows its stack on a deep key.
void check_depth_of_keys(std::string_view text, const std::string& file) {
  constexpr size_t kMostDots = 32;
  std::string_view closer;  // of the string or the comment that it is in
  for (size_t at = 0, dots = 0; at < text.size(); ++at) {
    const char letter = text[at];
    if (!closer.empty()) {
      if (letter == '\\' && closer[0] == '"') {
        ++at;
      } else if (text.substr(at).starts_with(closer)) {
        at += closer.size() - 1;
        while (closer.size() == 3 && text.substr(at + 1).starts_with(closer[0])) ++at;
        dots *= closer != "\n", closer = "";
      }
    } else if (letter == '#') {
      closer = "\n";
    } else if (letter == '"' || letter == '\'') {
      closer = text.substr(at, text.substr(at).starts_with(std::string(3, letter)) ? 3 : 1);
      at += closer.size() - 1;
    } else if (letter == '=' || letter == ',' || letter == '\n') {
      dots = 0;
    } else if (letter == '.' && ++dots > kMostDots) {
      throw UserError(fmt::format("{}:{}: this is not valid TOML.\n  It has over {} dots in a key.",
                                  file, 1 + std::ranges::count(text.substr(0, at), '\n'),
                                  kMostDots));
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& file) try {
  check_depth_of_keys(text, file);
  return toml::parse(text, file);
} catch (const toml::parse_error& error) {
  throw UserError(fmt::format("{}:{}: this is not valid TOML.\n  {}", file,
                              error.source().begin.line, error.description()));
}

}  // namespace quorra::study
