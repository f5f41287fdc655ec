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
    if (header.lanes != 0) writer.add_escapes<Real>(header, tiles.of(tile));
    if (header.tile + 1 == kBlockTiles || tile + 1 == count) writer.end_block({});
  }
}

// It goes through the slab in strips of tiles, whose keys stay in the first cache while each run
// passes by. So every run is read a kilobyte at a time, which memory serves faster than lines.
template <class Real, class Kernel>
class Classifier {
 public:
  Classifier(const Kernel& kernel, const TileShape& shape, const SketchState& state,
             std::span<const std::byte* const> values, std::span<Bytes> codes)
      : kernel_(kernel), tiles_(shape.tiles), store_(shape, state.settled) {
    QUORRA_CHECK(values.size() <= kMostClassified);
    runs_.reserve(values.size());
    for (size_t run = 0; run < values.size(); ++run) {
      runs_.push_back({{state.slab, values[run]}, {tiles_, nibbles(), codes[run]}});
    }
  }

  HWY_NOINLINE void run() {
    for (size_t first = 0; first < tiles_; first += kStrip) {
      const size_t end = std::min(first + kStrip, tiles_);
      for (size_t tile = first; tile < end; ++tile) open_gate(tile);
      next_keys_ = store_.keys(std::min(end, tiles_ - 1));
      for (size_t run = 0; run < runs_.size(); ++run) {
        pass_strip(run, first, end);
        if (end % kBlockTiles == 0 || end == tiles_) runs_[run].writer.end_block(words_[run]);
      }
    }
  }

 private:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  static constexpr size_t kLineBytes = TiledValues<Real>::kLineBytes;
  static constexpr size_t kStrip = 1024 / kLineBytes;
  static constexpr size_t kStripsAhead = 3;

  struct Run {
    TiledValues<Real> values;
    CodeWriter writer;
  };

  // What escapes from one tile.
  struct Gate {
    // A value is outside the plain range if adding `shift` takes it above `ceiling`, since those
    // below the range wrap round.
    alignas(kCacheLine) Key shift[kTileCells], ceiling[kTileCells], watched[kTileCells];

    HWY_INLINE Flags<Key> outside(Keys x, size_t lane) const {
      return x + Keys::load(shift + lane) > Keys::load(ceiling + lane);
    }
  };

  size_t nibbles() const { return nibbles_for(kernel_.codes()); }

  // The keys of a constant tile are all its one line.
  HWY_INLINE const std::byte* spread_keys(const std::byte* line) {
    spread_.resize(kernel_.key_lines() * kLineBytes);
    for (size_t offset = 0; offset < spread_.size(); offset += kLineBytes) {
      std::memcpy(&spread_[offset], line, kLineBytes);
    }
    return spread_.data();
  }

  HWY_INLINE void open_gate(size_t tile) {
    const size_t i = tile % kStrip;
    const TilePlace& place = store_.place(tile);
    keys_[i] = store_.keys(tile), constant_[i] = place.constant();
    const CodeRow watched = row_of(place.watched);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> keys{keys_[i] + lane * sizeof(Key)};
      const auto [floor, ceiling] =
          constant_[i] ? std::array{keys[0], keys[0]} : kernel_.plain_range(keys);
      const Keys shift = Keys(std::numeric_limits<Key>::min()) - floor;
      const Keys gap = load_bytes<Key>(&watched[lane]);
      shift.store(gates_[i].shift + lane);
      (ceiling + shift).store(gates_[i].ceiling + lane);
      minus(gap, gap == 0).store(gates_[i].watched + lane);
    }
  }

  HWY_INLINE void pass_strip(size_t run, size_t first, size_t end) {
    const size_t later = run + kStripsAhead;
    const std::byte* const next_values =
        runs_[later % runs_.size()].values.unchecked(first + later / runs_.size() * kStrip);
    // The next strip's keys are fetched a few lines with each row, so that nothing waits for them.
    const size_t key_bytes = kernel_.key_lines() * kLineBytes;
    const size_t share = (key_bytes / kCacheLine + runs_.size() - 1) / runs_.size();
    const std::byte* next_keys = next_keys_;
    const TiledValues<Real>& values = runs_[run].values;
    CodeRow rows[kStrip];
    uint16_t escaped[kStrip];
    uint32_t with_escapes = 0;
    for (size_t i = 0; i < end - first; ++i) {
      for (size_t byte = 0; byte < kLineBytes; byte += kCacheLine) {
        __builtin_prefetch(next_values + i * kLineBytes + byte, 0, kIntoSecondCache);
      }
      const std::byte* const row = values.of(first + i);
      const std::byte* keys = keys_[i];
      if (HWY_UNLIKELY(constant_[i])) {
        rows[i] = {};
        if (!any_outside(gates_[i], row)) continue;
        keys = spread_keys(keys);
      }
      for (size_t line = 0; line < share; ++line, next_keys += kCacheLine) {
        __builtin_prefetch(next_keys, 0, kIntoSecondCache);
      }
      uint32_t lanes = 0;
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        const Keys x = keys_of<Real>(row, lane);
        const Keys code = kernel_.code({keys + lane * sizeof(Key)}, x);
        store_bytes(code, &rows[i][lane]);
        const auto watched = code == Keys::load(gates_[i].watched + lane);
        lanes |= (gates_[i].outside(x, lane) | watched).bits() << lane;
      }
      escaped[i] = lanes;
      with_escapes |= uint32_t{lanes != 0} << i;
    }
    next_keys_ = next_keys;
    for (size_t nibble = 0; nibble < nibbles(); ++nibble) {
      uint64_t* const words = &words_[run][nibble][first % kBlockTiles];
      for (size_t i = 0; i < end - first; ++i) words[i] = word_of(rows[i], nibble);
    }
    for (; with_escapes != 0; with_escapes &= with_escapes - 1) {
      const size_t i = std::countr_zero(with_escapes);
      write_escapes(runs_[run], first + i, escaped[i]);
    }
  }

  static HWY_INLINE bool any_outside(const Gate& gate, const std::byte* row) {
    auto outside = Flags<Key>::all(false);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      outside = outside | gate.outside(keys_of<Real>(row, lane), lane);
    }
    return outside.any();
  }

  HWY_NOINLINE void write_escapes(Run& run, size_t tile, uint32_t escaped) {
    const size_t i = tile % kStrip;
    const std::byte* const row = run.values.of(tile);
    uint32_t outside = 0, below = 0, above = 0, at_min = 0;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Lines<Key> keys{keys_[i] + lane * sizeof(Key)};
      const Keys x = keys_of<Real>(row, lane);
      outside |= gates_[i].outside(x, lane).bits() << lane;
      below |= (x < keys[0]).bits() << lane;
      at_min |= (x == keys[0]).bits() << lane;
      above |= (x > keys[constant_[i] ? 0 : 1]).bits() << lane;
    }
    const std::array<uint32_t, kEscapeKinds> lanes = {
        below, above, escaped & ~outside, outside & at_min, outside & ~(below | above | at_min)};
    uint32_t kinds = 0;
    for (size_t kind = 0; kind < kEscapeKinds; ++kind) kinds |= uint32_t{lanes[kind] != 0} << kind;
    for (; kinds != 0; kinds &= kinds - 1) {
      const auto kind = Escape(std::countr_zero(kinds));
      run.writer.template add_escapes<Real>(
          {uint8_t(tile % kBlockTiles), kind, uint16_t(lanes[kind])}, row);
    }
  }

  const Kernel& kernel_;
  const size_t tiles_;
  const TileStore store_;
  std::vector<Run> runs_;
  const std::byte* next_keys_ = nullptr;
  Bytes spread_;
  // Of the strip.
  const std::byte* keys_[kStrip];
  bool constant_[kStrip];
  Gate gates_[kStrip];
  BlockWords words_[kMostClassified];
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
