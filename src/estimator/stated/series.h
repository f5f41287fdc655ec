// The stated error for one series, a value at a time. This defines the estimator: sketch.cpp must
// reproduce its every bit.
#pragma once

#include "estimator/stated/reading.h"
#include "estimator/stated/round.h"

namespace quorra::estimator::stated {

// How many more values a gap may take, given its markers' counts and the values counted. The first
// of them follows `runs` runs.
inline float room_in(std::span<const Claim> claims, float up_to, float below, float counted,
                     uint32_t runs) {
  const float ranks = ranks_allowed(claims, up_to, counted - below, float(runs + 1));
  return full_width(limit_of(ranks)) - (below - up_to);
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
    return room_in(promise_.claims(), Words::up_to(words[gap - 1]), Words::below(words[gap]),
                   Words::up_to(words.back()), runs_) < 1;
  }

  const Promise& promise_;
  std::span<const Key> thresholds_;
  uint32_t step_, round_;
  uint32_t runs_ = 0;
  Markers<Real> markers_;
  std::vector<Key> escapes_;  // since the last round, ascending; no word has counted them
};

}  // namespace quorra::estimator::stated
