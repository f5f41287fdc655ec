#include "estimator/weighting.h"

#include <cmath>
#include <numeric>

namespace quorra::estimator {
namespace {

constexpr int kBitsOfSum = 60;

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
  const auto whole = [&](double rate) {
    return std::max<Weight>(std::llround(std::ldexp(rate, -weighting.exponent)), rate > 0);
  };
  const auto sum = [&](std::span<const double> rates) {
    return std::transform_reduce(rates.begin(), rates.end(), Weight{0}, std::plus(), whole);
  };
  weighting.exponent += int(std::bit_width(sum(counted) + sum(missing))) - kBitsOfSum;
  weighting.missing = sum(missing);
  Bytes packed;
  for (const double rate : counted) Encoder(packed).put(whole(rate));
  weighting.packed = SharedText(std::string(text_of(packed)));
  return weighting;
}

std::vector<Weight> Weighting::weights(uint32_t runs) const {
  if (packed.view().size() != runs * sizeof(Weight))
    throw UserError("the question does not have a weight for each run in the manifest.");
  std::vector<Weight> weights(runs);
  Decoder decoder(bytes_of(packed.view()));
  auto sum = double(missing);
  for (Weight& weight : weights) sum += double(weight = decoder.next<Weight>());
  if (sum > std::ldexp(2, kBitsOfSum)) throw UserError("the question's weights are too large.");
  return weights;
}

}  // namespace quorra::estimator
