// The times of a field's steps, as they are compared with a solver's, another field's or run's.
#pragma once

#include <string_view>

#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// With a field's name after it, it stands where a place's would. No place's name has a space.
constexpr std::string_view kTimesOf = "times of ";

// Of the first so many steps; as they are, if their units are not known.
std::vector<double> seconds_of(const TimeSpec& time, uint32_t steps);

// How far a solver's clock, which is a long sum, may be from a step's time and still mean it: a
// thousandth of the way to the nearest other step. If there is none, it is a thousandth of the time
// for which the run has `lasted`. All are in the units of `time`.
double round_off(const TimeSpec& time, uint32_t steps, uint32_t step, double lasted = 0);
constexpr double kRoundOff = 1e-3;

// Needs at least one time. They are compared as a mesh of one axis, with a cell for each step. Two
// lists match if they differ by far less than a step.
MeshFingerprint fingerprint_of_times(std::span<const double> times);

// The name under which a run says what times the study had for a source, when it went by them.
std::string name_of_times_read(size_t source, size_t steps);
bool names_times_read(const std::string& name);
// Whether the study's `times` are not those that a run has `read`. To have none contradicts
// nothing.
bool are_other_times(const SourceTimes& times, const std::string& name,
                     const MeshFingerprint& read);

}  // namespace quorra::study
