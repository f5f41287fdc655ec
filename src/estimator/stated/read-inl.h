// The percentiles of reading.h, for a tile's worth of series side by side.
#if defined(QUORRA_STATED_READ) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_READ
#undef QUORRA_STATED_READ
#else
#define QUORRA_STATED_READ
#endif

#include "estimator/kernel/curve-inl.h"
#include "estimator/sketch.h"
#include "estimator/stated/lines-inl.h"
#include "estimator/stated/reading.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

template <class Real, class Word>
class PercentileReader {
 public:
  using Key = KeyOf<Real>;

  // Series that have admitted their escapes, within one list. That has room for two markers before
  // them, and after them for the tallest and four more. No lane is empty.
  struct Batch {
    const Key* keys;
    const Word* words;
    Line<int32_t> start, size;
  };

  PercentileReader(const Promise& promise, uint32_t runs)
      : targets_(promise.targets(runs)), ranges_(targets_.size()) {}

  HWY_NOINLINE void open(const Batch& batch) {
    batch_ = batch;
    height_ = *std::ranges::max_element(batch.size);
    Line<Word>* const words = at_least(words_, height_ + 3);
    Unpacked* __restrict const markers = at_least(markers_, height_);
    to_lines<kTileCells>(batch.words, batch.start.data(), height_, words);
    for (int line = 0; line < height_; ++line) {
      for (size_t i = 0; i < kTileCells; ++i) {
        const float beyond = line < batch.size[i] ? 0 : INFINITY;
        markers[line].up_to[i] = float(Words::up_to(words[line][i])) + beyond;
        markers[line].below[i] = float(Words::below(words[line][i])) + beyond;
        markers[line].last_rank[i] = Words::last_rank(words[line][i]) + beyond;
      }
    }
    for (size_t i = 0; i < targets_.size(); ++i) ranges_[i] = certified(targets_[i]);
  }

  HWY_NOINLINE void read(const StatisticPlan<Real>& plan, TileReading<Real>& out) const {
    const float target = plan.target;
    Line<Key> estimates = step_to(target);
    for (size_t j = 0; j < targets_.size(); ++j) {
      if (targets_[j].rank > target) continue;
      for (size_t i = 0; i < kTileCells; ++i)
        estimates[i] = std::max(estimates[i], ranges_[j].lowest[i]);
    }
    for (size_t j = 0; j < targets_.size(); ++j) {
      if (targets_[j].rank < target) continue;
      for (size_t i = 0; i < kTileCells; ++i)
        estimates[i] = std::min(estimates[i], ranges_[j].highest[i]);
    }
    const auto [first, last] = places(target, 0);
    for (size_t i = 0; i < kTileCells; ++i) {
      const Key lower = key(i, last[i]), upper = key(i, first[i]);
      const Key estimate = std::min(std::max(estimates[i], lower), upper);
      int next = std::min(first[i], last[i]);  // the first marker that is not below the estimate
      while (key(i, next) < estimate) ++next;
      const float fewest = markers_[next - (key(i, next) > estimate)].up_to[i];
      const Reading<Real> reading = interval_reading<Real>(
          estimate, lower, upper, plan.bound(estimate, fewest, markers_[next].below[i]));
      for (size_t plane = 0; plane < kPlanes; ++plane) out[plane][i] = reading[plane];
    }
  }

 private:
  using Words = Counts<Word>;
  using Ints = Pack<int32_t>;

  struct Unpacked {
    Line<float> up_to, below, last_rank;  // infinite beyond a series' end
  };
  struct Places {
    Line<int32_t> first, last;
  };
  struct Range {
    Line<Key> lowest, highest;
  };

  HWY_INLINE Key key(size_t series, int marker) const {
    return batch_.keys[batch_.start[series] + marker];
  }

  // Reader::first_reaching(rank - ranks), and Reader::last_within(rank + ranks).
  HWY_INLINE Places places(float rank, float ranks) const {
    Places found;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<float>) {
      Ints first = 0, last = -1;
      for (const Unpacked& marker : std::span(markers_).first(height_)) {
        first = plus(first, marker.up_to.pack(lane) < rank - ranks);
        last = plus(last, marker.below.pack(lane) < rank + ranks);
      }
      min(first, batch_.size.pack(lane) - 1).store(&found.first[lane]);
      max(last, 0).store(&found.last[lane]);
    }
    return found;
  }

  HWY_INLINE Range certified(const Promise::Target& target) const {
    Places found = places(target.rank, std::max(target.allowed - 1, 0.f));
    auto& [first, last] = found;
    int32_t crossed = 0;
    for (size_t i = 0; i < kTileCells; ++i) crossed |= first[i] > last[i];
    if (crossed != 0) {
      const Places looser = places(target.rank, target.allowed);
      for (size_t i = 0; i < kTileCells; ++i) {
        if (first[i] > last[i]) first[i] = looser.first[i], last[i] = looser.last[i];
      }
    }
    Range range;
    for (size_t i = 0; i < kTileCells; ++i)
      range.lowest[i] = key(i, std::min(first[i], last[i])), range.highest[i] = key(i, last[i]);
    return range;
  }

  HWY_INLINE Line<Key> step_to(float rank) const {
    Line<int32_t> gaps, start;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<float>) {
      Ints gap = height_;
      for (int line = height_; line-- > 0;)
        gap = pick(markers_[line].last_rank.pack(lane) < rank, gap, line);
      gap = min(gap, batch_.size.pack(lane) - 1);
      gap.store(&gaps[lane]), (batch_.start.pack(lane) + gap - 2).store(&start[lane]);
    }
    // The gap lies between the middle two of these.
    Line<Key> keys[4], curved;
    Line<Word> words[4];
    to_lines<kTileCells>(batch_.keys, start.data(), 4, keys);
    to_lines<kTileCells>(batch_.words, start.data(), 4, words);
    Line<Real> before, mass, after, wanted;
    for (size_t i = 0; i < kTileCells; ++i) {
      const bool has_before = gaps[i] > 1, has_after = gaps[i] + 1 < batch_.size[i];
      const float left = Words::mass(words[0][i], words[1][i]),
                  right = Words::mass(words[2][i], words[3][i]);
      mass[i] = Words::mass(words[1][i], words[2][i]);
      before[i] = has_before ? -left : 0, after[i] = mass[i] + (has_after ? right : 0);
      keys[0][i] = has_before ? keys[0][i] : keys[1][i];
      keys[3][i] = has_after ? keys[3][i] : keys[2][i];
      wanted[i] = rank - Words::last_rank(words[1][i]);
      const bool has_gap = gaps[i] > 0, open = keys[1][i] + 1 != keys[2][i];
      const bool within = Words::first_rank(words[2][i]) > rank;
      curved[i] = has_gap & within & open;
    }
    Line<Key> estimates;
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const auto marker = [&](int i, Pack<Real> own_rank) HWY_ATTR {
        return estimator::HWY_NAMESPACE::Marker<Real>{keys[i].pack(lane), 0, own_rank, 0};
      };
      const estimator::HWY_NAMESPACE::Curve<Real> curve({marker(0, before.pack(lane)), marker(1, 0),
                                                         marker(2, mass.pack(lane)),
                                                         marker(3, after.pack(lane))});
      pick(curved.pack(lane) != 0, curve.key_at(wanted.pack(lane)), keys[2].pack(lane))
          .store(&estimates[lane]);
    }
    return estimates;
  }

  const std::vector<Promise::Target> targets_;
  std::vector<Range> ranges_;
  Batch batch_;
  int height_ = 0;
  Lines<Word> words_;
  std::vector<Unpacked> markers_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
