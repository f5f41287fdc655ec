#include "client/slab_store.h"

#include <unistd.h>

#include <utility>

namespace quorra::client {
namespace {

constexpr size_t kAlignment = 64;
constexpr size_t kSharedBytes = 8 << 20;

size_t round_up(size_t size, size_t grain) { return (size + grain - 1) / grain * grain; }

}  // namespace

SlabStore::SlabStore(const study::Layout& layout, study::ShardRange block,
                     std::optional<uint64_t> budget)
    : still_to_come_(layout.run_bytes(block)) {
  if (!budget) return;
  uint64_t largest = 0;
  for (const study::Field& field : layout.fields) {
    largest = std::max(largest, layout.places[field.place].cells_in(block) *
                                    estimator::value_bytes(field.precision));
  }
  keep_bytes_ = *budget - std::min(*budget, largest);
}

// Slabs that are kept to the end share large buffers, which the kernel fills with huge pages.
Buffer SlabStore::take(size_t size) {
  taken_ += size;
  if (keep_bytes_ || size == 0) return Buffer::allocate(size);
  const size_t padded = round_up(size, kAlignment);
  if (spare_.size() < padded) {
    const size_t slabs = round_up(std::min<uint64_t>(kSharedBytes, still_to_come_), size) / size;
    spare_ = Buffer::allocate(round_up(slabs * padded, getpagesize()));
  }
  still_to_come_ -= size;
  return std::exchange(spare_, spare_.slice(padded, spare_.size() - padded)).slice(0, size);
}

}  // namespace quorra::client
