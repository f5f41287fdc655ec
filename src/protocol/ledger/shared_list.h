#pragma once

#include <cstring>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::protocol {

// A long list of small items, in immutable blocks. Copies of the list share the blocks, and so do
// snapshots, which store them as they are.
template <class T>
class SharedList {
  static_assert(std::has_unique_object_representations_v<T>);

 public:
  size_t size() const { return blocks_.size() * kBlockItems + tail_.size() / sizeof(T); }

  T operator[](size_t index) const {
    QUORRA_CHECK(index < size());
    const size_t block = index / kBlockItems;
    const std::string_view bytes = block < blocks_.size() ? blocks_[block].view() : tail_;
    T item;
    std::memcpy(&item, bytes.data() + offset_of(index), sizeof item);
    return item;
  }

  void push_back(const T& item) {
    tail_.append(reinterpret_cast<const char*>(&item), sizeof item);
    if (tail_.size() < kBlockItems * sizeof item) return;
    blocks_.emplace_back(tail_);
    tail_.clear();
  }

  // Copies the item's block.
  void replace(size_t index, const T& item) {
    QUORRA_CHECK(index < size());
    const size_t block = index / kBlockItems;
    if (block == blocks_.size())
      return void(std::memcpy(&tail_[offset_of(index)], &item, sizeof item));
    std::string copy(blocks_[block].view());
    std::memcpy(&copy[offset_of(index)], &item, sizeof item);
    blocks_[block] = SharedText(std::move(copy));
  }

  QUORRA_FIELDS(blocks_, tail_)

 private:
  static constexpr size_t kBlockItems = 2048;  // is part of the format on disk
  static size_t offset_of(size_t index) { return index % kBlockItems * sizeof(T); }

  std::vector<SharedText> blocks_;
  std::string tail_;
};

// Finds places in a list by a hash of what is there. It holds nothing but places, and whoever asks
// checks each against their own list. So copies share one table, even if their lists come to
// differ. All of them must stay on one thread.
class SharedIndex {
 public:
  template <class Matches>
  std::optional<uint32_t> find(uint64_t hash, const Matches& matches) const {
    if (!table_) return std::nullopt;
    for (size_t slot = first_slot(hash); table_->places[slot] != kFree; slot = next_slot(slot)) {
      if (matches(table_->places[slot])) return table_->places[slot];
    }
    return std::nullopt;
  }

  bool is_full() const { return !table_ || 10 * table_->used >= 7 * table_->places.size(); }
  // Begins a table of its own, in which so many places leave room for half as many again.
  void clear_for(size_t places) {
    table_.reset();
    table_ = std::make_shared<Table>(Table{std::vector<uint32_t>(places * 15 / 7 + 16, kFree)});
  }
  // It must not be full.
  void add(uint64_t hash, size_t place) {
    QUORRA_CHECK(!is_full() && place < kFree);
    size_t slot = first_slot(hash);
    while (table_->places[slot] != kFree && table_->places[slot] != place) slot = next_slot(slot);
    table_->used += std::exchange(table_->places[slot], place) == kFree;
  }

 private:
  static constexpr uint32_t kFree = UINT32_MAX;
  struct Table {
    std::vector<uint32_t> places;
    size_t used = 0;
  };

  size_t first_slot(uint64_t hash) const { return (hash >> 32) * table_->places.size() >> 32; }
  size_t next_slot(size_t slot) const { return slot + 1 < table_->places.size() ? slot + 1 : 0; }

  std::shared_ptr<Table> table_;
};

}  // namespace quorra::protocol
