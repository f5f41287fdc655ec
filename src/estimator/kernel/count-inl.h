// Finding a value's gap, and counting the codes of many runs.
#if defined(QUORRA_KERNEL_COUNT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_COUNT
#undef QUORRA_KERNEL_COUNT
#else
#define QUORRA_KERNEL_COUNT
#endif

#include "estimator/code_stream.h"
#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// A Zen 5 drops the requests that its queue has no room for. That holds about 32 for the first
// cache, and fewer for the second (journal/default-estimator.md). So callers ask for a few at a
// time.
HWY_INLINE void prefetch_lines(const std::byte* first, size_t bytes) {
#pragma GCC unroll 34
  for (size_t byte = 0; byte < bytes; byte += kCacheLine) __builtin_prefetch(first + byte);
}

// One vector's share of consecutive lines of a tile.
template <class Key>
struct Lines {
  const std::byte* first;

  HWY_INLINE Lines from(size_t line) const { return {first + line * sizeof(Key) * kTileCells}; }
  HWY_INLINE Pack<Key> operator[](size_t line) const { return Pack<Key>::load(from(line).first); }
};

// Where a binary search arrives after these turns, of which the latest comes first, and skips
// kStride keys. It is applied last, so that only one instruction waits for it.
template <int kStride, class Key, class... Turns>
HWY_INLINE Pack<Key> pivot(const Pack<Key>* keys, Flags<Key> right, Turns... earlier) {
  if constexpr (sizeof...(earlier) == 0) {
    return pick(right, keys[kStride], keys[0]);
  } else {
    return pick(right, pivot<2 * kStride>(keys + kStride, earlier...),
                pivot<2 * kStride>(keys, earlier...));
  }
}

// Appends a bit to a number that is found from the top down. Either way takes one or two
// instructions.
template <int kBit, class Key>
HWY_INLINE Pack<Key> with_bit(Pack<Key> found, Flags<Key> set) {
  if constexpr (HWY_TARGET <= HWY_AVX3) return pick(set, found | kBit, found);
  return plus(found + found, set);
}

template <int kCount, class Key, class... Turns>
HWY_INLINE Pack<Key> search_on(const Pack<Key>* keys, Pack<Key> x, Pack<Key> found,
                               Turns... turns) {
  constexpr int kStride = (kCount + 1) >> (sizeof...(turns) + 1);
  if constexpr (kStride == 0) {
    return found;
  } else {
    const Flags<Key> right = pivot<2 * kStride>(keys + kStride - 1, turns...) < x;
    return search_on<kCount>(keys, x, with_bit<kStride>(found, right), right, turns...);
  }
}

// How many of `kCount` ascending keys are below x. kCount + 1 is a power of two.
template <int kCount, class Key>
HWY_INLINE Pack<Key> count_below(const Pack<Key>* keys, Pack<Key> x) {
  const Flags<Key> right = keys[kCount / 2] < x;
  return search_on<kCount>(keys, x, with_bit<kCount / 2 + 1>(Pack<Key>(0), right), right);
}

// For each cell of a block and each code, how many runs had that code or a lower one.
class Tally {
 public:
  // Counts are kept in four bits while a group of runs is added, and in a byte after that.
  static constexpr size_t kGroup = 15;

  explicit Tally(size_t distinct_codes)
      : wide_(nibbles_for(distinct_codes) > 1),
        pages_((distinct_codes - 2) / kPage + 1),
        sums_(Buffer::allocate(pages_ * kPage * 2 * kHalfBytes)) {}

  void clear() { std::fill_n(sums_.data(), sums_.size(), std::byte{0}); }

  // This takes no time from memory, so meanwhile it fetches some lines from `wanted` on, which it
  // advances.
  HWY_NOINLINE void add(std::span<const BlockWords> group, ByteView& wanted) {
    for (size_t page = 0; page < pages_; ++page) {
      for (size_t byte = 0; byte < kHalfBytes; byte += hn::Lanes(kBytes)) {
        wide_ ? add<0, true>(group, page, byte, wanted) : add<0, false>(group, page, byte, wanted);
        wide_ ? add<1, true>(group, page, byte, wanted) : add<1, false>(group, page, byte, wanted);
      }
    }
  }

  // For any code but the highest.
  template <class Key>
  HWY_INLINE Pack<Key> up_to(size_t code, size_t tile, size_t lane) const {
    const uint8_t* const first = sums(code, lane / 8) + tile * 8 + lane % 8;
#if HWY_TARGET <= HWY_AVX3
    if constexpr (kLanes<Key> == kTileCells) {
      const hn::Full64<uint8_t> half;
      return hn::PromoteTo(kTag<Key>,
                           hn::Combine(hn::Full128<uint8_t>(), hn::LoadU(half, first + kHalfBytes),
                                       hn::LoadU(half, first)));
    }
#endif
    return load_bytes<Key>(first);
  }

 private:
  static constexpr hn::CappedTag<uint8_t, 64> kBytes{};
  using Octets = hn::Vec<hn::CappedTag<uint8_t, 64>>;
  // As in the words of codes, the first eight cells of all tiles are apart from the other eight.
  static constexpr size_t kHalfBytes = kBlockTiles * kTileCells / 2;
  static constexpr size_t kPage = 15;  // codes that are counted in one pass

  uint8_t* sums(size_t code, size_t half) const {
    return reinterpret_cast<uint8_t*>(sums_.data()) + (2 * code + half) * kHalfBytes;
  }

  template <int kHalf>
  static HWY_INLINE Octets nibbles(Octets octets) {
    return kHalf ? hn::ShiftRight<4>(octets) : hn::And(octets, hn::Set(kBytes, 15));
  }

  // In each nibble, whether the code is at most 2 * pair, or one more than that.
  static HWY_INLINE Octets counted(size_t pair, Octets codes) {
    alignas(16) static constexpr auto kTable = [] {
      std::array<std::array<uint8_t, 16>, 8> table{};
      for (int i = 0; i < 8; ++i) {
        for (int code = 0; code < 16; ++code) {
          table[i][code] = (code <= 2 * i) + 16 * (code <= 2 * i + 1);
        }
      }
      return table;
    }();
#if HWY_TARGET == HWY_SCALAR
    return hn::Set(kBytes, kTable[pair][hn::GetLane(codes)]);
#else
    return hn::TableLookupBytes(hn::LoadDup128(kBytes, kTable[pair].data()), codes);
#endif
  }

  template <int kHalf, bool kWide>
  HWY_INLINE void add(std::span<const BlockWords> group, size_t page, size_t byte,
                      ByteView& wanted) {
    const std::byte* line = wanted.empty() ? sums_.data() : wanted.data();
    wanted = wanted.subspan(std::min(wanted.size(), group.size() * kCacheLine));
    Octets pairs[8];
#pragma GCC unroll 8
    for (Octets& pair : pairs) pair = hn::Zero(kBytes);
    for (const BlockWords& words : group) {
      __builtin_prefetch(line), line += kCacheLine;
      const auto part = [&](size_t nibble) HWY_ATTR {
        return nibbles<kHalf>(
            hn::LoadU(kBytes, reinterpret_cast<const uint8_t*>(&words[nibble]) + byte));
      };
      Octets codes = part(0);
      if constexpr (kWide) {
        codes = hn::SaturatedSub(hn::Or(codes, hn::ShiftLeft<4>(part(1))),
                                 hn::Set(kBytes, page * kPage));
        codes = hn::Min(codes, hn::Set(kBytes, kPage));
      }
#pragma GCC unroll 8
      for (size_t i = 0; i < 8; ++i) pairs[i] = hn::Add(pairs[i], counted(i, codes));
    }
    uint8_t* const first = sums(page * kPage, kHalf) + byte;
#pragma GCC unroll 15
    for (size_t i = 0; i < kPage; ++i) {
      uint8_t* const sum = first + i * 2 * kHalfBytes;
      const Octets more = i % 2 ? nibbles<1>(pairs[i / 2]) : nibbles<0>(pairs[i / 2]);
      hn::Store(hn::Add(hn::Load(kBytes, sum), more), kBytes, sum);
    }
  }

  bool wide_;
  size_t pages_;
  Buffer sums_;
};

// What a backlog adds to one tile.
struct TileTally {
  const Tally& block;
  size_t tile;

  template <class Key>
  HWY_INLINE Pack<Key> up_to(size_t code, size_t lane) const {
    return block.up_to<Key>(code, tile, lane);
  }
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
