// Interval arithmetic, for a formula whose inputs have been rounded (journal/later-questions.md).
#pragma once

#include "study/formula.h"

namespace quorra::study {

struct Interval {
  double least = 0, most = 0;
  bool operator==(const Interval&) const = default;
};

// Fills `out` with intervals that hold the formula's result, wherever each input lies in its own.
// `inputs` are ordered like the formula's names, and none is a dry mark. An input that appears
// twice widens the result, as `h - h` shows. A result that may not exist has no limits.
void bound_results(const Formula& formula, std::span<const std::span<const Interval>> inputs,
                   std::span<Interval> out);

}  // namespace quorra::study
