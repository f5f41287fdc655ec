#include "client/measures.h"

namespace quorra::client {

std::vector<double> own_share(SolverGroup& group, const study::CellMeasure& whole,
                              std::span<const int64_t> cell_ids) {
  constexpr size_t kMeasuresBroadcastAtOnce = 1 << 20;
  uint64_t size = whole.values.size(), stride = whole.stride;
  group.broadcast(size);
  group.broadcast(stride);
  std::vector<double> own(cell_ids.size()), piece;
  for (uint64_t first = 0; first < size; first += kMeasuresBroadcastAtOnce) {
    const uint64_t end = std::min(size, first + kMeasuresBroadcastAtOnce);
    if (group.rank() == 0) piece.assign(whole.values.data() + first, whole.values.data() + end);
    group.broadcast(piece);
    for (size_t i = 0; i < own.size(); ++i) {
      const uint64_t at = cell_ids[i] / stride % size;
      if (cell_ids[i] >= 0 && first <= at && at < end) own[i] = piece[at - first];
    }
  }
  return own;
}

}  // namespace quorra::client
