// What a block's records add up to, in one tile.
#if defined(QUORRA_PACKED_HITS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_HITS
#undef QUORRA_PACKED_HITS
#else
#define QUORRA_PACKED_HITS
#endif

#include "estimator/packed/keys-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// How many values of each series fell in the gap below each marker, and how many equalled it.
class Hits {
 public:
  // The tile's codes, of `code_bytes` each, are at `offset` in every record. Throws CorruptData if
  // one lies beyond its series' markers.
  template <class Real>
  HWY_INLINE void count(std::span<const ByteView> records, size_t offset, size_t code_bytes,
                        const PackedKeys<Real>& keys) {
    require(records.size() <= kMostRecords);
    height_ = keys.height();
    if (inside_.size() <= height_ + kRowsAtOnce)
      inside_.resize(2 * (height_ + kRowsAtOnce)), ties_.resize(inside_.size());
    const Line<uint32_t> sizes = keys.sizes();
    with_code_type(code_bytes, [&]<class Code>(Code) HWY_ATTR {
      if constexpr (sizeof(Code) == 1 && kSize >= kTileCells) {
        compare(records, offset, sizes);
      } else {
        increment<Code>(records, offset, sizes);
      }
    });
    inside_[0] = {};  // those escaped
  }

  // As [row][series], with a row of zeros after the last. Null if there are no ties.
  const uint8_t* inside() const { return inside_[0].data(); }
  const uint8_t* ties() const { return has_ties_ ? ties_[0].data() : nullptr; }

 private:
  static constexpr hn::ScalableTag<uint8_t> kBytes{};
  using Vector = hn::Vec<hn::ScalableTag<uint8_t>>;
  static constexpr size_t kSize = hn::MaxLanes(kBytes),
                          kMostRecords = size_t{2} * tuning::kLongestBlock;
  // A vector counts for so many rows in the low halves of its bytes, and for as many in the high.
  static constexpr size_t kRows = kSize / kTileCells;
  static constexpr size_t kVectors = kRows > 2 ? 5 : 6, kRowsAtOnce = 2 * kRows * kVectors;

  template <class Code>
  HWY_NOINLINE void increment(std::span<const ByteView> records, size_t offset,
                              const Line<uint32_t>& sizes) {
    std::fill_n(inside_.data(), height_ + 1, Line<uint8_t>{}),
        std::fill_n(ties_.data(), height_ + 1, Line<uint8_t>{});
    Line<uint8_t>* const lines[] = {inside_.data(), ties_.data()};
    uint32_t all = 0;
    for (const ByteView record : records) {
      __builtin_prefetch(record.data() + offset + kGroupCells * sizeof(Code) + kCacheLine);
      const auto codes = load<std::array<Code, kTileCells>>(record.data() + offset);
#pragma GCC unroll 16
      for (size_t lane = 0; lane < kTileCells; ++lane) {
        require(codes[lane] / 2u < sizes[lane]);
        ++lines[codes[lane] % 2][codes[lane] / 2][lane], all |= codes[lane];
      }
    }
    has_ties_ = all % 2;
  }

  // Compares each record's codes with the numbers of many rows at once.
  HWY_NOINLINE void compare(std::span<const ByteView> records, size_t offset,
                            const Line<uint32_t>& sizes) {
    const Vector upper = hn::Set(kBytes, 2 * kRows), one = hn::Set(kBytes, 1);
    Vector highest = hn::Zero(kBytes), all = highest;
    for (Codes* next = codes_.data(); const ByteView record : records) {
      const auto* const from = reinterpret_cast<const uint8_t*>(record.data()) + offset;
      __builtin_prefetch(from + kGroupCells + (next - codes_.data()) % 4 * kTileCells + kCacheLine);
      const Vector codes = hn::LoadDup128(kBytes, from);
      highest = hn::Max(highest, codes), all = hn::Or(all, codes);
      *next++ = {hn::AndNot(upper, codes),
                 hn::IfThenElse(hn::TestBit(codes, upper), hn::Set(kBytes, 16), one)};
    }
    const auto codes = std::bit_cast<std::array<uint8_t, sizeof highest>>(highest);
    uint32_t beyond = 0;
    for (size_t lane = 0; lane < std::min<size_t>(kTileCells, kSize); ++lane)
      beyond |= codes[lane] / 2u >= sizes[lane];
    require(beyond == 0);
    has_ties_ = !hn::AllFalse(kBytes, hn::TestBit(all, one));
    add_up(records.size(), 0, inside_[0].data());
    if (has_ties_) add_up(records.size(), 1, ties_[0].data());
  }

  HWY_NOINLINE void add_up(size_t records, uint8_t tie, uint8_t* to) const {
    const auto each = [](auto work) HWY_ATTR {
#pragma GCC unroll 8
      for (size_t i = 0; i < kVectors; ++i) work(i);
    };
    const Vector rows = hn::ShiftRight<4>(hn::Iota(kBytes, 0));
    for (size_t row = 0; row <= height_; row += kRowsAtOnce, to += kRowsAtOnce * kTileCells) {
      Vector wanted[kVectors], sums[kVectors];
      each([&](size_t i) HWY_ATTR {
        wanted[i] = hn::Add(
            hn::Add(rows, rows),
            hn::Set(kBytes, std::min<size_t>(2 * row + 4 * kRows * i, 256 - 2 * kRows) + tie));
        hn::StoreU(hn::Zero(kBytes), kBytes, to + 2 * i * kSize),
            hn::StoreU(hn::Zero(kBytes), kBytes, to + (2 * i + 1) * kSize);
      });
      for (size_t first = 0; first < records; first += 15) {  // as many as half a byte can count
        each([&](size_t i) HWY_ATTR { sums[i] = hn::Zero(kBytes); });
        for (const Codes& codes :
             std::span(&codes_[first], std::min<size_t>(15, records - first))) {
          each([&](size_t i) HWY_ATTR {
            sums[i] = add_where(hn::Eq(codes.rest, wanted[i]), sums[i], codes.unit);
          });
        }
        each([&](size_t i) HWY_ATTR {
          uint8_t *const low = to + 2 * i * kSize, *const high = low + kSize;
          hn::StoreU(hn::Add(hn::LoadU(kBytes, low), hn::And(sums[i], hn::Set(kBytes, 15))), kBytes,
                     low);
          hn::StoreU(hn::Add(hn::LoadU(kBytes, high), hn::ShiftRight<4>(sums[i])), kBytes, high);
        });
      }
    }
  }

  static HWY_INLINE Vector add_where(hn::Mask<hn::ScalableTag<uint8_t>> where, Vector a, Vector b) {
    if constexpr (HWY_TARGET > HWY_AVX3) return hn::Add(a, hn::IfThenElseZero(where, b));
    return hn::IfThenElse(where, hn::Add(a, b), a);
  }

  // A record's, without the bit that picks the half of a byte, and 1 in that half.
  struct alignas(kSize) Codes {
    Vector rest, unit;
  };

  std::array<Codes, kMostRecords> codes_;
  std::vector<Line<uint8_t>> inside_, ties_;
  size_t height_ = 0;
  bool has_ties_ = false;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
