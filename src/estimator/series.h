// Bracketed Robbins-Monro for one series, in plain scalar code. This defines the estimator: the
// vector kernels must reproduce its every bit. docs/reference/accuracy.md explains it.
#pragma once

#include "estimator/marker_editor.h"

namespace quorra::estimator {

template <class Real>
class BracketedSeries {
 public:
  using Key = KeyOf<Real>;
  using Model = Rules<Real>;

  BracketedSeries(const Model& rules, uint32_t step) : rules_(rules), step_(step) {}

  // Between rounds, no key changes: a value is only counted, and noted if it escapes.
  void add(Key x) {
    if (++runs_ <= kWarmUp) {
      sorted_.insert(std::ranges::upper_bound(sorted_, x), x);
      if (runs_ == kWarmUp) end_warm_up();
      return;
    }
    const int code = std::ranges::lower_bound(state_.keys, x) - state_.keys.begin();
    for (int i = code; i < kMarkers; ++i) ++state_.words[i];
    note_escape(x, code);
    if (runs_ < next_round_) return;
    MarkerEditor<Real> editor = edited();
    editor.move();
    state_ = editor.pack();
    escapes_ = {};
    next_round_ = rules_.next_round(step_, runs_);
  }

  Reading<Real> read(const StatisticPlan<Real>& plan) const {
    return runs_ < kWarmUp ? read_sorted<Real>(sorted_, plan) : edited().read(plan);
  }

 private:
  void note_escape(Key x, int code) {
    const auto& [min, max, keys, words] = state_;
    const auto note = [&](Escape kind) { escapes_.add(0, kind, x, Model::half_way(next_round_)); };
    if (x < min || x > max) return note(x < min ? kBelowMin : kAboveMax);
    if (x == min && keys.front() > min) return note(kAtMin);
    if (x == max && keys.back() < max - 1) return note(kAtMax);
    if (code > 0 && WordCodec<Real>::stage(words[code - 1]) == Stage::kWatching) note(kWatched);
  }

  MarkerEditor<Real> edited() const {
    MarkerEditor<Real> editor(rules_, state_, runs_);
    editor.admit(escapes_);
    return editor;
  }

  // Every other value becomes an exact marker. The first of several equal ones moves just below its
  // value, so that the atom is isolated by a marker on each side.
  void end_warm_up() {
    state_.min = sorted_.front(), state_.max = sorted_.back();
    for (int i = 0; i < kMarkers; ++i) {
      const Key key = sorted_[2 * i + 2];
      state_.keys[i] = key - (key == sorted_[2 * i + 4] && key != sorted_[2 * i]);
      state_.words[i] = std::ranges::upper_bound(sorted_, state_.keys[i]) - sorted_.begin();
    }
    next_round_ = rules_.next_round(step_, runs_);
  }

  const Model& rules_;
  uint32_t step_;
  uint32_t runs_ = 0;
  uint32_t next_round_ = 0;
  std::vector<Key> sorted_;  // the warm-up's values
  PackedMarkers<Key> state_ = {};
  Escapes<Key, 1> escapes_ = {};
};

}  // namespace quorra::estimator
