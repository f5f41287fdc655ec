// The 40-byte estimator: one Robbins-Monro iterate for each percentile, and no guarantee. Its
// intervals say only what the extremes prove.
#pragma once

#include <vector>

#include "estimator/escapes.h"
#include "estimator/markers.h"
#include "estimator/rules.h"

namespace quorra::estimator {

// A series is its minimum, its maximum and its iterates; then, as bit fields, the number of ties
// with each extreme and, for each iterate, how many more values are at or below it than should be.
template <class Real>
struct CompactRules {
  static constexpr int kTieBits = 18;
  static constexpr int kExcessBits = 12;
  // An excess starts from 0 at each round, so it fits its bits.
  static constexpr uint32_t kMostBetweenRounds = 1 << (kExcessBits - 2);
  static constexpr uint32_t kMostCodes = 256;

  explicit CompactRules(const EstimatorSpec& spec) : percentiles(spec.percentiles) {
    QUORRA_CHECK(codes() <= kMostCodes);
  }

  uint32_t words() const {
    constexpr size_t kWordBits = 8 * sizeof(Real);
    const size_t bits = size_t{2} * kTieBits + percentiles.size() * kExcessBits;
    return 2 + percentiles.size() + (bits + kWordBits - 1) / kWordBits;
  }
  uint32_t codes() const { return percentiles.size() + 3; }
  uint32_t max_runs() const { return (1 << kTieBits) - 1; }

  static int excess_bit(size_t i) { return 2 * kTieBits + int(i) * kExcessBits; }
  // The iterates step at each round. This is the last round up to `runs`, and the one after it.
  static std::pair<uint32_t, uint32_t> rounds_about(uint32_t step, uint32_t runs) {
    const auto since_round = [phase = phase_of(step)](uint32_t count) {
      return (count + phase) & (std::min(std::bit_floor(count / 16 + 1), kMostBetweenRounds) - 1);
    };
    uint32_t last = runs, next = runs + 1;
    while (since_round(last) != 0) --last;
    while (since_round(next) != 0) ++next;
    return {last, next};
  }
  int target(size_t i, uint32_t runs) const {
    return runs == 0 ? 0 : target_rank(percentiles[i], runs);
  }

  std::vector<double> percentiles;
};

// The same calls as BracketedSeries.
template <class Real>
class CompactSeries {
 public:
  using Key = KeyOf<Real>;
  using Model = CompactRules<Real>;

  CompactSeries(const Model& rules, uint32_t step)
      : rules_(rules),
        step_(step),
        iterates_(rules.percentiles.size()),
        excess_(rules.percentiles.size()) {}

  void add(Key x) {
    if (++runs_ == 1) std::ranges::fill(iterates_, min_ = max_ = x);
    if (x < min_ || x > max_) escapes_.add(0, x < min_ ? kBelowMin : kAboveMax, x, 0);
    ties_at_min_ += x == min_, ties_at_max_ += x == max_;
    for (size_t i = 0; i < iterates_.size(); ++i) {
      // The maximum has a code of its own, which says nothing of an iterate that lies on it.
      const bool counted = x <= iterates_[i] && (x != max_ || x == min_);
      excess_[i] += counted - (rules_.target(i, runs_) - rules_.target(i, runs_ - 1));
    }
    if (runs_ < next_round_) return;
    admit_escapes();
    step(runs_);
    next_round_ = Model::rounds_about(step_, runs_).second;
  }

  Reading<Real> read(const StatisticPlan<Real>& plan) const {
    if (escapes_.count[kBelowMin][0] + escapes_.count[kAboveMax][0] == 0) {
      return MarkerList<Real>(markers(runs_)).read(plan, /*snaps=*/false);
    }
    CompactSeries admitted = *this;
    admitted.admit_escapes();
    return admitted.read(plan);
  }

  // Takes the place of add(), from the words of a series whose escapes have been admitted.
  void load(std::span<const Key> words, uint32_t runs) {
    // Only a forged checkpoint can have extremes that are not finite, or not in order.
    runs_ = runs, min_ = std::clamp(words[0], -kLargestKey<Real>, kLargestKey<Real>);
    max_ = std::clamp(words[1], min_, kLargestKey<Real>);
    std::ranges::copy(words.subspan(2, iterates_.size()), iterates_.begin());
    const auto field = [bytes = std::as_bytes(words.subspan(2 + iterates_.size()))](int first_bit,
                                                                                    int bits) {
      uint32_t word = 0;
      for (int i = first_bit / 8, shift = 0; i * 8 < first_bit + bits; ++i, shift += 8) {
        word |= uint32_t(bytes[i]) << shift;
      }
      return int(word >> first_bit % 8 & ((1 << bits) - 1));
    };
    ties_at_min_ = field(0, Model::kTieBits);
    ties_at_max_ = field(Model::kTieBits, Model::kTieBits);
    for (size_t i = 0; i < iterates_.size(); ++i) {
      constexpr int kSign = 1 << (Model::kExcessBits - 1);
      excess_[i] = (field(Model::excess_bit(i), Model::kExcessBits) ^ kSign) - kSign;
    }
  }

 private:
  void admit_escapes() {
    if (escapes_.count[kBelowMin][0] > 0) {
      min_ = escapes_.key[kBelowMin][0], ties_at_min_ = 1 + escapes_.ties[kBelowMin][0];
    }
    if (escapes_.count[kAboveMax][0] > 0) {
      max_ = escapes_.key[kAboveMax][0], ties_at_max_ = 1 + escapes_.ties[kAboveMax][0];
    }
    escapes_ = {};
  }

  // Only the markers at the extremes have known counts.
  std::vector<Marker<Real>> markers(uint32_t runs) const {
    const Real bottom = ties_at_min_, top = Real(runs) - ties_at_max_;
    std::vector<Marker<Real>> list = {{min_ - 1, 0, 0, 0}, {min_, bottom, bottom, bottom}};
    if (min_ == max_) return list;
    list.reserve(iterates_.size() + 4);
    for (size_t i = 0; i < iterates_.size(); ++i) {
      if (iterates_[i] <= list.back().key || iterates_[i] >= max_ - 1) continue;
      const Real rank =
          std::clamp<Real>(rules_.target(i, runs) + excess_[i], list.back().rank, top);
      list.push_back({iterates_[i], bottom, rank, top});
    }
    if (max_ - 1 > min_) list.push_back({max_ - 1, top, top, top});
    list.push_back({max_, Real(runs), Real(runs), Real(runs)});
    return list;
  }

  void step(uint32_t runs) {
    const std::vector<Marker<Real>> list = markers(runs);
    for (size_t i = 0; i < iterates_.size(); ++i) {
      iterates_[i] = MarkerList<Real>(list).key_at(rules_.target(i, runs));
      excess_[i] = 0;
    }
  }

  const Model& rules_;
  uint32_t step_;
  uint32_t runs_ = 0;
  uint32_t next_round_ = 1;
  Key min_ = 0, max_ = 0;
  int ties_at_min_ = 0, ties_at_max_ = 0;
  std::vector<Key> iterates_;
  std::vector<int> excess_;
  Escapes<Key, 1> escapes_ = {};
};

}  // namespace quorra::estimator
