// Six fields of a global weather forecast, on rows of 1,440 cells, with steps six hours apart. It
// is a picture, not a solution of any equation, and it has not been fitted to a real forecast.
//
// Each value rises with one standard normal variable, the local anomaly. That is a sum of waves
// from a quarter of the globe down to five cells, and of noise. The long waves drift, and the short
// ones are new at each step, so a step tells little about the next.
#pragma once

#include <array>

#include "synthetic/portable_math.h"

namespace quorra::synthetic::forecast {

constexpr uint32_t kFields = 6;
enum Field : uint32_t { kTemperature, kPressure, kEastWind, kNorthWind, kHumidity, kRain };

constexpr size_t kWaves = 5, kLastingWaves = 2;
// In cells. None divides a row, so that rows differ.
constexpr std::array<uint32_t, kWaves> kWavelengths = {359, 113, 41, 13, 5};
// The squares of these and of kNoise add up to 1.
constexpr std::array<float, kWaves> kWeights = {0.8f, 0.52f, 0.25f, 0.14f, 0.08f};
constexpr float kNoise = 0.0332f;

// A Rayleigh amplitude and an even phase make a wave that is standard normal at every place.
struct Wave {
  Wave() = default;
  Wave(uint64_t hash, uint32_t step)
      : amplitude(std::sqrt(-2 * logarithm(uniform(static_cast<uint32_t>(hash))))),
        phase(uniform(static_cast<uint32_t>(hash >> 32)) - turns<24>(step)) {}

  float amplitude = 0, phase = 0;
};
using Waves = std::array<Wave, kWaves>;

// `noise` is standard normal.
inline float anomaly(uint32_t cell, const Waves& waves, float noise) {
  float sum = kNoise * noise;
#pragma GCC unroll 5
  for (size_t i = 0; i < kWaves; ++i) {
    const float turn = turns(cell, kWavelengths[i]) + waves[i].phase;
    sum += kWeights[i] * waves[i].amplitude * sine(turn);
  }
  return sum;
}

// In K, Pa, m/s, m/s, g/kg and mm. The runs drift apart over the first ten days.
template <Field kField>
float value(uint32_t cell, uint32_t step, float anomaly) {
  const float apart = anomaly * smaller(0.15f + static_cast<float>(step) / 48, 1);
  const float warmth = std::fabs(sine(turns<2'076'480>(cell)));  // from pole to pole
  const float land = larger(sine(turns<487>(cell)) - 0.5f, 0) * 2;
  const float hills = land * uniform(mix32(cell));
  const float day = sine(turns<1440>(cell) + turns<4>(step));
  switch (kField) {
    case kTemperature:
      return 245 + 55 * warmth - 6 * hills + (0.5f + 5 * land) * day + 3.5f * apart;
    case kPressure:
      return 101'100 + 900 * sine(turns<346'080>(cell)) + 60 * day + 900 * apart;
    case kEastWind:
    case kNorthWind:
      return (1 - 0.6f * hills) *
             (4 * sine(turns<259'560>(cell) + 0.25f * uint32_t{kField}) + 4.5f * apart);
    case kHumidity:
      return (0.5f + 11 * warmth * warmth) * (1 - 0.3f * hills) * exponential(0.3f * apart);
    case kRain:
      return (1 + 2 * warmth + hills) * larger(exponential(anomaly - 0.4f) - 1, 0);
  }
  return 0;
}

}  // namespace quorra::synthetic::forecast
