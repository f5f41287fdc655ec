// The times at which a run sends a field are compared with the other runs' as a place is: as a mesh
// of one axis, with a cell for each step.
#pragma once

#include <string_view>

#include "study/fingerprint.h"
#include "study/study.h"

namespace quorra::study {

// With a field's name after it, it stands where a place's would. No place's name has a space.
constexpr std::string_view kTimesOf = "times of ";

// Of the first so many steps; as they are, if their units are not known.
std::vector<double> seconds_of(const TimeSpec& time, uint32_t steps);

// Needs at least one time. Two lists match if they differ by far less than a step.
MeshFingerprint fingerprint_of_times(std::span<const double> times);

}  // namespace quorra::study
