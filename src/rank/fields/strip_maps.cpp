#include "rank/fields/strip_maps.h"

#include <algorithm>
#include <cstring>

namespace quorra::rank {

using estimator::MapQuestion;
using estimator::binned::kStripCells;

StripMaps::StripMaps(const study::Layout& layout, const wire::Read& read)
    : width_(value_bytes(layout.fields[read.field].precision)),
      figures_(std::get<MapQuestion>(read.question).statistics.size() *
               std::get<MapQuestion>(read.question).planes.size()),
      stride_(std::get<MapQuestion>(read.question).stride) {
  const estimator::Slab slab = layout.slab(read.shard, layout.slab_index(read.field, 0));
  MapQuestion question = std::get<MapQuestion>(read.question);
  size_t cells = 0;
  for (uint32_t row = 0; row < read.rows && figures_ * read.steps.size() > 0; ++row) {
    const auto [first, count] = cells_asked(question, slab);
    if (double(cells + count) * double(figures_ * width_) * double(read.steps.size()) >
        kLargestAnswer) {
      throw UserError("the answer is too large; ask for less");
    }
    for (size_t done = 0; done < count;) {
      const size_t cell = first + done * stride_;
      const auto in_strip = static_cast<uint32_t>(cell % kStripCells);
      const auto taken = static_cast<uint32_t>(
          std::min<size_t>(count - done, (kStripCells - 1 - in_strip) / stride_ + 1));
      Asked& asked = strips_[static_cast<uint32_t>(cell / kStripCells)];
      asked.stretches.push_back({cells, count, done, in_strip, taken});
      for (uint32_t i = 0; i < taken; ++i)
        asked.cells.push_back(static_cast<uint16_t>(in_strip + i * stride_));
      done += taken;
    }
    cells += count;
    question.first_cell += read.row_pitch, question.end_cell += read.row_pitch;
  }
  for (auto& [strip, asked] : strips_) {  // rows may overlap
    if (asked.stretches.size() == 1) continue;
    std::ranges::sort(asked.cells);
    asked.cells.erase(std::unique(asked.cells.begin(), asked.cells.end()), asked.cells.end());
  }
  step_bytes_ = cells * figures_ * width_;
  answer_ = {Buffer::allocate(read.steps.size() * step_bytes_),
             std::vector(read.steps.size(), static_cast<uint32_t>(step_bytes_))};
}

std::vector<uint32_t> StripMaps::strips() const {
  std::vector<uint32_t> numbers;
  numbers.reserve(strips_.size());
  for (const auto& [strip, asked] : strips_) numbers.push_back(strip);
  return numbers;
}

void StripMaps::put(uint32_t strip, size_t step, ByteView map) {
  QUORRA_CHECK(map.size() == bytes_of(strip));
  const auto& [stretches, cells] = strips_.at(strip);
  const auto place_of = [&cells = cells](uint32_t cell) -> size_t {
    return std::ranges::lower_bound(cells, cell) - cells.begin();
  };
  for (const auto& [row_start, row_cells, in_row, first_cell, count] : stretches) {
    const size_t last_place = place_of(first_cell + (count - 1) * stride_);
    const size_t at_once = last_place - place_of(first_cell) == count - 1 ? count : 1;
    for (uint32_t done = 0; done < count; done += at_once) {
      const std::byte* from = map.data() + place_of(first_cell + done * stride_) * width_;
      std::byte* to = answer_.payload.data() + step * step_bytes_ +
                      (row_start * figures_ + in_row + done) * width_;
      for (size_t figure = 0; figure < figures_; ++figure)
        std::memcpy(to + figure * row_cells * width_, from + figure * cells.size() * width_,
                    at_once * width_);
    }
  }
}

}  // namespace quorra::rank
