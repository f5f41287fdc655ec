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

struct CountsHeader {
  uint32_t inside, ties, doubt;  // the bytes of each column
};
struct PackedCounts {
  size_t height;
  ByteView inside, ties, doubt;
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
  bool is_sound(const PackedCounts& counts) const override {
    return std::ranges::all_of(
        std::array{counts.inside, counts.ties, counts.doubt},
        [&](ByteView one) { return Column<Count>::is_sound(one, counts.height); });
  }

  void measure_room(std::span<const PackedCounts> tiles, const Moment& next,
                    RoomLine* room) override {
    const Limits<Count, Vector> limits(next);
    for (const PackedCounts& tile : tiles) {
      measure(tile, limits, room), room += room_lines(tile.height);
    }
  }

  void unpack(const PackedCounts& counts, const Hits& hits, Tile<Key>& tile) override {
    unpack_all(counts);
    add(hits.inside(), counts.height, inside_);
    if (hits.ties()) add(hits.ties(), counts.height, ties_);
    const Count *const inside = inside_.row(0), *const ties = ties_.row(0),
                       *const doubt = doubt_.row(0);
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
    const auto copy = [&](ByteView stored) {
      for (size_t i = 0; i < stored.size(); i += kCacheLine) fetch_ahead(&stored[i]);
      return out.append(stored), uint32_t(stored.size());
    };
    const auto with = [&](ByteView stored, const uint8_t* more) HWY_ATTR {
      inside_.unpack(stored, counts.height), add(more, counts.height, inside_);
      return inside_.pack(out);
    };
    return {with(counts.inside, hits.inside()),
            hits.ties() ? with(counts.ties, hits.ties()) : copy(counts.ties), copy(counts.doubt)};
  }

  CountsHeader pack(const Tile<Key>& tile, Writer& out) override {
    for (Column<Count>* column : {&inside_, &ties_, &doubt_}) column->resize(tile.height());
    Count *const inside = inside_.row(0), *const ties = ties_.row(0), *const doubt = doubt_.row(0);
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
    return {inside_.pack(out), ties_.pack(out), doubt_.pack(out)};
  }

 private:
  using Vector = Tally<Count>;

  HWY_NOINLINE void measure(const PackedCounts& counts, const Limits<Count, Vector>& limits,
                            RoomLine* room) {
    unpack_all(counts);
    const size_t rows = room_lines(counts.height) * kSpareRows;
    const Count *const inside = inside_.row(0), *const doubt = doubt_.row(0);
    Count* const under = ties_.row(0);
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

  HWY_INLINE void unpack_all(const PackedCounts& counts) {
    inside_.unpack(counts.inside, counts.height), ties_.unpack(counts.ties, counts.height);
    doubt_.unpack(counts.doubt, counts.height);
  }

  static HWY_INLINE void add(const uint8_t* hits, size_t height, Column<Count>& column) {
    Count* const counts = column.row(0);
#pragma GCC unroll 2
    for (size_t i = 0; i < height * kTileCells; i += Vector::kSize)
      (Vector::load(counts + i) + Vector::load_bytes(hits + i)).store(counts + i);
  }

  Column<Count> inside_, ties_, doubt_;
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
