// Bracketed Robbins-Monro for one series, in plain scalar code. This defines the estimator: the
// vector kernels must reproduce its every bit. docs/reference/accuracy.md explains it.
#pragma once

#include "estimator/marker_editor.h"
#include "estimator/observation.h"

namespace quorra::estimator {

// A view of one series' state, which is zeros before the first run.
// In every call, `runs` includes the value at hand.
template <class Real>
class BracketedSeries {
 public:
  using Key = KeyOf<Real>;
  using Model = Rules<Real>;

  BracketedSeries(const Model& rules, std::span<Key> state, uint32_t phase)
      : rules_(rules),
        state_(state),
        keys_(state.subspan(2, rules.markers())),
        words_(state.last(rules.markers())),
        phase_(phase) {}

  // To be called before classify() and apply().
  void prepare(uint32_t runs) {
    if (runs == rules_.warm_up() + 1) end_warm_up();
    if (runs > next_move_) next_move_ = rules_.next_move(runs - 1, phase_);
  }

  Observation<Key> classify(Key x, uint32_t runs) const {
    if (runs <= rules_.warm_up()) return {0, x != 0, x};
    int code = 0;
    for (const Key key : keys_) code += key < x;
    const Key floor = state_[0] + (keys_.front() > state_[0]);
    const Key ceiling = state_[1] - (keys_.back() < state_[1] - 1);
    return {code, x < floor || x > ceiling || watched(code), x};
  }

  void apply(const Observation<Key>& seen, uint32_t runs) {
    if (runs <= rules_.warm_up()) return keep_sorted(seen.escapes ? seen.key : 0, runs);
    for (size_t i = seen.code; i < words_.size(); ++i) ++words_[i];
    if (seen.escapes) {
      const bool awaited = watched(seen.code) && seen.key >= state_[0] && seen.key <= state_[1];
      MarkerEditor<Real> editor(rules_, state_, runs);
      awaited ? editor.move_onto(seen.code, seen.key) : editor.extend(seen.key);
      editor.pack(state_);
    }
    if (runs == next_move_) {
      MarkerEditor<Real> editor(rules_, state_, runs);
      editor.move();
      editor.pack(state_);
    }
  }

  Reading<Real> read(const StatisticPlan<Real>& plan, uint32_t runs) const {
    if (runs <= rules_.warm_up()) return read_sorted<Real>(state_.first(runs), plan);
    return MarkerEditor<Real>(rules_, state_, runs).read(plan);
  }

 private:
  bool watched(int code) const {
    return code > 0 && WordCodec<Real>::stage(words_[code - 1]) == Stage::kWatching;
  }

  void keep_sorted(Key x, uint32_t runs) {
    for (Key& kept : state_.first(runs - 1)) {
      if (x < kept) std::swap(x, kept);
    }
    state_[runs - 1] = x;
  }

  // Every other value becomes an exact marker. The first of several equal ones moves just below its
  // value, so that the atom is isolated by a marker on each side.
  void end_warm_up() {
    const std::vector<Key> sorted(state_.begin(), state_.end());
    state_[1] = sorted.back();
    for (size_t i = 0; i < keys_.size(); ++i) {
      const Key key = sorted[2 * i + 1];
      keys_[i] = key - (key == sorted[2 * i + 3] && key != sorted[i == 0 ? 0 : 2 * i - 1]);
      words_[i] = std::ranges::upper_bound(sorted, keys_[i]) - sorted.begin();
    }
  }

  const Model& rules_;
  std::span<Key> state_;  // the warm-up's values, sorted; later minimum, maximum, keys and words
  std::span<Key> keys_;
  std::span<Key> words_;
  uint32_t phase_;
  uint32_t next_move_ = 0;
};

}  // namespace quorra::estimator
