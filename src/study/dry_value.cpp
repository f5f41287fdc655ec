#include "study/dry_value.h"

#include <cstring>
#include <set>

#include "estimator/narrow.h"

namespace quorra::study {
namespace {

// Stored for a mark that ranks at an end. A bound may stop short of it.
constexpr double kEnd = 0x1p120, kNearTheEnd = 0x1p100;
// A mark below kSmall need only be outside its own field's values, so others inherit kLarge.
constexpr double kSmall = 999, kLarge = 9999;

bool falls_with(Formula formula, size_t input) {
  std::vector<bool> chosen(formula.names.size());
  chosen[input] = true;
  formula.program.push_back({Formula::Operation::kNegate});
  if (!formula.rises_with(chosen)) return false;
  // A dry divisor has no place in the order, so a Froude number must not be high on dry ground.
  for (auto& [operation, operand] : formula.program) {
    if (operation == Formula::Operation::kDivide) operation = Formula::Operation::kMultiply;
  }
  return formula.rises_with(chosen);
}

std::optional<DryMark> find_mark(const Layout& layout, std::string_view name,
                                 std::set<std::string_view>& seen) {
  if (!seen.insert(name).second) return std::nullopt;
  auto source = std::ranges::find(layout.sources, name, &Source::name);
  if (source == layout.sources.end()) {
    const auto field = std::ranges::find(layout.fields, name, &Field::name);
    if (field == layout.fields.end() || !field->derived || field->derived->is_time()) return {};
    source = layout.sources.begin() + field->derived->source;
  }
  const int end = layout.dry_ends.empty() ? 0 : layout.dry_ends.at(source - layout.sources.begin());
  const auto placed = [end](double number) { return DryMark{number, end ? end * kEnd : number}; };
  if (source->missing.value_or(0) != 0) return placed(*source->missing);
  const std::optional<Formula>& formula = source->rule.formula;
  if (!formula || source->missing || source->rule.total_over || formula->is_condition()) return {};
  for (size_t input = 0; input < formula->names.size(); ++input) {
    const std::optional<DryMark> mark = find_mark(layout, formula->names[input], seen);
    if (!mark) continue;
    const double sign = falls_with(*formula, input) ? -1 : 1, number = sign * mark->number;
    const bool is_small = std::abs(number) < kSmall;
    if (layout.dry_ends.empty() && is_small) return std::nullopt;
    if (layout.dry_ends.empty() || (mark->place >= kSmall && mark->place != kEnd))
      return placed(number);
    const double side = end < 0 ? -1 : mark->place == kEnd ? sign : -sign;
    return DryMark{is_small ? side * kLarge : number, side * kEnd};
  }
  return std::nullopt;
}

std::optional<double> in_precision(double number, const Field& field) {
  if (field.precision == estimator::Precision::kFloat64) return number;
  if (!estimator::fits_float32(number)) return std::nullopt;
  return estimator::narrow(number);
}

}  // namespace

std::optional<DryMark> dry_mark(const Layout& layout, std::string_view name) {
  std::set<std::string_view> seen;
  return find_mark(layout, name, seen);
}

Absence::Absence(const Layout& layout, const Field& field)
    : never_(field.never), precision_(field.precision) {
  const std::optional<DryMark> found = dry_mark(layout, field.name);
  if (found) mark = in_precision(found->number, field);
  if (found && mark) stored_mark = in_precision(found->place, field);
}

double Absence::shown(double value, int end) const {
  if (never_) return never_->shown(value);
  const int side = stored_mark > 0 ? 1 : -1;
  if (!mark || mark == stored_mark || std::isinf(value) || !(side * value > kNearTheEnd))
    return value;
  // A bound that the mark's number would turn round has no limit.
  return end == side && side * *mark < 0 ? side * double{INFINITY} : *mark;
}

void Absence::show(MutableBytes values, int end) const {
  if (!never_ && mark == stored_mark) return;
  const auto show = [&]<class Real>(Real value) {
    for (size_t at = 0; at < values.size(); at += sizeof value) {
      std::memcpy(&value, &values[at], sizeof value);
      value = static_cast<Real>(shown(value, end));
      std::memcpy(&values[at], &value, sizeof value);
    }
  };
  precision_ == estimator::Precision::kFloat32 ? show(0.0F) : show(0.0);
}

double dry_value(const Layout& layout, const Field& field) {
  if (field.never) return field.never->stored;
  if (field.derived && field.derived->is_time()) return 0;
  if (const Absence absence(layout, field); absence.mark != absence.stored_mark)
    return absence.stored_mark.value();
  const auto source = field.derived ? layout.sources.begin() + field.derived->source
                                    : std::ranges::find(layout.sources, field.name, &Source::name);
  if (source == layout.sources.end()) return 0;
  return in_precision(source->missing.value_or(0), field).value_or(0);
}

}  // namespace quorra::study
