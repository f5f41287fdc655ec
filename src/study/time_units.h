// What the `units` of a [time] table mean. They are free text, such as "sec" or "hours since
// 2020-01-01".
#pragma once

#include <optional>
#include <string>

namespace quorra::study {

struct TimeUnits {
  explicit TimeUnits(const std::string& text);

  // For a length of time, or a time that may never come. Readers take "hours" or a date as a cue to
  // convert the values, which fails for infinity, so this is a symbol such as "h" where there is
  // one.
  std::string plain;
  std::optional<double> seconds;  // in one unit, if that is known
  std::string since;              // the date, or empty
};

// xarray refuses a whole file for "hours since the breach", so that becomes "hours after the
// breach".
std::string with_since_only_for_a_date(const std::string& text);

}  // namespace quorra::study
