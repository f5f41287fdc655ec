// The weighted statistics of a kept field, with its dry mark, or of its changes from a baseline.
#pragma once

#include "estimator/extreme_run.h"
#include "estimator/pairing.h"

namespace quorra::estimator {

// Return levels and rates, for which a dry mark is the mildest outcome, whatever its number.
template <class Real>
class MarkedHazard {
 public:
  using Series = WeightedSeries<Real>;

  MarkedHazard(const Series& series, Real mark, Side side)
      : series_(series),
        mark_(mark),
        mildest_(std::numeric_limits<Real>::max() * (side == Side::kLow ? 1 : -1)) {}

  static bool is_wanted(const Statistic& statistic) {
    return about(statistic.kind).needs == Option::kRates;
  }

  void assign(std::span<const typename Series::Wet> wet, Series::Key dry) {
    const auto ranked = [this](Series::Key key) {
      return key == to_key(mark_) ? to_key(mildest_) : key;
    };
    wet_.clear();
    for (const auto [key, run] : wet) wet_.push_back({ranked(key), run});
    series_.assign(wet_, ranked(dry));
  }

  Series::Figures read(const Statistic& statistic) {
    auto figures = series_.read(statistic);
    std::ranges::replace(figures, mildest_, mark_);
    // An interval that the mark's number would turn round has no mild end.
    Real& lower = figures[size_t(Plane::kConfidenceLower)];
    Real& upper = figures[size_t(Plane::kConfidenceUpper)];
    if (lower > upper) (mildest_ > 0 ? upper : lower) = mildest_ * INFINITY;
    return figures;
  }

 private:
  Series series_;
  const Real mark_, mildest_;
  std::vector<typename Series::Wet> wet_;
};

// Reads one series after another. It throws UserError if the weighting makes no sense.
template <class Real>
class WeightedReader {
 public:
  using Series = WeightedSeries<Real>;
  using Wet = typename Series::Wet;

  // The `manifest` outlives it, and its runs have `dry` where they are not wet. `mark` is the
  // number that the field stores for dry ground, if it has one.
  WeightedReader(const MapQuestion& question, const Weighting& weighting,
                 std::span<const uint32_t> manifest, Real dry, std::optional<Real> mark)
      : series_(question, weighting, manifest.size()), mark_(mark) {
    const uint32_t runs = manifest.size();
    if (std::ranges::any_of(question.statistics, ExtremeRun<Real>::is_wanted))
      extreme_run_.emplace(series_, manifest);
    if (const ByteView partners = bytes_of(weighting.partners.view()); !partners.empty())
      pairing_.emplace(decode<std::vector<uint32_t>>(partners), series_, runs, dry, mark_);
    dry_ = to_key(pairing_ ? 0 : dry);
    if (mark_ && !pairing_ &&
        std::ranges::any_of(question.statistics, MarkedHazard<Real>::is_wanted))
      hazard_.emplace(series_, *mark_, weighting.side);
  }

  const Series& series() const { return series_; }
  Real dry() const { return to_value<Real>(dry_); }  // after subtract()
  bool compares() const { return pairing_.has_value(); }
  // Only such runs' values may be given.
  bool needs(uint32_t run) const {
    return pairing_ ? pairing_->is_paired(run) : series_.has_weight(run);
  }
  bool is_subtracted(uint32_t run) const { return pairing_ && !series_.has_weight(run); }

  // Turns a series' values into its changes, if the weighting has partners.
  void subtract(std::vector<Wet>& wet) {
    if (pairing_) pairing_->subtract(wet);
  }
  // After subtract(). The rest is as for WeightedSeries.
  void assign(std::span<const Wet> wet, double moved = 0) {
    wet_ = wet;
    series_.assign(wet, dry_, moved);
    if (hazard_) hazard_->assign(wet, dry_);
  }

  Series::Figures read(const Statistic& statistic) {
    if (extreme_run_ && ExtremeRun<Real>::is_wanted(statistic))
      return {extreme_run_->read(statistic.kind, wet_, dry_), NAN, NAN, NAN, NAN, NAN};
    auto figures = hazard_ && MarkedHazard<Real>::is_wanted(statistic) ? hazard_->read(statistic)
                                                                       : series_.read(statistic);
    if (mark_ && about(statistic.kind).needs == Option::kMoments && has_no_sum()) figures.fill(NAN);
    if (pairing_) pairing_->hide_unknown(figures);
    return figures;
  }

 private:
  bool has_no_sum() const {
    const auto is_no_number = [this](typename Series::Key key) {
      const Real value = to_value<Real>(key);
      return pairing_ ? std::abs(value) == Pairing<Real>::kUnknown : value == mark_;
    };
    return (wet_.size() < series_.runs_with_weight() && is_no_number(dry_)) ||
           std::ranges::any_of(wet_, is_no_number, &Wet::key);
  }

  Series series_;
  const std::optional<Real> mark_;
  std::optional<Pairing<Real>> pairing_;
  std::optional<MarkedHazard<Real>> hazard_;
  std::optional<ExtremeRun<Real>> extreme_run_;
  Series::Key dry_ = 0;
  std::span<const Wet> wet_;
};

}  // namespace quorra::estimator
