// A slab that is folded and replayed side by side, and awkward values to feed it.
#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <random>

#include "estimator/estimator.h"
#include "estimator/sketch.h"

namespace quorra::estimator {

template <class Real>
using Runs = std::vector<std::vector<Real>>;  // [run][cell]

template <class Real>
class FoldedSlab {
 public:
  FoldedSlab(const EstimatorSpec& spec, Slab slab)
      : estimator_(
            make_estimator(spec, sizeof(Real) == 4 ? Precision::kFloat32 : Precision::kFloat64)),
        slab_(slab) {}

  // Folds the next runs of `all`, and expects their codes to replay to the same bytes. Like a rank,
  // it settles only when that is due.
  void fold(const Runs<Real>& all, size_t count) {
    std::vector<const std::byte*> values;
    for (size_t run = runs(); run < std::min(all.size(), runs() + count); ++run) {
      values.push_back(reinterpret_cast<const std::byte*>(all[run].data()));
    }
    Bytes codes;
    SlabState folded = estimator_->fold(slab_, state_, RunList(values, runs()), foresight_, codes);
    last_batch_ = {uint32_t(values.size()), Buffer::copy_of(codes)};
    EXPECT_TRUE(replay({last_batch_}) == saved(folded)) << "after run " << runs();
    state_ = std::move(folded);
    code_bytes_ += codes.size();
  }

  void fold_all(const Runs<Real>& all, size_t batch) {
    while (runs() < all.size()) fold(all, batch);
  }

  void load(uint32_t runs, const Bytes& saved) { state_ = estimator_->load(slab_, runs, saved); }

  // What a checkpoint would hold after `batches`, starting from a checkpoint of the present state.
  Bytes replay(const std::vector<CodedBatch>& batches) const {
    return saved(estimator_->replay(slab_, estimator_->load(slab_, runs(), state()), batches));
  }

  Bytes answer(const Question& question) const {
    Bytes out;
    estimator_->answer(slab_, state_, {&question, 1}, out);
    return out;
  }

  // As [cell][statistic].
  std::vector<std::vector<Reading<Real>>> read(const std::vector<Statistic>& statistics,
                                               bool rounded = false) const {
    using enum Plane;
    const Bytes maps = answer(MapQuestion{
        statistics, {kEstimate, kLower, kUpper, kRankErrorBound}, 0, UINT64_MAX, 1, rounded});
    std::vector readings(slab_.cells, std::vector<Reading<Real>>(statistics.size()));
    for (size_t i = 0; i < maps.size() / sizeof(Real); ++i) {
      const size_t map = i / slab_.cells;
      std::memcpy(&readings[i % slab_.cells][map / kPlanes][map % kPlanes], &maps[i * sizeof(Real)],
                  sizeof(Real));
    }
    return readings;
  }

  const Estimator& estimator() const { return *estimator_; }
  uint32_t runs() const { return state_.runs(); }
  Bytes state() const { return saved(state_); }
  const CodedBatch& last_batch() const { return last_batch_; }
  size_t code_bytes() const { return code_bytes_; }

 private:
  Bytes saved(const SlabState& state) const {
    Bytes bytes;
    estimator_->save(slab_, state, bytes);
    return bytes;
  }

  std::unique_ptr<const Estimator> estimator_;
  Slab slab_;
  SlabState state_;
  Foresight foresight_;
  CodedBatch last_batch_;
  size_t code_bytes_ = 0;
};

constexpr int kAwkwardShapes = 13;
constexpr int kAwkwardOrders = 5;

template <class Real>
Real awkward_value(int shape, std::mt19937_64& random) {
  using Limits = std::numeric_limits<Real>;
  const Real z = std::normal_distribution<Real>()(random);
  const Real u = std::uniform_real_distribution<Real>(-1, 1)(random);
  const int die = random() % 6;
  const Real choices[kAwkwardShapes] = {
      z,
      std::exp(3 * z),
      z / (std::abs(u) + Limits::epsilon()),
      z + (u < 0 ? -20 : 20),
      u < Real(0.4) ? (die < 3 ? Real(0) : -Real(0)) : std::exp(z),
      std::clamp<Real>(z + Real(0.5), 0, 1),
      Real(3.7),
      Real(die),
      die < 2 ? Real(0.25) : z,
      1 + die * Limits::epsilon(),
      die == 0   ? Limits::max()
      : die == 1 ? Limits::lowest()
                 : u * Limits::max(),
      std::round(20 * z) * Limits::denorm_min(),
      std::ldexp(u, int(random() % (2 * Limits::max_exponent)) - Limits::max_exponent)};
  return choices[shape];
}

// Random, ascending, descending, closing in on the middle, or one half after the other.
template <class Real>
void reorder(std::vector<Real>& values, int order, std::mt19937_64& random) {
  if (order == 0) return;
  std::ranges::sort(values);
  if (order == 2) std::ranges::reverse(values);
  if (order == 3) {
    const std::vector<Real> sorted = values;
    for (size_t i = 0; i < sorted.size(); ++i) {
      values[i] = sorted[i % 2 ? sorted.size() - 1 - i / 2 : i / 2];
    }
  }
  if (order == 4) {
    std::shuffle(values.begin(), values.begin() + values.size() / 2, random);
    std::shuffle(values.begin() + values.size() / 2, values.end(), random);
  }
}

// Any 65 consecutive cells have every shape in every order.
template <class Real>
Runs<Real> awkward_runs(size_t runs, size_t cells, uint64_t seed) {
  std::mt19937_64 random(seed);
  Runs<Real> all(runs, std::vector<Real>(cells));
  for (size_t cell = 0; cell < cells; ++cell) {
    std::vector<Real> series(runs);
    for (Real& value : series) value = awkward_value<Real>(cell % kAwkwardShapes, random);
    reorder(series, cell % kAwkwardOrders, random);
    for (size_t run = 0; run < runs; ++run) all[run][cell] = series[run];
  }
  return all;
}

template <class Out, class Real>
std::vector<Out> series_of(const Runs<Real>& all, size_t cell, size_t runs) {
  std::vector<Out> series;
  for (size_t run = 0; run < runs; ++run) series.push_back(all[run][cell]);
  return series;
}

inline std::vector<Statistic> percentile_statistics(const std::vector<double>& percentiles) {
  std::vector<Statistic> statistics;
  for (const double p : percentiles) statistics.push_back({Statistic::Kind::kPercentile, p});
  return statistics;
}

}  // namespace quorra::estimator
