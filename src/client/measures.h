#pragma once

#include "client/solver_group.h"
#include "study/directory/cell_measure.h"

namespace quorra::client {

// Collective. The measure of each of this rank's cells, and 0 for a ghost cell. Only the first rank
// has `whole`, and the others never hold all of it.
std::vector<double> own_share(SolverGroup& group, const study::CellMeasure& whole,
                              std::span<const int64_t> cell_ids);

}  // namespace quorra::client
