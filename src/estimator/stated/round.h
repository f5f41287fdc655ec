// What a round does to one series: its escapes become markers, the surplus is dropped, and the gaps
// that are filling fastest are split. Only a drop widens a gap, and price() checks each one.
#pragma once

#include <cfloat>
#include <utility>

#include "estimator/stated/markers.h"
#include "estimator/stated/prices.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::stated {

// Serves any number of series in turn, on one thread.
template <class Real>
class Round {
 public:
  using Key = KeyOf<Real>;

  // `thresholds` ascend, and outlive it. A round at a declared run count still keeps to that
  // promise.
  Round(const Promise& promise, std::span<const Key> thresholds, uint32_t runs)
      : corridors_(promise.corridors(runs - 1)),
        thresholds_(thresholds),
        runs_(runs),
        per_run_(1 / runs_),
        slots_(promise.slots()),
        moves_(promise.moves(runs)),
        most_pressure_(promise.most_pressure(runs)) {}

  // `escapes` ascend. The result lasts until the next call.
  const Markers<Real>& hold(const Markers<Real>& old, std::span<const Key> escapes) {
    list_.admit(old, escapes);
    if (!escapes.empty() && !thresholds_.empty()) pin_thresholds();
    while (list_.size > slots_ && drop_some()) {
    }
    if (moves_ > 0) move();
    return list_;
  }

 private:
  static constexpr float kNever = FLT_MAX;

  // The marker before which a change falls, and the key that it adds, if it is not a drop.
  struct Change {
    int place;
    bool adds;
    Key key;
  };

  // A threshold gets a marker once it is between the extremes. Its counts are exact, and stay so,
  // because all the values beyond the old extremes escaped.
  void pin_thresholds() {
    for (const Key threshold : thresholds_) {
      const int i = place_of(threshold);
      if (i > 0 && i < list_.size && list_.key[i] != threshold) note({i, true, threshold});
    }
    apply();
  }

  // Keeps the changes in order of place, and otherwise in the order in which they were noted.
  [[gnu::noinline]] void note(Change change) {
    changes_.push_back(change);
    size_t i = changes_.size() - 1;
    for (; i > 0 && changes_[i - 1].place > change.place; --i) changes_[i] = changes_[i - 1];
    changes_[i] = change;
  }

  int place_of(Key key) const {
    return std::lower_bound(list_.key.data(), list_.key.data() + list_.size, key) -
           list_.key.data();
  }

  // out[i] is the pressure between markers i and i + reach: how fast a gap there would fill, times
  // how long it will stay in a corridor, over the room left in it. If the reach is 2, it is kNever
  // where such a gap would break a promise.
  template <int kReach>
  void price(Prices& prices) const {
    const int count = list_.size - kReach;
    prices.reset(count);
    for (int first = 0; first < count; first += kBlock) {
      const float *up_to = &list_.up_to[first], *below = &list_.below[first + kReach];
      const float* rank = &list_.rank[first];
      float width[kBlock], filling[kBlock], out[kBlock];
      for (int i = 0; i < kBlock; ++i) {
        const float mass = std::min(rank[i + kReach], below[i] + 1) - std::max(rank[i], up_to[i]);
        width[i] = below[i] - up_to[i];
        filling[i] = std::max(mass, 0.f) + tuning::kWidthShare * width[i] + 1;
        out[i] = width[i] * per_run_;
      }
      const float least_over = runs_ - below[std::min(count - first, kBlock) - 1];
      for (const Corridor& c : corridors_) {
        if (!c.holds(up_to[0], least_over)) continue;
        for (int i = 0; i < kBlock; ++i) {
          using namespace tuning;
          const float depth = std::min(std::min((c.under - up_to[i]) * c.per_under,
                                                (c.over - runs_ + below[i]) * c.per_over),
                                       1.f);
          const float stay = c.weight * (kEdgeUrgency + depth * (1 + kMiddleUrgency * depth));
          const float room = std::max(kSpareRoom * c.limit - width[i], 0.25f);
          const float pressure =
              width[i] > c.limit ? (kReach == 2 ? kNever : 0) : filling[i] * stay / room;
          out[i] = std::max(out[i], depth > 0 ? pressure : 0);
        }
      }
      for (int i = 0; kReach == 1 && i < kBlock; ++i) {
        const bool closed =
            (list_.key[first + i] + 1 >= list_.key[first + i + 1]) | (width[i] <= 0);
        out[i] = closed ? 0 : out[i];
      }
      prices.set_block(first, out, kReach == 2 ? kNever : 0);
    }
  }

  // drops_[i] is the price of dropping marker i + 1.
  void price_drops() {
    price<2>(drops_);
    for (const Key threshold : thresholds_) spare(place_of(threshold), place_of(threshold));
  }
  void spare(int first, int last) { drops_.set(first - 1, last - 1, kNever); }
  void drop(int marker) {
    note({marker, false});
    spare(marker - 1, marker + 1);  // their prices assumed that it stays
  }

  // If no marker can be spared, the series overflows: memory gives way, and the error does not.
  bool drop_some() {
    price_drops();
    // Prices go stale as markers go, so a large surplus takes several passes.
    const int surplus = list_.size - slots_;
    for (int left = std::max(surplus / 2, std::min(surplus, tuning::kDropsAtOnce)); left > 0;
         --left) {
      const auto [i, price] = drops_.lowest();
      if (price > most_pressure_) break;
      drop(i + 1);
    }
    return apply();
  }

  void move() {
    if (list_.size < 2) return;
    price<1>(splits_);
    price_drops();
    for (int moves = 0, free = slots_ - list_.size; moves < moves_; ++moves, --free) {
      const auto [lower, pressure] = splits_.highest();
      if (pressure == 0) break;
      splits_.set(lower, lower, 0);
      spare(lower, lower + 1);
      if (free <= 0) {
        const auto [i, price] = drops_.lowest();
        if (price <= most_pressure_ && pressure > tuning::kWorthMoving * price) {
          drop(i + 1);
          splits_.set(i, i + 1, 0);
        } else if (pressure <= tuning::kWorthMoving * most_pressure_) {
          break;
        }
      }
      note({lower + 1, true, step_into(lower + 1)});
    }
    apply();
  }

  // The Robbins-Monro step from the lower marker to the middle of the gap: the shortfall in rank,
  // times a gain of 1 / (n f) that bends with the neighbours' densities. Where those are irregular,
  // a step could land in a void or miss an atom. The result is then a copy of the lower marker,
  // which makes the gap's values escape until the next round.
  Key step_into(int gap) const {
    const Key from = list_.key[gap - 1], to = list_.key[gap];
    if (gap < 2 || gap + 1 >= list_.size) return from;
    const float own = list_.mass(gap) + 1, left = list_.mass(gap - 1) + 1,
                right = list_.mass(gap + 1) + 1;
    // Keys are a nearly logarithmic axis, for cells that span many decades.
    for (const bool by_key : {false, true}) {
      const auto length = [&](int i) -> double {
        const Key a = list_.key[i - 1], b = list_.key[i];
        return by_key ? double(b) - double(a) : double(to_value<Real>(b)) - to_value<Real>(a);
      };
      const double span = length(gap);
      const double before = left * span / (own * length(gap - 1));  // densities, against its own
      const double after = right * span / (own * length(gap + 1));
      const double bend = before * after, trend = std::max(before, after) / std::min(before, after);
      if (!(trend < tuning::kSmoothTrend && bend < tuning::kSmoothBend &&
            bend * tuning::kSmoothBend > 1))
        continue;
      const double tilt =
          std::sqrt((own * after + right) * (own + left) / ((own * before + left) * (own + right)));
      const double way = span * tilt / (tilt + 1);
      const Key key = by_key ? from + Key(way) : to_key(Real(to_value<Real>(from) + way));
      return from < key && key < to ? key : from;
    }
    return from;
  }

  // A new marker takes the `up_to` of the one below and the `below` of the one above, which hold
  // because counts rise with the key.
  bool apply() {
    if (changes_.empty()) return false;
    std::swap(list_, earlier_);
    list_.reserve(earlier_.size + changes_.size());
    list_.size = 0;
    int next = 0;
    for (const auto& [place, adds, key] : changes_) {
      list_.append(earlier_, next, place);
      next = place + !adds;
      if (!adds) continue;
      if (key == earlier_.key[place - 1]) {
        list_.append(earlier_, place - 1, place);
      } else {
        list_.push(key, earlier_.up_to[place - 1], earlier_.below[place],
                   earlier_.last_rank(place - 1) + 0.5f * earlier_.mass(place));
      }
    }
    list_.append(earlier_, next, earlier_.size);
    changes_.clear();
    return true;
  }

  std::span<const Corridor> corridors_;
  std::span<const Key> thresholds_;
  float runs_, per_run_;
  int slots_, moves_;
  float most_pressure_;
  Markers<Real> list_, earlier_;
  Prices splits_, drops_;  // splits_[i] is the pressure in gap i + 1
  std::vector<Change> changes_;
};

}  // namespace quorra::estimator::stated
