#include "client/slab_store.h"

#include <utility>

namespace quorra::client {
namespace {

constexpr size_t kHugePage = 2 << 20;
// Most slabs are sent before so many more bytes have come, and need not be read back.
constexpr uint64_t kLatestBytes = 64 << 20;
constexpr uint64_t kMostReadBack = 64 << 20;

size_t round_up(size_t size, size_t grain) { return (size + grain - 1) / grain * grain; }

}  // namespace

SlabStore::SlabStore(const study::Layout& layout, study::ShardRange block,
                     std::optional<uint64_t> budget, bool may_yet_fit)
    : may_yet_fit_(may_yet_fit) {
  for (const study::Field& field : layout.fields) {
    if (field.error) continue;
    const uint64_t size =
        layout.places[field.place].cells_in(block) * estimator::value_bytes(field.precision);
    largest_ = std::max(largest_, size);
    run_bytes_ += round_up(size, kCacheLine) * field.steps;
  }
  if (budget) keep_bytes_ = *budget - std::min(*budget, largest_);
}

uint64_t SlabStore::kept_beside_spill() const {
  return *keep_bytes_ - std::min(*keep_bytes_ / 3, kMostReadBack);
}

uint64_t SlabStore::spill_early_above() const {
  return std::min(spill_above(), std::max(std::min(kLatestBytes, run_bytes_ / 16), largest_));
}

uint64_t SlabStore::most_spilled() const {
  return std::min(run_bytes_, run_bytes_ + largest_ - std::min(run_bytes_, spill_above()));
}

// Slabs that are kept to the end share one buffer, which the kernel fills as it is written. A huge
// page is cheaper than half as much in small ones, and a whole number of them is also aligned.
Buffer SlabStore::take(size_t size) {
  count(size);
  if (keep_bytes_ || size == 0) return Buffer::allocate(size);
  if (run_.empty())
    run_ =
        Buffer::allocate(run_bytes_ < kHugePage / 2 ? run_bytes_ : round_up(run_bytes_, kHugePage));
  return run_.slice(std::exchange(filled_, filled_ + round_up(size, kCacheLine)), size);
}

Buffer SlabStore::lend(size_t size) {
  if (lent_.size() < size) lent_ = Buffer::allocate(size);
  return lent_.slice(0, size);
}

}  // namespace quorra::client
