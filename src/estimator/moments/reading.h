// From one tile's sums to its moments and shares, each with its stated error
// (docs/reference/accuracy.md). Its loops over lanes are meant to become vector code.
#pragma once

#include <cmath>
#include <limits>

#include "estimator/moments/levels.h"
#include "estimator/moments/sums.h"

namespace quorra::estimator::moments {

// Indexed by Plane. The last is the margin: how far the other two are from the estimate, at most.
// The upper end of a share's interval also has all that is unexplained.
using Figures = std::array<double, 4>;
constexpr double kUnknown = std::numeric_limits<double>::quiet_NaN();
constexpr Figures kNoFigures = {kUnknown, kUnknown, kUnknown, kUnknown};

inline Figures between(double estimate, double lower, double upper) {
  return {estimate, lower, upper, std::max(estimate - lower, upper - estimate)};
}

// One series. The bounds hold for certain, since no value was moved by more than `moved_`.
class SeriesMoments {
 public:
  // `rounding` is the most by which a value was changed before it was given a level, and
  // `levelling` the share of the range by which it was changed after that.
  template <class Real>
  SeriesMoments(const TileSums<Real>& tile, size_t lane, double runs, double rounding,
                double levelling = kMostMoved)
      : low_(tile.ranges.low[lane]),
        high_(tile.ranges.high[lane]),
        origin_(tile.moments.origin[lane]),
        rounding_(rounding + (low_ == high_ ? 0 : lost_in_arithmetic(std::max(-low_, high_)))),
        unit_(1 / scale_of(low_, high_)),
        moved_(low_ == high_ ? 0
                             : (levelling * (high_ * 0.5 - low_ * 0.5) + rounding_ * 0.5) / unit_) {
    const auto about_origin = [&](size_t power) {
      return tile.moments.powers[power - 1][lane] / runs;
    };
    const double m = mean_ = about_origin(1);
    second_ = std::max(about_origin(2) - m * m, 0.0);
    third_ = about_origin(3) - m * (3 * about_origin(2) - 2 * m * m);
    fourth_ = about_origin(4) - m * (4 * about_origin(3) - m * (6 * about_origin(2) - 3 * m * m));
    fourth_ = std::max(fourth_, second_ * second_);
  }

  // The same series, with bounds that allow for only this share of `rounding`. Those of the mean
  // need only the mean of the values' changes, and those of the deviation their root mean square.
  SeriesMoments rounded_by(double share) const {
    SeriesMoments less = *this;
    const double spared = (1 - share) * (rounding_ - lost_in_arithmetic(std::max(-low_, high_)));
    if (low_ < high_) less.moved_ -= spared * 0.5 / unit_ * (1 - 0x1p-40);
    return less;
  }

  // In the units of the sums.
  double scaled_variance() const { return second_; }
  double plain_kurtosis() const { return fourth_ / (second_ * second_); }

  Figures mean() const {
    if (low_ == high_) return between(low_, low_ - rounding_, low_ + rounding_);
    const auto at = [&](double y) { return (origin_ * 0.5 + y * unit_) * 2; };
    return between(std::clamp(at(mean_), low_, high_),
                   std::max(at(mean_ - moved_), low_ - rounding_),
                   std::min(at(mean_ + moved_), high_ + rounding_));
  }

  Figures deviation() const {
    if (low_ == high_) return between(0, 0, rounding_);
    const auto at = [&](double y) { return std::max(y, 0.0) * unit_ * 2; };
    const double spread = std::sqrt(second_);
    const double most = high_ * 0.5 - low_ * 0.5;
    return between(std::min(at(spread), most), at(spread - moved_),
                   std::min(at(spread + moved_), most + rounding_));
  }

  // Once they are centred, the movements are at most twice moved_, with a deviation of moved_.
  Figures skewness() const {
    if (second_ == 0) return kNoFigures;
    const double spread = std::sqrt(second_);
    const double slack =
        moved_ * (3 * std::sqrt(fourth_ - second_ * second_) + moved_ * (6 * spread + 2 * moved_));
    const auto over = [](double third, double by) { return third / (by * by * by); };
    const double least = std::max(spread - moved_, 0.0), most = spread + moved_;
    const double low = third_ - slack, high = third_ + slack;
    return between(over(third_, spread), over(low, low < 0 ? least : most),
                   over(high, high > 0 ? least : most));
  }

  Figures kurtosis() const {
    if (second_ == 0) return kNoFigures;
    const double spread = std::sqrt(second_), norm = std::sqrt(std::sqrt(fourth_));
    const double slack = std::sqrt(2.0) * moved_;
    const auto over = [](double top, double by) {
      const double ratio = std::max(top, 0.0) / std::max(by, 0.0);
      return std::max(ratio * ratio * ratio * ratio, 1.0);
    };
    return between(over(norm, spread), over(norm - slack, spread + moved_),
                   over(norm + slack, spread - moved_));
  }

 private:
  // It matters only where doubles are a few steps apart.
  static double lost_in_arithmetic(double largest) { return largest * 0x1p-50 + 0x1p-1071; }

  double low_, high_, origin_, rounding_;
  double unit_, moved_;
  double mean_ = 0, second_ = 0, third_ = 0, fourth_ = 0;
};

// Each input's share of each series' variance. The margin is fitted, not proved.
class TileShares {
 public:
  // The regression has an inverse.
  TileShares(const Regression& regression, size_t inputs) : fit_(regression), inputs_(inputs) {
    for (size_t term = 0; term < inputs * kDegree; ++term) {
      const double own = fit_.inverse[term * (inputs * kDegree + 1)];
      noise_gain_[term / kDegree] += own;
      terms_[term / kDegree] += own > 0;
      all_terms_ += own > 0;
    }
  }

  // For the tile's first lanes.
  template <size_t kLanes = kTileCells, class Real>
  void solve(const TileSums<Real>& tile) {
    const size_t terms = inputs_ * kDegree;
    for (size_t a = 0; a < terms; ++a) {
      Lanes<double> sum{};
      for (size_t b = 0; b <= a % kDegree; ++b) {
        const double weight = fit_.orthonormal[a * kDegree + b];
        const double mean = fit_.means[a - a % kDegree + b];
        for (size_t lane = 0; lane < kLanes; ++lane) {
          sum[lane] +=
              weight * (tile.products[a / kDegree][b][lane] - mean * tile.moments.powers[0][lane]);
        }
      }
      centred_[a] = sum;
    }
    explained_ = {};
    std::fill_n(squares_.begin(), inputs_, Lanes<double>{});
    for (size_t a = 0; a < terms; ++a) {
      Lanes<double> slope{};
      for (size_t b = 0; b < terms; ++b) {
        const double weight = fit_.inverse[a * terms + b];
        for (size_t lane = 0; lane < kLanes; ++lane) slope[lane] += weight * centred_[b][lane];
      }
      for (size_t lane = 0; lane < kLanes; ++lane) {
        explained_[lane] += slope[lane] * centred_[a][lane];
        squares_[a / kDegree][lane] += slope[lane] * slope[lane];
      }
      slopes_[a] = slope;
    }
  }

  // Turns to one series of the tile that was solved. It must vary. `blur` is the root mean square
  // of the most by which its values were moved, over their deviation.
  void choose(size_t lane, const SeriesMoments& series, double blur = 0) {
    const double runs = fit_.runs;
    lane_ = lane, blur_ = blur;
    sum_of_squares_ = runs * series.scaled_variance();
    noise_ = std::max(sum_of_squares_ - explained_[lane], 0.0) / (runs - 1 - all_terms_);
    double whole = noise_;
    for (size_t i = 0; i < inputs_; ++i) {
      // Noise alone gives each slope a square, which is taken off.
      whole += shares_[i] = std::max(squares_[i][lane] - noise_ * noise_gain_[i], 0.0);
    }
    for (size_t i = 0; i < inputs_; ++i) shares_[i] /= whole;
    unexplained_ = noise_ / whole;
    kurtosis_ = std::max(series.plain_kurtosis(), 3.0);
    unseen_in_inputs_ = 0;
    for (size_t i = 0; i < inputs_; ++i) unseen_in_inputs_ += unseen_[i] = unseen_in_tails(i);
  }

  Figures share(size_t input) const {
    const double share = shares_[input];
    double margin = kLeastMargin + for_noise(input) + for_tails(input) + for_dependence(input);
    if (blur_ > 0) margin += for_blur(share, margin);
    return {share, std::max(share - margin, 0.0), std::min(share + unexplained_ + margin, 1.0),
            margin};
  }

  Figures unexplained() const { return {unexplained_, kUnknown, kUnknown, kUnknown}; }

  // None if even the largest share may be noise.
  Figures main_input() const {
    const auto most = std::max_element(shares_.begin(), shares_.begin() + inputs_);
    const auto input = static_cast<size_t>(most - shares_.begin());
    if (!(share(input)[size_t(Plane::kLower)] > 0)) return kNoFigures;
    return {double(input), kUnknown, kUnknown, kUnknown};
  }

 private:
  using OfTerms = std::array<Lanes<double>, kMostInputs * kDegree>;

  // These were fitted together (journal/bugs/margins-leave-out-heavy-tails.md).
  static constexpr double kLeastMargin = 0.01, kNoiseFactor = 2.3;
  static constexpr double kTailFactor = 0.15, kHarmlessEnd = 5.5;
  static constexpr double kKurtosisFactor = 4, kHarmlessKurtosis = 4, kRunsToSeeATail = 120;

  double share_of_others(size_t input) const {
    return std::max(1 - shares_[input] - unexplained_, 0.0);
  }

  // The total index is at most what the other inputs leave, so their noise counts too.
  double for_noise(size_t input) const {
    const double gain = noise_gain_[input], others = share_of_others(input);
    const double at_stake = std::max(shares_[input] + gain, 2 * others * (1 - others));
    return kNoiseFactor *
           std::sqrt(kurtosis_ * unexplained_ * at_stake * gain / std::max(terms_[input], 1.0));
  }

  // The variance that may lie beyond the runs, as a share of what they show. The runs' kurtosis
  // cannot tell, being lowest when they have missed the most. But the response to a long tail
  // already climbs steeply at the end of the input's range.
  double unseen_in_tails(size_t input) const {
    if (!(shares_[input] > 0)) return 0;
    double furthest = 0;  // from the mean, squared
    for (const size_t end : {2 * input, 2 * input + 1}) {
      const double response = times(&fit_.ends[end * kDegree], slopes_, input);
      furthest = std::max(furthest, response * response);
    }
    const double excess = std::max(furthest / squares_[input][lane_] - kHarmlessEnd, 0.0);
    return kTailFactor * shares_[input] * excess * excess / std::sqrt(fit_.runs);
  }

  // Unseen variance lowers an input's share if it is another's, and raises it if it is its own.
  double for_tails(size_t input) const {
    const double runs = fit_.runs, excess = std::max(kurtosis_ - kHarmlessKurtosis, 0.0);
    const double anyones =
        unexplained_ * (kKurtosisFactor * std::sqrt(excess / runs) + kRunsToSeeATail / runs);
    const double own = unseen_[input] + anyones;
    const double anothers = unseen_in_inputs_ - unseen_[input] + anyones;
    return std::max(shares_[input] * anothers / (1 + anothers),
                    share_of_others(input) * own / (1 + own));
  }

  // A table's columns may be correlated, by too little for a warning. An input then explains more
  // alone than beyond the others, or less, and may explain some of what an unlisted column does.
  double for_dependence(size_t input) const {
    const double share = shares_[input], correlation = fit_.confounding[input];
    const double unlisted =
        correlation * (2 * std::sqrt(share * unexplained_) + correlation * unexplained_);
    if (fit_.alone.empty()) return unlisted;
    const double terms = terms_[input], alone = quadratic(fit_.alone, centred_, input);
    const double noise_alone = (sum_of_squares_ - alone) / (fit_.runs - 1 - terms);
    const double beyond = quadratic(fit_.beyond_others, slopes_, input);
    const auto distance = [&](double explained, double noise) {
      return std::abs(std::max(explained - terms * noise, 0.0) / sum_of_squares_ - share);
    };
    // The rows may show less correlation than the law from which they were drawn.
    const double chance = 2 * std::sqrt(share * share_of_others(input) / fit_.runs);
    return unlisted + chance + std::max(distance(alone, noise_alone), distance(beyond, noise_));
  }

  // A share is the squared cosine of an angle, which moved values can turn by asin(blur). They do
  // so if the series has few distinct values, because its errors then follow the inputs too.
  double for_blur(double share, double margin) const {
    if (!(blur_ < 1)) return 1;
    const auto rise = [this](double from) {
      from = std::clamp(from, 0.0, 1.0);
      if (1 - from <= blur_ * blur_) return 1 - from;
      const double cosine = std::sqrt(from * (1 - blur_ * blur_)) + std::sqrt(1 - from) * blur_;
      return cosine * cosine - from;
    };
    return std::max({blur_ * blur_, rise(1 - (share - margin)), rise(share + margin),
                     rise(share + unexplained_ + margin)});
  }

  // A row of kDegree weights, times the series' figures for one input's terms.
  double times(const double* weights, const OfTerms& figures, size_t input) const {
    double sum = 0;
    for (size_t k = 0; k < kDegree; ++k) sum += weights[k] * figures[input * kDegree + k][lane_];
    return sum;
  }

  double quadratic(const std::vector<double>& matrices, const OfTerms& figures,
                   size_t input) const {
    double sum = 0;
    for (size_t a = input * kDegree; a < (input + 1) * kDegree; ++a) {
      sum += figures[a][lane_] * times(&matrices[a * kDegree], figures, input);
    }
    return sum;
  }

  const Regression& fit_;
  size_t inputs_;
  std::array<double, kMostInputs> noise_gain_{}, terms_{};
  double all_terms_ = 0;
  // Of the tile.
  OfTerms centred_, slopes_;
  std::array<Lanes<double>, kMostInputs> squares_;
  Lanes<double> explained_;
  // Of the series.
  size_t lane_ = 0;
  double blur_ = 0;
  std::array<double, kMostInputs> shares_{}, unseen_{};
  double sum_of_squares_ = 0, noise_ = 0, unexplained_ = 0, kurtosis_ = 0, unseen_in_inputs_ = 0;
};

// `shares` has chosen that series. It is null if there are none.
inline Figures figures_of(const Statistic& statistic, const SeriesMoments& series,
                          const TileShares* shares) {
  using Kind = Statistic::Kind;
  switch (statistic.kind) {
    case Kind::kMean:
      return series.mean();
    case Kind::kDeviation:
      return series.deviation();
    case Kind::kSkewness:
      return series.skewness();
    case Kind::kKurtosis:
      return series.kurtosis();
    case Kind::kSensitivity:
      return shares ? shares->share(size_t(statistic.argument)) : kNoFigures;
    case Kind::kUnexplained:
      return shares ? shares->unexplained() : kNoFigures;
    case Kind::kMainInput:
      return shares ? shares->main_input() : kNoFigures;
    default:
      return kNoFigures;
  }
}

// Bounds are rounded outwards, and NaN always has the same bits.
template <class Real>
Real in_plane(const Figures& figures, Plane plane) {
  constexpr Real kInfinity = std::numeric_limits<Real>::infinity();
  if (size_t(plane) >= figures.size() || std::isnan(figures[size_t(plane)])) {
    return std::numeric_limits<Real>::quiet_NaN();
  }
  const double estimate = figures.front();
  const double lost = plane == Plane::kRankErrorBound ? std::abs(Real(estimate) - estimate) : 0;
  const double figure = figures[size_t(plane)] + lost;
  if (plane == Plane::kEstimate || figure == 0 || figures.back() == 0) return Real(figure);
  return std::nextafter(Real(figure), plane == Plane::kLower ? -kInfinity : kInfinity);
}

// For a field that has moments, and sensitivity to so many inputs.
inline bool is_given(const Statistic& statistic, size_t inputs) {
  const Option option = about(statistic.kind).needs;
  return option == Option::kMoments || (option == Option::kSensitivity && inputs > 0);
}

inline void check_regression(const MapQuestion& question, uint32_t runs, size_t inputs) {
  const Regression& regression = question.regression;
  for (const auto& [kind, input] : question.statistics) {
    if (about(kind).needs == Option::kSensitivity && regression.runs != runs) {
      throw UserError("the question's regression is not of this epoch.");
    }
    if (kind == Statistic::Kind::kSensitivity && !(input >= 0 && input < double(inputs))) {
      throw UserError("the question names an unknown input.");
    }
  }
  if (!regression.fits(inputs)) {
    throw UserError("the question's regression is not of this field.");
  }
}

}  // namespace quorra::estimator::moments
