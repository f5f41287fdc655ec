// Binary answers: a 32-bit length, that many bytes of JSON, and then arrays
// (docs/reference/http-api.md).
#pragma once

#include <nlohmann/json.hpp>

#include "platform/base/codec.h"

namespace quorra::inline platform::http {

constexpr char kFramedType[] = "application/octet-stream";

// What goes before the arrays: a multiple of 8 bytes.
inline Bytes frame_text(std::string text) {
  text.append(7 - (sizeof(uint32_t) + text.size() + 7) % 8, ' ');
  return encode(text);
}
inline Bytes frame_header(const nlohmann::json& header) { return frame_text(header.dump()); }

struct Framed {
  nlohmann::json header;
  ByteView arrays;
};

// Throws CorruptData, or a JSON exception.
inline Framed unframe(ByteView body) {
  Decoder decoder(body);
  const auto text = decoder.next<std::string>();
  return {nlohmann::json::parse(text), decoder.rest()};
}

}  // namespace quorra::inline platform::http
