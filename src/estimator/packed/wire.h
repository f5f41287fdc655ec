// Bytes in and out, and the two forms that a state and a record share: a set of a group's cells,
// and keys for some of them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <span>
#include <utility>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::estimator::packed {

// A slab is cut into groups, so that a byte names a cell.
constexpr size_t kGroupCells = 256;
constexpr size_t groups_in(size_t cells) { return (cells + kGroupCells - 1) / kGroupCells; }

inline void require(bool holds) {
  if (!holds) throw CorruptData("a slab's markers, codes or escapes do not fit together");
}

template <class T>
T load(const std::byte* from, size_t index = 0) {
  T value;
  std::memcpy(&value, from + index * sizeof value, sizeof value);
  return value;
}

// Keeps its memory from one use to the next, and does not clear it.
class Writer {
 public:
  void clear() { size_ = 0; }
  size_t size() const { return size_; }
  ByteView view() const { return {bytes_.data(), size_}; }

  // Where the next bytes go. It lasts until room is asked for again.
  std::byte* room(size_t most) {
    if (bytes_.size() < size_ + most) bytes_.resize((size_ + most) * 5 / 4);
    return bytes_.data() + size_;
  }
  void advance(size_t bytes) { size_ += bytes; }
  void append(const void* from, size_t bytes) {
    if (bytes > 0) std::memcpy(room(bytes), from, bytes), size_ += bytes;
  }
  void put(const auto& value) { append(&value, sizeof value); }
  void overwrite(size_t offset, const auto& value) {
    std::memcpy(bytes_.data() + offset, &value, sizeof value);
  }

 private:
  Bytes bytes_;
  size_t size_ = 0;
};

// Throws CorruptData at the end.
struct Cursor {
  const std::byte* skip(size_t bytes) {
    require(bytes <= rest.size());
    return std::exchange(rest, rest.subspan(bytes)).data();
  }
  template <class T>
  T take() {
    return load<T>(skip(sizeof(T)));
  }

  ByteView rest;
};

// Cells of one group, ascending. Stored as their number (2 bytes), and then whichever is shorter: a
// byte for each, or a bit for every cell. If they are all 256, the number is enough.
class CellSet {
 public:
  std::span<const uint8_t> cells() const { return {cells_.data(), size_}; }
  size_t size() const { return size_; }
  void clear() { size_ = 0; }
  void add(size_t cell) { cells_[size_++] = cell; }

  void write(Writer& out) const {
    out.put(uint16_t(size_));
    if (size_ <= sizeof(Bits)) return out.append(cells_.data(), size_);
    if (size_ == kGroupCells) return;
    Bits bits{};
    for (const uint8_t cell : cells()) bits[cell / 64] |= uint64_t{1} << cell % 64;
    out.put(bits);
  }

  // Returns the number of its cells.
  static size_t skip(Cursor& in) {
    const size_t size = in.take<uint16_t>();
    return in.skip(size == kGroupCells ? 0 : std::min(size, sizeof(Bits))), size;
  }

  // Of a group that has so many cells.
  void read(Cursor& in, size_t group_cells) {
    const size_t size = in.take<uint16_t>();
    size_ = 0;
    if (size <= sizeof(Bits)) {
      const std::byte* const cells = in.skip(size);
      std::memcpy(cells_.data(), cells, size), size_ = size;
      bool ascends = true;
      for (size_t i = 1; i < size; ++i) ascends &= cells[i - 1] < cells[i];
      require(ascends);
    } else if (size == kGroupCells) {
      std::iota(cells_.begin(), cells_.end(), 0), size_ = size;
    } else {
      for (size_t first = 0; first < kGroupCells; first += 64) {
        for (auto bits = in.take<uint64_t>(); bits != 0; bits &= bits - 1)
          add(first + std::countr_zero(bits));
      }
    }
    require(size_ == size && (size == 0 || cells_[size - 1] < group_cells));
  }

 private:
  using Bits = std::array<uint64_t, kGroupCells / 64>;

  std::array<uint8_t, kGroupCells> cells_;
  size_t size_ = 0;
};

// Stored as the set, and then the keys.
template <class Key>
struct SomeKeys {
  void add(size_t cell, Key key) { keys[set.size()] = key, set.add(cell); }
  void write(Writer& out) const {
    set.write(out), out.append(keys.data(), set.size() * sizeof(Key));
  }
  static void skip(Cursor& in) { in.skip(CellSet::skip(in) * sizeof(Key)); }
  void read(Cursor& in, size_t group_cells) {
    set.read(in, group_cells);
    std::memcpy(keys.data(), in.skip(set.size() * sizeof(Key)), set.size() * sizeof(Key));
  }

  CellSet set;
  std::array<Key, kGroupCells> keys;
};

}  // namespace quorra::estimator::packed
