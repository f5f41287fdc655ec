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

// Reading a tile touches so many bytes beyond it.
constexpr size_t kOverrun = 256;

// For a group whose tallest tile has so many rows.
constexpr size_t code_bytes_for(size_t rows) {
  return rows <= UINT8_MAX / 2 ? 1 : rows <= UINT16_MAX / 2 ? 2 : 4;
}
[[gnu::always_inline]] inline void with_code_type(size_t code_bytes, auto work) {
  code_bytes == 1 ? work(uint8_t()) : code_bytes == 2 ? work(uint16_t()) : work(uint32_t());
}

[[noreturn, gnu::noinline]] inline void refuse() {
  throw CorruptData("a slab's markers, codes or escapes do not fit together");
}
inline void require(bool holds) {
  if (!holds) refuse();
}

template <class T>
T load(const std::byte* from, size_t index = 0) {
  T value;
  std::memcpy(&value, from + index * sizeof value, sizeof value);
  return value;
}

template <class T>
void store(T value, std::byte* to, size_t index = 0) {
  std::memcpy(to + index * sizeof value, &value, sizeof value);
}

// For a reader that goes straight on. A processor may not foresee even that across pages.
[[gnu::always_inline]] inline void fetch_ahead(const void* place) {
  __builtin_prefetch(static_cast<const std::byte*>(place) + 3072);
}

// Keeps its memory from one use to the next, and does not clear it.
class Writer {
 public:
  void clear() { size_ = 0; }
  size_t size() const { return size_; }
  ByteView view() const { return {bytes_.data(), size_}; }
  template <class T>
  std::span<const T> as() const {
    return {reinterpret_cast<const T*>(bytes_.data()), size_ / sizeof(T)};
  }

  // Where the next bytes go. It lasts until room is asked for again.
  std::byte* room(size_t most) {
    if (bytes_.size() < size_ + most) bytes_.resize((size_ + most) * 5 / 4);
    return bytes_.data() + size_;
  }
  void advance(size_t bytes) { size_ += bytes; }
  void append(const void* from, size_t bytes) {
    if (bytes > 0) std::memcpy(room(bytes), from, bytes), size_ += bytes;
  }
  void append(ByteView bytes) { append(bytes.data(), bytes.size()); }
  // For overwrite(). Returns their offset.
  size_t leave(size_t bytes) { return room(bytes), std::exchange(size_, size_ + bytes); }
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
  ByteView view(size_t bytes) { return {skip(bytes), bytes}; }
  template <class T>
  T take() {
    return load<T>(skip(sizeof(T)));
  }

  ByteView rest;
};

// Cells of one group, ascending. Stored as their number (2 bytes), and then whichever is shorter: a
// byte for each, or a bit for every cell. If they are `all`, the number is enough.
class CellSet {
 public:
  using Bits = std::array<uint64_t, kGroupCells / 64>;

  std::span<const uint8_t> cells() const { return {cells_.data(), size_}; }
  size_t size() const { return size_; }
  void clear() { size_ = 0; }
  void add(size_t cell) { cells_[size_++] = cell; }

  Bits bits() const {
    Bits bits{};
    for (const uint8_t cell : cells()) bits[cell / 64] |= uint64_t{1} << cell % 64;
    return bits;
  }

  static void write(const Bits& bits, size_t all, Writer& out) {
    size_t size = 0;
    for (const uint64_t word : bits) size += std::popcount(word);
    out.put(uint16_t(size));
    if (size == all) return;
    if (size > sizeof bits) return out.put(bits);
    CellSet few;
    few.add_all(bits), out.append(std::as_bytes(few.cells()));
  }
  void write(Writer& out) const { write(bits(), kGroupCells, out); }

  // The cells of a stored set, unchecked. They may be put in `scratch`.
  static ByteView take(Cursor& in, size_t all, CellSet& scratch) {
    const size_t size = in.take<uint16_t>();
    if (size <= sizeof(Bits) && size != all) return in.view(size);
    scratch.clear();
    if (size == all) {
      std::iota(scratch.cells_.begin(), scratch.cells_.end(), uint8_t{0}), scratch.size_ = size;
    } else {
      scratch.add_all(in.take<Bits>());
    }
    return require(scratch.size_ == size), std::as_bytes(scratch.cells());
  }

  // Of a group that has so many cells.
  void read(Cursor& in, size_t group_cells) {
    if (const ByteView cells = take(in, kGroupCells, *this); cells.size() <= sizeof(Bits)) {
      std::memcpy(cells_.data(), cells.data(), size_ = cells.size());
      require(std::ranges::adjacent_find(cells, std::greater_equal()) == cells.end());
    }
    require(size_ == 0 || cells_[size_ - 1] < group_cells);
  }

 private:
  void add_all(const Bits& bits) {
    size_t size = size_;
    for (size_t word = 0; word < bits.size(); ++word) {
      for (uint64_t left = bits[word]; left != 0; left &= left - 1)
        cells_[size++] = 64 * word + std::countr_zero(left);
    }
    size_ = size;
  }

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
  void read(Cursor& in, size_t group_cells) {
    set.read(in, group_cells);
    std::memcpy(keys.data(), in.skip(set.size() * sizeof(Key)), set.size() * sizeof(Key));
  }

  CellSet set;
  std::array<Key, kGroupCells> keys;
};

}  // namespace quorra::estimator::packed
