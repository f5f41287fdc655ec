// A tile's counts as they are stored. They are differences, so a value changes only one of them:
//
//   its `up_to` = the `up_to` of the marker before + inside + ties
//   its `below` = the `up_to` of the marker before + inside + doubt
#if defined(QUORRA_PACKED_COUNTS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_COUNTS
#undef QUORRA_PACKED_COUNTS
#else
#define QUORRA_PACKED_COUNTS
#endif

#include "estimator/packed/column-inl.h"
#include "estimator/packed/hits-inl.h"
#include "estimator/packed/limit-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Three columns, end to end. Those that change most often come last.
enum ColumnIndex : size_t { kDoubt, kTies, kInside, kColumns };
using CountsHeader = std::array<uint32_t, kColumns>;  // the bit at which each ends
struct PackedCounts {
  size_t start_of(size_t column) const { return column > 0 ? ends[column - 1] : 0; }

  size_t height;
  CountsHeader ends;
  const std::byte* body;
};

// What each series may count in each of eight gaps, in the block that is beginning. Gap g has the
// four bits from 16 (g % 2) + 4 (g / 2) on.
using RoomLine = Line<uint32_t>;
constexpr size_t room_lines(size_t height) { return height / kSpareRows + 1; }

// All that depends on the number of bits in a count. It serves one thread.
template <class Key>
class CountsCodec {
 public:
  virtual ~CountsCodec() = default;

  virtual size_t bytes(size_t height, size_t bits) const = 0;
  // Whether unpacking stays within them.
  virtual bool is_sound(const PackedCounts& counts) const = 0;
  // `next` is the moment of the block's first run.
  virtual void measure_room(std::span<const PackedCounts> tiles, const Moment& next,
                            RoomLine* room) = 0;
  // With the hits added. The tile has its height already.
  virtual void unpack(const PackedCounts& counts, const Hits& hits, Tile<Key>& tile) = 0;
  virtual CountsHeader repack(const PackedCounts& counts, const Hits& hits, Writer& out) = 0;
  virtual CountsHeader pack(const Tile<Key>& tile, Writer& out) = 0;
};

template <class Key, class Count>
class CountsCodecOf final : public CountsCodec<Key> {
 public:
  size_t bytes(size_t height, size_t bits) const override {
    return sizes_at(height, kColumns) + Column<Count>::word_bytes(bits);
  }

  bool is_sound(const PackedCounts& counts) const override {
    return std::ranges::all_of(std::array{kDoubt, kTies, kInside}, [&](size_t column) {
      return counts.ends[column] ==
             Column<Count>::bits_in({counts.body, sizes_at(counts.height, column + 1)});
    });
  }

  void measure_room(std::span<const PackedCounts> tiles, const Moment& next,
                    RoomLine* room) override {
    const Limits<Count, Vector> limits(next);
    for (const PackedCounts& tile : tiles) {
      measure(tile, limits, room), room += room_lines(tile.height);
    }
  }

  void unpack(const PackedCounts& counts, const Hits& hits, Tile<Key>& tile) override {
    unpack_columns(counts, kDoubt), add(hits, counts.height);
    const auto [doubt, ties, inside] = first_rows();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Pack<Key> up_to = 0;
      for (size_t i = lane; Row<Key> & row : std::span(tile.rows(), counts.height + kSpareRows)) {
        const Pack<Key> sure = up_to + load_narrow<Key>(inside + i);
        up_to = sure + load_narrow<Key>(ties + i);
        row.up_to.set(lane, up_to), row.below.set(lane, sure + load_narrow<Key>(doubt + i));
        i += kTileCells;
      }
    }
  }

  CountsHeader repack(const PackedCounts& counts, const Hits& hits, Writer& out) override {
    const size_t first = hits.ties() ? kTies : kInside;
    const size_t unchanged = bytes(counts.height, counts.start_of(first));
    for (size_t i = 0; i < unchanged; i += kCacheLine) fetch_ahead(counts.body + i);
    std::memcpy(room_for(counts.height, out), counts.body, unchanged);
    unpack_columns(counts, first), add(hits, counts.height);
    return pack_columns(counts, first, out);
  }

  CountsHeader pack(const Tile<Key>& tile, Writer& out) override {
    for (Column<Count>& column : columns_) column.resize(tile.height());
    const auto [doubt, ties, inside] = first_rows();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Pack<Key> under = 0;
      for (size_t i = lane; const Row<Key>& row : std::span(tile.rows(), tile.height())) {
        const auto [key, up_to, below] = row.marker(lane);
        const Pack<Key> sure = min(up_to, below);
        store_narrow(sure - under, inside + i), store_narrow(up_to - sure, ties + i);
        store_narrow(below - sure, doubt + i);
        under = up_to, i += kTileCells;
      }
    }
    return pack_columns({.height = tile.height()}, kDoubt, out);
  }

 private:
  using Vector = Tally<Count>;

  HWY_NOINLINE void measure(const PackedCounts& counts, const Limits<Count, Vector>& limits,
                            RoomLine* room) {
    unpack_columns(counts, kDoubt);
    const size_t rows = room_lines(counts.height) * kSpareRows;
    const auto [doubt, under, inside] = first_rows();  // `under` takes the place of the ties
    std::array<Count, kPairCells> counted, four;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Count>) {
      Pack<Count> sum = 0;
#pragma GCC unroll 4
      for (size_t i = lane; i < rows * kTileCells; i += kTileCells) {
        const Pack<Count> rise = Pack<Count>::load(inside + i) + Pack<Count>::load(under + i);
        sum.store(under + i), sum = sum + rise;
      }
      sum.store(&counted[lane]), sum.store(&counted[kTileCells + lane]);
    }
    for (size_t row = 0; row < rows; row += kSpareRows, ++room) {
      fetch_ahead(room);
      for (size_t lane = 0; lane < kPairCells; lane += Vector::kSize) {
        Vector all = 0;
#pragma GCC unroll 4
        for (size_t pair = 0; pair < kSpareRows / 2; ++pair) {
          const size_t i = row * kTileCells + pair * kPairCells + lane;
          const Vector width = Vector::load(inside + i) + Vector::load(doubt + i);
          all = all | limits.room(Vector::load(under + i), width, Vector::load(&counted[lane]))
                          << 4 * pair;
        }
        all.store(&four[lane]);
      }
      for (size_t lane = 0; lane < kTileCells; ++lane)
        (*room)[lane] = four[lane] | uint32_t{four[kTileCells + lane]} << 16;
    }
  }

  static size_t sizes_at(size_t height, size_t column) {
    return column * Column<Count>::size_bytes(height);
  }
  std::array<Count*, kColumns> first_rows() {
    return {columns_[kDoubt].row(0), columns_[kTies].row(0), columns_[kInside].row(0)};
  }

  // From the column `first` on.
  HWY_INLINE void unpack_columns(const PackedCounts& counts, size_t first) {
    const auto [height, ends, body] = counts;
    for (size_t i = first; i < kColumns; ++i)
      columns_[i].unpack(height, body + sizes_at(height, i), body + sizes_at(height, kColumns),
                         counts.start_of(i));
  }
  // Any before `first` are in place, as they were in `counts`.
  HWY_INLINE CountsHeader pack_columns(PackedCounts counts, size_t first, Writer& out) {
    const size_t height = counts.height;
    std::byte* const body = room_for(height, out);
    for (size_t i = first; i < kColumns; ++i)
      counts.ends[i] = columns_[i].pack(body + sizes_at(height, i),
                                        body + sizes_at(height, kColumns), counts.start_of(i));
    return out.advance(bytes(height, counts.ends.back())), counts.ends;
  }
  static std::byte* room_for(size_t height, Writer& out) {
    return out.room((height + kSpareRows) * kColumns * (sizeof(Line<Count>) + 1));
  }

  HWY_INLINE void add(const Hits& hits, size_t height) {
    add(hits.inside(), height, columns_[kInside]);
    if (hits.ties()) add(hits.ties(), height, columns_[kTies]);
  }
  static HWY_INLINE void add(const uint8_t* hits, size_t height, Column<Count>& column) {
    Count* const counts = column.row(0);
#pragma GCC unroll 2
    for (size_t i = 0; i < height * kTileCells; i += Vector::kSize)
      (Vector::load(counts + i) + Vector::load_bytes(hits + i)).store(counts + i);
  }

  std::array<Column<Count>, kColumns> columns_;
};

// This thread's.
template <class Key>
CountsCodec<Key>& counts_codec(const Model& model) {
  thread_local CountsCodecOf<Key, uint16_t> narrow;
  thread_local CountsCodecOf<Key, uint32_t> wide;
  if (model.promise.max_runs() <= INT16_MAX / 2) return narrow;
  return wide;
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
