#include "base/bytes.h"

#include <sys/mman.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <map>
#include <mutex>
#include <new>

#include "base/errors.h"

namespace quorra {
namespace {

constexpr size_t kPooledFrom = 64 << 10;
constexpr size_t kHugePage = 2 << 20;
constexpr std::align_val_t kCacheLine{64};

// Rounds up by at most a sixteenth, so that buffers of similar sizes can stand in for each other.
size_t size_class(size_t size) {
  const size_t grain = std::bit_floor(size) / 16;
  return (size + grain - 1) / grain * grain;
}

class Pool {
 public:
  std::byte* take(size_t size) {
    std::unique_lock lock(mutex_);
    used_ += size;
    peak_ = std::max(peak_, used_);
    if (auto found = idle_.find(size); found != idle_.end()) {
      std::byte* memory = found->second;
      idle_.erase(found);
      idle_bytes_ -= size;
      return memory;
    }
    trim(peak_ - used_, lock);
    void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::bad_alloc();
    if (size >= kHugePage) madvise(memory, size, MADV_HUGEPAGE);
    return static_cast<std::byte*>(memory);
  }

  void give_back(std::byte* memory, size_t size) {
    std::unique_lock lock(mutex_);
    used_ -= size;
    idle_bytes_ += size;
    idle_.emplace(size, memory);
    trim(limit_, lock);
  }

  void set_limit(size_t bytes) {
    std::unique_lock lock(mutex_);
    limit_ = bytes;
    trim(limit_, lock);
  }

 private:
  // Releases `lock`, because unmapping is slow.
  void trim(size_t keep, std::unique_lock<std::mutex>& lock) {
    std::multimap<size_t, std::byte*> surplus;
    while (idle_bytes_ > keep) {
      idle_bytes_ -= idle_.begin()->first;
      surplus.insert(idle_.extract(idle_.begin()));
    }
    lock.unlock();
    for (auto [size, memory] : surplus) munmap(memory, size);
  }

  std::mutex mutex_;
  std::multimap<size_t, std::byte*> idle_;
  size_t idle_bytes_ = 0;
  size_t used_ = 0;
  size_t peak_ = 0;
  size_t limit_ = SIZE_MAX;
};

Pool& pool() {
  static auto* const instance = new Pool;  // Never destroyed: threads may outlive main().
  return *instance;
}

}  // namespace

uint64_t checksum(ByteView bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Buffer Buffer::allocate(size_t size) {
  Buffer buffer;
  buffer.size_ = size;
  if (size >= kPooledFrom) {
    const size_t rounded = size_class(size);
    buffer.data_.reset(pool().take(rounded),
                       [rounded](std::byte* memory) { pool().give_back(memory, rounded); });
  } else if (size > 0) {
    buffer.data_.reset(static_cast<std::byte*>(operator new(size, kCacheLine)),
                       [](std::byte* memory) { operator delete(memory, kCacheLine); });
  }
  return buffer;
}

Buffer Buffer::copy_of(ByteView bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  QUORRA_CHECK(offset <= size_ && size <= size_ - offset);
  Buffer part;
  part.data_ = {data_, data() + offset};
  part.size_ = size;
  return part;
}

void limit_idle_buffers(size_t bytes) { pool().set_limit(bytes); }

}  // namespace quorra
