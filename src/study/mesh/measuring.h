#pragma once

#include "study/directory/cell_measure.h"

namespace quorra::study {

// One of kCellMeasures, for a place that has a mesh. An area is as seen from above, in the square
// of the mesh's units, or in square metres if those are degrees. A node has an equal share of each
// cell whose corner it is. Throws UserError.
CellMeasure measure_cells(const PlaceSpec& place, std::string_view name);

}  // namespace quorra::study
