#include "estimator/nibble_packing.h"

#include <algorithm>

#include "base/errors.h"

namespace quorra {

void pack_nibbles(std::span<const uint64_t> words, Bytes& out) {
  const ByteView raw = std::as_bytes(words);
  out.insert(out.end(), raw.begin(), raw.end());
}

ByteView unpack_nibbles(ByteView bytes, std::span<uint64_t> words) {
  if (bytes.size() < words.size_bytes()) throw CorruptData("the codes are cut short");
  std::ranges::copy(bytes.first(words.size_bytes()), std::as_writable_bytes(words).begin());
  return bytes.subspan(words.size_bytes());
}

}  // namespace quorra
