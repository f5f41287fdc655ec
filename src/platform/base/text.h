// Text as people type it, and as their programs save it.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace quorra::inline platform {

// How many letters must be added, removed or replaced to turn one word into the other.
size_t edit_distance(std::string_view one, std::string_view other);

// The name of the encoding, such as "UTF-16LE", if these bytes begin with the mark of UTF-16.
// Windows saves "Unicode" text so. Otherwise null.
const char* wide_encoding_of(std::string_view bytes);

// Nothing if the text is not in the encoding `from`. A byte order mark is kept.
std::optional<std::string> recoded(std::string_view text, const char* from, const char* to);

// In UTF-8 if it was in UTF-16, without a byte order mark, and with \n at the ends of its lines.
std::string as_plain_text(std::string_view bytes);

}  // namespace quorra::inline platform
