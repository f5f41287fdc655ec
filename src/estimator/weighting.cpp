#include "estimator/weighting.h"

#include <cmath>
#include <numeric>

namespace quorra::estimator {
namespace {

constexpr int kBitsOfSum = 60;

Weight weight_of(double rate, int exponent) {
  return std::max<Weight>(std::llround(std::scalbln(rate, -int64_t{exponent})), rate > 0);
}

}  // namespace

Weighting Weighting::of(std::span<const double> counted, std::span<const double> missing) {
  // A sum of floats depends on their order, so the scale comes from a rough one of whole numbers.
  constexpr int kRoughBits = 30;
  double heaviest = 0;
  for (const auto rates : {counted, missing}) {
    for (const double rate : rates) {
      QUORRA_CHECK(rate >= 0 && std::isfinite(rate));
      heaviest = std::max(heaviest, rate);
    }
  }
  Weighting weighting{.exponent = heaviest > 0 ? std::ilogb(heaviest) - kRoughBits : 0};
  const auto whole = [&](double rate) { return weight_of(rate, weighting.exponent); };
  const auto sum = [&](std::span<const double> rates) {
    return std::transform_reduce(rates.begin(), rates.end(), Weight{0}, std::plus(), whole);
  };
  weighting.exponent += int(std::bit_width(sum(counted) + sum(missing))) - kBitsOfSum;
  weighting.missing = sum(missing);
  for (const double rate : missing) weighting.missing_squares += std::pow(double(whole(rate)), 2);
  weighting.packed = SharedText(std::string(text_of(std::as_bytes(counted))));
  return weighting;
}

std::vector<double> Weighting::rates(uint32_t runs) const {
  if (packed.view().size() != runs * sizeof(double))
    throw UserError("the question does not have a weight for each run in the manifest.");
  std::vector<double> rates(runs);
  Decoder decoder(bytes_of(packed.view()));
  double sum = 0;
  for (double& rate : rates) sum += rate = std::abs(decoder.next<double>());
  if (!(std::scalbln(sum, -int64_t{exponent}) + double(missing) <= std::ldexp(2, kBitsOfSum)))
    throw UserError("the question's weights are too large.");
  return rates;
}

std::vector<Weight> Weighting::weights(uint32_t runs) const {
  std::vector<Weight> weights;
  for (const double rate : rates(runs)) weights.push_back(weight_of(rate, exponent));
  return weights;
}

}  // namespace quorra::estimator
