// One series in slots, a value at a time. Stored studies depend on its every bit.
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

  // The model outlives it. After any `runs`, the caller fills in what the series holds.
  Series(const Model& model, uint32_t step, uint32_t runs = 0)
      : model_(model), step_(step), runs_(runs), round_(model.promise.next_round(step, runs)) {}

  // Returns its code: twice the number of keys below it, plus 1 for a tie, or 0 for an escape. In
  // the warm-up a zero is a tie.
  uint32_t add(Key x) {
    const std::vector<Key>& keys = markers.key;
    const size_t gap = std::ranges::lower_bound(keys, x) - keys.begin();
    const bool tie = keys.empty() ? x == 0 : gap < keys.size() && keys[gap] == x;
    const uint32_t code = !tie && (is_watched<Key>(keys, gap) || full(gap)) ? 0 : 2 * gap + tie;
    take(code, x);
    return code;
  }

  // The same from a code. Only an escape needs its value.
  void take(uint32_t code, Key x) {
    if (code == 0) {
      escapes.push_back(x);
    } else if (markers.size() > 0) {
      for (uint64_t& word : std::span(markers.word).subspan(code / 2))
        word += Words::kUpTo + Words::kBelow;
      markers.word[code / 2] -= code % 2 * Words::kBelow;
    }
    if (++runs_ < round_) return;
    markers =
        Round<Real>::hold({model_.promise, model_.thresholds, runs_}, markers, sorted_escapes());
    escapes.clear();
    round_ = model_.promise.next_round(step_, runs_);
  }

  Markers<Real> admitted() const { return markers.admitting(sorted_escapes()); }

  // After at least one value.
  Reading<Real> read(const StatisticPlan<Real>& plan) const {
    Reader<Real> reader(model_.promise, model_.thresholds, runs_);
    const Markers<Real> all = admitted();
    reader.open(all.view());
    return reader.read(plan);
  }

  Markers<Real> markers;     // none in the warm-up
  std::vector<Key> escapes;  // since the last round, in the manifest's order; no word counts them

 private:
  using Words = Counts<uint64_t>;

  bool full(size_t gap) const {
    const std::vector<uint64_t>& words = markers.word;
    return room_in(model_.promise.claims(), Words::up_to(words[gap - 1]), Words::below(words[gap]),
                   Words::up_to(words.back()), runs_) < 1;
  }

  // With the warm-up's zeros.
  std::vector<Key> sorted_escapes() const {
    std::vector<Key> sorted = escapes;
    if (markers.size() == 0) sorted.resize(runs_);
    std::ranges::sort(sorted);
    return sorted;
  }

  const Model& model_;
  uint32_t step_, runs_, round_;
};

}  // namespace quorra::estimator::stated
