#include "estimator/binned/moments.h"

namespace quorra::estimator::binned {
namespace {

// Covers the rounding of the sums, as a share of the series' range.
constexpr double kLostInSums = 0x1p-30;

}  // namespace

template <class Real>
MomentReader<Real>::MomentReader(const Scale<Real>& scale, const EstimatorSpec& options,
                                 const History& history, StepSet steps, const MapQuestion& question)
    : regression_(question.regression),
      runs_(history.counted + history.later),
      centres_(centres_of(scale, question.rounded)) {
  if (options.dry_mark) mark_ = scale.place_of(to_key(static_cast<Real>(*options.dry_mark)));
  const auto needs_shares = [](Statistic one) {
    return about(one.kind).needs == Option::kSensitivity;
  };
  if (regression_.inverse.empty() || std::ranges::none_of(question.statistics, needs_shares))
    return;
  products_.emplace(scale, options, history, steps);
  shares_.emplace(regression_, options.inputs.size());
}

template <class Real>
void MomentReader<Real>::go_to(uint32_t block, uint32_t step, const NewCodes& codes) {
  if (products_) block_products_ = products_->of(block, step, codes);
}

template <class Real>
void MomentReader<Real>::choose(uint32_t cell, const Histogram& histogram) {
  if (mark_ && histogram.up_to(*mark_) != histogram.up_to(*mark_ - 1)) return series_.reset();
  const std::array found{histogram.at(1), histogram.at((runs_ + 1) / 2), histogram.at(runs_)};
  const auto centre = [&](size_t i) { return centres_[found[i].code].centre; };
  const double low = centre(0), origin = centre(1), high = centre(2);
  const double scale = moments::scale_of(low, high);

  std::array<double, 4> powers{};
  // No bin reaches past 0, so reaches that are scaled by this can be squared.
  const double shrink = moments::scale_of(0, std::max(-low, high));
  double reach = 0, reaches = 0, squares = 0;
  const auto add = [&](Code code, double count) __attribute__((always_inline)) {
    const Centre bin = centres_[code];
    const double y = (bin.centre * 0.5 - origin * 0.5) * scale, square = y * y;
    powers[0] += count * y, powers[1] += count * square;
    powers[2] += count * square * y, powers[3] += count * square * square;
    const double shrunk = bin.reach * shrink;
    reach = std::max(reach, bin.reach), reaches += count * shrunk,
    squares += count * shrunk * shrunk;
  };
  if (histogram.dry_runs() > 0) add(kDry, histogram.dry_runs());
  histogram.for_each_wet(add);
  const double most = reach * shrink;
  const bool has_underflowed = most < 0x1p-400;
  reach_ = reach;
  mean_reach_ = has_underflowed ? 1 : reaches / runs_ / most;
  mean_square_reach_ = has_underflowed ? 1 : squares / runs_ / most / most;

  sums_.ranges.low[0] = low, sums_.ranges.high[0] = high, sums_.moments.origin[0] = origin;
  for (size_t power = 0; power < powers.size(); ++power)
    sums_.moments.powers[power][0] = powers[power];
  series_.emplace(sums_, 0, runs_, reach, kLostInSums);
  has_shares_ = !block_products_.empty() && series_->scaled_variance() > 0;
  if (has_shares_) choose_shares(cell % kBlockCells, scale);
}

// Moves the products to the origin and the scale of the series' other sums.
template <class Real>
void MomentReader<Real>::choose_shares(uint32_t lane, double scale) {
  const double origin = products_->summand(sums_.moments.origin[0]) * scale;
  for (size_t term = 0; term < block_products_.size(); ++term) {
    const double sum =
        block_products_[term][lane] * scale - origin * regression_.means[term] * runs_;
    sums_.products[term / kDegree][term % kDegree][0] =
        static_cast<float>(sum * (0.5 / Products<Real>::kShrink));
  }
  shares_->template solve<1>(sums_);
  shares_->choose(0, *series_,
                  std::sqrt(mean_square_reach_) * (reach_ / series_->deviation().front()));
}

template <class Real>
Reading<Real> MomentReader<Real>::read(const Statistic& statistic) const {
  using Kind = Statistic::Kind;
  moments::Figures figures = moments::kNoFigures;
  if (series_) {
    const double share = statistic.kind == Kind::kMean        ? mean_reach_
                         : statistic.kind == Kind::kDeviation ? std::sqrt(mean_square_reach_)
                                                              : 1;
    figures = figures_of(statistic, series_->rounded_by(share), has_shares_ ? &*shares_ : nullptr);
  }
  Reading<Real> reading;
  for (size_t plane = 0; plane < kPlanes; ++plane)
    reading[plane] = moments::in_plane<Real>(figures, Plane(plane));
  return reading;
}

template class MomentReader<float>;
template class MomentReader<double>;

}  // namespace quorra::estimator::binned
