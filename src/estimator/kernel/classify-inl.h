// Turns a batch of runs' values into codes and escapes, reading a slab's keys only once.
#if defined(QUORRA_KERNEL_CLASSIFY) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_CLASSIFY
#undef QUORRA_KERNEL_CLASSIFY
#else
#define QUORRA_KERNEL_CLASSIFY
#endif

#include "estimator/kernel/count-inl.h"
#include "estimator/sketch.h"
#include "estimator/tile_store.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// A run's values, a tile at a time. Cells beyond the end of the slab see zero.
template <class Real>
class TiledValues {
 public:
  static constexpr size_t kLineBytes = kTileCells * sizeof(Real);

  TiledValues(const Slab& slab, const std::byte* values)
      : values_(values), whole_tiles_(slab.cells / kTileCells) {
    std::copy_n(values + whole_tiles_ * kLineBytes, slab.cells % kTileCells * sizeof(Real),
                last_.data());
  }

  HWY_INLINE const std::byte* of(size_t tile) const {
    return tile < whole_tiles_ ? unchecked(tile) : last_.data();
  }
  // Only to prefetch.
  HWY_INLINE const std::byte* unchecked(size_t tile) const { return values_ + tile * kLineBytes; }

 private:
  const std::byte* values_;
  size_t whole_tiles_;
  std::array<std::byte, kLineBytes> last_ = {};
};

template <class Real>
HWY_INLINE Pack<KeyOf<Real>> keys_of(const std::byte* values, size_t lane) {
  return to_key(Pack<Real>::load(values + lane * sizeof(Real)));
}

// Writes nothing that counts if the header has no lanes. Which values escape cannot be predicted,
// so it takes no branch where one instruction can gather them.
template <class Real>
HWY_INLINE std::byte* put_escapes(EscapeHeader header, const std::byte* values, std::byte* next) {
  using Key = KeyOf<Real>;
  const uint32_t bytes = header.tile | header.kind << 8 | uint32_t{header.lanes} << 16;
  std::memcpy(next, &bytes, sizeof header);
  next += header.lanes != 0 ? sizeof header : 0;
#if HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(Key) == 4) {
    _mm512_storeu_si512(next,
                        _mm512_maskz_compress_epi32(header.lanes, _mm512_loadu_si512(values)));
  } else {
    const uint8_t first = header.lanes, second = header.lanes >> 8;
    _mm512_storeu_si512(next, _mm512_maskz_compress_epi64(first, _mm512_loadu_si512(values)));
    _mm512_storeu_si512(next + std::popcount(first) * sizeof(Key),
                        _mm512_maskz_compress_epi64(second, _mm512_loadu_si512(values + 64)));
  }
  return next + std::popcount(header.lanes) * sizeof(Key);
#else
  if (header.lanes == UINT16_MAX) return std::copy_n(values, kTileCells * sizeof(Key), next);
  for (uint32_t lanes = header.lanes; lanes != 0; lanes &= lanes - 1) {
    next = std::copy_n(values + std::countr_zero(lanes) * sizeof(Key), sizeof(Key), next);
  }
  return next;
#endif
}

// In the warm-up there are no codes, and every value but zero is written as an escape.
template <class Real>
void write_whole(const Slab& slab, const std::byte* values, Bytes& out) {
  const TiledValues<Real> tiles(slab, values);
  const size_t count = tiles_in(slab);
  CodeWriter writer(count, 0, out);
  for (size_t first = 0; first < count; first += kStripTiles) {
    const size_t end = std::min(first + kStripTiles, count);
    writer.add_escapes([&](std::byte* next) HWY_ATTR {
      for (size_t tile = first; tile < end; ++tile) {
        prefetch_lines(tiles.unchecked(tile + 32), tiles.kLineBytes);
        EscapeHeader header{.tile = uint8_t(tile % kBlockTiles)};
        for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
          header.lanes |= (keys_of<Real>(tiles.of(tile), lane) != 0).bits() << lane;
        }
        next = put_escapes<Real>(header, tiles.of(tile), next);
      }
      return next;
    });
    if (end % kBlockTiles == 0 || end == count) writer.end_block({});
  }
}

// A tile's keys stay in registers while every run passes by. That makes more streams than the
// processor can follow, so during each strip of tiles the next one is fetched: a line with each
// row, but all the lines of one run together, which memory serves faster.
template <class Real, class Kernel>
class Classifier {
 public:
  Classifier(const Kernel& kernel, const TileShape& shape, const SketchState& state,
             std::span<const std::byte* const> values, std::span<Bytes> codes)
      : kernel_(kernel),
        tiles_(shape.tiles),
        whole_tiles_(state.slab.cells / kTileCells),
        store_(shape, state.settled),
        values_(values) {
    QUORRA_CHECK(values.size() <= kMostClassified);
    runs_.clear();
    runs_.reserve(kMostClassified);
    for (size_t run = 0; run < values.size(); ++run) {
      runs_.emplace_back(TiledValues<Real>(state.slab, values[run]), tiles_, nibbles(), codes[run]);
      ragged_[run] = runs_[run].values.of(whole_tiles_);
      for (size_t i = 0; i < kStrip; ++i) {
        __builtin_prefetch(values[run] + i * kLineBytes);
        next_strip_[run * kStrip + i] = values[run] + (kStrip + i) * kLineBytes;
      }
    }
  }

  HWY_NOINLINE void run() {
    for (size_t first = 0; first < tiles_; first += kStrip) {
      const size_t end = std::min(first + kStrip, tiles_);
      prefetch_lines(reinterpret_cast<const std::byte*>(&store_.place(first) + kBlockTiles),
                     kStrip * sizeof(TilePlace));
      if (end == first + kStrip && end <= whole_tiles_ && stays_dry(first)) continue;
      for (size_t tile = first; tile < end; ++tile) {
        watched_gaps_[tile - first] = row_of(store_.place(tile).watched);
        classify(tile);
      }
      write_strip(first, end);
    }
  }

 private:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  static constexpr size_t kLineBytes = TiledValues<Real>::kLineBytes;
  static constexpr size_t kStrip = kStripTiles;
  static constexpr size_t kKeysAhead = 6;           // tiles
  using StripCells = std::array<uint16_t, kStrip>;  // a bit for each

  struct Run {
    Run(const TiledValues<Real>& own, size_t tiles, size_t nibbles, Bytes& codes)
        : values(own), writer(tiles, nibbles, codes) {}
    TiledValues<Real> values;
    CodeWriter writer;
  };

  static std::vector<Run>& room_for_runs() {
    thread_local std::vector<Run> runs;  // stays in the cache from one slab to the next
    return runs;
  }

  size_t nibbles() const { return nibbles_for(kernel_.codes()); }

  // Whether all tiles of a whole strip have had one line of values, and still have. If so, it has
  // written the strip.
  HWY_INLINE bool stays_dry(size_t first) {
    for (size_t tile = first; tile < first + kStrip; ++tile) {
      if (!store_.place(tile).constant() || store_.keys(tile) != store_.keys(first)) return false;
    }
    Keys changes = 0;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Keys value = Keys::load(store_.keys(first) + lane * sizeof(Key));
      for (const std::byte* own : values_) {
#pragma GCC unroll 4
        for (size_t tile = first; tile < first + kStrip; ++tile) {
          __builtin_prefetch(own + (tile + kStrip) * kLineBytes + lane * sizeof(Key));
          changes = changes | (keys_of<Real>(own + tile * kLineBytes, lane) ^ value);
        }
      }
    }
    if ((changes != 0).any()) return false;
    for (size_t run = 0; run < runs_.size(); ++run) {
      for (auto& words : words_[run]) {
#pragma GCC unroll 16
        for (size_t i = 0; i < kStrip; ++i) words[first % kBlockTiles + i] = 0;
      }
      end_strip(run, first + kStrip);
    }
    return true;
  }

  HWY_INLINE void end_strip(size_t run, size_t end) {
    if (end % kBlockTiles == 0 || end == tiles_) runs_[run].writer.end_block(words_[run]);
  }

  // As Lines, whether or not the tile is constant.
  HWY_INLINE const std::byte* keys_of_tile(size_t tile) {
    if (!store_.place(tile).constant()) return store_.keys(tile);
    spread_.resize(kernel_.key_lines() * kLineBytes);
    for (size_t offset = 0; offset < spread_.size(); offset += kLineBytes) {
      std::memcpy(&spread_[offset], store_.keys(tile), kLineBytes);
    }
    return spread_.data();
  }

  HWY_INLINE void classify(size_t tile) {
    const size_t i = tile % kStrip, runs = runs_.size();
    const std::byte* const* const rows = tile < whole_tiles_ ? values_.data() : ragged_;
    const size_t offset = tile < whole_tiles_ ? tile * kLineBytes : 0;
    const std::byte* const* const next_rows = &next_strip_[i * runs];
    const size_t next_offset = (tile - i) * kLineBytes;
    if (store_.place(tile).constant()) {
      for (size_t run = 0; run < runs; ++run)
        prefetch_lines(next_rows[run] + next_offset, kLineBytes);
      if (stays_constant(tile, rows, offset)) return;
    }

    // The keys are fetched a line with each row too, as far as there are rows.
    const std::byte* const next_keys =
        store_.keys(tile) + kKeysAhead * kernel_.key_lines() * kLineBytes;
    for (size_t line = runs; line < kernel_.key_lines(); ++line) {
      prefetch_lines(next_keys + line * kLineBytes, kLineBytes);
    }
    const std::byte* const lines = keys_of_tile(tile);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> own{lines + lane * sizeof(Key)};
      const auto code_of = kernel_.coder(own);
      // Shifted, so that the values below the floor wrap round to above the ceiling.
      const auto [floor, top] = kernel_.plain_range(own);
      const Keys shift = Keys(std::numeric_limits<Key>::min()) - floor, ceiling = top + shift;
      const size_t byte = lane * sizeof(Key);
#pragma GCC unroll 2
      for (size_t run = 0; run < runs; ++run) {
        if (sizeof(Keys) == kCacheLine || byte % kCacheLine == 0) {
          __builtin_prefetch(next_rows[run] + (next_offset + byte));
          __builtin_prefetch(next_keys + (run * kLineBytes + byte));
        }
        const Keys x = keys_of<Real>(rows[run] + offset, lane);
        store_bytes(code_of(x), &rows_[run][i][lane]);
        const uint32_t lanes = (x + shift > ceiling).bits();
        outside_[run][i] = lane == 0 ? lanes : outside_[run][i] | lanes << lane;
      }
    }
  }

  // If so, it has given the tile its codes.
  HWY_INLINE bool stays_constant(size_t tile, const std::byte* const* rows, size_t offset) {
    const std::byte* const line = store_.keys(tile);
    Keys changes = 0;
    for (size_t run = 0, runs = runs_.size(); run < runs; ++run) {
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        const Keys value = Keys::load(line + lane * sizeof(Key));
        changes = changes | (keys_of<Real>(rows[run] + offset, lane) ^ value);
      }
      rows_[run][tile % kStrip] = {};
      outside_[run][tile % kStrip] = 0;
    }
    return !(changes != 0).any();
  }

  // In two passes, since a wide load must wait for the narrow stores just before it.
  HWY_NOINLINE HWY_FLATTEN void write_strip(size_t first, size_t end) {
    const size_t runs = runs_.size();
    StripCells watched[kMostClassified];
    for (size_t run = 0; run < runs; ++run) {
      find_watched(rows_[run], watched[run]);
      for (size_t nibble = 0; nibble < nibbles(); ++nibble) {
        pack_rows(rows_[run], nibble, &words_[run][nibble][first % kBlockTiles]);
      }
    }
    for (size_t run = 0; run < runs; ++run) write_strip(run, first, end, watched[run]);
  }

  HWY_INLINE void write_strip(size_t run, size_t first, size_t end, const StripCells& watched) {
    const hn::CappedTag<uint16_t, kStrip> tag;
    uint32_t tiles = 0;
    for (size_t i = 0; i < kStrip; i += hn::Lanes(tag)) {
      uint64_t bits = 0;
      const auto cells = hn::LoadU(tag, &outside_[run][i]) | hn::LoadU(tag, &watched[i]);
      hn::StoreMaskBits(tag, cells != hn::Zero(tag), reinterpret_cast<uint8_t*>(&bits));
      tiles |= bits << i;
    }
    runs_[run].writer.add_escapes([&](std::byte* next) HWY_ATTR {
      for (tiles &= (1 << (end - first)) - 1; tiles != 0; tiles &= tiles - 1) {
        const size_t i = std::countr_zero(tiles);
        next = write_escapes(first + i, runs_[run].values.of(first + i), outside_[run][i],
                             watched[i], next);
      }
      return next;
    });
    end_strip(run, end);
  }

  // word_of(), for a strip.
  static HWY_INLINE void pack_rows(const CodeRow* rows, size_t nibble, uint64_t* words) {
#if HWY_TARGET == HWY_SCALAR
    for (size_t i = 0; i < kStrip; ++i) words[i] = word_of(rows[i], nibble);
#else
    const hn::CappedTag<uint64_t, kStrip> tag;
    const auto halves = [&](size_t row) HWY_ATTR {
      const auto codes = hn::LoadU(tag, reinterpret_cast<const uint64_t*>(rows + row));
      return hn::And(hn::ShiftRightSame(codes, 4 * nibble), hn::Set(tag, kLowNibbles));
    };
    for (size_t i = 0; i < kStrip; i += hn::Lanes(tag)) {
      const auto low = halves(i), high = halves(i + hn::Lanes(tag) / 2);
      const auto second = hn::ShiftLeft<4>(hn::ConcatOdd(tag, high, low));
      hn::StoreU(hn::Or(hn::ConcatEven(tag, high, low), second), tag, words + i);
    }
#endif
  }

  HWY_INLINE void find_watched(const CodeRow* rows, StripCells& cells) const {
    cells = {};
    const hn::CappedTag<uint8_t, 64> tag;
#pragma GCC unroll 4
    for (size_t cell = 0; cell < kStrip * kTileCells; cell += hn::Lanes(tag)) {
      const auto codes = hn::LoadU(tag, reinterpret_cast<const uint8_t*>(rows) + cell);
      const auto gaps = hn::LoadU(tag, reinterpret_cast<const uint8_t*>(watched_gaps_) + cell);
      const auto found = hn::AndNot(gaps == hn::Zero(tag), codes == gaps);
#if HWY_TARGET == HWY_SCALAR
      cells[cell / kTileCells] |= hn::CountTrue(tag, found) << cell % kTileCells;
#else
      hn::StoreMaskBits(tag, found, reinterpret_cast<uint8_t*>(&cells[cell / kTileCells]));
#endif
    }
  }

  // `outside` has a bit for each value that is not in the plain range.
  HWY_INLINE std::byte* write_escapes(size_t tile, const std::byte* row, uint32_t outside,
                                      uint32_t watched, std::byte* next) const {
    const size_t line_of_max = !store_.place(tile).constant();
    uint32_t below = 0, above = 0, at_min = 0;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> keys{store_.keys(tile) + lane * sizeof(Key)};
      const Keys x = keys_of<Real>(row, lane);
      below |= (x < keys[0]).bits() << lane, above |= (x > keys[line_of_max]).bits() << lane;
      at_min |= (x == keys[0]).bits() << lane;
    }
    const auto put = [&](Escape kind, uint16_t lanes) HWY_ATTR {
      next = put_escapes<Real>({uint8_t(tile % kBlockTiles), kind, lanes}, row, next);
    };
    put(kBelowMin, below), put(kAboveMax, above), put(kWatched, watched & ~outside);
    if (const uint32_t ties = outside & ~(below | above); ties != 0) {
      put(kAtMin, ties & at_min), put(kAtMax, ties & ~at_min);
    }
    return next;
  }

  const Kernel& kernel_;
  const size_t tiles_, whole_tiles_;
  const TileStore store_;
  const std::span<const std::byte* const> values_;
  std::vector<Run>& runs_ = room_for_runs();
  const std::byte* ragged_[kMostClassified];  // each run's last tile, if the slab ends within it
  const std::byte* next_strip_[kMostClassified * kStrip];  // what to fetch during the first strip
  Bytes spread_;
  alignas(kCacheLine) CodeRow watched_gaps_[kStrip] = {};
  // By run.
  alignas(kCacheLine) CodeRow rows_[kMostClassified][kStrip] = {};
  StripCells outside_[kMostClassified] = {};
  BlockWords words_[kMostClassified];
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
