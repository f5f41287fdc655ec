// Remembers the centres of bins, for work that needs those of many. Not thread-safe.
#pragma once

#include "estimator/binned/scale.h"

namespace quorra::estimator::binned {

template <class Real>
class Centres {
 public:
  struct Known {
    Code code;
    double centre;
    double reach;  // no value of the bin is further from its centre
  };

  // The scale must outlive this. `rounded` is as in MapQuestion.
  Centres(const Scale<Real>& scale, bool rounded)
      : scale_(scale), rounded_(rounded && sizeof(Real) == 4), known_(kSlots, find(kDry)) {}

  // The result lasts until the next call.
  const Known& operator[](Code code) {
    Known& slot = known_[static_cast<size_t>(code) % kSlots];
    if (slot.code != code) [[unlikely]] {
      slot = find(code);
    }
    return slot;
  }

 private:
  static constexpr size_t kSlots = 4096;

  Known find(Code code) const {
    const Bin<Real> bin = scale_.bin(code);
    const int slack = rounded_ && !scale_.is_exact(bin.first);
    const double centre = bin.centre();
    return {code, centre,
            std::max(centre - to_value<Real>(bin.first - slack),
                     to_value<Real>(bin.last + slack) - centre)};
  }

  const Scale<Real>& scale_;
  bool rounded_;
  std::vector<Known> known_;
};

}  // namespace quorra::estimator::binned
