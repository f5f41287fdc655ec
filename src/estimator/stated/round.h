// What a round does to one series: its escapes become markers, the surplus is dropped, and the gaps
// that are filling fastest are split. Only a drop widens a gap, and price() checks each one.
#pragma once

#include <bit>
#include <cfloat>
#include <utility>

#include "estimator/stated/markers.h"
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
        slots_(promise.slots()),
        moves_(promise.moves(runs)),
        most_pressure_(promise.most_pressure(runs)) {}

  // `escapes` ascend. The result lasts until the next call.
  const Markers<Real>& hold(const Markers<Real>& old, std::span<const Key> escapes) {
    list_.admit(old, escapes);
    if (!escapes.empty()) pin_thresholds();
    while (list_.size > slots_ && drop_some()) {
    }
    if (moves_ > 0) move();
    return list_;
  }

 private:
  static constexpr int kBlock = Markers<Real>::kBlock;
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
      if (i > 0 && i < list_.size && list_.key[i] != threshold)
        changes_.push_back({i, true, threshold});
    }
    apply();
  }

  int place_of(Key key) const {
    return std::lower_bound(list_.key.data(), list_.key.data() + list_.size, key) -
           list_.key.data();
  }

  // out[i] is the pressure between markers i and i + reach: how fast a gap there would fill, times
  // how long it will stay in a corridor, over the room left in it. If the reach is 2, it is kNever
  // where such a gap would break a promise.
  template <int kReach>
  void price(std::vector<float>& prices) const {
    prices.resize(list_.key.size());
    for (int first = 0; first + kReach < list_.size; first += kBlock) {
      price_block<kReach>(&list_.up_to[first], &list_.below[first], &list_.rank[first],
                          &prices[first]);
    }
  }

  template <int kReach>
  void price_block(const float* up_to, const float* below, const float* rank,
                   float* __restrict out) const {
    using namespace tuning;
    float width[kBlock], filling[kBlock], over[kBlock];
    for (int i = 0; i < kBlock; ++i) {
      const int end = i + kReach;
      const float mass = std::min(rank[end], below[end] + 1) - std::max(rank[i], up_to[i]);
      width[i] = below[end] - up_to[i];
      over[i] = runs_ - below[end];
      filling[i] = std::max(mass, 0.f) + kWidthShare * width[i] + 1;
      out[i] = width[i] * (1 / runs_);
    }
    for (const Corridor c : corridors_) {
      for (int i = 0; i < kBlock; ++i) {
        const float depth = std::min(
            std::min((c.under - up_to[i]) * c.per_under, (c.over - over[i]) * c.per_over), 1.f);
        const float stay = c.weight * (kEdgeUrgency + depth * (1 + kMiddleUrgency * depth));
        const float room = std::max(kSpareRoom * c.limit - width[i], 0.25f);
        const float pressure =
            width[i] > c.limit ? (kReach == 2 ? kNever : 0) : filling[i] * stay / room;
        out[i] = std::max(out[i], depth > 0 ? pressure : 0);
      }
    }
  }

  // drops_[i] is the price of dropping marker i + 1.
  void price_drops() {
    price<2>(drops_);
    for (const Key threshold : thresholds_) spare(place_of(threshold));
  }
  void spare(int marker) {
    if (marker > 0) drops_[marker - 1] = kNever;
  }
  void drop(int marker) {
    changes_.push_back({marker, false});
    for (int i = marker - 1; i <= marker + 1; ++i) spare(i);  // their prices assumed that it stays
  }

  // The first of the lowest, or highest, of `count` prices. They are not negative, so their bits
  // compare as they do.
  template <bool kHighest>
  static int best(const float* prices, int count) {
    int32_t found = std::bit_cast<int32_t>(prices[0]);
    for (int i = 0; i < count; ++i) {
      const auto bits = std::bit_cast<int32_t>(prices[i]);
      found = kHighest ? std::max(found, bits) : std::min(found, bits);
    }
    int place = 0;
    while (std::bit_cast<int32_t>(prices[place]) != found) ++place;
    return place;
  }

  // If no marker can be spared, the series overflows: memory gives way, and the error does not.
  bool drop_some() {
    price_drops();
    for (int left = (list_.size - slots_ + 1) / 2; left > 0; --left) {
      const int i = best<false>(drops_.data(), list_.size - 2);
      if (drops_[i] > most_pressure_) break;
      drop(i + 1);
    }
    return apply();
  }

  void move() {
    if (list_.size < 2) return;
    price<1>(splits_);
    for (int i = 0; i + 1 < list_.size; ++i) {
      const bool closed =
          list_.key[i] + 1 >= list_.key[i + 1] || list_.below[i + 1] <= list_.up_to[i];
      splits_[i] = closed ? 0 : splits_[i];
    }
    price_drops();
    for (int moves = 0, free = slots_ - list_.size; moves < moves_; ++moves, --free) {
      const int gap = best<true>(splits_.data(), list_.size - 1) + 1;
      const float pressure = std::exchange(splits_[gap - 1], 0);
      if (pressure == 0) break;
      spare(gap - 1), spare(gap);
      if (free <= 0) {
        const int i = best<false>(drops_.data(), list_.size - 2);
        if (drops_[i] <= most_pressure_ && pressure > tuning::kWorthMoving * drops_[i]) {
          drop(i + 1);
          splits_[i] = splits_[i + 1] = 0;
        } else if (pressure <= tuning::kWorthMoving * most_pressure_) {
          break;
        }
      }
      changes_.push_back({gap, true, step_into(gap)});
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
    std::ranges::sort(changes_, {}, [](const Change& c) { return std::pair(c.place, c.key); });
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
  float runs_;
  int slots_, moves_;
  float most_pressure_;
  Markers<Real> list_, earlier_;
  std::vector<float> splits_, drops_;  // splits_[i] is the pressure in gap i + 1
  std::vector<Change> changes_;
};

}  // namespace quorra::estimator::stated
