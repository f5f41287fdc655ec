#pragma once

#include <array>
#include <charconv>
#include <cmath>

namespace quorra::study {

// How a solver in single precision holds a level such as 0.001. A value that is just this is at the
// level, and not beyond it, even if it has been widened since. If no float stands for the level, as
// none does for 0.99999999, it is the level itself.
inline double as_a_float_holds(double level) {
  if (!(std::abs(level) < 0x1p24)) return level;
  std::array<char, 32> text{};
  double meant = 0;
  const auto rounded = static_cast<float>(level);
  std::from_chars(text.data(), std::to_chars(text.begin(), text.end(), rounded).ptr, meant);
  return meant == level ? rounded : level;
}

}  // namespace quorra::study
