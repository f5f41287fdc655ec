// One count for each marker of a tile. Stored, each pair of rows takes as many bits as its largest
// count needs. docs/internals/packed-tiles.md has the format.
#if defined(QUORRA_PACKED_COLUMN) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_COLUMN
#undef QUORRA_PACKED_COLUMN
#else
#define QUORRA_PACKED_COLUMN
#endif

#include "estimator/packed/tally-inl.h"
#include "estimator/packed/tile-inl.h"
#include "estimator/packed/wire.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// `Count` has 16 bits, or 32 in a study that may have too many runs for that.
template <class Count>
class Column {
 public:
  using Vector = Tally<Count>;

  // The series of a row, and then of the next.
  Count* row(size_t i) { return &pairs_.data()->front() + i * kTileCells; }

  // The caller fills so many rows. The kSpareRows beyond them are 0.
  HWY_INLINE void resize(size_t height) {
    if (2 * pairs_.size() < height + kSpareRows) pairs_.resize(height + kSpareRows);
    height_ = height;
#pragma GCC unroll 16
    for (size_t i = 0; i < kSpareRows * kTileCells; i += Vector::kSize)
      Vector(0).store(row(height) + i);
  }

  // Stored, it is `sizes`, with half a byte for each pair, and a stretch of the tile's `words`.
  static size_t size_bytes(size_t height) { return (height + 3) / 4; }
  static size_t word_bytes(size_t bits) { return (bits + kBits - 1) / kBits * sizeof(Pair); }
  static size_t bits_in(ByteView sizes) {
    size_t units = 0;
    for (const std::byte two : sizes) units += (size_t(two) & 15) + (size_t(two) >> 4);
    return units * kUnit;
  }

  HWY_NOINLINE void unpack(size_t height, const std::byte* sizes, const std::byte* words,
                           size_t bit) {
    resize(height);
    Count* to = row(0);
    const auto take = [&](size_t bits) HWY_ATTR {
      const std::byte* word = words + bit / kBits * sizeof(Pair);
#pragma GCC unroll 4
      for (size_t part = 0; part < kParts; ++part, word += sizeof(Vector), to += Vector::kSize) {
        const Vector next = Vector::load(word + sizeof(Pair));
        const Vector window = Vector::load(word) >> kNumbers[bit % kBits] |
                              (next + next) << kNumbers[kBits + bit % kBits];
        (window & Vector::repeat(kOnes[bits])).store(to);
      }
      bit += bits;
    };
    for (const std::byte two : std::span(sizes, size_bytes(height))) {
      if (two == std::byte{0}) {  // as most ties are
#pragma GCC unroll 8
        for (size_t part = 0; part < 2 * kParts; ++part, to += Vector::kSize) Vector(0).store(to);
        continue;
      }
      fetch_ahead(words + bit / kBits * sizeof(Pair));
      take((size_t(two) & 15) * kUnit), take((size_t(two) >> 4) * kUnit);
    }
    fetch_ahead(sizes);
  }

  // Returns the bit at which it ends. It may write two words beyond that.
  HWY_NOINLINE uint32_t pack(std::byte* sizes, std::byte* words, size_t bit) {
    const size_t height = height_;
    const Count* from = row(0);
    for (size_t i = 0; i < size_bytes(height); ++i)
      sizes[i] = std::byte(units_for(from + 2 * i * kPairCells) |
                           units_for(from + (2 * i + 1) * kPairCells) << 4);
    std::array<Vector, kParts> open;
    for (size_t part = 0; part < kParts; ++part) {
      open[part] = Vector::load(words + bit / kBits * sizeof(Pair) + part * sizeof(Vector)) &
                   Vector::repeat(kOnes[bit % kBits]);
    }
    const auto put = [&](size_t bits) HWY_ATTR {
      std::byte* to = words + bit / kBits * sizeof(Pair);
      const size_t used = bit % kBits;
#pragma GCC unroll 4
      for (size_t part = 0; part < kParts; ++part, to += sizeof(Vector), from += Vector::kSize) {
        const Vector field = Vector::load(from), word = open[part] | field << kNumbers[used];
        word.store(to);
        open[part] = (word & Vector::repeat(kUnlessFull[used + bits])) |
                     field >> 1 >> kNumbers[kBits + used];
      }
      bit += bits;
    };
    for (const std::byte two : std::span(sizes, size_bytes(height)))
      put((size_t(two) & 15) * kUnit), put((size_t(two) >> 4) * kUnit);
    put(0);
    return bit;
  }

 private:
  static constexpr size_t kBits = 8 * sizeof(Count), kUnit = kBits / 16;
  static constexpr size_t kParts = kPairCells / Vector::kSize;
  struct alignas(kCacheLine) Pair : std::array<Count, kPairCells> {};

  // A number reaches a vector faster from memory than from a register.
  static constexpr auto table_of(auto entry) {
    std::array<uint32_t, 2 * kBits> table;
    for (uint32_t i = 0; i < table.size(); ++i) table[i] = entry(i);
    return table;
  }
  // Up from 0, and then down to it.
  static constexpr auto kNumbers =
      table_of([](size_t i) { return std::min(i, 2 * kBits - 1 - i); });
  static constexpr auto kOnes =
      table_of([](size_t i) { return ((1u << i % kBits) - 1) * (kBits == 16 ? 0x10001 : 1); });
  static constexpr auto kUnlessFull = table_of([](size_t i) { return i < kBits ? UINT32_MAX : 0; });

  static HWY_INLINE size_t units_for(const Count* pair) {
    constexpr hn::CappedTag<uint64_t, 2> kTwo;
    auto all = hn::Zero(kTwo);
#pragma GCC unroll 8
    for (size_t i = 0; i < sizeof(Pair) / sizeof(uint64_t); i += hn::Lanes(kTwo))
      all = hn::Or(all, hn::LoadU(kTwo, reinterpret_cast<const uint64_t*>(pair) + i));
    uint64_t bits = hn::GetLane(hn::Or(all, hn::Reverse(kTwo, all)));
    for (size_t half = 32; half >= kBits; half /= 2) bits |= bits >> half;
    return (std::bit_width(2 * uint64_t{Count(bits)} + 1) + kUnit - 2) / kUnit;
  }

  std::vector<Pair> pairs_;
  size_t height_ = 0;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
