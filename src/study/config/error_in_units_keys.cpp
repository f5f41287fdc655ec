#include "study/config/error_in_units_keys.h"

#include <fmt/format.h>

#include <cmath>
#include <regex>

namespace quorra::study {
namespace {

constexpr double kFinestAbsoluteError = 1e-30;  // that bins can keep
constexpr double kLargestRelativeError = 0.25;
// Lifts a refusal, and has no gain to measure. Off because 0.5% of a level of 1,250 m is over 6 m.
// Set it if a share of the field's value is really the error that you want.
constexpr char kConfirmation[] = "confirm_relative_error";

enum class Zero : uint8_t { kUnknown, kNothing, kDatum };

bool mentions(const std::string& text, const char* pattern) {
  return std::regex_search(text, std::regex(pattern, std::regex::icase));
}

// A range that is further from 0 than it is wide is measured from a datum.
Zero zero_of_range(double low, double high) {
  return std::max(low, -high) > high - low ? Zero::kDatum : Zero::kNothing;
}

// What the study file shows of the meaning of 0 in this field.
Zero zero_of(const FieldSpec& field, const Study& study) {
  if (field.expected_range)
    return zero_of_range(field.expected_range->low, field.expected_range->high);
  std::string names = field.name;
  if (field.derived) {
    const Source& source = study.sources[field.derived->source];
    if (field.derived->kind == Derivation::Kind::kTimeAbove) return Zero::kNothing;
    if (field.derived->is_time()) return zero_of_range(source.times.front(), source.times.back());
    names += "_" + source.name;
  }
  if (mentions(field.units, R"(/|\w-\d|^k?m\^?[23]$)")) return Zero::kNothing;  // m/s, m s-1, m3
  if (mentions(names, "level|stage|elev|surface|(^|_)(wse|wsel|eta|head)($|_)") ||
      mentions(field.units, "aod|asl|msl|ahd|nap|navd|ngvd|datum|above|since"))
    return Zero::kDatum;
  return mentions(names, "depth|speed|velocity|discharge|volume|duration") ? Zero::kNothing
                                                                           : Zero::kUnknown;
}

void check_not_above_a_datum(const TomlTable& table, const Study& study, const FieldSpec& field,
                             double relative) {
  const Zero zero = zero_of(field, study);
  if (zero == Zero::kNothing) return;
  const double example = field.expected_range ? field.expected_range->high : 1250;
  table.refuse(
      "relative_error",
      fmt::format("is a share of the value, and {}. A value of {:g} could be off by {:g}.\n  For a "
                  "level, remove relative_error. To keep it, add {} = true.",
                  zero == Zero::kDatum
                      ? "this field seems to be a level above a datum"
                      : "nothing shows whether this field is a level above a datum",
                  example, relative * std::abs(example), kConfirmation));
}

void read_expected_range(TomlTable& table, FieldSpec& field) {
  const std::string key = "expected_range";
  if (!table.has(key)) return;
  std::vector<double> ends;
  if (table.is_list(key)) table.get(key, ends);
  if (ends.size() != 2 || !(ends[0] < ends[1]) || !std::isfinite(ends[1] - ends[0])) {
    table.refuse(key,
                 "must list the lowest and the highest value that you expect, in that order.\n  "
                 "For depths of up to 10 m, it is [0, 10].");
  }
  field.expected_range = {ends[0], ends[1]};
}

}  // namespace

void read_error_in_units(TomlTable& table, const Study& study, FieldSpec& field) {
  // Whoever keeps a derived field's values, and gives it no error of its own, wants them exact.
  if (field.keep_values) field.error.reset();
  if (table.has("absolute_error")) {
    double& absolute = field.error.emplace().absolute;
    table.get("absolute_error", absolute);
    if (absolute < kFinestAbsoluteError) {
      table.refuse("absolute_error",
                   fmt::format("is {:g}, but must be at least {:g}, in the field's "
                               "units.\n  For 1 cm in a field of metres, it is 0.01.",
                               absolute, kFinestAbsoluteError));
    }
  }
  for (const char* key : {"relative_error", "expected_range"}) {
    if (table.has(key) && !field.error) {
      table.refuse(key,
                   "needs absolute_error, the error that is allowed near 0.\n  Add that, in the "
                   "field's units, or remove this key.");
    }
  }
  bool is_confirmed = false;
  table.get(kConfirmation, is_confirmed);
  if (!field.error) return;
  read_expected_range(table, field);
  if (table.has("relative_error")) {
    double& relative = field.error->relative;
    table.get("relative_error", relative);
    if (!(relative > 0 && relative <= kLargestRelativeError)) {
      table.refuse("relative_error",
                   fmt::format("is {:g}, but must be above 0 and at most {}.\n  It is a share of "
                               "the value, so 0.5% is 0.005.",
                               relative, kLargestRelativeError));
    }
    if (!is_confirmed) check_not_above_a_datum(table, study, field, relative);
  }
}

}  // namespace quorra::study
