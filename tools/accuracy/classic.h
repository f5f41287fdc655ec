// Plain Robbins-Monro recursions, q += gain * (level - [x <= q]), to compare Quorra's with.
#pragma once

#include <array>
#include <span>
#include <vector>

namespace quorra::accuracy {

constexpr std::array<double, 5> kPercentiles = {1, 5, 50, 95, 99};
using Estimates = std::array<double, kPercentiles.size()>;

class Classic {
 public:
  explicit Classic(size_t runs);

  // The published rule: the gain is n^-g in the data's units, with g rising from 0.5 to 1.
  Estimates melissa(std::span<const float> values) const;

  // The gain is n^-0.6 times the distance from the 5th to the 95th iterate. Iterates stay within
  // the extremes, and the answer is their average (Polyak and Ruppert).
  Estimates tuned(std::span<const float> values) const;

 private:
  std::vector<double> melissa_gain_;
  std::vector<double> tuned_gain_;
};

}  // namespace quorra::accuracy
