// What a round does to one series: its escapes become markers, the surplus is dropped, and the gaps
// that are filling fastest are split. Only a drop widens a gap, and pressure() checks each one.
// pass-inl.h does the same sums, in the same order, for many series at once.
#pragma once

#include <cfloat>
#include <cmath>
#include <optional>

#include "estimator/stated/markers.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::stated {

// What all series of a slab share in one round.
template <class Key>
struct RoundRules {
  // `pinned` ascend, and outlive it.
  RoundRules(const Promise& promise, std::span<const Key> pinned, uint32_t run_count)
      : claims(promise.claims()),
        thresholds(pinned),
        runs(run_count),
        slots(promise.slots_after(run_count)),
        reserve(reserve_for(slots)),
        moves(std::max<int>(1, slots / tuning::kSlotsPerMove)),
        thinned_to(slots + tuning::kDropsAtOnce) {
    for (const Claim& claim : claims) {
      const float spread = std::sqrt(claim.level * (1 - claim.level) * runs);
      const float reach =
          tuning::kReachPerError * claim.per_run * runs + tuning::kReachPerSpread * spread + 1;
      const float central = 2 * std::sqrt(claim.level * (1 - claim.level));
      answers.push_back(
          {claim.level * runs, 1 / reach,
           tuning::kUrgency * (tuning::kTailWeight + (1 - tuning::kTailWeight) * central)});
    }
  }

  // Gaps near a percentile's answer are kept narrower than they must be, for the typical error.
  struct Answer {
    float rank, per_rank, urgency;
  };

  std::span<const Claim> claims;
  std::vector<Answer> answers;
  std::span<const Key> thresholds;
  float runs;
  int slots, reserve, moves;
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
    return Round(rules, list).pass(rules.moves);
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
    // Beyond its reserve it drops what it may. It takes only a few in a pass, since the markers
    // that cost least are side by side, and each drop spares its neighbours.
    const int excess = surplus - rules_.reserve;
    const int bearable = surplus - std::max(std::min(excess, 1), excess >> 3);
    for (int left = std::max(surplus / 2, std::min(surplus, tuning::kDropsAtOnce)); left > 0;
         --left, --surplus) {
      const int32_t cheapest = std::ranges::min(drops_);
      if (price_of(cheapest) > (surplus > bearable ? tuning::kTopPressure : tuning::kMostPressure))
        break;
      drop(cheapest & place_mask_);
    }
    for (; moves > 0 && move(/*needs_slot=*/surplus >= 0); --moves) ++surplus;
    return changed();
  }

  int32_t entry(float price, int place) const {
    return (std::bit_cast<int32_t>(price) & INT32_MAX & ~place_mask_) | place;
  }
  float price_of(int32_t entry) const { return std::bit_cast<float>(entry & ~place_mask_); }

  // How fast a gap between two markers would fill, over the room left in it, and more near an
  // answer. It is kNever if the gap would be too wide, as only dropping a marker between them can
  // make it.
  float pressure(int lower, int upper) const {
    const float up_to = Words::up_to(list_.word[lower]), below = Words::below(list_.word[upper]);
    const float width = below - up_to;
    const float ranks = ranks_allowed(rules_.claims, up_to, rules_.runs - below, rules_.runs);
    const float limit = limit_of(ranks), full = full_width(limit);
    // Splitting a full gap would leave both halves full.
    if (upper == lower + 1 && width >= full) return 0;
    if (width > limit) return kNever;
    if (width > full) {
      const float doubt = std::min(float(Words::below(list_.word[lower])) - up_to,
                                   below - float(Words::up_to(list_.word[upper])));
      const float paced = ranks_paced(rules_.claims, up_to, rules_.runs - below, rules_.runs);
      const float widest = std::min(paced * 2, doubt + limit * tuning::kMostCertainShare + 1);
      return width > widest ? kNever : width / (limit + 1) * tuning::kTopPressure;
    }
    float urgency = 0;
    for (const auto& answer : rules_.answers) {
      const float distance = std::max(std::max(up_to - answer.rank, answer.rank - below), 0.f);
      urgency = std::max(urgency, (1 - distance * answer.per_rank) * answer.urgency);
    }
    const float mass = Words::mass(list_.word[lower], list_.word[upper]);
    const float room = ranks * (2 * tuning::kSpareRoom) + tuning::kLeastRoom - width;
    return std::min((mass + width * tuning::kWidthShare + 1) * (urgency + 1) / room,
                    tuning::kTopOpenPressure);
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
      if (price <= tuning::kMostPressure && relief > tuning::kWorthMoving * price) {
        drop(cheapest & place_mask_);
      } else if (relief <= tuning::kWorthMoving * tuning::kMostPressure) {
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
