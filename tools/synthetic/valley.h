// Water depth, in metres, on a valley's floor that is always wet. It is a picture, not a solution
// of any equation. Its figures are set so that it is no smoother, from cell to cell or from step to
// step, than a real dam breach: journal/synthetic-solvers.md sets the two side by side.
//
// The pattern goes by a cell's id and a step's number alone, so it is as rough in a small study as
// in a large one. The depth rises with one standard normal variable, the local severity, so its
// quantiles are the depths at that variable's quantiles.
#pragma once

#include "synthetic/portable_math.h"

namespace quorra::synthetic::valley {

// Independent standard normal draws, shared by all the cells and steps of one run.
struct Event {
  float flood;
  float left_bank;
  float right_bank;
};

// Each place mixes the two banks' draws by an angle, which keeps the sum standard normal and ranks
// the runs differently. `ripple`, from 0 to 1, shifts that angle a little for each single value.
inline float severity(uint32_t cell, uint32_t step, Event event, float ripple) {
  const float angle = turns<4001>(cell) + turns<400>(step) + 0.004f * ripple;
  return 0.9f * event.flood +
         0.43589f * (event.left_bank * sine(angle) + event.right_bank * sine(angle + 0.25f));
}

inline float depth(uint32_t cell, uint32_t step, float severity) {
  const float ground = 1.1f + sine(turns<53>(cell)) + 0.25f * uniform(mix32(cell));
  const float wave = 3.5f + 0.6f * sine(turns<120>(step) - turns<9973>(cell));
  // A valley widens upwards and a breach has a least size, so the rise flattens at both ends.
  return ground + wave * (1 + 0.46f * severity / std::sqrt(1 + 0.5f * severity * severity));
}

}  // namespace quorra::synthetic::valley
