// What can be read from a slab, for 16 series at a time.
#if defined(QUORRA_PACKED_READ) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_READ
#undef QUORRA_PACKED_READ
#else
#define QUORRA_PACKED_READ
#endif

#include "estimator/kernel/curve-inl.h"
#include "estimator/markers.h"
#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// For series that have admitted their escapes, a vector's worth at a time.
template <class Real>
class MarkerReader {
 public:
  using Key = KeyOf<Real>;

  // `thresholds` ascend, and outlive it.
  MarkerReader(const Model& model, std::span<const Key> thresholds, uint32_t runs)
      : targets_(model.promise.targets(runs)), ranges_(targets_.size()), thresholds_(thresholds) {}

  // Fills the lanes from `lane` on.
  void read(const Tile<Key>& tile, size_t lane, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) {
    open(tile, lane);
    bool has_ranges = false;
    for (const StatisticPlan<Real>& plan : plans) {
      TileReading<Real>& out = *readings++;
      if (plan.kind == Statistic::Kind::kExceedance) {
        exceedance(plan, out);
      } else if (plan.kind == Statistic::Kind::kPercentile) {
        if (!std::exchange(has_ranges, true)) find_ranges();
        percentile(plan, out);
      } else {
        const Line<Key> keys = line(at(plan.kind == Statistic::Kind::kMinimum ? 0 : last_).key);
        fill(out, [&](size_t i) { return exact_reading<Real>(keys[i]); });
      }
    }
  }

 private:
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Many = Rules<Real, Keys>;
  using Marker = Bounds<Keys>;
  using Step = estimator::HWY_NAMESPACE::Curve<Real>;

  // All are kNoKey beyond a series' end.
  struct alignas(kCacheLine) Columns {
    Keys key, up_to, below, twice_last_rank;
  };
  struct alignas(kCacheLine) Range {
    Keys lowest, highest;
  };

  // Twice the guessed ranks of the first and last values that equal a marker.
  static HWY_INLINE Keys twice_first_rank(const Marker& x) {
    return min(x.up_to, x.below + 1) + x.below + 1;
  }
  static HWY_INLINE Keys twice_last_rank(const Marker& x) {
    return max(x.up_to, x.below + 1) + x.up_to;
  }
  static HWY_INLINE Reals last_rank(const Marker& x) {
    return Many::real(twice_last_rank(x)) * 0.5;
  }

  template <class T>
  static HWY_INLINE Line<T> line(Pack<T> pack) {
    Line<T> lanes;
    return lanes.set(0, pack), lanes;
  }
  HWY_INLINE void fill(TileReading<Real>& out, const auto& reading_of) const {
    for (size_t i = 0; i < kLanes<Key>; ++i) {
      const Reading<Real> reading = reading_of(i);
      for (size_t plane = 0; plane < kPlanes; ++plane) out[plane][lane_ + i] = reading[plane];
    }
  }

  HWY_NOINLINE void open(const Tile<Key>& tile, size_t lane) {
    lane_ = lane, near_ = 0;
    if (rows_.size() < tile.height() + kSpareRows) rows_.resize(2 * tile.height() + kSpareRows);
    Keys size = 0;
    Columns* to = rows_.data();
    for (const Row<Key>& row : std::span(tile.rows(), tile.height() + kSpareRows)) {
      const Marker x = row.marker(lane);
      const auto held = x.key != kNoKey<Key>;
      *to++ = {x.key, pick(held, x.up_to, x.key), pick(held, x.below, x.key),
               pick(held, twice_last_rank(x), x.key)};
      size = plus(size, held);
    }
    last_ = max(size - 1, 0);
  }

  // How many markers have less than `limit` in a column, which ascends. One search is mostly near
  // the last.
  HWY_INLINE Keys fewer(Keys Columns::*column, Keys limit) {
    constexpr size_t kStride = kSpareRows / 2;
    const Columns* row = rows_.data() + near_;
    while (row > rows_.data() && (row[-1].*column >= limit).any()) row -= kStride;
    while (!(row[kStride - 1].*column >= limit).any()) row += kStride;
    Keys count = near_ = row - rows_.data();
    do {
#pragma GCC unroll 4
      for (size_t i = 0; i < kStride; ++i) count = plus(count, row++->*column < limit);
    } while ((row->*column < limit).any());
    return count;
  }
  // Each series' marker, or its nearest. Neighbours' lie in few rows, so this beats a gather.
  HWY_INLINE Marker at(Keys index) const {
    index = clamp(index, 0, last_);
    const Key first = hn::GetLane(hn::MinOfLanes(kTag<Key>, index.v));
    const Columns* row = &rows_[first];
    Marker x{row->key, row->up_to, row->below};
    for (Keys passed = first; (index > passed).any(); passed = passed + 1) {
      const auto later = index > passed;
      ++row;
      x = {pick(later, row->key, x.key), pick(later, row->up_to, x.up_to),
           pick(later, row->below, x.below)};
    }
    // An empty series is read as a single 0.
    const auto held = x.key != kNoKey<Key>;
    return {pick(held, x.key, 0), pick(held, x.up_to, 0), pick(held, x.below, 0)};
  }
  // The first marker that is surely at or above the value of this rank, and the last at or below.
  HWY_INLINE Keys first_reaching(Key rank) { return min(fewer(&Columns::up_to, rank), last_); }
  HWY_INLINE Keys last_within(Key rank) { return max(fewer(&Columns::below, rank) - 1, 0); }

  HWY_INLINE Keys fewest_up_to(Keys key) {
    const Keys count = fewer(&Columns::key, key + 1);
    return pick(count > 0, at(count - 1).up_to, 0);
  }
  HWY_INLINE Keys most_below(Keys key) {
    const Keys count = fewer(&Columns::key, key);
    const Marker x = at(count);
    return pick(count > last_, x.up_to, x.below);
  }

  // The keys that are certain to be within each allowed error. It keeps a rank in hand where it
  // can, so that rounding cannot make a bound look larger than the stated one.
  HWY_NOINLINE void find_ranges() {
    for (size_t i = 0; i < targets_.size(); ++i) {
      const Key rank = targets_[i].rank, allowed = targets_[i].allowed, less = max(allowed - 1, 0);
      Keys first = first_reaching(rank - less), last = last_within(rank + less);
      if (const auto crossed = first > last; crossed.any()) {
        first = pick(crossed, first_reaching(rank - allowed), first);
        last = pick(crossed, last_within(rank + allowed), last);
      }
      // Only a state that was forged has a gap that spans them all.
      ranges_[i] = {at(min(first, last)).key, at(last).key};
    }
  }

  // Across the gap from `a` to `b`, whose own values are ranked from 0.
  HWY_INLINE Step curve(Keys gap, const Marker& a, const Marker& b) const {
    const Marker before = at(gap - 2), beyond = at(gap + 1);
    const Reals left = pick(gap > 1, Many::mass(before, a), 0), own = Many::mass(a, b);
    const Reals right = pick(gap < last_, Many::mass(b, beyond), 0);
    return Step({{before.key, 0, -left, 0},
                 {a.key, 0, 0, 0},
                 {b.key, 0, own, 0},
                 {beyond.key, 0, own + right, 0}});
  }

  // The Robbins-Monro step.
  HWY_INLINE Keys step_to(Key rank) {
    const Keys gap = min(fewer(&Columns::twice_last_rank, 2 * rank), last_);
    const Marker a = at(gap - 1), b = at(gap);
    const auto inside = (b.key > a.key + 1) & (twice_first_rank(b) > 2 * rank);
    if (!inside.any()) return b.key;
    return pick(inside, curve(gap, a, b).key_at(Reals(rank) - last_rank(a)), b.key);
  }

  HWY_NOINLINE void percentile(const StatisticPlan<Real>& plan, TileReading<Real>& out) {
    const Key rank = plan.target;
    const Keys lower = at(last_within(rank)).key, upper = at(first_reaching(rank)).key;
    Keys estimate = step_to(rank);
    // Every percentile keeps to the listed ones' ranges, so that none can cross another.
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank <= plan.target) estimate = max(estimate, ranges_[i].lowest);
    }
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank >= plan.target) estimate = min(estimate, ranges_[i].highest);
    }
    estimate = clamp(estimate, lower, upper);
    // As interval_reading() and StatisticPlan::bound(), which take a quarter of the time by lanes.
    const Keys fewest = fewest_up_to(estimate), most = most_below(estimate);
    const auto shared = Flags<Key>::all(plan.rounded) & (estimate != 0) & (fewest > most + 1);
    const Reals ranks = Many::real(max(Keys(rank) - fewest, most + 1 - rank));
    const auto widened = [](Keys key)
                             HWY_ATTR { return Flags<Key>::all(kNarrowed<Real>) & (key != 0); };
    const Reals planes[kPlanes] = {
        to_value<Real>(estimate), to_value<Real>(minus(lower, widened(lower))),
        to_value<Real>(plus(upper, widened(upper))),
        max(ranks * (kRoundUp<Real> / plan.runs), pick(shared, Reals(kAtResolution<Real>), 0))};
    for (size_t plane = 0; plane < kPlanes; ++plane) planes[plane].store(&out[plane][lane_]);
  }

  HWY_NOINLINE void exceedance(const StatisticPlan<Real>& plan, TileReading<Real>& out) {
    const Keys threshold = plan.threshold, gap = fewer(&Columns::key, threshold);
    const Marker a = at(gap - 1), b = at(gap);
    const auto inside = (gap > 0) & (threshold < b.key), tie = b.key == threshold;
    Reals guess = pick(inside, last_rank(a), pick(threshold < b.key, Reals(0), last_rank(b)));
    if (const auto curved = inside & (Many::mass(a, b) > 1); curved.any())
      guess = pick(curved, guess + curve(gap, a, b).rank_at(clamp(threshold, a.key, b.key)), guess);
    Keys fewest = fewest_up_to(plan.surely_not_above), most = most_below(threshold + 1);
    if (std::ranges::binary_search(thresholds_, plan.threshold)) {  // its marker's counts are exact
      fewest = pick(tie, plan.surely_not_above < plan.threshold ? b.below : b.up_to, fewest);
      most = pick(tie, b.up_to, most), guess = pick(tie, Many::real(b.up_to), guess);
    }
    const Line<Real> guesses = line(guess), low = line(Many::real(fewest));
    const Line<Real> high = line(Many::real(most));
    fill(out, [&](size_t i) {
      return exceedance_reading<Real>(guesses[i], low[i], high[i], plan.runs);
    });
  }

  const std::vector<stated::Promise::Target> targets_;
  std::vector<Range> ranges_;
  const std::span<const Key> thresholds_;
  std::vector<Columns> rows_;
  alignas(kCacheLine) Keys last_;  // each series' last row
  size_t lane_ = 0;
  size_t near_ = 0;  // where the last search began to count
};

template <class Real>
class SlabReader final : public SketchReader<Real> {
 public:
  using Key = KeyOf<Real>;

  SlabReader(const Model& model, std::span<const Key> thresholds, const SketchState& state)
      : groups_(model, state.slab, state.settled, records_of(state.settled, state.backlog())),
        reader_(model, thresholds, state.runs()) {}

  void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) override {
    const Tile<Key>& tile = admitted(first, stride, count);
    for (size_t lane = 0; lane < count; lane += kLanes<Key>)
      reader_.read(tile, lane, plans, readings);
  }

  // The series of those cells, with a marker at each escape. It lasts until the next call.
  const Tile<Key>& admitted(size_t first, size_t stride, size_t count) {
    for (size_t done = 0, taken; done < count; done += taken) {
      const size_t group = (first + done * stride) / kGroupCells;
      std::array<uint8_t, kTileCells> cells;
      for (taken = 0; done + taken < count; ++taken) {
        const size_t cell = first + (done + taken) * stride;
        if (cell / kGroupCells != group) break;
        cells[taken] = cell % kGroupCells;
      }
      Tile<Key>& to = done == 0 ? tile_ : part_;
      groups_.seek(group);
      groups_.assemble({cells.data(), taken}, to);
      groups_.admit({cells.data(), taken}, UINT32_MAX, to);
      for (size_t i = 0; done > 0 && i < taken; ++i) tile_.copy_series(done + i, part_, i);
    }
    return tile_;
  }

 private:
  Groups<Real> groups_;
  MarkerReader<Real> reader_;
  Tile<Key> tile_, part_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
