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
  // The date, as YYYY-MM-DD, with HH:MM:SS unless it is midnight, and moved to "UTC" if it had a
  // zone. That is the one form that xarray, GDAL and QGIS all read alike. Empty if there is none.
  std::string since;
  // What stands in place of a date, if it looks like one but could be misread, as 01/03/2020 could.
  std::string unclear_date;
  // The same units, for files and the API. They have "since" only before a date, and after a unit
  // that CF's readers know. Otherwise xarray would refuse the whole file, so they have "after".
  std::string standard;
};

// The same moment in other units; or nothing, if it is not known how they are related.
std::optional<double> convert_time(double time, const std::string& from, const std::string& to);

}  // namespace quorra::study
