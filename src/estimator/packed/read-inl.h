// What can be read from a tile.
#if defined(QUORRA_PACKED_READ) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_READ
#undef QUORRA_PACKED_READ
#else
#define QUORRA_PACKED_READ
#endif

#include "estimator/kernel/curve-inl.h"
#include "estimator/markers.h"
#include "estimator/packed/tile-inl.h"
#include "estimator/sketch.h"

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
        const Line<Key> keys = line((plan.kind == Statistic::Kind::kMinimum ? first_ : last_)->key);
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

  struct alignas(sizeof(Keys)) Entry : Marker {};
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

  // Each series' extremes are repeated beyond its ends, so that every marker has neighbours.
  HWY_NOINLINE void open(const Tile<Key>& tile, size_t lane) {
    if (entries_.size() < tile.height() + kSpareRows)
      entries_.resize(2 * tile.height() + kSpareRows);
    Entry* to = &entries_[2];
    lane_ = lane, first_ = to, last_ = to + tile.height() - 1;
    Marker x{0, 0, 0};  // an empty series is read as a single 0
    for (const Row<Key>& row : std::span(tile.rows(), tile.height() + 2))
      x = pick(row.key.pack(lane) != kNoKey<Key>, row.marker(lane), x), set(*to++, x);
    set(entries_[0], *first_), set(entries_[1], *first_);
    is_held_ = first_->up_to > 0;
  }
  static HWY_INLINE void set(Marker& to, const Marker& x) {
    to.key = x.key, to.up_to = x.up_to, to.below = x.below;
  }

  // In every series, the first of these is below the rank `low`, or is the minimum. The last is
  // above the rank `high`, or is the maximum. Neighbours' markers lie in few rows, so going through
  // those beats a gather.
  HWY_INLINE std::span<const Entry> around(Key low, Key high) const {
    constexpr ptrdiff_t kStride = 3;
    const Entry* from = first_;
    while (last_ - from > kStride &&
           !(max(from[kStride].up_to, from[kStride].below + 1) > low - 1).any())
      from += kStride;
    const Entry* to = from;
    while (to < last_ && (is_held_ & (min(to->up_to, to->below) < high)).any()) to += kStride;
    return {from, std::min(to, last_) + 1};
  }
  // Of the first marker that is surely at or above the value of this rank, and the last at or
  // below.
  static HWY_INLINE Range sure_keys(std::span<const Entry> near, Key reached, Key within) {
    Keys lowest = near[0].key, highest = lowest;
    for (const Entry& x : near) {
      lowest = pick(x.up_to < reached, (&x)[1].key, lowest);
      highest = pick(x.below < within, x.key, highest);
    }
    return {lowest, highest};
  }

  // The fewest values at or below the key `low`, and the most below the key `high`.
  static HWY_INLINE Range counts_at(std::span<const Entry> near, Keys low, Keys high) {
    Keys fewest = 0, most = near[0].below;
    for (const Entry& x : near)
      fewest = pick(x.key > low, fewest, x.up_to), most = pick(x.key < high, (&x)[1].below, most);
    return {fewest, pick(near.back().key < high, near.back().up_to, most)};
  }

  // The gap above the last marker that is `passed`, and the markers next to it.
  struct Gap {
    Marker before, a, b, beyond;
  };
  static HWY_INLINE Gap gap_after(std::span<const Entry> near, auto passed) {
    Marker before = near.data()[-2], a = near.data()[-1], b = near[0], beyond = near.data()[1];
    for (const Entry& x : near) {
      const auto on = passed(x);
      const auto take = [&](const Marker& from, Marker& to) HWY_ATTR { to = pick(on, from, to); };
      take((&x)[-1], before), take(x, a), take((&x)[1], b), take((&x)[2], beyond);
    }
    return {before, a, b, beyond};
  }

  // The keys that are certain to be within each allowed error. It keeps a rank in hand where it
  // can, so that rounding cannot make a bound look larger than the stated one.
  HWY_NOINLINE void find_ranges() {
    for (size_t i = 0; i < targets_.size(); ++i) {
      const Key rank = targets_[i].rank, allowed = targets_[i].allowed, less = max(allowed - 1, 0);
      const std::span near = around(rank - allowed, rank + allowed);
      const Range safe = sure_keys(near, rank - less, rank + less);
      const auto crossed = safe.lowest > safe.highest;
      const Range widest = crossed.any() ? sure_keys(near, rank - allowed, rank + allowed) : safe;
      const Keys highest = pick(crossed, widest.highest, safe.highest);
      // Only a state that was forged has a gap that spans them all.
      ranges_[i] = {min(pick(crossed, widest.lowest, safe.lowest), highest), highest};
    }
  }

  // Across the gap from `a` to `b`, whose own values are ranked from 0.
  static HWY_INLINE Step curve(const Gap& gap) {
    const auto& [before, a, b, beyond] = gap;
    const Reals left = pick(before.key < a.key, Many::mass(before, a), 0), own = Many::mass(a, b);
    const Reals right = pick(b.key < beyond.key, Many::mass(b, beyond), 0);
    return Step({{before.key, 0, -left, 0},
                 {a.key, 0, 0, 0},
                 {b.key, 0, own, 0},
                 {beyond.key, 0, own + right, 0}});
  }

  // The Robbins-Monro step.
  static HWY_INLINE Keys step_to(std::span<const Entry> near, Key rank) {
    const Gap gap =
        gap_after(near, [rank](const Marker& x) HWY_ATTR { return twice_last_rank(x) < 2 * rank; });
    const Marker &a = gap.a, &b = gap.b;
    const auto inside = (b.key > a.key + 1) & (twice_first_rank(b) > 2 * rank);
    if (!inside.any()) return b.key;
    return pick(inside, curve(gap).key_at(Reals(rank) - last_rank(a)), b.key);
  }

  HWY_NOINLINE void percentile(const StatisticPlan<Real>& plan, TileReading<Real>& out) {
    const Key rank = plan.target;
    const std::span near = around(rank, rank);
    const auto [upper, lower] = sure_keys(near, rank, rank);
    Keys estimate = step_to(near, rank);
    // Every percentile keeps to the listed ones' ranges, so that none can cross another.
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank <= plan.target) estimate = max(estimate, ranges_[i].lowest);
    }
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank >= plan.target) estimate = min(estimate, ranges_[i].highest);
    }
    estimate = clamp(estimate, lower, upper);
    // As interval_reading() and StatisticPlan::bound(), which take a quarter of the time by lanes.
    const auto [fewest, most] = counts_at(near, estimate, estimate);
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
    const std::span<const Entry> all(first_, last_ + 1);
    const Keys threshold = plan.threshold;
    const Gap gap = gap_after(all, [&](const Marker& x) HWY_ATTR { return x.key < threshold; });
    const Marker &a = gap.a, &b = gap.b;
    const auto inside = (a.key < threshold) & (threshold < b.key), tie = b.key == threshold;
    Reals guess = pick(inside, last_rank(a), pick(threshold < b.key, Reals(0), last_rank(b)));
    if (const auto curved = inside & (Many::mass(a, b) > 1); curved.any())
      guess = pick(curved, guess + curve(gap).rank_at(clamp(threshold, a.key, b.key)), guess);
    auto [fewest, most] = counts_at(all, plan.surely_not_above, threshold + 1);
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
  std::vector<Entry> entries_;
  const Entry *first_ = nullptr, *last_ = nullptr;  // of the tile's rows
  alignas(kCacheLine) Flags<Key> is_held_;
  size_t lane_ = 0;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
