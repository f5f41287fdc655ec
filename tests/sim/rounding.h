#pragma once

#include "estimator/binned/scale.h"
#include "study/binned_spec.h"

namespace quorra::simulated {

// What a field that keeps its values knows of one. It searches the bins, and uses no codes.
class Rounding {
 public:
  Rounding(const study::Layout& layout, SlabIndex slab) {
    const study::Field& field = layout.fields[layout.field_of(slab)];
    if (!field.error) return;
    const estimator::binned::Spec spec = study::binned_spec(layout, field);
    field.precision == estimator::Precision::kFloat32 ? void(narrow_.emplace(spec))
                                                      : void(wide_.emplace(spec));
  }

  // Its estimate, and the least and the most that it can be.
  std::array<double, 3> operator()(double value) const {
    if (narrow_) return bin_of(*narrow_, static_cast<float>(value));
    return wide_ ? bin_of(*wide_, value) : std::array{value, value, value};
  }

 private:
  template <class Real>
  static std::array<double, 3> bin_of(const estimator::binned::Scale<Real>& scale, Real value) {
    const estimator::binned::Bin<Real> bin = scale.bin_of(estimator::to_key(value));
    return {bin.centre(), estimator::to_value<Real>(bin.first),
            estimator::to_value<Real>(bin.last)};
  }

  std::optional<estimator::binned::Scale<float>> narrow_;
  std::optional<estimator::binned::Scale<double>> wide_;
};

}  // namespace quorra::simulated
