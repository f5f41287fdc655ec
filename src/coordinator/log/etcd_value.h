// Every value in etcd ends with a checksum. etcd does not check its own database, and a sole member
// restarts on whatever its disk holds.
#pragma once

#include <optional>
#include <string>

#include "platform/base/codec.h"

namespace quorra::coordinator {

template <class T>
std::string to_etcd(const T& value) {
  Bytes bytes = encode(value);
  const uint64_t sum = checksum(bytes);
  Encoder(bytes).put(sum);
  return std::string(text_of(bytes));
}

// Nothing, if it is damaged.
template <class T>
std::optional<T> from_etcd(const std::string& value) {
  if (value.size() < sizeof(uint64_t)) return std::nullopt;
  const ByteView body = bytes_of(value).first(value.size() - sizeof(uint64_t));
  try {
    if (decode<uint64_t>(bytes_of(value).subspan(body.size())) != checksum(body))
      return std::nullopt;
    return decode<T>(body);
  } catch (const CorruptData&) {
    return std::nullopt;
  }
}

}  // namespace quorra::coordinator
