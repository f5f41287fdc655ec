#include "estimator/weighted_series.h"

#include <cmath>
#include <numeric>
#include <utility>

namespace quorra::estimator {
namespace {

using Kind = Statistic::Kind;

// A sum that is this close to 1/T reaches it, since tables give their rates to a few digits.
constexpr double kRateSlack = 1e-6;
constexpr size_t kKeysInBucket = 2;
static_assert(kConfidence == 0.95);  // as kDeviations

// As target_rank(). Weights such as 0.1 were rounded, which must not decide a tie.
Weight target_weight(double percentile, Weight all, uint32_t runs) {
  constexpr uint32_t kWhole = 100'000'000;
  const Weight share = percentile > 0 ? target_rank(percentile, kWhole) : 0;
  const Weight target = all / kWhole * share + (all % kWhole * share + kWhole - 1) / kWhole;
  const Weight rounding = share == kWhole ? 0 : (all >> 51) + runs;
  return std::max(target, rounding + 1) - rounding;
}

}  // namespace

template <class Real>
WeightedSeries<Real>::WeightedSeries(const MapQuestion& question, const Weighting& weighting,
                                     uint32_t runs)
    : rates_(weighting.rates(runs)),
      weights_(weighting.weights(runs)),
      missing_(weighting.missing),
      missing_squares_(weighting.missing_squares),
      exponent_(weighting.exponent),
      rounded_(kNarrowed<Real> && question.rounded),
      wants_confidence_(std::ranges::any_of(question.planes, is_confidence)),
      from_below_(weighting.side == Side::kLow) {
  for (const auto& [kind, argument] : question.statistics) {
    if (about(kind).name.empty() || !std::isfinite(argument) ||
        (kind == Kind::kLevel && argument <= 0) ||
        (kind == Kind::kPercentile && (argument < 0 || argument > 100)))
      throw UserError("the question names a statistic that does not exist.");
  }
  for (const Plane plane : question.planes) {
    if (plane > Plane::kConfidenceUpper) throw UserError("the question names an unknown plane.");
  }
  std::vector<Weight> ascending = weights_;  // so that the manifest's order changes no bit
  std::erase(ascending, 0);
  std::ranges::sort(ascending);
  for (const Weight weight : ascending)
    counted_ += weight, squares_ += double(weight) * double(weight);
  runs_with_weight_ = ascending.size();
  if (!ascending.empty()) lightest_ = ascending.front(), heaviest_ = ascending.back();
  if (const ByteView strata = bytes_of(weighting.strata.view());
      wants_confidence_ && !strata.empty())
    strata_.emplace(decode<Strata>(strata), weights_, exponent_);
}

template <class Real>
void WeightedSeries<Real>::assign(std::span<const Wet> wet, Key dry, double moved) {
  QUORRA_CHECK(wet.size() <= runs_with_weight_);
  wet_ = wet, dry_ = dry, moved_ = moved;
  sorted_.clear(), moments_.reset(), strata_have_series_ = false;
  Key low = wet.empty() ? dry : wet[0].key, high = low;
  for (const Wet& value : wet) low = std::min(low, value.key), high = std::max(high, value.key);
  low_ = low, high_ = high;
  shift_ = std::max(0, int(std::bit_width(uint64_t(high) - uint64_t(low))) -
                           int(std::bit_width(wet.size() / kKeysInBucket + 1)));
  through_.assign(bucket_of(low) + 1, 0);
  first_.assign(through_.size(), kNoValue);
  next_.resize(wet.size());
  for (uint32_t i = 0; i < wet.size(); ++i) {
    const size_t bucket = bucket_of(wet[i].key);
    through_[bucket] += weights_[wet[i].run];
    next_[i] = std::exchange(first_[bucket], i);
  }
  std::partial_sum(through_.begin(), through_.end(), through_.begin());
  QUORRA_CHECK(through_.back() <= counted_);
  dry_weight_ = counted_ - through_.back();
  above_dry_ = low > dry ? through_.back() : above(dry);
}

template <class Real>
auto WeightedSeries<Real>::read(const Statistic& statistic) -> Figures {
  if (statistic.kind == Kind::kLevel) return level(statistic.argument);
  if (statistic.kind == Kind::kRate) return exceedance(statistic);
  if (counted_ == 0) return {NAN, NAN, NAN, NAN, NAN, NAN};
  switch (statistic.kind) {
    case Kind::kPercentile:
      return point(counted_ + 1 - target_weight(statistic.argument, counted_, runs_with_weight_));
    case Kind::kMinimum:
      return point(counted_);
    case Kind::kMaximum:
      return point(1);
    case Kind::kExceedance:
      return exceedance(statistic);
    default:
      QUORRA_CHECK(about(statistic.kind).needs == Option::kMoments);
      return moment(statistic.kind);
  }
}

template <class Real>
double WeightedSeries<Real>::rate_of(Weight weight) const {
  return std::ldexp(double(weight), exponent_);
}

template <class Real>
Weight WeightedSeries<Real>::above(Key threshold) const {
  Weight sum = dry_ > threshold ? dry_weight_ : 0;
  for (const Wet& value : wet_) sum += weights_[value.run] * (value.key > threshold);
  return sum;
}

// Each weight is off by less than 1, so a very small sum is made again from the rates themselves.
template <class Real>
double WeightedSeries<Real>::rate_beyond(Key threshold, bool is_above) const {
  constexpr int kSureBits = 30;
  const Weight sum = is_above ? above(threshold) : counted_ - above(threshold);
  if (sum == 0 || lightest_ >> kSureBits || sum >> kSureBits >= runs_with_weight_)
    return rate_of(sum);
  std::vector<double> chosen =
      (dry_ > threshold) == is_above ? rates_ : std::vector<double>(rates_.size());
  for (const auto [key, run] : wet_) chosen[run] = (key > threshold) == is_above ? rates_[run] : 0;
  std::erase(chosen, 0);
  std::ranges::sort(chosen);
  return std::accumulate(chosen.begin(), chosen.end(), 0.0);
}

template <class Real>
auto WeightedSeries<Real>::reached_by(Weight weight) -> Reached {
  QUORRA_CHECK(weight > 0 && weight <= counted_);
  if (weight > above_dry_) {
    if (weight <= above_dry_ + dry_weight_) return {dry_, runs_with_weight_ > wet_.size() + 1};
    weight -= dry_weight_;
  }
  const size_t bucket = std::ranges::lower_bound(through_, weight) - through_.begin();
  bucket_.clear();
  for (uint32_t i = first_[bucket]; i != kNoValue; i = next_[i])
    bucket_.emplace_back(wet_[i].key, weights_[wet_[i].run]);
  std::ranges::sort(bucket_, std::greater(), &std::pair<Key, Weight>::first);
  auto found = bucket_.rbegin();
  for (Weight spare = through_[bucket] - weight; spare >= found->second; ++found)
    spare -= found->second;
  return {found->first,
          std::ranges::count(bucket_, found->first, &std::pair<Key, Weight>::first) > 1};
}

template <class Real>
auto WeightedSeries<Real>::point(Weight weight) -> Figures {
  const auto [key, shared] = reached_by(weight);
  const auto [value, lower, upper, bound] = exact_reading<Real>(key, shared, rounded_);
  return {value, lower, upper, bound, NAN, NAN};
}

template <class Real>
auto WeightedSeries<Real>::exceedance(const Statistic& statistic) const -> Figures {
  const StatisticPlan<Real> plan({Kind::kExceedance, statistic.argument}, 1, rounded_);
  const Key doubted = plan.doubts(statistic.argument) ? plan.surely_not_above : plan.threshold;
  const bool is_rate = statistic.kind == Kind::kRate, is_above = !is_rate || !from_below_;
  const double estimate = rate_beyond(plan.threshold, is_above);
  const double other = doubted == plan.threshold ? estimate : rate_beyond(doubted, is_above);
  const auto shown = [&](double rate) { return Real(is_rate ? rate : rate / rate_of(counted_)); };
  const Real lower = shown(std::min(estimate, other));
  const Real upper = shown(std::max(estimate, other) + (is_rate ? rate_of(missing_) : 0));
  return {shown(estimate), lower, upper, (upper - lower) * kRoundUp<Real>, NAN, NAN};
}

// The missing runs can only worsen it, and do so most if they are all beyond every counted one.
template <class Real>
auto WeightedSeries<Real>::level(double period) -> Figures {
  const double wanted = std::ceil((1 - kRateSlack) / period / rate_of(1));
  const auto weight = Weight(std::clamp(wanted, 1.0, 0x1p63));
  const auto given = [&](Weight missing) -> Real {
    if (weight <= missing) return from_below_ ? -INFINITY : INFINITY;
    const Weight rest = weight - missing;
    if (rest > counted_) return NAN;
    return to_value<Real>(reached_by(from_below_ ? counted_ + 1 - rest : rest).key);
  };
  const Real level = given(0), worst = missing_ > 0 ? given(missing_) : level;
  const auto [mild, severe] = wants_confidence_ && !std::isnan(level)
                                  ? confidence(wanted)
                                  : std::pair<Real, Real>(NAN, NAN);
  const Real rank_error = std::isnan(level) ? level : 0;
  if (from_below_) return {level, worst, level, rank_error, severe, mild};
  return {level, level, worst, rank_error, mild, severe};
}

// Goes along the hazard curve, until even the lower limit of the rate has reached `weight`. Returns
// the mild end of the interval, and the severe one.
template <class Real>
std::pair<Real, Real> WeightedSeries<Real>::confidence(double weight) {
  if (strata_) return stratified_confidence(*strata_, weight);
  if (sorted_.empty()) {
    for (const Wet& value : wet_) sorted_.emplace_back(value.key, weights_[value.run]);
    if (dry_weight_ > 0) sorted_.emplace_back(dry_, 0);
    std::ranges::sort(sorted_, std::greater());
    if (from_below_) std::ranges::stable_sort(sorted_, {}, &std::pair<Key, Weight>::first);
  }
  const Real unbounded = from_below_ ? -INFINITY : INFINITY;
  Real severe = unbounded;
  // Any event might have been worse here, however mild it was, and the heaviest would add most.
  const auto heaviest = double(heaviest_);
  double sum = 0, squares = 0;
  for (const auto& [key, own] : sorted_) {
    // The missing runs may all be worse, and how many there are is a matter of chance too.
    const double most = gamma_limit(sum + double(missing_) + heaviest,
                                    squares + missing_squares_ + heaviest * heaviest, kDeviations);
    if (most < weight) severe = to_value<Real>(key);
    if (own > 0) {
      sum += double(own), squares += double(own) * double(own);
    } else {  // all the dry runs at once
      double of_wet = 0;
      for (const auto& other : sorted_) of_wet += double(other.second) * double(other.second);
      sum += double(dry_weight_), squares += std::max(squares_ - of_wet, 0.0);
    }
    if (gamma_limit(sum, squares, -kDeviations) >= weight) return {to_value<Real>(key), severe};
  }
  return {-unbounded, severe};
}

template <class Real>
std::pair<Real, Real> WeightedSeries<Real>::stratified_confidence(StratifiedLevel& strata,
                                                                  double weight) {
  const double sign = from_below_ ? -1 : 1;
  if (!std::exchange(strata_have_series_, true)) {
    events_.clear();
    for (const auto [key, run] : wet_) events_.push_back({sign * to_value<Real>(key), run});
    strata.assign(events_, sign * to_value<Real>(dry_), std::numeric_limits<Real>::max());
  }
  const auto [mild, severe] = strata.interval(weight);
  return {Real(sign * mild), Real(sign * severe)};
}

// The sums are of long doubles, which no power of a double overflows.
template <class Real>
auto WeightedSeries<Real>::find_moments() const -> Moments {
  using Wide = long double;
  const auto for_each = [&](auto add) {
    add(Wide(to_value<Real>(dry_)), Wide(dry_weight_));
    for (const Wet& value : wet_) add(Wide(to_value<Real>(value.key)), Wide(weights_[value.run]));
  };
  const Wide origin = to_value<Real>(low_);  // from which a constant series has exactly no spread
  Wide first = 0, second = 0, third = 0, fourth = 0;
  for_each([&](Wide value, Wide weight) { first += weight * (value - origin); });
  const Wide mean = origin + first / counted_;
  for_each([&](Wide value, Wide weight) {
    const Wide off = value - mean, term = weight * off * off;
    second += term, third += term * off, fourth += term * off * off;
  });
  const Wide variance = second / counted_, deviation = std::sqrt(variance);
  return {double(mean), double(deviation), double(third / second / deviation),
          double(fourth / second / variance), double(std::sqrt(variance + mean * mean))};
}

// The margins allow for the rounding of each value, of each weight, and of the result.
template <class Real>
auto WeightedSeries<Real>::moment(Kind kind) -> Figures {
  if (!moments_) moments_ = find_moments();
  const auto& [mean, deviation, skewness, kurtosis, root_mean_square] = *moments_;
  const auto within = [](double value, double margin, double least = -INFINITY) -> Figures {
    return {
        Real(value), Real(std::max(value - margin, least)), Real(value + margin), Real(margin), NAN,
        NAN};
  };
  // A weight is off by less than 1. That changes no moment by more than this share of its size.
  const double reach =
      (double(to_value<Real>(std::max(high_, dry_))) - to_value<Real>(std::min(low_, dry_))) /
      deviation;
  const double by_weights = std::fmin(
      1 / double(lightest_), reach * reach * reach * reach * runs_with_weight_ / double(counted_));
  const bool varies = low_ != high_ || (dry_weight_ > 0 && dry_ != low_);
  const double moved =
      moved_ * kRoundUp<double> +
      4 * (std::numeric_limits<Real>::epsilon() * root_mean_square + by_weights * deviation +
           (varies || low_ != 0 ? std::numeric_limits<Real>::denorm_min() : 0));
  if (kind == Kind::kMean) return within(mean, moved);
  if (kind == Kind::kDeviation) return within(deviation, moved, 0);
  // No norm of the centred values, up to the fourth, changes by more than this share of itself.
  const double share = std::min(2 * moved / deviation, 1.0), factor = (1 + share) / (1 - share);
  return kind == Kind::kSkewness ? within(skewness, std::sqrt(kurtosis) * (std::pow(factor, 3) - 1))
                                 : within(kurtosis, kurtosis * (std::pow(factor, 4) - 1), 1);
}

template class WeightedSeries<float>;
template class WeightedSeries<double>;

}  // namespace quorra::estimator
