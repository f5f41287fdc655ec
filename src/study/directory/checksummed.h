// The contents of a file whose damage must be noticed: some encoded values, and their checksum.
#pragma once

#include "platform/base/codec.h"

namespace quorra::study {

// If they take no more than `room` bytes, they are copied only once.
Bytes checksummed_within(size_t room, const auto&... members) {
  Bytes bytes;
  bytes.reserve(room);
  (Encoder(bytes).put(members), ...);
  Encoder(bytes).put(checksum(bytes));
  return bytes;
}

std::string checksummed(const auto&... members) {
  constexpr size_t kRoom = 64;  // with none, GCC 12 warns of an impossible overflow
  return std::string(text_of(checksummed_within(kRoom, members...)));
}

inline std::optional<Decoder> if_sound(const std::optional<std::string>& contents) {
  if (!contents || contents->size() <= sizeof(uint64_t)) return std::nullopt;
  const ByteView bytes = bytes_of(*contents);
  const ByteView body = bytes.first(bytes.size() - sizeof(uint64_t));
  if (checksum(body) != decode<uint64_t>(bytes.last(sizeof(uint64_t)))) return std::nullopt;
  return Decoder(body);
}

}  // namespace quorra::study
