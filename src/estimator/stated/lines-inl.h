// Series are stored end to end, each with as many markers as it has. The kernels work on a tile's
// series side by side instead: line i has the i-th item of each. This turns one into the other.
#if defined(QUORRA_STATED_LINES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_LINES
#undef QUORRA_STATED_LINES
#else
#define QUORRA_STATED_LINES
#endif

#include <algorithm>
#include <span>
#include <vector>

#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using estimator::HWY_NAMESPACE::convert;
using estimator::HWY_NAMESPACE::Flags;
using estimator::HWY_NAMESPACE::kLanes;
using estimator::HWY_NAMESPACE::kTag;
using estimator::HWY_NAMESPACE::Pack;
using estimator::HWY_NAMESPACE::reinterpret;

template <class T>
struct alignas(kCacheLine) Line : std::array<T, kTileCells> {
  HWY_INLINE Pack<T> pack(size_t lane) const { return Pack<T>::load(this->data() + lane); }
};
template <class T>
using Lines = std::vector<Line<T>>;

// Scratch space never shrinks, so that it is not cleared again.
template <class T>
HWY_INLINE T* at_least(std::vector<T>& scratch, size_t size) {
  if (scratch.size() < size) scratch.resize(size);
  return scratch.data();
}

// Between a vector of small numbers and their narrower form in memory.
template <class T, class Narrow>
HWY_INLINE Pack<T> widened(const Narrow* from) {
  constexpr hn::Rebind<Narrow, hn::CappedTag<T, kTileCells>> kNarrow;
  if constexpr (sizeof(T) == sizeof(Narrow)) {
    return hn::BitCast(kTag<T>, hn::LoadU(kNarrow, from));
  } else if constexpr (sizeof(T) == 4) {
    return hn::PromoteTo(kTag<T>, hn::LoadU(kNarrow, from));
  } else {
    std::array<T, kLanes<T>> wide;
    for (size_t i = 0; i < kLanes<T>; ++i) wide[i] = from[i];
    return Pack<T>::load(&wide);
  }
}
template <class T, class Narrow>
HWY_INLINE void store_narrowed(Pack<T> small, Narrow* to) {
  if constexpr (sizeof(Narrow) == 1) {
    store_bytes(small, to);
  } else {
    std::array<T, kLanes<T>> wide;
    small.store(&wide);
    for (size_t i = 0; i < kLanes<T>; ++i) to[i] = wide[i];
  }
}

// Where a tile's series lie. Those beyond the end of the slab have no items.
struct TileSeries {
  template <class Size>
  HWY_INLINE explicit TileSeries(std::span<const Size> sizes) {
    std::array<Size, kTileCells> own{};
    sizes.size() == kTileCells ? void(std::memcpy(&own, sizes.data(), sizeof own))
                               : void(std::ranges::copy(sizes, own.begin()));
    Size fewest = own[0], most = own[0];
    for (const Size size : own) fewest = std::min(fewest, size), most = std::max(most, size);
    shortest = fewest, tallest = most, start[0] = 0;
#pragma GCC unroll 16
    for (uint32_t i = 0, sum = 0; i < kTileCells; ++i) start[i + 1] = sum += own[i];
    for (size_t i = 0; i < kTileCells; ++i) each[i] = own[i];
  }

  uint32_t size(size_t series) const { return each[series]; }
  size_t items() const { return start[kTileCells]; }
  // Lines are moved four at a time.
  uint32_t lines() const { return (tallest + 3) / 4 * 4; }

  template <class T>
  HWY_INLINE Line<T> sizes() const {
    Line<T> line;
    for (size_t i = 0; i < kTileCells; ++i) line[i] = size(i);
    return line;
  }

  Line<uint32_t> each;
  std::array<uint32_t, kTileCells + 1> start;
  uint32_t shortest, tallest;
};

// Calls visit(series, marker) for each of a tile's keys that equals the one before it.
template <class Key>
HWY_INLINE void for_each_copy(std::span<const Key> keys, const TileSeries& tile,
                              const auto& visit) {
  constexpr size_t kAtOnce = 64;
  for (size_t first = 1, series = 0; first < tile.items(); first += kAtOnce) {
    uint64_t bits = 0;
    if (first + kAtOnce <= keys.size()) {
#pragma GCC unroll 16
      for (size_t i = 0; i < kAtOnce; i += kLanes<Key>) {
        const Key* const own = &keys[first + i];
        bits |= uint64_t{(Pack<Key>::load(own) == Pack<Key>::load(own - 1)).bits()} << i;
      }
    } else {
      for (size_t i = first; i < keys.size(); ++i)
        bits |= uint64_t{keys[i] == keys[i - 1]} << (i - first);
    }
    for (; bits != 0; bits &= bits - 1) {
      const size_t item = first + std::countr_zero(bits);
      if (item >= tile.items()) break;
      while (tile.start[series + 1] <= item) ++series;
      if (item > tile.start[series]) visit(series, item - tile.start[series]);
    }
  }
}

#if HWY_TARGET != HWY_SCALAR

// Shuffles are cheapest within each 16 bytes of a vector, so loads and stores do the rest.
template <class T>
constexpr size_t kSquare = 16 / sizeof(T);

template <class Tag, class T>
HWY_INLINE auto load_apart(Tag tag, const T* items, const auto* start) {
  if constexpr (hn::MaxLanes(tag) == kSquare<T>) {
    return hn::LoadU(tag, items + *start);
  } else {
    constexpr hn::Half<Tag> kHalf;
    return hn::Combine(tag, load_apart(kHalf, items, start + hn::MaxLanes(kHalf)),
                       load_apart(kHalf, items, start));
  }
}

// In the order of the series, since each may write over the start of those after it.
template <class Tag, class T>
HWY_INLINE void store_apart(Tag tag, const hn::Vec<Tag> (&parts)[kSquare<T>], T* items,
                            const uint32_t* start) {
  if constexpr (hn::MaxLanes(tag) == kSquare<T>) {
#pragma GCC unroll 4
    for (size_t i = 0; i < kSquare<T>; ++i) hn::StoreU(parts[i], tag, items + start[i]);
  } else {
    constexpr hn::Half<Tag> kHalf;
    hn::Vec<hn::Half<Tag>> lower[kSquare<T>], upper[kSquare<T>];
#pragma GCC unroll 4
    for (size_t i = 0; i < kSquare<T>; ++i)
      lower[i] = hn::LowerHalf(kHalf, parts[i]), upper[i] = hn::UpperHalf(kHalf, parts[i]);
    store_apart(kHalf, lower, items, start);
    store_apart(kHalf, upper, items, start + hn::MaxLanes(kHalf));
  }
}

template <class T>
HWY_INLINE void transpose_squares(typename Pack<T>::Vector (&rows)[kSquare<T>]) {
#pragma GCC unroll 2
  for (size_t pass = 1; pass < kSquare<T>; pass *= 2) {
    typename Pack<T>::Vector zipped[kSquare<T>];
#pragma GCC unroll 2
    for (size_t i = 0; i < kSquare<T> / 2; ++i) {
      zipped[2 * i] = hn::InterleaveLower(kTag<T>, rows[i], rows[i + kSquare<T> / 2]);
      zipped[2 * i + 1] = hn::InterleaveUpper(kTag<T>, rows[i], rows[i + kSquare<T> / 2]);
    }
#pragma GCC unroll 4
    for (size_t i = 0; i < kSquare<T>; ++i) rows[i] = zipped[i];
  }
}

#endif

// Each of `kSeries` begins at its `start` in `items`. It takes `count` items from each, rounded up
// to a multiple of four.
template <size_t kSeries, class T>
HWY_INLINE void to_lines(const T* items, const auto* starts, size_t count, Line<T>* lines) {
  for (size_t lane = 0; lane < kSeries; lane += kLanes<T>) {
    std::array<uint32_t, kLanes<T>> start;
    std::copy_n(starts + lane, kLanes<T>, start.begin());
#if HWY_TARGET == HWY_SCALAR
    for (size_t line = 0; line < count; ++line) lines[line][lane] = items[start[0] + line];
#else
    for (size_t line = 0; line < count; line += kSquare<T>) {
      typename Pack<T>::Vector rows[kSquare<T>];
#pragma GCC unroll 4
      for (size_t i = 0; i < kSquare<T>; ++i)
        rows[i] = load_apart(kTag<T>, items + line, &start[i]);
      transpose_squares<T>(rows);
#pragma GCC unroll 4
      for (size_t i = 0; i < kSquare<T>; ++i) Pack<T>(rows[i]).store(&lines[line + i][lane]);
    }
#endif
  }
}

// The first `count` items, which are copied to `spare` if there are fewer.
template <class T>
HWY_INLINE const T* padded(std::span<const T> items, size_t count, std::vector<T>& spare) {
  if (items.size() >= count) return items.data();
  std::ranges::copy(items, at_least(spare, count));
  return spare.data();
}

// `items` begin with the tile's, and may go on. Beyond a series' end, its lines mean nothing.
template <class T>
HWY_NOINLINE void to_lines(const TileSeries& tile, std::span<const T> items, Lines<T>& out) {
  std::vector<T> spare;
  to_lines<kTileCells>(padded(items, tile.items() + tile.lines(), spare), tile.start.data(),
                       tile.lines(), at_least(out, tile.lines()));
}

// `items` have room for tile.lines() more than the tile's, which it may spoil. What lies beyond a
// series' end lands on later series, so the lines go from last to first.
template <class T>
HWY_NOINLINE void from_lines(const TileSeries& tile, const Line<T>* lines, T* items) {
  for (size_t lane = 0; lane < kTileCells; lane += kLanes<T>) {
    std::array<uint32_t, kLanes<T>> start;
    std::copy_n(&tile.start[lane], kLanes<T>, start.begin());
#if HWY_TARGET == HWY_SCALAR
    for (size_t line = 0; line < tile.lines(); ++line) items[start[0] + line] = lines[line][lane];
#else
    for (size_t line = tile.lines(); line > 0;) {
      line -= kSquare<T>;
      typename Pack<T>::Vector rows[kSquare<T>];
#pragma GCC unroll 4
      for (size_t i = 0; i < kSquare<T>; ++i) rows[i] = lines[line + i].pack(lane).v;
      transpose_squares<T>(rows);
      store_apart(kTag<T>, rows, items + line, start.data());
    }
#endif
  }
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
