#include "study/guarantee.h"

namespace quorra::study {
namespace {

Guarantee guarantee_of_estimator(const estimator::EstimatorSpec& spec) {
  Guarantee guarantee{.is_bounded = spec.kind != estimator::EstimatorKind::kCompact};
  if (spec.kind == estimator::EstimatorKind::kStated) guarantee.in_points = spec.stated.errors;
  return guarantee;
}

}  // namespace

std::optional<Guarantee> guarantee_in_rank(const Layout& layout) {
  const auto is_in_units = [](const Field& field) { return field.error.has_value(); };
  if (!layout.fields.empty() && std::ranges::all_of(layout.fields, is_in_units)) return {};
  return guarantee_of_estimator(layout.estimator);
}

bool is_exact(const Field& field) { return field.keep_values && !field.error; }

bool has_rank_errors(const Layout& layout) {
  return std::ranges::any_of(layout.fields,
                             [](const Field& field) { return !field.error && !is_exact(field); });
}

const char* estimator_name(const Layout& layout) {
  return guarantee_in_rank(layout) ? name_of(layout.estimator.kind) : "binned";
}

Guarantee guarantee_of(const Layout& layout, const Field& field) {
  return field.error ? Guarantee{.in_units = field.error}
                     : guarantee_of_estimator(layout.estimator);
}

}  // namespace quorra::study
