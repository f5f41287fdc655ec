#pragma once

#include <bit>
#include <cstdint>
#include <string_view>

namespace quorra::inline platform {

// How many of the first bytes are well-formed UTF-8.
inline size_t utf8_prefix(std::string_view text) {
  constexpr uint32_t kLeastOfLength[] = {0, 0, 0x80, 0x800, 0x10000};
  size_t at = 0;
  while (at < text.size()) {
    const auto first = static_cast<uint8_t>(text[at]);
    const size_t length = std::countl_one(first);
    if (length == 1 || length > 4 || at + length > text.size()) break;
    uint32_t code = first & (0x7F >> length);
    for (size_t next = 1; next < length; ++next) {
      const auto byte = static_cast<uint8_t>(text[at + next]);
      if (std::countl_one(byte) != 1) return at;
      code = code << 6 | (byte & 0x3F);
    }
    const bool surrogate = code >= 0xD800 && code < 0xE000;
    if (code < kLeastOfLength[length] || code > 0x10FFFF || surrogate) break;
    at += length == 0 ? 1 : length;
  }
  return at;
}

}  // namespace quorra::inline platform
