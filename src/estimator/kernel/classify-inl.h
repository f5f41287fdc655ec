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

constexpr int kIntoSecondCache = 2;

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
  std::memcpy(next, &header, sizeof header);
  next += header.lanes != 0 ? sizeof header : 0;
#if HWY_TARGET <= HWY_AVX3
  if constexpr (kLanes<Key> == kTileCells) {
    const Pack<Key> chosen =
        hn::Compress(Pack<Key>::load(values).v, Flags<Key>::from_bits(header.lanes).mask);
    chosen.store(next);
    return next + std::popcount(header.lanes) * sizeof(Key);
  }
#endif
  if (header.lanes == UINT16_MAX) return std::copy_n(values, kTileCells * sizeof(Key), next);
  for (uint32_t lanes = header.lanes; lanes != 0; lanes &= lanes - 1) {
    next = std::copy_n(values + std::countr_zero(lanes) * sizeof(Key), sizeof(Key), next);
  }
  return next;
}

// In the warm-up there are no codes, and every value but zero is written as an escape.
template <class Real>
void write_whole(const Slab& slab, const std::byte* values, Bytes& out) {
  const TiledValues<Real> tiles(slab, values);
  const size_t count = tiles_in(slab);
  CodeWriter writer(count, 0, out);
  for (size_t tile = 0; tile < count; ++tile) {
    __builtin_prefetch(tiles.unchecked(tile + 32), 0, kIntoSecondCache);
    EscapeHeader header{.tile = uint8_t(tile % kBlockTiles)};
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
      header.lanes |= (keys_of<Real>(tiles.of(tile), lane) != 0).bits() << lane;
    }
    writer.add_escapes([&](std::byte* next)
                           HWY_ATTR { return put_escapes<Real>(header, tiles.of(tile), next); });
    if (header.tile + 1 == kBlockTiles || tile + 1 == count) writer.end_block({});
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
    runs_.reserve(values.size());
    for (size_t run = 0; run < values.size(); ++run) {
      runs_.emplace_back(TiledValues<Real>(state.slab, values[run]), tiles_, nibbles(), codes[run]);
      ragged_[run] = runs_[run].values.of(whole_tiles_);
      for (size_t i = 0; i < kStrip; ++i) {
        __builtin_prefetch(values[run] + i * kLineBytes, 0, kIntoSecondCache);
        next_strip_[run * kStrip + i] = values[run] + (kStrip + i) * kLineBytes;
      }
    }
  }

  HWY_NOINLINE void run() {
    for (size_t first = 0; first < tiles_; first += kStrip) {
      const size_t end = std::min(first + kStrip, tiles_);
      for (size_t tile = first; tile < end; ++tile) classify(tile);
      for (size_t run = 0; run < runs_.size(); ++run) write_strip(run, first, end);
    }
  }

 private:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  static constexpr size_t kLineBytes = TiledValues<Real>::kLineBytes;
  static constexpr size_t kStrip = 16;
  static constexpr size_t kKeysAhead = 4;  // tiles

  struct Run {
    Run(const TiledValues<Real>& own, size_t tiles, size_t nibbles, Bytes& codes)
        : values(own), writer(tiles, nibbles, codes) {}
    TiledValues<Real> values;
    CodeWriter writer;
  };

  size_t nibbles() const { return nibbles_for(kernel_.codes()); }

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
    if (store_.place(tile).constant() && stays_constant(tile, rows, offset)) return;

    // The keys are fetched a line with each row too, as far as there are rows.
    const std::byte* const next_keys = store_.keys(std::min(tile + kKeysAhead, tiles_ - 1));
    const size_t key_bytes = kernel_.key_lines() * kLineBytes;
    for (size_t byte = runs * kLineBytes; byte < key_bytes; byte += kCacheLine) {
      __builtin_prefetch(next_keys + byte, 0, kIntoSecondCache);
    }
    const std::byte* const lines = keys_of_tile(tile);
    const CodeRow gaps = row_of(store_.place(tile).watched);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> own{lines + lane * sizeof(Key)};
      const auto code_of = kernel_.coder(own);
      // Shifted, so that the values below the floor wrap round to above the ceiling.
      const auto [floor, top] = kernel_.plain_range(own);
      const Keys shift = Keys(std::numeric_limits<Key>::min()) - floor, ceiling = top + shift;
      const Keys gap = load_bytes<Key>(&gaps[lane]), watched = minus(gap, gap == 0);
      const size_t byte = lane * sizeof(Key);
#pragma GCC unroll 2
      for (size_t run = 0; run < runs; ++run) {
        if (sizeof(Keys) == kCacheLine || byte % kCacheLine == 0) {
          __builtin_prefetch(next_rows[run] + (next_offset + byte), 0, kIntoSecondCache);
          __builtin_prefetch(next_keys + (run * kLineBytes + byte), 0, kIntoSecondCache);
        }
        const Keys x = keys_of<Real>(rows[run] + offset, lane);
        const Keys code = code_of(x);
        store_bytes(code, &rows_[run][i][lane]);
        const uint32_t lanes = ((x + shift > ceiling) | (code == watched)).bits();
        escaped_[run][i] = lane == 0 ? lanes : escaped_[run][i] | lanes << lane;
      }
    }
  }

  // If so, it has given the tile its codes.
  HWY_INLINE bool stays_constant(size_t tile, const std::byte* const* rows, size_t offset) {
    auto changes = Flags<Key>::all(false);
    for (size_t run = 0; run < runs_.size(); ++run) {
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        const Keys value = Keys::load(store_.keys(tile) + lane * sizeof(Key));
        changes = changes | (keys_of<Real>(rows[run] + offset, lane) != value);
      }
      rows_[run][tile % kStrip] = {};
      escaped_[run][tile % kStrip] = 0;
    }
    return !changes.any();
  }

  HWY_INLINE void write_strip(size_t run, size_t first, size_t end) {
    for (size_t nibble = 0; nibble < nibbles(); ++nibble) {
      pack_rows(rows_[run], nibble, &words_[run][nibble][first % kBlockTiles]);
    }
    const hn::CappedTag<uint16_t, kStrip> tag;
    uint32_t tiles = 0;
    for (size_t i = 0; i < kStrip; i += hn::Lanes(tag)) {
      uint64_t bits = 0;
      hn::StoreMaskBits(tag, hn::Ne(hn::LoadU(tag, &escaped_[run][i]), hn::Zero(tag)),
                        reinterpret_cast<uint8_t*>(&bits));
      tiles |= bits << i;
    }
    for (tiles &= (1 << (end - first)) - 1; tiles != 0; tiles &= tiles - 1) {
      const size_t i = std::countr_zero(tiles);
      write_escapes(runs_[run], first + i, escaped_[run][i]);
    }
    if (end % kBlockTiles == 0 || end == tiles_) runs_[run].writer.end_block(words_[run]);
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

  HWY_NOINLINE void write_escapes(Run& run, size_t tile, uint32_t escaped) {
    const std::byte* const row = run.values.of(tile);
    const std::byte* const lines = keys_of_tile(tile);
    uint32_t below = 0, above = 0, under_floor = 0, over_ceiling = 0;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> keys{lines + lane * sizeof(Key)};
      const auto [floor, ceiling] = kernel_.plain_range(keys);
      const Keys x = keys_of<Real>(row, lane);
      below |= (x < keys[0]).bits() << lane, above |= (x > keys[1]).bits() << lane;
      under_floor |= (x < floor).bits() << lane, over_ceiling |= (x > ceiling).bits() << lane;
    }
    const std::array<uint32_t, kEscapeKinds> lanes = {below, above,
                                                      escaped & ~(under_floor | over_ceiling),
                                                      under_floor & ~below, over_ceiling & ~above};
    uint32_t kinds = 0;
#pragma GCC unroll 5
    for (size_t kind = 0; kind < kEscapeKinds; ++kind) kinds |= uint32_t{lanes[kind] != 0} << kind;
    if constexpr (kLanes<Key> == kTileCells) kinds |= (1 << kKeyedEscapes) - 1;  // a steady count
    run.writer.add_escapes([&](std::byte* next) HWY_ATTR {
      for (; kinds != 0; kinds &= kinds - 1) {
        const auto kind = Escape(std::countr_zero(kinds));
        next = put_escapes<Real>({uint8_t(tile % kBlockTiles), kind, uint16_t(lanes[kind])}, row,
                                 next);
      }
      return next;
    });
  }

  const Kernel& kernel_;
  const size_t tiles_, whole_tiles_;
  const TileStore store_;
  const std::span<const std::byte* const> values_;
  std::vector<Run> runs_;
  const std::byte* ragged_[kMostClassified];  // each run's last tile, if the slab ends within it
  const std::byte* next_strip_[kMostClassified * kStrip];  // what to fetch during the first strip
  Bytes spread_;
  // By run.
  alignas(kCacheLine) CodeRow rows_[kMostClassified][kStrip] = {};
  uint16_t escaped_[kMostClassified][kStrip] = {};
  BlockWords words_[kMostClassified];
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
