#pragma once

#include <toml++/toml.h>

namespace quorra::study {

// For a user's text. Throws UserError, which names `file` and the line.
toml::table parse_toml(std::string_view text, const std::string& file);

}  // namespace quorra::study
