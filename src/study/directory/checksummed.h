// The contents of a file whose damage must be noticed: some encoded values, and their checksum.
#pragma once

#include "platform/base/codec.h"

namespace quorra::study {

std::string checksummed(const auto&... members) {
  Bytes bytes;
  bytes.reserve(64);  // GCC 12 otherwise warns of an impossible overflow
  (Encoder(bytes).put(members), ...);
  Encoder(bytes).put(checksum(bytes));
  return std::string(text_of(bytes));
}

inline std::optional<Decoder> if_sound(const std::optional<std::string>& contents) {
  if (!contents || contents->size() <= sizeof(uint64_t)) return std::nullopt;
  const ByteView bytes = bytes_of(*contents);
  const ByteView body = bytes.first(bytes.size() - sizeof(uint64_t));
  if (checksum(body) != decode<uint64_t>(bytes.last(sizeof(uint64_t)))) return std::nullopt;
  return Decoder(body);
}

}  // namespace quorra::study
