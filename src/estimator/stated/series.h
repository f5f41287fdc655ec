// The stated error for one series, a value at a time. This defines the estimator: sketch.cpp must
// reproduce its every bit.
#pragma once

#include "estimator/stated/reading.h"
#include "estimator/stated/round.h"

namespace quorra::estimator::stated {

// Whether one more value would make a gap too wide, given its markers' counts and the values
// counted.
inline bool is_full(std::span<const Corridor> corridors, float up_to, float below, float counted) {
  return std::ranges::any_of(corridors, [&](const Corridor& corridor) {
    return below - up_to == corridor.limit && corridor.holds(up_to, counted - below);
  });
}

// Whether every value in a gap escapes until the next round: beyond the extremes, or above a copy.
template <class Key>
bool is_watched(std::span<const Key> keys, size_t gap) {
  return gap == 0 || gap == keys.size() || (gap >= 2 && keys[gap - 1] == keys[gap - 2]);
}

template <class Real>
std::vector<KeyOf<Real>> threshold_keys(const EstimatorSpec& spec) {
  std::vector<KeyOf<Real>> keys;
  for (const double threshold : spec.thresholds) keys.push_back(threshold_key<Real>(threshold));
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
}

template <class Real>
class Series {
 public:
  using Key = KeyOf<Real>;

  struct Model {
    explicit Model(const EstimatorSpec& spec)
        : promise(spec), thresholds(threshold_keys<Real>(spec)) {}
    Promise promise;
    std::vector<Key> thresholds;
  };

  // The model outlives it.
  Series(const Model& model, uint32_t step)
      : promise_(model.promise),
        thresholds_(model.thresholds),
        step_(step),
        round_(promise_.next_round(step, 0)) {}

  void add(Key x) {
    const std::vector<Key>& keys = markers_.key;
    const size_t gap = std::ranges::lower_bound(keys, x) - keys.begin();
    const bool tie = gap < keys.size() && keys[gap] == x;
    if (!tie && (is_watched<Key>(keys, gap) || full(gap))) {
      escapes_.insert(std::ranges::upper_bound(escapes_, x), x);
    } else {
      for (size_t i = gap; i < keys.size(); ++i) {
        markers_.word[i] += Words::kUpTo + (tie && i == gap ? 0 : Words::kBelow);
      }
    }
    if (++runs_ < round_) return;
    markers_ = Round<Real>::hold({promise_, thresholds_, runs_}, markers_, escapes_);
    escapes_.clear();
    round_ = promise_.next_round(step_, runs_);
  }

  // After at least one value.
  Reading<Real> read(const StatisticPlan<Real>& plan) const {
    Reader<Real> reader(promise_, thresholds_, runs_);
    const Markers<Real> admitted = markers_.admitting(escapes_);
    reader.open(admitted.view());
    return reader.read(plan);
  }

 private:
  using Words = Counts<uint64_t>;

  bool full(size_t gap) const {
    const std::vector<uint64_t>& words = markers_.word;
    return is_full(promise_.corridors(runs_), Words::up_to(words[gap - 1]),
                   Words::below(words[gap]), Words::up_to(words.back()));
  }

  const Promise& promise_;
  std::span<const Key> thresholds_;
  uint32_t step_, round_;
  uint32_t runs_ = 0;
  Markers<Real> markers_;
  std::vector<Key> escapes_;  // since the last round, ascending; no word has counted them
};

}  // namespace quorra::estimator::stated
