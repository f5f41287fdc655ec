#include "study/sampling/distribution.h"

#include <algorithm>
#include <boost/math/distributions/normal.hpp>
#include <cmath>

namespace quorra::study {
namespace {

using Kind = Distribution::Kind;

const boost::math::normal kStandardNormal;

double unrestricted_cdf(const Distribution& law, double x) {
  if (std::isinf(x)) return x > 0;
  const double z = (x - law.location) / law.scale;
  switch (law.kind) {
    case Kind::kUniform:
      return (x - law.min) / (law.max - law.min);
    case Kind::kNormal:
      return cdf(kStandardNormal, z);
    case Kind::kLognormal:
      return x <= 0 ? 0 : cdf(kStandardNormal, std::log(x / law.location) / law.scale);
    case Kind::kExtremeValue:
      if (law.shape == 0) return std::exp(-std::exp(-z));
      if (law.shape * z <= -1) return law.shape < 0;
      return std::exp(-std::exp(-std::log1p(law.shape * z) / law.shape));
  }
  return NAN;
}

double unrestricted_quantile(const Distribution& law, double p) {
  switch (law.kind) {
    case Kind::kUniform:
      return std::lerp(law.min, law.max, p);
    case Kind::kNormal:
      return law.location + law.scale * quantile(kStandardNormal, p);
    case Kind::kLognormal:
      return law.location * std::exp(law.scale * quantile(kStandardNormal, p));
    case Kind::kExtremeValue:
      const double gumbel = -std::log(-std::log(p));
      return law.location +
             law.scale * (law.shape == 0 ? gumbel : std::expm1(law.shape * gumbel) / law.shape);
  }
  return NAN;
}

}  // namespace

double Distribution::mass() const {
  return unrestricted_cdf(*this, max) - unrestricted_cdf(*this, min);
}

double Distribution::quantile(double p) const {
  const double inside = std::min(unrestricted_cdf(*this, min) + p * mass(), std::nextafter(1., 0.));
  return std::clamp(unrestricted_quantile(*this, inside), min, max);
}

}  // namespace quorra::study
