// The stated error for one series, a value at a time. This defines the estimator: the tiles must
// hold the same markers after every run.
#if defined(QUORRA_PACKED_SERIES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SERIES
#undef QUORRA_PACKED_SERIES
#else
#define QUORRA_PACKED_SERIES
#endif

#include "estimator/packed/step-inl.h"
#include "estimator/packed/thinning-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

template <class Real>
class Series {
 public:
  using Key = KeyOf<Real>;
  using Marker = Bounds<Key>;

  // The model and the thresholds, which ascend, outlive it.
  Series(const Model& model, std::span<const Key> thresholds, uint32_t step)
      : model_(model), thresholds_(thresholds), step_(step) {}

  // As PackedSketch::adopt(), before any value has been added.
  void adopt(uint32_t runs, std::vector<Marker> markers) {
    runs_ = runs, markers_ = std::move(markers);
    end_block();
  }

  void add(Key x) {
    const size_t gap = first_from(markers_, x);
    const bool tie = gap < markers_.size() && markers_[gap].key == x;
    if (tie || room_[gap]-- > 0) {
      count(markers_, gap, tie);
    } else {
      escapes_.push_back(x);
    }
    if (++runs_ == model_.block_end(step_, start_)) end_block();
  }

  // With a marker at each escape. That widens no gap.
  std::vector<Marker> admitted() const {
    std::vector<Marker> list = markers_;
    for (const Key x : escapes_) count(list, place(list, x), true);
    return list;
  }

 private:
  static size_t first_from(const std::vector<Marker>& list, Key x) {
    return std::ranges::lower_bound(list, x, {}, &Marker::key) - list.begin();
  }
  static void count(std::vector<Marker>& list, size_t gap, bool tie) {
    for (size_t i = gap; i < list.size(); ++i) ++list[i].up_to, list[i].below += !tie || i > gap;
  }
  // Gives a key a marker, if it has none, with the bounds of its neighbours. Returns its index.
  static size_t place(std::vector<Marker>& list, Key x) {
    const size_t i = first_from(list, x);
    const Key under = i > 0 ? list[i - 1].up_to : 0;
    if (i == list.size() || list[i].key != x)
      list.insert(list.begin() + i, {x, under, i < list.size() ? list[i].below : under});
    return i;
  }

  void end_block() {
    const bool for_all = model_.has_round(step_, std::exchange(start_, runs_), runs_);
    if (for_all || escapes_.size() >= model_.most_escapes) hold_round(!for_all);
    const Limits<uint32_t> limits(model_.moment(runs_ + 1));
    room_.assign(markers_.size() + 1, 0);
    for (size_t i = 1; i < markers_.size(); ++i) {
      const Key under = markers_[i - 1].up_to;
      room_[i] = limits.room(under, markers_[i].below - under, markers_.back().up_to);
      if (room_[i] == kAmple) room_[i] = tuning::kLongestBlock;
    }
  }

  void hold_round(bool early) {
    const Moment now = model_.moment(runs_);
    std::vector<Marker> list = admitted();
    escapes_.clear();
    // All values beyond the old extremes escaped, so a threshold's new marker has exact counts.
    for (const Key threshold : thresholds_) {
      if (list.front().key < threshold && threshold < list.back().key) place(list, threshold);
    }
    std::vector<Marker> kept{list[0]};
    std::vector<size_t> split;
    list.push_back({kNoKey<Key>, Key(runs_), Key(runs_)});
    const auto marker_at = [&](size_t i) { return list[i]; };
    Thinning<Real>(now, thresholds_, early)
        .judge(list.size() - 1, marker_at, [&](size_t, Marker x, bool stays, bool splits) {
          if (splits) split.push_back(kept.size());
          if (stays) kept.push_back(x);
        });
    markers_ = kept;
    for (const size_t i : split) {
      place(markers_, step_into<Real>(kept[i > 1 ? i - 2 : 0], kept[i - 1], kept[i],
                                      kept[std::min(i + 1, kept.size() - 1)]));
    }
  }

  const Model& model_;
  std::span<const Key> thresholds_;
  uint32_t step_;
  uint32_t runs_ = 0, start_ = 0;  // now, and when the block began
  std::vector<Marker> markers_;
  std::vector<Key> escapes_;     // since the last round; no marker has counted them
  std::vector<Key> room_ = {0};  // of the gap below each marker, and of that above the last
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
