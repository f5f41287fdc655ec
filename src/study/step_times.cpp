#include "study/step_times.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "study/time_units.h"

namespace quorra::study {

constexpr std::string_view kTimesRead = "times read ";

std::vector<double> seconds_of(const TimeSpec& time, uint32_t steps) {
  const double unit = TimeUnits(time.units).seconds.value_or(1);
  std::vector<double> seconds(steps);
  for (uint32_t step = 0; step < steps; ++step) seconds[step] = time.at(step) * unit;
  return seconds;
}

double round_off(const TimeSpec& time, uint32_t steps, uint32_t step, double lasted) {
  const double due = time.at(step);
  if (steps == 1) return kRoundOff * std::max(lasted, std::abs(due) * 1e-6);
  return kRoundOff * std::min(step > 0 ? due - time.at(step - 1) : INFINITY,
                              step + 1 < steps ? time.at(step + 1) - due : INFINITY);
}

MeshFingerprint fingerprint_of_times(std::span<const double> times) {
  Fingerprinter fingerprinter;
  double shortest = times.size() > 1 ? INFINITY : std::abs(times[0]) / 1000;
  if (times[0] != 0) shortest = std::min(shortest, std::abs(times[0]));
  for (size_t step = 0; step < times.size(); ++step) {
    fingerprinter.add(step, times.subspan(step, 1));
    if (step > 0) shortest = std::min(shortest, std::abs(times[step] - times[step - 1]));
  }
  MeshFingerprint fingerprint = fingerprinter.finish(1);
  fingerprint.axes[0].tolerance = std::max(shortest / 1000, 1e-13 * std::abs(times.back()));
  return fingerprint;
}

std::string name_of_times_read(size_t source, size_t steps) {
  return std::string(kTimesRead) + std::to_string(source) + ' ' + std::to_string(steps);
}

bool names_times_read(const std::string& name) { return name.starts_with(kTimesRead); }

bool are_other_times(const SourceTimes& times, const std::string& name,
                     const MeshFingerprint& read) {
  uint32_t source = 0, steps = 0;
  if (names_times_read(name)) std::istringstream(name.substr(kTimesRead.size())) >> source >> steps;
  if (steps == 0 || source >= times.of_sources.size() || !times.of_sources[source]) return false;
  const TimeSpec& time = *times.of_sources[source];
  return (!time.times.empty() && time.times.size() < steps) ||
         mesh_mismatch(read, fingerprint_of_times(seconds_of(time, steps)));
}

}  // namespace quorra::study
