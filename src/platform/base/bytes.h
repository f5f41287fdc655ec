#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

namespace quorra::inline platform {

using ByteView = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;
using Bytes = std::vector<std::byte>;

constexpr size_t kCacheLine = 64;
// Large reads are cheapest when their offset, size and memory are all multiples of this.
constexpr size_t kDiskBlock = 4 << 10;

inline ByteView bytes_of(std::string_view text) { return std::as_bytes(std::span(text)); }
inline std::string_view text_of(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// XXH3, 64 bits. Finds accidents, not forgeries.
uint64_t checksum(ByteView bytes, uint64_t seed = 0);

// A shared view of pooled memory. Copies are cheap and keep the memory alive. Its creator fills it
// before sharing it; from then on it is immutable, and any thread may read it.
class Buffer {
 public:
  Buffer() = default;
  // Uninitialised, and aligned to kCacheLine (to kDiskBlock, if a multiple of it or from 64 KiB).
  static Buffer allocate(size_t size);
  // The same, but pooled from a smaller size on, at the price of rounding up to whole pages. It is
  // for buffers that add up to much, whose memory others should get once they are freed.
  static Buffer allocate_pooled(size_t size);
  static Buffer copy_of(ByteView bytes);

  std::byte* data() const { return data_.get(); }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  ByteView view() const { return {data(), size_}; }
  MutableBytes writable() const { return {data(), size_}; }
  Buffer slice(size_t offset, size_t size) const;

 private:
  static Buffer allocate(size_t size, size_t pooled_from);

  std::shared_ptr<std::byte> data_;
  size_t size_ = 0;
};

// Freed buffers are kept for reuse, because fresh pages fill several times more slowly. Sizes are
// rounded up by at most this share of themselves.
constexpr double kBufferRounding = 1.0 / 32;
// To the most that was ever in use at once, the pool adds slack: from an eighth down to 3%. But it
// adds no more than this least slack if that would take it over its ceiling.
constexpr size_t kLeastBufferSlack = 16 << 20;
// Also frees the idle buffers, and forgets how much has been in use.
void set_buffer_ceiling(size_t bytes);

}  // namespace quorra::inline platform
