#include "platform/base/pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <new>
#include <utility>

namespace quorra::inline platform {
namespace {

constexpr size_t kHugePage = 2 << 20;
// Some stretches of idle pages are always too short to be of use: in a rank, 3 to 5% of the pool.
// Unmapping one splits a huge page, and leaves a hole for ever (journal/rank-memory.md).
constexpr size_t kBytesPerByteOfSlack = 26;
// A pool cuts its smaller buffers from stretches of huge pages too, if its slack allows. They cost
// more to get and less to use, which pays in a pool that lasts (journal/by-the-second.md).
constexpr size_t kLongestStretch = kLeastBufferSlack;

void unmap(const std::vector<MutableBytes>& blocks) {
  for (MutableBytes block : blocks) {
    // This splits any huge page that the block shares. The kernel would otherwise keep all of that
    // page until memory ran short, and count none of the unmapped part as this process's.
    madvise(block.data(), block.size(), MADV_COLD);
    munmap(block.data(), block.size());
  }
}

std::byte* map_pages(size_t size) {
  // A huge page must be aligned to its size, which kernels before 6.7 do not see to.
  const size_t extra = size % kHugePage == 0 ? kHugePage : 0;
  void* const mapped =
      mmap(nullptr, size + extra, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapped == MAP_FAILED) return nullptr;
  // The highest place adjoins the last mapping, so that the two can be joined.
  const size_t before = extra == 0 ? 0 : extra - reinterpret_cast<uintptr_t>(mapped) % kHugePage;
  std::byte* const memory = static_cast<std::byte*>(mapped) + before;
  if (before > 0) munmap(mapped, before);
  if (before < extra) munmap(memory + size, extra - before);
  // Small pages come more cheaply all at once than one fault at a time.
  madvise(memory, size, size >= kHugePage ? MADV_HUGEPAGE : MADV_POPULATE_WRITE);
  return memory;
}

}  // namespace

size_t Pool::page_bytes() { return getpagesize(); }

std::byte* Pool::take(size_t size) {
  std::unique_lock lock(mutex_);
  used_ += size;
  const size_t former_peak = std::exchange(peak_, std::max(peak_, used_));
  if (std::vector<std::byte*>& same = returned_[size]; !same.empty()) {
    std::byte* const block = same.back();
    same.pop_back();
    return block;
  }
  if (std::byte* const block = take_idle(size)) return block;
  join_returned();
  if (std::byte* const block = take_idle(size)) return block;
  const size_t spare = size < kHugePage ? std::max(stretch(), size) - size : 0;
  const std::vector<MutableBytes> surplus = trim(peak_ + slack() - used_ - spare);
  lock.unlock();
  unmap(surplus);
  std::byte* const memory = map_pages(spare + size);
  lock.lock();
  if (memory) {
    add_idle({memory, spare});
    return memory + spare;
  }
  used_ -= size;
  peak_ = std::max(former_peak, used_);
  throw std::bad_alloc();
}

void Pool::give_back(MutableBytes block) {
  const std::lock_guard lock(mutex_);
  used_ -= block.size();
  returned_[block.size()].push_back(block.data());
}

std::byte* Pool::take_idle(size_t size) {
  const auto fit = by_size_.lower_bound({size, nullptr});
  return fit == by_size_.end() ? nullptr : cut_from_idle(fit->second, size).data();
}

void Pool::join_returned() {
  for (auto& [size, blocks] : returned_) {
    for (std::byte* const block : blocks) add_idle({block, size});
    blocks.clear();
  }
}

void Pool::set_ceiling(size_t bytes) {
  const std::lock_guard lock(mutex_);
  ceiling_ = bytes;
  peak_ = used_;
  join_returned();
  unmap(trim(0));
}

size_t Pool::slack() const {
  const size_t headroom = std::max(ceiling_ - std::min(ceiling_, peak_), kLeastBufferSlack);
  return std::min({peak_ / 8,
                   std::max(kLeastBufferSlack + peak_ / 64, peak_ / kBytesPerByteOfSlack),
                   headroom}) /
         page_bytes() * page_bytes();
}

// Only a server's pool has a ceiling. Any other may be short-lived, unless it is large.
size_t Pool::stretch() const {
  const size_t grain = ceiling_ < SIZE_MAX ? kHugePage : kLongestStretch;
  return std::min(slack() / grain * grain, kLongestStretch);
}

// The longest stretches go first, which splits the fewest huge pages.
std::vector<MutableBytes> Pool::trim(size_t keep) {
  std::vector<MutableBytes> surplus;
  while (idle_ > keep) {
    const auto [size, start] = *by_size_.rbegin();
    surplus.push_back(cut_from_idle(start, std::min(size, idle_ - keep)));
  }
  return surplus;
}

void Pool::add_idle(MutableBytes block) {
  if (block.empty()) return;
  std::byte* start = block.data();
  size_t size = block.size();
  if (by_start_.contains(start + size)) size += remove_idle(start + size).size();
  if (auto below = by_start_.lower_bound(start); below != by_start_.begin()) {
    if (--below; below->first + below->second == start) {
      start = below->first;
      size += remove_idle(start).size();
    }
  }
  by_start_.emplace(start, size);
  by_size_.emplace(size, start);
  idle_ += size;
}

MutableBytes Pool::remove_idle(std::byte* start) {
  const size_t size = by_start_.extract(start).mapped();
  by_size_.erase({size, start});
  idle_ -= size;
  return {start, size};
}

MutableBytes Pool::cut_from_idle(std::byte* start, size_t size) {
  const MutableBytes stretch = remove_idle(start);
  add_idle(stretch.first(stretch.size() - size));
  return stretch.last(size);
}

}  // namespace quorra::inline platform
