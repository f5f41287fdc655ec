// Numbers below 2^28, in seven bits a byte, and the sized pieces that they introduce.
#pragma once

#include <utility>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::inline platform {

inline void put_number(size_t number, Bytes& out) {
  for (; number >= 128; number >>= 7) out.push_back(static_cast<std::byte>(number | 128));
  out.push_back(static_cast<std::byte>(number));
}

// Its size, and then itself.
inline void put_sized(ByteView bytes, Bytes& out) {
  put_number(bytes.size(), out);
  out.insert(out.end(), bytes.begin(), bytes.end());
}

// Throws CorruptData.
class Leb128Cursor {
 public:
  explicit Leb128Cursor(ByteView bytes) : rest_(bytes) {}

  bool ended() const { return rest_.empty(); }
  ByteView take(size_t bytes) {
    if (bytes > rest_.size()) throw CorruptData("a list of sized pieces is cut short");
    return std::exchange(rest_, rest_.subspan(bytes)).first(bytes);
  }
  uint32_t number() {
    for (uint32_t value = 0, shift = 0; shift < 28; shift += 7) {
      const auto byte = std::to_integer<uint32_t>(take(1)[0]);
      value |= (byte & 127) << shift;
      if (byte < 128) return value;
    }
    throw CorruptData("a list of sized pieces has too long a number");
  }

 private:
  ByteView rest_;
};

}  // namespace quorra::inline platform
