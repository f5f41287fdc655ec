// The 40-byte estimator: one Robbins-Monro iterate for each percentile, and no guarantee. Its
// intervals say only what the extremes prove.
#pragma once

#include <vector>

#include "estimator/markers.h"
#include "estimator/observation.h"

namespace quorra::estimator {

// A series is its minimum, its maximum and its iterates; then, as bit fields, the number of ties
// with each extreme and, for each iterate, how many more values are at or below it than should be.
template <class Real>
struct CompactRules {
  static constexpr int kTieBits = 18;
  static constexpr int kExcessBits = 12;
  static constexpr int kMostExcess = (1 << (kExcessBits - 1)) - 1;
  static constexpr uint32_t kMostCodes = 256;

  explicit CompactRules(const EstimatorSpec& spec) : percentiles(spec.percentiles) {
    QUORRA_CHECK(codes() <= kMostCodes);
  }

  uint32_t words() const {
    constexpr size_t kWordBits = 8 * sizeof(Real);
    const size_t bits = size_t{2} * kTieBits + percentiles.size() * kExcessBits;
    return 2 + percentiles.size() + (bits + kWordBits - 1) / kWordBits;
  }
  uint32_t warm_up() const { return 0; }
  uint32_t codes() const { return percentiles.size() + 3; }
  uint32_t max_runs() const { return (1 << kTieBits) - 1; }

  static int excess_bit(size_t i) { return 2 * kTieBits + int(i) * kExcessBits; }
  static bool steps_at(uint32_t runs, uint32_t phase) {
    return ((runs + phase) & (std::bit_floor(runs / 16 + 1) - 1)) == 0;
  }
  int target(size_t i, uint32_t runs) const {
    return runs == 0 ? 0 : target_rank(percentiles[i], runs);
  }

  std::vector<double> percentiles;
};

// The same calls as BracketedSeries. The bit fields are unpacked for as long as the view lives.
template <class Real>
class CompactSeries {
 public:
  using Key = KeyOf<Real>;
  using Model = CompactRules<Real>;

  CompactSeries(const Model& rules, std::span<Key> state, uint32_t phase)
      : rules_(rules),
        min_(state[0]),
        max_(state[1]),
        iterates_(state.subspan(2, rules.percentiles.size())),
        fields_(std::as_writable_bytes(state.subspan(2 + iterates_.size()))),
        phase_(phase),
        ties_at_min_(field(0, Model::kTieBits)),
        ties_at_max_(field(Model::kTieBits, Model::kTieBits)) {
    for (size_t i = 0; i < iterates_.size(); ++i) {
      const int bits = field(Model::excess_bit(i), Model::kExcessBits);
      excess_[i] = bits > kMostExcess ? bits - (1 << Model::kExcessBits) : bits;
    }
  }
  CompactSeries(const CompactSeries&) = delete;

  ~CompactSeries() {
    set_field(0, Model::kTieBits, ties_at_min_);
    set_field(Model::kTieBits, Model::kTieBits, ties_at_max_);
    for (size_t i = 0; i < iterates_.size(); ++i)
      set_field(Model::excess_bit(i), Model::kExcessBits, excess_[i]);
  }

  void prepare(uint32_t) {}

  // The minimum has the lowest code to itself, and the maximum the highest.
  Observation<Key> classify(Key x, uint32_t runs) const {
    int code = 1;
    for (const Key iterate : iterates_) code += iterate < x;
    if (x == max_) code = rules_.codes() - 1;
    if (x == min_) code = 0;
    return {code, runs == 1 || x < min_ || x > max_, x};
  }

  void apply(const Observation<Key>& seen, uint32_t runs) {
    if (runs == 1) std::ranges::fill(iterates_, min_ = max_ = seen.key);
    const bool at_min = seen.escapes ? seen.key <= min_ : seen.code == 0;
    const bool at_max =
        seen.escapes ? seen.key >= max_ : seen.code == int(rules_.codes()) - 1 || min_ == max_;
    for (size_t i = 0; i < iterates_.size(); ++i) {
      const bool counted = seen.escapes ? seen.key <= iterates_[i] : seen.code <= int(i) + 1;
      const int due = rules_.target(i, runs) - rules_.target(i, runs - 1);
      excess_[i] = std::clamp(excess_[i] + counted - due, -kMostExcess, kMostExcess);
    }
    if (at_min) ties_at_min_ = seen.escapes ? 1 : ties_at_min_ + 1;
    if (at_max) ties_at_max_ = seen.escapes ? 1 : ties_at_max_ + 1;
    if (seen.escapes) min_ = std::min(min_, seen.key), max_ = std::max(max_, seen.key);
    if (Model::steps_at(runs, phase_)) step(runs);
  }

  Reading<Real> read(const StatisticPlan<Real>& plan, uint32_t runs) const {
    const std::vector<Marker<Real>> list = markers(runs);
    return MarkerList<Real>(list).read(plan, /*snaps=*/false);
  }

 private:
  static constexpr int kMostExcess = Model::kMostExcess;

  int field(int first_bit, int bits) const {
    uint32_t word = 0;
    for (int i = first_bit / 8, shift = 0; i * 8 < first_bit + bits; ++i, shift += 8) {
      word |= uint32_t(fields_[i]) << shift;
    }
    return word >> first_bit % 8 & ((1 << bits) - 1);
  }
  void set_field(int first_bit, int bits, int value) {
    uint32_t change = ((value ^ field(first_bit, bits)) & ((1 << bits) - 1)) << first_bit % 8;
    for (int i = first_bit / 8; change != 0; ++i, change >>= 8) fields_[i] ^= std::byte(change);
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
  Key& min_;
  Key& max_;
  std::span<Key> iterates_;
  std::span<std::byte> fields_;
  uint32_t phase_;
  int ties_at_min_, ties_at_max_;
  std::array<int, Model::kMostCodes> excess_;
};

}  // namespace quorra::estimator
