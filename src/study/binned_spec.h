#pragma once

#include "estimator/binned/spec.h"
#include "study/dry_value.h"

namespace quorra::study {

// For a field that has an error in its own units.
inline estimator::binned::Spec binned_spec(const Layout& layout, const Field& field) {
  estimator::binned::Spec spec{
      field.error.value(), field.precision, dry_value(layout, field), {}, layout.spec_of(field)};
  if (spec.options.dry_mark) spec.exact.push_back(*spec.options.dry_mark);
  if (field.never) spec.greatest = field.never->latest;
  return spec;
}

}  // namespace quorra::study
