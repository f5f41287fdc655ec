#pragma once

#include <map>
#include <mutex>
#include <set>
#include <unordered_map>

#include "platform/base/bytes.h"

namespace quorra::inline platform {

// The memory behind large Buffers: a heap of pages that are kept when freed. It cuts and joins
// them, so that what one size has freed serves any other. But that takes microseconds, so it is put
// off until pages are short: most blocks are soon wanted again at the same size. Thread-safe.
class Pool {
 public:
  static size_t page_bytes();
  // `size` is a multiple of page_bytes(). Throws std::bad_alloc.
  std::byte* take(size_t size);
  void give_back(MutableBytes block);
  // See set_buffer_ceiling().
  void set_ceiling(size_t bytes);

 private:
  size_t slack() const;
  // How much to map at once for small buffers, or 0 if each gets pages of its own.
  size_t stretch() const;
  std::byte* take_idle(size_t size);
  void join_returned();
  // Takes idle pages off the books until at most `keep` bytes are left, and returns them.
  std::vector<MutableBytes> trim(size_t keep);
  void add_idle(MutableBytes block);
  MutableBytes remove_idle(std::byte* start);
  MutableBytes cut_from_idle(std::byte* start, size_t size);

  std::mutex mutex_;
  std::unordered_map<size_t, std::vector<std::byte*>> returned_;  // by size; not yet idle
  // Stretches of idle pages. No two adjoin.
  std::map<std::byte*, size_t> by_start_;
  std::set<std::pair<size_t, std::byte*>> by_size_;
  size_t idle_ = 0;
  size_t used_ = 0;
  size_t peak_ = 0;  // of used_
  size_t ceiling_ = SIZE_MAX;
};

}  // namespace quorra::inline platform
