// Finds the codes of a tile's values in several runs, from the series' keys alone. Values beyond
// the extremes, or in a watched gap, get the code 0.
#if defined(QUORRA_STATED_SEARCH) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_SEARCH
#undef QUORRA_STATED_SEARCH
#else
#define QUORRA_STATED_SEARCH
#endif

#include "estimator/sketch.h"
#include "estimator/stated/codes-inl.h"
#include "estimator/stated/series.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Sixteen runs of sixteen series. It holds their keys as [run][series], and later their codes.
template <class Key>
struct alignas(kCacheLine) Square {
  Key at[kTileCells][kTileCells];
};

// One series, a run at a time.
template <class Key>
HWY_INLINE void search_runs(std::span<const Key> keys, size_t runs, size_t series,
                            Square<Key>& square) {
  const auto search = [&](const auto& count_below) HWY_ATTR {
    for (size_t run = 0; run < runs; ++run) {
      Key& key = square.at[run][series];
      const size_t gap = count_below(key);
      const bool tie = keys[std::min(gap, keys.size() - 1)] == key;
      key = !tie && is_watched(keys, gap) ? 0 : 2 * gap + tie;
    }
  };
  // Comparing with whole vectors of keys beats halving, unless there are very many.
  constexpr hn::CappedTag<Key, kTileCells> kTag;
  constexpr size_t kLanes = hn::MaxLanes(kTag);
  if (keys.size() < kLanes || keys.size() > 10 * kLanes) {
    return search([&](Key key) {
      size_t first = 0;
      for (size_t span = keys.size(); span > 1; span -= span / 2)
        first += keys[first + span / 2] < key ? span / 2 : 0;
      return first + (keys[first] < key);
    });
  }
  const size_t last = keys.size() - kLanes, whole = (keys.size() - 1) / kLanes * kLanes;
  const auto fresh =
      hn::Not(hn::FirstN(kTag, whole - last));  // the last vector overlaps the others
  search([&](Key key) HWY_ATTR {
    const auto below = [&](size_t first) HWY_ATTR {
      return hn::Lt(hn::LoadU(kTag, &keys[first]), hn::Set(kTag, key));
    };
    size_t count = hn::CountTrue(kTag, hn::And(below(last), fresh));
    for (size_t first = 0; first < whole; first += kLanes)
      count += hn::CountTrue(kTag, below(first));
    return count;
  });
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3

// AVX-512 can look up 32 keys in one instruction, so it searches for sixteen runs' values at once.
// Highway has no name for that instruction.
class WideSearch {
 public:
  static constexpr size_t kMostKeys = 64;

  static HWY_INLINE void transpose(Square<int32_t>& square) {
    const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
    __m512i rows[16], zipped[16];
    std::memcpy(rows, &square, sizeof rows);
#pragma GCC unroll 4
    for (int pass = 0; pass < 4; ++pass) {
#pragma GCC unroll 8
      for (int i = 0; i < 8; ++i) {
        zipped[2 * i] = _mm512_permutex2var_epi32(rows[i], low, rows[i + 8]);
        zipped[2 * i + 1] = _mm512_permutex2var_epi32(rows[i], high, rows[i + 8]);
      }
#pragma GCC unroll 16
      for (int i = 0; i < 16; ++i) rows[i] = zipped[i];
    }
#pragma GCC unroll 16
    for (int i = 0; i < 16; ++i) _mm512_store_si512(square.at[i], rows[i]);
  }

  // Replaces one series' values in each of the transposed squares.
  template <int kVectors>
  static HWY_INLINE void search(std::span<const int32_t> keys, size_t series,
                                std::span<Square<int32_t>> squares) {
    const uint64_t all = ~uint64_t{0} >> (64 - keys.size());
    const __m512i beyond = _mm512_set1_epi32(INT32_MAX), one = _mm512_set1_epi32(1);
    __m512i table[kVectors];
    for (int i = 0; i < kVectors; ++i)
      table[i] = _mm512_mask_loadu_epi32(beyond, all >> 16 * i, keys.data() + 16 * i);
    const auto look_up = [&](__m512i index) HWY_ATTR {
      const __m512i first = _mm512_permutex2var_epi32(table[0], index, table[1]);
      if constexpr (kVectors == 2) {
        return first;
      } else {
        return _mm512_mask_blend_epi32(_mm512_test_epi32_mask(index, _mm512_set1_epi32(32)), first,
                                       _mm512_permutex2var_epi32(table[2], index, table[3]));
      }
    };
    __mmask16 copies = 0;  // few series have any
    for (int i = 0; i < kVectors; ++i) {
      const __m512i next =
          _mm512_alignr_epi32(i + 1 < kVectors ? table[(i + 1) % kVectors] : beyond, table[i], 1);
      copies |= _mm512_mask_cmpeq_epi32_mask(all >> 16 * i, table[i], next);
    }
    for (Square<int32_t>& square : squares) {
      const __m512i values = _mm512_load_si512(square.at[series]);
      // The last key that is known to be below the value, or -1.
      __m512i lower = _mm512_set1_epi32(-1);
#pragma GCC unroll 6
      for (int step = 8 * kVectors; step > 0; step /= 2) {
        const __m512i middle = _mm512_add_epi32(lower, _mm512_set1_epi32(step));
        lower =
            _mm512_mask_mov_epi32(lower, _mm512_cmplt_epi32_mask(look_up(middle), values), middle);
      }
      const __m512i gap = _mm512_add_epi32(lower, one), twice = _mm512_add_epi32(gap, gap);
      __mmask16 counted = _mm512_cmple_epi32_mask(values, _mm512_set1_epi32(keys.back()));
      if (copies)
        counted = _mm512_mask_cmpneq_epi32_mask(counted, look_up(lower),
                                                look_up(_mm512_sub_epi32(lower, one))) |
                  (counted & _mm512_cmple_epi32_mask(gap, one));
      const __mmask16 tie = _mm512_cmpeq_epi32_mask(look_up(gap), values);
      _mm512_store_si512(
          square.at[series],
          _mm512_mask_add_epi32(_mm512_maskz_mov_epi32(counted, twice), tie, twice, one));
    }
  }
};

#endif

// `keys` are those of the tile's series in turn, and `sizes` say how many each has.
template <class Key, class Code>
HWY_INLINE void search_tile(const Key* keys, std::span<const Code> sizes, size_t runs,
                            std::span<Square<Key>> squares) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(Key) == 4) {
    if (runs > 2) {
      for (Square<Key>& square : squares) WideSearch::transpose(square);
      const Key* next = keys;
      for (size_t series = 0; series < sizes.size(); next += sizes[series++]) {
        if (sizes[series] <= 32) {
          WideSearch::search<2>({next, sizes[series]}, series, squares);
        } else if (sizes[series] <= WideSearch::kMostKeys) {
          WideSearch::search<4>({next, sizes[series]}, series, squares);
        }
      }
      for (Square<Key>& square : squares) WideSearch::transpose(square);
      if (std::ranges::max(sizes) <= WideSearch::kMostKeys) return;
    }
  }
  const size_t searched = sizeof(Key) == 4 && runs > 2 ? WideSearch::kMostKeys : 0;
#else
  const size_t searched = 0;
#endif
  for (size_t series = 0; series < sizes.size(); keys += sizes[series++]) {
    for (size_t i = 0; sizes[series] > searched && i < squares.size(); ++i) {
      search_runs<Key>({keys, sizes[series]}, std::min<size_t>(runs - i * kTileCells, kTileCells),
                       series, squares[i]);
    }
  }
}

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
