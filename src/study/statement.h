// What a study promises, in words that its owner can sign.
#pragma once

#include <string>

#include "study/study.h"

namespace quorra::study {

// What is promised of the maps' error, as a paragraph on one line. `study` gives the units.
// Its example is of the runs that were planned, or of those `counted` if they are more.
std::string error_statement(const Study& study, const Layout& layout, uint32_t counted = 0);
// The part of that which is about ranks. Empty if there is nothing to say of them.
std::string rank_error_statement(const Layout& layout, uint32_t counted = 0);

// Empty without scenarios.
std::string scenarios_statement(const Study& study);

// The percentage of a field's sampled series that must be within its tolerance.
constexpr double kSeriesWithinTolerance = 95;
// When the study is to stop, in words. Empty unless it has runs.stop_at.
std::string stopping_statement(const Study& study);
// Such as "0.05 m".
std::string with_units(double value, const std::string& units);
// To so many significant digits, and upwards, so that a bound still holds as it is written. It
// allows for the bound's own rounding to float32.
double rounded_up(double bound, int digits);

}  // namespace quorra::study
