// Where markers are wanted: a function of the run count and the percentiles, shared by all cells.
#pragma once

#include <cstdint>
#include <vector>

namespace quorra {

class Demand {
 public:
  explicit Demand(std::vector<double> percentiles) : percentiles_(std::move(percentiles)) {}

  // Increases with `rank`, fastest where a percentile is likely to end up.
  float below(int rank, int runs) const;

  // Markers move once the run count has grown by a sixteenth.
  static bool moves_at(int runs);

 private:
  std::vector<double> percentiles_;
};

}  // namespace quorra
