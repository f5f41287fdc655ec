// Numbers in seven bits a byte, and the sized pieces that they introduce.
#pragma once

#include <string>
#include <type_traits>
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

// Reads numbers of up to `kBits` bits. Throws CorruptData, which calls the bytes `kWhat`.
template <int kBits, const char* kWhat>
class BasicLeb128Cursor {
 public:
  using Number = std::conditional_t<kBits <= 32, uint32_t, uint64_t>;

  explicit BasicLeb128Cursor(ByteView bytes) : rest_(bytes) {}

  bool ended() const { return rest_.empty(); }
  ByteView rest() const { return rest_; }
  ByteView take(size_t bytes) {
    if (bytes > rest_.size()) refuse(" is cut short");
    return std::exchange(rest_, rest_.subspan(bytes)).first(bytes);
  }
  Number number() {
    for (Number value = 0, shift = 0; shift < kBits; shift += 7) {
      const auto byte = std::to_integer<Number>(take(1)[0]);
      value |= (byte & 127) << shift;
      if (byte < 128) return value;
    }
    refuse(" has too long a number");
  }
  ByteView sized() { return take(number()); }

 private:
  [[noreturn, gnu::cold, gnu::noinline]] static void refuse(const char* fault) {
    throw CorruptData(std::string(kWhat) + fault);
  }

  ByteView rest_;
};

inline constexpr char kSizedPieces[] = "a list of sized pieces";
using Leb128Cursor = BasicLeb128Cursor<28, kSizedPieces>;

}  // namespace quorra::inline platform
