// The round of series-inl.h, for the series of a tile side by side.
#if defined(QUORRA_PACKED_ROUND) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_ROUND
#undef QUORRA_PACKED_ROUND
#else
#define QUORRA_PACKED_ROUND
#endif

#include "estimator/packed/tile-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Serves any number of tiles in turn, on one thread.
template <class Real>
class Round {
 public:
  using Key = KeyOf<Real>;

  Round(Moment now, std::span<const Key> thresholds, bool early)
      : now_(std::move(now)), thresholds_(thresholds), early_(early) {}

  // `due` has a bit for each series that takes part. Those have admitted their escapes.
  void hold(Tile<Key>& tile, uint32_t due) {
    for (const Key threshold : thresholds_) pin(tile, due, threshold);
    scratch_.resize(std::max(scratch_.size(), tile.height() + 1));
    steps_.clear();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const Bools own = Bools::from_bits(due >> lane);
      if (!own.any()) continue;
      close_up(tile, lane, thin(tile, lane, own));
      find_steps(tile, lane, own);
    }
    tile.trim();
    tile.insert(steps_.lines());
  }

 private:
  using Keys = Pack<Key>;
  using Bools = Flags<Key>;
  using Many = Rules<Real, Keys>;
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

  // Ends the rows of the markers that are dropped, and notes in the scratch how far down each other
  // must move. Returns the most that one series dropped.
  HWY_NOINLINE size_t thin(Tile<Key>& tile, size_t lane, Bools due) {
    Row<Key>* const rows = tile.rows();
    Line<Key>* const falls = scratch_.data();
    Marker before = after({0, 0, 0}, rows[0], lane), last = before;
    Marker found = after(before, rows[1], lane);
    Keys dropped = 0;
    falls[0].set(lane, 0);
    for (size_t i = 1, height = tile.height(); i < height; ++i) {
      const Marker next = after(found, rows[i + 1], lane);
      Bools free = due & (next.key != kNoKey<Key>);
      for (const Key threshold : thresholds_) free = free & (found.key != threshold);
      Marker x = found;
      const Bools stays = Many::stays(last, before, x, next, free, early_, now_);
      rows[i].key.set(lane, pick(stays, x.key, kNoKey<Key>));
      rows[i].rise.set(lane, pick(stays, x.up_to - last.up_to, 0));
      rows[i].width.set(lane, pick(stays, x.below - last.up_to, 0));
      falls[i].set(lane, pick(stays, dropped, 0));
      dropped = plus(dropped, ~stays);
      last = {pick(stays, x.key, last.key), pick(stays, x.up_to, last.up_to),
              pick(stays, x.below, last.below)};
      before = found, found = next;
    }
    return hn::GetLane(hn::MaxOfLanes(kTag<Key>, dropped.v));
  }

  // Markers fall by each bit of their distance in turn. From the lowest bit up, no two ever meet.
  HWY_NOINLINE void close_up(Tile<Key>& tile, size_t lane, size_t farthest) {
    Row<Key>* const rows = tile.rows();
    Line<Key>* const falls = scratch_.data();
    const size_t height = tile.height();
    falls[height].set(lane, 0);
    for (size_t bit = 1; bit <= farthest; bit *= 2) {
      for (size_t i = 0; i < height; ++i) {
        const size_t above = std::min(i + bit, height);
        const Bools leaves = falls[i].pack(lane).has(bit), comes = falls[above].pack(lane).has(bit);
        const auto move = [&](Line<Key>& to, const Line<Key>& from, Key empty) HWY_ATTR {
          to.set(lane, pick(comes, from.pack(lane), pick(leaves, Keys(empty), to.pack(lane))));
        };
        move(rows[i].key, rows[above].key, kNoKey<Key>), move(rows[i].rise, rows[above].rise, 0);
        move(rows[i].width, rows[above].width, 0), move(falls[i], falls[above], 0);
      }
    }
  }

  // Few gaps are split, so each step is taken by itself.
  HWY_NOINLINE void find_steps(const Tile<Key>& tile, size_t lane, Bools due) {
    const Row<Key>* const rows = tile.rows();
    Line<Key>* const under = scratch_.data();  // the `up_to` of the row before
    splits_.clear();
    Marker a = after({0, 0, 0}, rows[0], lane);
    under[0].set(lane, 0);
    for (size_t i = 1, height = tile.height(); i < height; ++i) {
      const Marker b = after(a, rows[i], lane);
      const Bools splits = due & (b.key != kNoKey<Key>)&Many::wants_split(a, b, now_);
      if (splits.any()) splits_.emplace_back(i, splits.bits() << lane);
      under[i].set(lane, a.up_to), a = b;
    }
    for (auto [gap, lanes] : splits_) {
      for (; lanes != 0; lanes &= lanes - 1) {
        const size_t own = std::countr_zero(lanes);
        const auto marker = [&](size_t i) {
          return Bounds<Key>{rows[i].key[own], under[i][own] + rows[i].rise[own],
                             under[i][own] + rows[i].width[own]};
        };
        const size_t beyond = gap + (rows[gap + 1].key[own] != kNoKey<Key>);
        steps_.add(own, step_into<Real>(marker(gap > 1 ? gap - 2 : 0), marker(gap - 1), marker(gap),
                                        marker(beyond)));
      }
    }
  }

  const Moment now_;
  const std::span<const Key> thresholds_;
  const bool early_;
  std::vector<Line<Key>> scratch_;                   // a line for each row
  std::vector<std::pair<size_t, uint32_t>> splits_;  // a gap, and the series in which it is split
  Layers<Key> steps_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
