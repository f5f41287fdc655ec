#include "platform/base/bytes.h"

#include <algorithm>
#include <bit>
#include <new>

#include "platform/base/errors.h"
#include "platform/base/pool.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kPooledFrom = 64 << 10;
constexpr size_t kSizesPerDoubling = 128;
static_assert(1.0 / kSizesPerDoubling <= kBufferRounding);

// Rounds up, so that buffers of similar sizes can stand in for each other.
size_t size_class(size_t size) {
  static const size_t page = Pool::page_bytes();
  const size_t grain = std::max(page, std::bit_floor(size) / kSizesPerDoubling);
  return (size + grain - 1) / grain * grain;
}

Pool& pool() {
  static auto* const instance = new Pool;  // Never destroyed: threads may outlive main().
  return *instance;
}

}  // namespace

Buffer Buffer::allocate(size_t size) { return allocate(size, kPooledFrom); }
Buffer Buffer::allocate_pooled(size_t size) { return allocate(size, kPooledFrom / 4); }

Buffer Buffer::allocate(size_t size, size_t pooled_from) {
  Buffer buffer;
  buffer.size_ = size;
  if (size >= pooled_from) {
    const size_t taken = size_class(size);
    buffer.data_.reset(pool().take(taken), [taken](std::byte* memory) {
      pool().give_back({memory, taken});
    });
  } else if (size > 0) {
    // The heap's own alignment is several times slower, and needs a second block for the count.
    const size_t alignment = size % kDiskBlock == 0 ? kDiskBlock : kCacheLine;
    // The heap searches through every size that it has free, so there should be few.
    const size_t grain =
        std::max(alignof(std::max_align_t), size_t(double(std::bit_floor(size)) * kBufferRounding));
    auto block =
        std::make_shared_for_overwrite<std::byte[]>((size + alignment + grain - 1) & -grain);
    std::byte* const start = block.get() + -reinterpret_cast<uintptr_t>(block.get()) % alignment;
    buffer.data_ = {std::move(block), start};
  }
  return buffer;
}

Buffer Buffer::copy_of(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());  // ranges::copy goes byte by byte
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  QUORRA_CHECK(offset <= size_ && size <= size_ - offset);
  Buffer part;
  part.data_ = {data_, data() + offset};
  part.size_ = size;
  return part;
}

void set_buffer_ceiling(size_t bytes) { pool().set_ceiling(bytes); }

}  // namespace quorra::inline platform
