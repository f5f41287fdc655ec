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

// Beyond a series' end, the key is kNoKey, and both counts are those of all its values.
template <class Key>
struct Row {
  HWY_INLINE Bounds<Pack<Key>> marker(size_t lane) const {
    return {key.pack(lane), up_to.pack(lane), below.pack(lane)};
  }
  HWY_INLINE void set(size_t lane, const Bounds<Pack<Key>>& x) {
    key.set(lane, x.key), up_to.set(lane, x.up_to), below.set(lane, x.below);
  }
  Bounds<Key> operator[](size_t lane) const { return {key[lane], up_to[lane], below[lane]}; }
  void set_one(size_t lane, const Bounds<Key>& x) {
    key[lane] = x.key, up_to[lane] = x.up_to, below[lane] = x.below;
  }

  Line<Key> key, up_to, below;
};

// So many rows beyond the last have ended.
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
  HWY_INLINE void add(size_t lane, std::span<const Key> keys) {
    const size_t first = std::exchange(taken_[lane], taken_[lane] + keys.size());
    if (taken_[lane] > lines_.size()) lines_.resize(taken_[lane]);
    for (Layer<Key>* layer = lines_.data() + first; const Key key : keys) layer++->key[lane] = key;
  }

  // Each key then stands for one value. Ties are joined, and leave kNoKey in their place. The rest
  // ascend, so that later layers leave a tile's lower rows alone.
  HWY_NOINLINE void count_values() {
    const std::span layers(lines_);
    sort(layers);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Pack<Key> values = 0;
      for (size_t i = layers.size(); i-- > 0;) {
        const Pack<Key> x = layers[i].key.pack(lane);
        const auto goes =
            (x == kNoKey<Key>) | (x == (i > 0 ? layers[i - 1].key.pack(lane) : kNoKey<Key>));
        values = plus(values, x != kNoKey<Key>);
        layers[i].key.set(lane, pick(goes, Pack<Key>(kNoKey<Key>), x));
        layers[i].values.set(lane, unless(goes, values)), values = pick(goes, values, 0);
      }
    }
  }
  std::span<const Layer<Key>> lines() const { return lines_; }

 private:
  // Every series' keys at once, by Batcher's merge exchange.
  static HWY_INLINE void sort(std::span<Layer<Key>> layers) {
    const size_t size = layers.size(), top = std::bit_ceil(size) / 2;
    const auto exchange = [&](size_t bit, size_t first, size_t distance) HWY_ATTR {
      // Those that have this bit as `first` has it.
      for (size_t i = first; i + distance < size; i = (((i | bit) + 1) & ~bit) | first) {
        Line<Key>&low = layers[i].key, &high = layers[i + distance].key;
        for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
          const Pack<Key> a = low.pack(lane), b = high.pack(lane);
          low.set(lane, min(a, b)), high.set(lane, max(a, b));
        }
      }
    };
    for (size_t bit = top; bit > 0; bit /= 2) {
      exchange(bit, 0, bit);
      for (size_t far = top; far > bit; far /= 2) exchange(bit, bit, far - bit);
    }
  }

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

  // The caller fills any new rows, and the spare ones.
  HWY_INLINE void resize(size_t height) {
    if (rows_.size() < height + kSpareRows) rows_.resize(2 * height + kSpareRows);
    height_ = height;
  }
  // Every series is then empty.
  void clear() {
    resize(0), std::fill_n(rows(), kSpareRows, Row<Key>{Line<Key>::of(kNoKey<Key>), {}, {}});
  }
  // Makes it at least so tall, with rows that have ended.
  HWY_INLINE void extend(size_t height) {
    const size_t old = height_;
    if (height <= old) return;
    resize(height);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Bounds<Keys> ended = rows()[old].marker(lane);
      for (Row<Key>& row : std::span(rows() + old + kSpareRows, height - old)) row.set(lane, ended);
    }
  }
  // Until its last row holds a marker.
  HWY_INLINE void trim() {
    while (height_ > 0 && !has_key(rows_[height_ - 1])) --height_;
  }

  // Each of these two fills a series that is empty.
  void set_series(size_t lane, std::span<const Bounds<Key>> markers) {
    extend(markers.size());
    for (Row<Key>* row = rows(); const Bounds<Key>& x : markers) row++->set_one(lane, x);
    end_series(lane, markers.size(), markers.back().up_to);
  }
  void copy_series(size_t lane, const Tile& from, size_t from_lane) {
    size_t size = from.height_;
    while (size > 0 && from.rows_[size - 1].key[from_lane] == kNoKey<Key>) --size;
    extend(size);
    const Row<Key>* source = from.rows();
    for (Row<Key>& row : std::span(rows(), size)) row.set_one(lane, (*source++)[from_lane]);
    end_series(lane, size, source->up_to[from_lane]);
  }

  // Gives a marker to each key, which its series does not have yet. Both sides of a new marker are
  // as wide as its gap was.
  HWY_INLINE void insert(std::span<const Layer<Key>> layers) {
    insert<HWY_TARGET <= HWY_AVX3 ? 4 : 2>(layers);  // as the registers allow
  }

 private:
  template <size_t kAtOnce>
  HWY_INLINE void insert(std::span<const Layer<Key>> layers) {
    for (; layers.size() >= kAtOnce; layers = layers.subspan(kAtOnce))
      sweep<kAtOnce>(layers.data());
    if constexpr (kAtOnce > 1) insert<kAtOnce - 1>(layers);
  }

  template <size_t kLayers>
  HWY_NOINLINE void sweep(const Layer<Key>* layers) {
    extend(height_ + kLayers);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Keys lowest = kNoKey<Key>;
      for (size_t i = 0; i < kLayers; ++i) lowest = min(lowest, layers[i].key.pack(lane));
      size_t first = 0;  // no row below this changes
      while (first + 4 <= height_ && !(rows()[first + 3].key.pack(lane) > lowest).any()) first += 4;
      Bounds<Keys> x{-kNoKey<Key>, 0, 0};
      if (first > 0) x = rows()[first - 1].marker(lane);
      // Each layer remembers the last row that it was given, and whether that was below its key.
      Bounds<Keys> last[kLayers];
      Flags<Key> was_below[kLayers];
#pragma GCC unroll 4
      for (size_t i = 0; i < kLayers; ++i) last[i] = x, was_below[i] = Flags<Key>::all(true);
#pragma GCC unroll 2
      for (Row<Key>& row : std::span(rows(), height_ + 1).subspan(first)) {
        x = row.marker(lane);
#pragma GCC unroll 4
        for (size_t i = 0; i < kLayers; ++i) {
          const Keys key = layers[i].key.pack(lane), values = layers[i].values.pack(lane);
          const auto is_below = x.key < key;
          const Bounds<Keys> own{min(x.key, max(last[i].key, key)),
                                 pick(is_below, x.up_to, last[i].up_to + values),
                                 pick(was_below[i], x.below, last[i].below + values)};
          last[i] = x, was_below[i] = is_below, x = own;
        }
        row.set(lane, x);
      }
      for (Row<Key>& row : std::span(rows() + height_, kSpareRows)) row.set(lane, x);
    }
    trim();
  }

  void end_series(size_t lane, size_t size, Key counted) {
    for (Row<Key>& row : std::span(rows(), height_ + kSpareRows).subspan(size))
      row.up_to[lane] = row.below[lane] = counted;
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

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
