#include "base/bytes.h"

#include <sys/mman.h>
#if __x86_64__ && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // the same functions, on the widest vectors that the processor has
#else
#include <xxhash.h>
#endif

#include <algorithm>
#include <bit>
#include <cstring>
#include <list>
#include <map>
#include <mutex>
#include <new>

#include "base/errors.h"

namespace quorra {
namespace {

constexpr size_t kPooledFrom = 64 << 10;
constexpr size_t kHugePage = 2 << 20;
// Buffers of different sizes are at their most at different moments, so the pool needs some slack.
constexpr size_t kMostSlack = 256 << 20;
constexpr std::align_val_t kCacheLine{64};

// Rounds up, so that buffers of similar sizes can stand in for each other.
size_t size_class(size_t size) {
  const size_t grain = static_cast<size_t>(double(std::bit_floor(size)) * kBufferRounding);
  return (size + grain - 1) / grain * grain;
}

MutableBytes map_pages(size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::bad_alloc();
  // Small pages come more cheaply all at once than one fault at a time.
  madvise(memory, size, size >= kHugePage ? MADV_HUGEPAGE : MADV_POPULATE_WRITE);
  return {static_cast<std::byte*>(memory), size};
}

class Pool {
 public:
  // May be larger than was asked for, by up to a half. The excess counts as slack.
  MutableBytes take(size_t size) {
    std::unique_lock lock(mutex_);
    asked_ += size;
    peak_ = std::max(peak_, asked_);
    const auto fit = by_size_.lower_bound(size);
    if (fit != by_size_.end() && fit->first <= size + size / 2 &&
        (fit->first == size || excess_ + (fit->first - size) <= slack())) {
      excess_ += fit->first - size;
      return remove(fit);
    }
    const size_t allowed = peak_ + slack();
    trim(allowed - std::min(allowed, asked_ + excess_), lock);
    return map_pages(size);
  }

  // `size` is what take() was asked for.
  void give_back(MutableBytes block, size_t size) {
    const std::lock_guard lock(mutex_);
    asked_ -= size;
    excess_ -= block.size() - size;
    idle_bytes_ += block.size();
    by_age_.push_back({block.data()});
    // At the front of its size, so that the warmest is taken and the rest grow old.
    by_age_.back().entry =
        by_size_.emplace_hint(by_size_.lower_bound(block.size()), block.size(), --by_age_.end());
  }

  void set_ceiling(size_t bytes) {
    std::unique_lock lock(mutex_);
    ceiling_ = bytes;
    peak_ = asked_;
    trim(0, lock);
  }

 private:
  struct Idle;
  using BySize = std::multimap<size_t, std::list<Idle>::iterator>;
  struct Idle {
    std::byte* memory;
    BySize::iterator entry;
  };

  size_t slack() const {
    const size_t headroom = std::max(ceiling_ - std::min(ceiling_, peak_), kLeastBufferSlack);
    return std::min({peak_ / 8, kMostSlack, headroom});
  }

  MutableBytes remove(BySize::iterator entry) {
    const MutableBytes block(entry->second->memory, entry->first);
    idle_bytes_ -= block.size();
    by_age_.erase(entry->second);
    by_size_.erase(entry);
    return block;
  }

  // Drops what has been idle longest. Releases `lock`, because unmapping is slow.
  void trim(size_t keep, std::unique_lock<std::mutex>& lock) {
    std::vector<MutableBytes> surplus;
    while (idle_bytes_ > keep) surplus.push_back(remove(by_age_.front().entry));
    lock.unlock();
    for (MutableBytes block : surplus) munmap(block.data(), block.size());
  }

  std::mutex mutex_;
  std::list<Idle> by_age_;
  BySize by_size_;
  size_t idle_bytes_ = 0;
  size_t asked_ = 0;   // for the buffers in use
  size_t excess_ = 0;  // what they were given beyond that
  size_t peak_ = 0;    // of asked_
  size_t ceiling_ = SIZE_MAX;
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
    const size_t asked = size_class(size);
    const MutableBytes block = pool().take(asked);
    buffer.data_.reset(block.data(),
                       [block, asked](std::byte*) { pool().give_back(block, asked); });
  } else if (size > 0) {
    buffer.data_.reset(static_cast<std::byte*>(operator new(size, kCacheLine)),
                       [](std::byte* memory) { operator delete(memory, kCacheLine); });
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

}  // namespace quorra
