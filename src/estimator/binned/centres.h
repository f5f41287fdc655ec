// The bins, as moments and sensitivity see them.
#pragma once

#include "estimator/binned/by_code.h"

namespace quorra::estimator::binned {

struct Centre {
  double centre;
  double reach;  // no value of the bin is further from its centre
};
using Centres = ByCode<Centre, 4096>;

// The scale must outlive the result. `rounded` is as in MapQuestion.
template <class Real>
Centres centres_of(const Scale<Real>& scale, bool rounded) {
  return Centres([&scale, rounded](Code code) -> Centre {
    const Bin<Real> bin = scale.bin(code);
    const int slack = rounded && sizeof(Real) == 4 && !scale.is_exact(bin.first);
    const double centre = bin.centre();
    return {centre, std::max(centre - to_value<Real>(bin.first - slack),
                             to_value<Real>(bin.last + slack) - centre)};
  });
}

}  // namespace quorra::estimator::binned
