// Sixteen series, unpacked. Row i has the i-th marker of each.
#if defined(QUORRA_PACKED_TILE) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_TILE
#undef QUORRA_PACKED_TILE
#else
#define QUORRA_PACKED_TILE
#endif

#include "estimator/packed/rules-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Counts are differences, so a value or a new marker changes one row and no other.
template <class Key>
struct Row {
  Line<Key> key;    // kNoKey beyond a series' end, where the others are 0
  Line<Key> rise;   // its `up_to`, less that of the marker before
  Line<Key> width;  // its `below`, less the same
};

// So many rows beyond the last have ended, once a tile has its keys.
constexpr size_t kSpareRows = 8;

// A new key for each series, or kNoKey, and how many values equal it.
template <class Key>
struct Layer {
  Line<Key> key = Line<Key>::of(kNoKey<Key>), values{};
};

// As many as the series with the most new keys needs.
template <class Key>
class Layers {
 public:
  void clear() { lines_.clear(), taken_ = {}; }
  HWY_INLINE void add(size_t lane, Key key) {
    if (taken_[lane] == lines_.size()) lines_.emplace_back();
    lines_[taken_[lane]++].key[lane] = key;
  }

  // Each key then stands for one value. Ties are joined, and leave kNoKey in their place.
  HWY_NOINLINE void count_values() {
    const std::span layers(lines_);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      for (size_t i = 0; i < layers.size(); ++i) {
        const Pack<Key> x = layers[i].key.pack(lane);
        const auto held = x != kNoKey<Key>;
        Pack<Key> values = pick(held, Pack<Key>(1), 0);
        for (Layer<Key>& later : layers.subspan(i + 1)) {
          const auto tie = held & (later.key.pack(lane) == x);
          values = plus(values, tie);
          later.key.set(lane, pick(tie, Pack<Key>(kNoKey<Key>), later.key.pack(lane)));
        }
        layers[i].values.set(lane, values);
      }
    }
  }
  std::span<const Layer<Key>> lines() const { return lines_; }

 private:
  std::vector<Layer<Key>> lines_;
  std::array<uint32_t, kTileCells> taken_{};
};

template <class Key>
class Tile {
 public:
  using Keys = Pack<Key>;

  size_t height() const { return height_; }
  Row<Key>* rows() { return rows_.data(); }
  const Row<Key>* rows() const { return rows_.data(); }

  // The caller fills any new rows.
  HWY_INLINE void resize(size_t height) {
    if (rows_.size() < height + kSpareRows) rows_.resize(2 * height + kSpareRows);
    height_ = height;
  }
  HWY_INLINE void end_rows(size_t first) {
    for (Row<Key>& row : std::span(rows(), height_ + kSpareRows).subspan(first)) {
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>)
        row.key.set(lane, kNoKey<Key>), row.rise.set(lane, 0), row.width.set(lane, 0);
    }
  }
  // Every series is then empty.
  void clear() { resize(0), end_rows(0); }
  // Makes it at least so tall, with rows that have ended.
  void extend(size_t height) {
    const size_t old = height_;
    if (height > old) resize(height), end_rows(old + kSpareRows);
  }
  // Until its last row holds a marker.
  HWY_INLINE void trim() {
    while (height_ > 0 && !has_key(rows_[height_ - 1])) --height_;
  }

  // Into a series that is empty.
  void copy_series(size_t lane, const Tile& from, size_t from_lane) {
    size_t size = from.height_;
    while (size > 0 && from.rows_[size - 1].key[from_lane] == kNoKey<Key>) --size;
    extend(size);
    const Row<Key>* source = from.rows();
    for (Row<Key>& row : std::span(rows(), size)) {
      row.key[lane] = source->key[from_lane], row.rise[lane] = source->rise[from_lane];
      row.width[lane] = source++->width[from_lane];
    }
  }

  // Gives a marker to each key, which its series does not have yet. Both sides of a new marker are
  // as wide as its gap was.
  HWY_INLINE void insert(std::span<const Layer<Key>> layers) {
    constexpr size_t kAtOnce = HWY_TARGET <= HWY_AVX3 ? 3 : 1;  // as the registers allow
    for (; layers.size() >= kAtOnce; layers = layers.subspan(kAtOnce)) pass<kAtOnce>(layers.data());
    for (const Layer<Key>& layer : layers) pass<1>(&layer);
  }

 private:
  template <size_t kLayers>
  HWY_NOINLINE void pass(const Layer<Key>* layers) {
    extend(height_ + kLayers);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      // Each layer carries its own key, and from that key's place on, the row that it displaced.
      Keys keys[kLayers], rises[kLayers], widths[kLayers];
#pragma GCC unroll 4
      for (size_t i = 0; i < kLayers; ++i)
        keys[i] = layers[i].key.pack(lane), rises[i] = layers[i].values.pack(lane), widths[i] = -1;
      for (Row<Key>& row : std::span(rows(), height_)) {
        Keys key = row.key.pack(lane), rise = row.rise.pack(lane), width = row.width.pack(lane);
#pragma GCC unroll 4
        for (size_t i = 0; i < kLayers; ++i) {
          const auto swaps = keys[i] < key;
          const Keys own_key = min(keys[i], key), own_rise = pick(swaps, rises[i], rise);
          const Keys own_width = pick(widths[i] < 0, width, widths[i]);
          keys[i] = max(keys[i], key), rises[i] = pick(swaps, rise, rises[i]);
          widths[i] = pick(swaps, width, Keys(-1));
          key = own_key, rise = own_rise, width = own_width;
        }
        row.key.set(lane, key), row.rise.set(lane, rise), row.width.set(lane, width);
      }
    }
    trim();
  }

  static HWY_INLINE bool has_key(const Row<Key>& row) {
    bool found = false;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>)
      found |= (row.key.pack(lane) != kNoKey<Key>).any();
    return found;
  }

  std::vector<Row<Key>> rows_;
  size_t height_ = 0;
};

// The marker of `row`, given the one before.
template <class Key>
HWY_INLINE Bounds<Pack<Key>> after(const Bounds<Pack<Key>>& before, const Row<Key>& row,
                                   size_t lane) {
  return {row.key.pack(lane), before.up_to + row.rise.pack(lane),
          before.up_to + row.width.pack(lane)};
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
