#include "study/step_times.h"

#include <algorithm>
#include <cmath>

#include "study/time_units.h"

namespace quorra::study {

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

}  // namespace quorra::study
