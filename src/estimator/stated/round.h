// What a round does to one series: its escapes become markers, the surplus is dropped, and the gaps
// that are filling fastest are split. Only a drop widens a gap, and pressure() checks each one.
// pass-inl.h does the same sums, in the same order, for many series at once.
#pragma once

#include <cfloat>
#include <optional>

#include "estimator/stated/markers.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::stated {

// What all series of a slab share in one round. A round at a declared run count still keeps to that
// promise.
template <class Key>
struct RoundRules {
  // `pinned` ascend, and outlive it.
  RoundRules(const Promise& promise, std::span<const Key> pinned, uint32_t run_count)
      : corridors(promise.corridors(run_count - 1)),
        thresholds(pinned),
        runs(run_count),
        per_run(1 / runs),
        slots(promise.slots()),
        moves(promise.moves(run_count)),
        most_pressure(promise.most_pressure(run_count)),
        thinned_to(slots + (moves > 0 ? tuning::kDropsAtOnce : 0)) {}

  std::span<const Corridor> corridors;
  std::span<const Key> thresholds;
  float runs, per_run;
  int slots, moves;
  float most_pressure;
  // Prices go stale as markers go, so a large surplus takes passes of its own. A small one goes in
  // the same pass as the moves.
  int thinned_to;
};

// A price is a float that is not negative, whose lowest bits give way to its place in the list.
// Prices then compare as integers.
constexpr float kNever = FLT_MAX;

template <class Real>
class Round {
 public:
  using Key = KeyOf<Real>;

  // `escapes` ascend.
  static Markers<Real> hold(const RoundRules<Key>& rules, const Markers<Real>& old,
                            std::span<const Key> escapes) {
    Markers<Real> list = old.admitting(escapes);
    if (const size_t size = list.size(); !escapes.empty()) {
      list.key.resize(size + rules.thresholds.size()), list.word.resize(list.size());
      list.key.resize(pin_thresholds(list.key.data(), list.word.data(), size, rules.thresholds));
      list.word.resize(list.size());
    }
    list = thinned(rules, std::move(list));
    return rules.moves > 0 ? Round(rules, list).pass(rules.moves) : list;
  }

  // If no marker can be spared, the series overflows: memory gives way, and the error does not.
  static Markers<Real> thinned(const RoundRules<Key>& rules, Markers<Real> list) {
    for (size_t before = SIZE_MAX; int(list.size()) > rules.thinned_to && list.size() < before;) {
      before = list.size();
      list = Round(rules, list).pass(0);
    }
    return list;
  }

 private:
  using Word = Markers<Real>::Word;
  using Words = Counts<Word>;
  static constexpr int32_t kSpared = std::bit_cast<int32_t>(kNever);

  Round(const RoundRules<Key>& rules, const Markers<Real>& list)
      : rules_(rules),
        list_(list),
        size_(list.size()),
        place_mask_((1 << std::bit_width(size_ | 15u)) - 1),
        drops_(size_, kSpared),
        splits_(size_ + 1, 0),
        dropped_(size_),
        added_(size_) {}

  Markers<Real> pass(int moves) {
    for (int i = 1; i + 1 < size_; ++i) {
      if (!std::ranges::binary_search(rules_.thresholds, list_.key[i]))
        drops_[i] = entry(pressure(i - 1, i + 1), i);
    }
    for (int gap = 1; gap < size_ && moves > 0; ++gap) {
      const bool closed = list_.key[gap - 1] + 1 >= list_.key[gap] ||
                          Words::below(list_.word[gap]) <= Words::up_to(list_.word[gap - 1]);
      if (!closed) splits_[gap] = entry(pressure(gap - 1, gap), gap);
    }
    int surplus = size_ - rules_.slots;
    for (int left = std::max(surplus / 2, std::min(surplus, tuning::kDropsAtOnce)); left > 0;
         --left, --surplus) {
      const int32_t cheapest = std::ranges::min(drops_);
      if (price_of(cheapest) > rules_.most_pressure) break;
      drop(cheapest & place_mask_);
    }
    for (; moves > 0 && move(/*needs_slot=*/surplus >= 0); --moves) ++surplus;
    return changed();
  }

  int32_t entry(float price, int place) const {
    return (std::bit_cast<int32_t>(price) & INT32_MAX & ~place_mask_) | place;
  }
  float price_of(int32_t entry) const { return std::bit_cast<float>(entry & ~place_mask_); }

  // How fast a gap between two markers would fill, times how long it will stay in a corridor, over
  // the room left in it. It is kNever if dropping the marker between them would break a promise.
  float pressure(int lower, int upper) const {
    const float up_to = Words::up_to(list_.word[lower]), below = Words::below(list_.word[upper]);
    const float width = below - up_to;
    float urgency = 0;
    for (const Corridor& c : rules_.corridors) {
      if (!c.holds(up_to, rules_.runs - below)) continue;
      if (width > c.limit && upper > lower + 1) return kNever;
      // Splitting a full gap would leave both halves full.
      if (width >= c.limit && upper == lower + 1) continue;
      const float depth = std::min(std::min((c.under - up_to) * c.per_under, 1.f),
                                   (below - (rules_.runs - c.over)) * c.per_over);
      const float stay = c.weight * tuning::kEdgeUrgency +
                         depth * (c.weight + c.weight * tuning::kMiddleUrgency * depth);
      urgency = std::max(urgency, stay / (c.room() - width));
    }
    const float mass = Words::mass(list_.word[lower], list_.word[upper]);
    return std::max(width * rules_.per_run, (mass + tuning::kWidthShare * width + 1) * urgency);
  }

  // Its neighbours' prices, and those of the gaps beside it, assumed that it stays.
  void drop(int marker) {
    dropped_[marker] = true;
    drops_[marker - 1] = drops_[marker] = drops_[marker + 1] = kSpared;
    splits_[marker] = splits_[marker + 1] = 0;
  }

  bool move(bool needs_slot) {
    const int32_t fullest = std::ranges::max(splits_);
    const float relief = price_of(fullest);
    if (relief == 0) return false;
    const int gap = fullest & place_mask_;
    splits_[gap] = 0, drops_[gap - 1] = drops_[gap] = kSpared;
    if (needs_slot) {
      const int32_t cheapest = std::ranges::min(drops_);
      const float price = price_of(cheapest);
      if (price <= rules_.most_pressure && relief > tuning::kWorthMoving * price) {
        drop(cheapest & place_mask_);
      } else if (relief <= tuning::kWorthMoving * rules_.most_pressure) {
        return false;
      }
    }
    added_[gap] = step_into(gap);
    return true;
  }

  // The Robbins-Monro step from the lower marker to the middle of the gap: the shortfall in rank,
  // times a gain of 1 / (n f) that bends with the neighbours' densities. Where those are irregular,
  // a step could land in a void or miss an atom. The result is then a copy of the lower marker,
  // which makes the gap's values escape until the next round.
  Key step_into(int gap) const {
    const Key from = list_.key[gap - 1], to = list_.key[gap];
    if (gap < 2 || gap + 1 >= size_) return from;
    const auto mass = [&](int i) -> Real {
      return Words::mass(list_.word[i - 1], list_.word[i]) + 1;
    };
    const Real own = mass(gap), left = mass(gap - 1), right = mass(gap + 1);
    // Keys are a nearly logarithmic axis, for cells that span many decades.
    for (const bool by_key : {false, true}) {
      const auto length = [&](int i) -> Real {
        const Key a = list_.key[i - 1], b = list_.key[i];
        return by_key ? Real((b >> 1) - (a >> 1)) : to_value<Real>(b) - to_value<Real>(a);
      };
      const Real span = length(gap);
      const Real before = left / own * (span / length(gap - 1));  // densities, against its own
      const Real after = right / own * (span / length(gap + 1));
      const Real bend = before * after;
      if (!(before < tuning::kSmoothTrend * after && after < tuning::kSmoothTrend * before &&
            bend < tuning::kSmoothBend && bend * tuning::kSmoothBend > 1))
        continue;
      const Real tilt =
          std::sqrt((own * after + right) * (own + left) / ((own * before + left) * (own + right)));
      const Real way = span * (tilt / (tilt + 1));
      const Key key = by_key ? from + Key(way) + Key(way) : to_key(to_value<Real>(from) + way);
      return from < key && key < to ? key : from;
    }
    return from;
  }

  Markers<Real> changed() const {
    Markers<Real> after;
    for (int i = 0; i < size_; ++i) {
      if (const std::optional<Key> key = added_[i]) {
        const Word lower = list_.word[i - 1];
        after.push(*key, *key == list_.key[i - 1] ? lower : Words::between(lower, list_.word[i]));
      }
      if (!dropped_[i]) after.push(list_.key[i], list_.word[i]);
    }
    return after;
  }

  const RoundRules<Key>& rules_;
  const Markers<Real>& list_;
  const int size_;
  const int32_t place_mask_;
  std::vector<int32_t> drops_, splits_;  // the price of each marker, and the pressure in each gap
  std::vector<bool> dropped_;
  std::vector<std::optional<Key>> added_;  // by gap
};

}  // namespace quorra::estimator::stated
