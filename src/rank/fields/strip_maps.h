#pragma once

#include <map>

#include "estimator/binned/summaries.h"
#include "rank/fields/field_arithmetic.h"

namespace quorra::rank {

// Puts together the answer to a map's read, which is laid out as [step][row][statistic][plane]
// [cell], from the maps of single strips.
class StripMaps {
 public:
  // Throws UserError if the answer would be too large.
  StripMaps(const study::Layout& layout, const wire::Read& read);

  // Those that have cells which are asked for. Ascending.
  std::vector<uint32_t> strips() const;
  // Ascending, and counted from the strip's first.
  std::span<const uint16_t> cells_of(uint32_t strip) const { return strips_.at(strip).cells; }
  size_t bytes_of(uint32_t strip) const { return cells_of(strip).size() * figures_ * width_; }
  // `map` is [statistic][plane][cell] for those cells. `step` is a place in the read's steps.
  void put(uint32_t strip, size_t step, ByteView map);

  // Once every strip has been put at every step.
  const FieldAnswer& answer() const { return answer_; }

 private:
  // The cells that one row has in one strip.
  struct Stretch {
    size_t row_start;  // how many cells the earlier rows have
    size_t row_cells;
    size_t in_row;        // how many of those come before it
    uint32_t first_cell;  // in the strip
    uint32_t count;
  };
  struct Asked {
    std::vector<Stretch> stretches;
    std::vector<uint16_t> cells;
  };

  const size_t width_;    // of a value
  const size_t figures_;  // of a cell
  const uint32_t stride_;
  std::map<uint32_t, Asked> strips_;
  size_t step_bytes_ = 0;
  FieldAnswer answer_;
};

}  // namespace quorra::rank
