// The round of series-inl.h, for the series of a tile side by side.
#if defined(QUORRA_PACKED_ROUND) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_ROUND
#undef QUORRA_PACKED_ROUND
#else
#define QUORRA_PACKED_ROUND
#endif

#include "estimator/packed/step-inl.h"
#include "estimator/packed/thinning-inl.h"
#include "estimator/packed/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Serves any number of tiles in turn, on one thread.
template <class Real>
class Round {
 public:
  using Key = KeyOf<Real>;

  Round(Moment now, std::span<const Key> thresholds, bool early)
      : thresholds_(thresholds), thinning_(std::move(now), thresholds, early) {}

  // `due` has a bit for each series that takes part. Those have admitted their escapes.
  void hold(Tile<Key>& tile, uint32_t due) {
    for (const Key threshold : thresholds_) pin(tile, due, threshold);
    falls_.resize(std::max(falls_.size(), tile.height() + 1)), splits_.resize(falls_.size());
    gaps_.clear();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Bools own = Bools::from_bits(due >> lane);
      if (own.any()) close_up(tile, lane, thin(tile, lane, own));
    }
    find_steps(tile);
    tile.trim();
    tile.insert(steps_.lines());
  }

 private:
  using Keys = Pack<Key>;
  using Bools = Flags<Key>;
  using Marker = Bounds<Keys>;

  static void pin(Tile<Key>& tile, uint32_t due, Key threshold) {
    Layer<Key> layer;
    bool wanted = false;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Keys next = kNoKey<Key>;  // the first key that is not below it
      for (const Row<Key>& row : std::span(tile.rows(), tile.height()))
        next =
            min(next, pick(row.key.pack(lane) < threshold, Keys(kNoKey<Key>), row.key.pack(lane)));
      const Bools inside = Bools::from_bits(due >> lane) &
                           (next != kNoKey<Key>)&(next != threshold) &
                           (tile.rows()->key.pack(lane) < threshold);
      layer.key.set(lane, pick(inside, Keys(threshold), kNoKey<Key>));
      wanted |= inside.any();
    }
    if (wanted) tile.insert({&layer, 1});
  }

  // Notes how far down each marker that stays must move, and the gaps that are to be split. Returns
  // the most that one series dropped.
  HWY_NOINLINE size_t thin(Tile<Key>& tile, size_t lane, Bools due) {
    Row<Key>* const rows = tile.rows();
    Line<Key>* const falls = falls_.data();
    auto* next_split = splits_.data();
    Keys dropped = 0;
    falls[0].set(lane, 0);
    const auto marker_at = [rows, lane](size_t i) HWY_ATTR { return rows[i].marker(lane); };
    thinning_.judge(
        tile.height(), marker_at, [&](size_t i, Marker x, Bools stays, Bools splits) HWY_ATTR {
          x = pick(due, x, marker_at(i)), stays = stays | ~due;
          rows[i].key.set(lane, x.key), rows[i].up_to.set(lane, x.up_to);
          falls[i].set(lane, pick(stays, dropped, 0));
          dropped = plus(dropped, ~stays);
          *next_split = {i, bits_of(splits & due) << lane}, next_split += (splits & due).any();
        });
    falls[tile.height()].set(lane, dropped);
    for (auto [row, lanes] : std::span(splits_.data(), next_split)) {
      for (; lanes != 0; lanes &= lanes - 1)
        gaps_.emplace_back(row - falls[row][std::countr_zero(lanes)], std::countr_zero(lanes));
    }
    return hn::GetLane(hn::MaxOfLanes(kTag<Key>, dropped.v));
  }

  // Markers fall by each bit of their distance in turn. From the lowest bit up, no two ever meet.
  // The first row that has ended stands for as many as it takes.
  HWY_NOINLINE void close_up(Tile<Key>& tile, size_t lane, size_t farthest) {
    Row<Key>* const rows = tile.rows();
    Line<Key>* const falls = falls_.data();
    const size_t height = tile.height();
    for (size_t bit = 1; bit <= farthest; bit *= 2) {
      const auto fall = [&](size_t above, size_t i) HWY_ATTR {
        const Keys own = falls[i].pack(lane), coming = falls[above].pack(lane);
        const Bools comes = coming.has(bit);
        rows[i].set(lane, pick(comes, rows[above].marker(lane), rows[i].marker(lane)));
        falls[i].set(lane, pick(comes, coming, unless(own.has(bit), own)));
      };
      for (size_t i = 0; i + bit < height; ++i) fall(i + bit, i);
      for (size_t i = height - bit; i < height; ++i) fall(height, i);
    }
  }

  // Few gaps are split, so they are gathered into lanes, whichever series they are of.
  HWY_NOINLINE void find_steps(const Tile<Key>& tile) {
    const Row<Key>* const rows = tile.rows();
    steps_.clear();
    for (size_t first = 0; first < gaps_.size(); first += kLanes<Key>) {
      const auto gaps =
          std::span(gaps_).subspan(first, std::min(kLanes<Key>, gaps_.size() - first));
      auto& [before, a, b, after] = windows_;
      for (size_t i = 0; const auto& [gap, lane] : gaps) {
        before.set_one(i, rows[gap > 1 ? gap - 2 : 0][lane]), a.set_one(i, rows[gap - 1][lane]);
        b.set_one(i, rows[gap][lane]);
        after.set_one(i++, rows[gap + (rows[gap + 1].key[lane] != kNoKey<Key>)][lane]);
      }
      Line<Key> keys;
      keys.set(0, step_into<Real>(before.marker(0), a.marker(0), b.marker(0), after.marker(0)));
      for (size_t i = 0; i < gaps.size(); ++i) steps_.add(gaps[i].second, {&keys[i], 1});
    }
  }

  const std::span<const Key> thresholds_;
  Thinning<Real, Keys> thinning_;
  std::vector<Line<Key>> falls_;                       // a line for each row
  std::vector<std::pair<uint32_t, uint32_t>> splits_;  // a row, and the series that split below it
  std::vector<std::pair<uint32_t, uint32_t>> gaps_;    // its new row, and one of those series
  std::array<Row<Key>, 4> windows_{};
  Layers<Key> steps_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
