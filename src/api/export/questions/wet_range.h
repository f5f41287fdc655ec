#pragma once

#include "study/dry_value.h"

namespace quorra::api {

// The numbers that the runs have in one cell. There is no distance from a level to a dry mark, or
// from a time to never, so those count as the nearer end of this range.
struct WetRange {
  double least = INFINITY, most = -INFINITY;

  static bool is_wet(double value, const study::Absence& absence) {
    return std::isfinite(value) && value != absence.mark;
  }
  void add(double value, const study::Absence& absence) {
    if (!is_wet(value, absence)) return;
    least = std::min(least, value), most = std::max(most, value);
  }
  bool varies() const { return least < most; }
  // Only if it varies.
  double number_for(double value, const study::Absence& absence) const {
    return std::clamp(value == absence.mark ? absence.stored_mark.value() : value, least, most);
  }
};

}  // namespace quorra::api
