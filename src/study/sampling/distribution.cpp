#include "study/sampling/distribution.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/math/distributions/normal.hpp>
#include <boost/math/distributions/triangular.hpp>
#include <boost/math/special_functions/beta.hpp>
#include <boost/math/special_functions/gamma.hpp>
#include <cmath>

namespace quorra::study {
namespace {

using Kind = Distribution::Kind;

const boost::math::normal kStandardNormal;

// Pearson's type III, with mean 0 and variance 1, is a gamma law, mirrored if its skew is negative.
// With less skew than this it is normal, to within about as much.
constexpr double kLeastSkew = 1e-4;

double pearson_cdf(double skew, double z) {
  if (std::abs(skew) < kLeastSkew) return cdf(kStandardNormal, z);
  const double shape = 4 / (skew * skew);
  const double x = std::max(0.0, shape + 2 * z / skew);
  return skew > 0 ? boost::math::gamma_p(shape, x) : boost::math::gamma_q(shape, x);
}

double pearson_quantile(double skew, double p) {
  if (std::abs(skew) < kLeastSkew) return quantile(kStandardNormal, p);
  const double shape = 4 / (skew * skew);
  const double x =
      skew > 0 ? boost::math::gamma_p_inv(shape, p) : boost::math::gamma_q_inv(shape, p);
  return (x - shape) * skew / 2;
}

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
    case Kind::kTriangular:
      return cdf(boost::math::triangular(law.min, law.location, law.max), x);
    case Kind::kLogPearson3:
      return x <= 0 ? 0 : pearson_cdf(law.shape, (std::log10(x) - law.location) / law.scale);
    case Kind::kBeta:
      return boost::math::ibeta(law.shape, law.second_shape, (x - law.min) / (law.max - law.min));
    case Kind::kDiscrete:  // is never restricted
      break;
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
    case Kind::kTriangular:
      return quantile(boost::math::triangular(law.min, law.location, law.max), p);
    case Kind::kLogPearson3:
      return std::pow(10, law.location + law.scale * pearson_quantile(law.shape, p));
    case Kind::kBeta:
      return std::lerp(law.min, law.max, boost::math::ibeta_inv(law.shape, law.second_shape, p));
    case Kind::kDiscrete:
      return double(std::ranges::lower_bound(law.cumulative, p) - law.cumulative.begin());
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

// Twelve digits: more than any input is known to, and the same from every maths library.
std::string Distribution::text_at(double p) const {
  if (kind == Kind::kDiscrete) return values.at(size_t(quantile(p)));
  return fmt::format("{:.12g}", quantile(p));
}

}  // namespace quorra::study
