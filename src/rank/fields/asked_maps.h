// Where each figure goes in the answer to a map of a kept field.
#pragma once

#include "rank/fields/kept_scan.h"

namespace quorra::rank {

// Row after row, counted from the shard's first.
struct AskedCells {
  struct Row {
    uint32_t first, count;  // in `cells`
  };

  AskedCells(const study::Layout& layout, const wire::Read& read) {
    const estimator::Slab slab = layout.slab(read.shard, layout.slab_index(read.field, 0));
    estimator::MapQuestion question = std::get<estimator::MapQuestion>(read.question);
    for (uint32_t row = 0; row < read.rows; ++row) {
      const auto [first, count] = cells_asked(question, slab);
      rows.insert(rows.end(), count, {uint32_t(cells.size()), uint32_t(count)});
      for (size_t i = 0; i < count; ++i) cells.push_back(first + i * question.stride);
      question.first_cell += read.row_pitch, question.end_cell += read.row_pitch;
    }
  }

  std::vector<uint32_t> cells;
  std::vector<Row> rows;  // that of each cell
};

// An answer, which is laid out as [step][row][statistic][plane][cell].
struct AskedMaps {
  const estimator::MapQuestion& question;
  const AskedCells& asked;
  MutableBytes answer;

  template <class Real, size_t kCount>
  void put(const KeptScan::Series& series, size_t statistic,
           const std::array<Real, kCount>& by_plane) const {
    const size_t planes = question.planes.size(), layers = question.statistics.size() * planes;
    const auto [first, count] = asked.rows[series.cell];
    const size_t origin = (series.step * asked.cells.size() + first) * layers + series.cell - first;
    for (size_t layer = statistic * planes; const estimator::Plane plane : question.planes) {
      std::memcpy(&answer[(origin + layer++ * count) * sizeof(Real)], &by_plane[size_t(plane)],
                  sizeof(Real));
    }
  }
};

}  // namespace quorra::rank
