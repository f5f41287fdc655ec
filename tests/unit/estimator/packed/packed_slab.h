// A slab in packed tiles that is fed as a rank would feed it, and a judge of what it holds.
#pragma once

#include <numeric>

#include "estimator/packed/packed.h"
#include "estimator/stated/promise.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator::packed {

template <class Real>
constexpr Precision kPrecision = sizeof(Real) == 4 ? Precision::kFloat32 : Precision::kFloat64;

inline EstimatorSpec spec_of(double error, uint32_t runs,
                             std::vector<double> percentiles = {1, 5, 50, 95, 99}) {
  EstimatorSpec spec{.percentiles = std::move(percentiles), .planned_runs = runs};
  state_error(spec, error);
  return spec;
}

// Runs in any order. One whose number is beyond the table has the values of some other.
template <class Real>
struct Offer final : RunSource {
  explicit Offer(const Runs<Real>& table) : all(table) {}

  size_t folded() const override { return folding; }
  size_t size() const override { return runs.size(); }
  uint64_t id(size_t run) const override { return runs[run]; }
  const std::byte* values(size_t run, Bytes&) const override {
    return reinterpret_cast<const std::byte*>(all[runs[run] % all.size()].data());
  }

  const Runs<Real>& all;
  std::vector<uint64_t> runs;
  size_t folding = 0;
};

template <class Real>
struct PackedSlab {
  PackedSlab(const EstimatorSpec& own_spec, Slab own_slab)
      : spec(own_spec), slab(own_slab), estimator(make_packed_estimator(spec, kPrecision<Real>)) {}

  // Folds the next `count` runs of `all`, and foresees `ahead` more. Returns their records.
  Bytes fold(const Runs<Real>& all, size_t count, size_t ahead = 0) {
    Offer<Real> offer(all);
    offer.folding = std::min(count, all.size() - state.runs());
    offer.runs.resize(offer.folding + ahead);
    std::iota(offer.runs.begin(), offer.runs.end(), state.runs());
    return fold(offer);
  }
  Bytes fold(const Offer<Real>& offer) {
    Bytes records;
    state = estimator->fold(slab, state, offer, foresight, records);
    return records;
  }

  Bytes saved() const {
    Bytes bytes;
    estimator->save(slab, state, bytes);
    return bytes;
  }
  // Without the values of the series that keep them.
  size_t bytes() const {
    const SlabState whole = estimator->settle(slab, state);
    const Settled& settled = whole.settled();
    return settled.keys.size() + settled.counts.size() + settled.escapes.size();
  }

  std::vector<PlainSeries> markers() const {
    const SlabState whole = estimator->settle(slab, state);
    return packed::make_sketch<Real>(spec)->markers({slab, whole, 0});
  }

  // As [statistic][plane][cell].
  std::vector<Real> maps(const std::vector<Statistic>& statistics, uint64_t first = 0,
                         uint32_t stride = 1) const {
    using enum Plane;
    Bytes out;
    const Question question = MapQuestion{statistics,
                                          {kEstimate, kLower, kUpper, kRankErrorBound},
                                          slab.first_cell + first,
                                          UINT64_MAX,
                                          stride};
    estimator->answer(slab, state, {&question, 1}, out);
    std::vector<Real> values(out.size() / sizeof(Real));
    std::memcpy(values.data(), out.data(), out.size());
    return values;
  }

  EstimatorSpec spec;
  Slab slab;
  std::unique_ptr<const Estimator> estimator;
  SlabState state;
  Foresight foresight;
};

// Keeps every value, and shares no arithmetic with the estimator.
template <class Real>
class Judge {
 public:
  explicit Judge(const Runs<Real>& all) : all_(all), sorted_(all[0].size()) {}

  // Every answer keeps to the stated error and to its own bound.
  testing::AssertionResult answers_hold(const PackedSlab<Real>& folded) {
    const int runs = catch_up(folded.state.runs());
    const std::vector<Real> maps = folded.maps(percentile_statistics(folded.spec.percentiles));
    for (size_t i = 0; i < folded.spec.percentiles.size(); ++i) {
      const int rank = target_rank(folded.spec.percentiles[i], runs);
      const int allowed = allowed_ranks(folded.spec.stated.errors[i], runs);
      for (size_t cell = 0; cell < sorted_.size(); ++cell) {
        const auto plane = [&](size_t p) {
          return maps[(i * kPlanes + p) * sorted_.size() + cell];
        };
        const auto ranked = [&](int r) { return sorted_[cell][std::clamp(r, 1, runs) - 1]; };
        const Key estimate = to_key(plane(0)), lower = to_key(plane(1)), upper = to_key(plane(2));
        const int bound = std::lround(double(plane(3)) * runs);
        if (bound > allowed || estimate < ranked(rank - bound) || estimate > ranked(rank + bound) ||
            lower > ranked(rank) || upper < ranked(rank) ||
            lower + kNarrowed<Real> < ranked(rank - 2 * allowed) ||
            upper - kNarrowed < Real >> ranked(rank + 2 * allowed)) {
          return testing::AssertionFailure() << "p" << folded.spec.percentiles[i] << " of cell "
                                             << cell << " after " << runs << " runs";
        }
      }
    }
    return testing::AssertionSuccess();
  }

  // Steps 1 and 4 of "Why it holds", in docs/reference/accuracy.md, so no later runs can break it.
  testing::AssertionResult markers_hold(const PackedSlab<Real>& folded) {
    const int runs = catch_up(folded.state.runs());
    for (size_t cell = 0; const PlainSeries& series : folded.markers()) {
      const std::vector<Key>& values = sorted_[cell++];
      bool holds = series.front().key == values.front() && series.back().key == values.back();
      for (size_t i = 0; i < series.size(); ++i) {
        const auto [first, end] = std::ranges::equal_range(values, Key(series[i].key));
        holds &=
            series[i].up_to <= end - values.begin() && series[i].below >= first - values.begin();
        holds &= i == 0 || is_within_limit(folded, series[i - 1], series[i], runs);
      }
      if (!holds) return testing::AssertionFailure() << "cell " << cell - 1 << " after " << runs;
    }
    return testing::AssertionSuccess();
  }

 private:
  using Key = KeyOf<Real>;

  static bool is_within_limit(const PackedSlab<Real>& folded, PlainMarker a, PlainMarker b,
                              double runs) {
    const EstimatorSpec& spec = folded.spec;
    const int64_t most = folded.estimator->max_runs();
    bool within = a.key < b.key;
    for (size_t i = 0; i < spec.percentiles.size(); ++i) {
      const int64_t last = target_rank(spec.percentiles[i], most);
      if (a.up_to >= last || runs - b.below > most - last)
        continue;  // it can never hold the answer
      const double level = spec.percentiles[i] / 100;
      const double soonest = std::max({runs, a.up_to / level, (runs - b.below) / (1 - level)});
      within &= b.below - a.up_to <= 2 * std::floor(spec.stated.errors[i] / 100 * soonest + 1e-9);
    }
    return within;
  }

  int catch_up(size_t runs) {
    for (size_t cell = 0; std::vector<Key> & values : sorted_) {
      const size_t old = values.size();
      for (size_t run = old; run < runs; ++run) values.push_back(to_key(all_[run][cell]));
      std::sort(values.begin() + old, values.end());
      std::inplace_merge(values.begin(), values.begin() + old, values.end());
      ++cell;
    }
    return runs;
  }

  const Runs<Real>& all_;
  std::vector<std::vector<Key>> sorted_;
};

// Awkward series, among others that are constant for ever, or until some run.
template <class Real>
Runs<Real> patchy_runs(size_t runs, size_t cells, uint64_t seed) {
  Runs<Real> all = awkward_runs<Real>(runs, cells, seed);
  std::mt19937_64 random(seed);
  for (size_t cell = 100; cell < cells; ++cell) {
    const size_t until = cell / 256 == 1 && cell < 400 ? runs : random() % (3 * runs / 2);
    for (size_t run = 0; run < std::min(until, runs); ++run)
      all[run][cell] = cell % 3 ? 0 : cell % 7;
  }
  return all;
}

}  // namespace quorra::estimator::packed
