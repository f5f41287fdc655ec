#pragma once

#include <algorithm>
#include <cmath>
#include <span>

namespace quorra::study {

// Counts in the last decimal place of some numbers, so that their sums are what a person would
// write: three steps of 0.1 make 0.3, and do not exceed it. If one of them has no short decimal,
// the arithmetic is the usual one. bindings/python/quorra/_live.py does the same.
class DecimalScale {
 public:
  explicit DecimalScale(std::span<const double> numbers) {
    for (double scale = 1; scale <= 1e22 && scale_ == 0; scale *= 10) {
      const auto is_whole = [scale](double number) {
        return std::abs(number * scale) < 0x1p51 && std::round(number * scale) / scale == number;
      };
      if (std::ranges::all_of(numbers, is_whole)) scale_ = scale;
    }
  }

  // Of one of those numbers.
  double count(double number) const { return scale_ == 0 ? number : std::round(number * scale_); }
  double number(double count) const { return scale_ == 0 ? count : count / scale_; }

 private:
  double scale_ = 0;
};

}  // namespace quorra::study
