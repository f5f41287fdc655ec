#pragma once

#include "study/directory/cell_measure.h"
#include "study/mesh/mesh.h"

namespace quorra::study {

// On a plane that keeps areas: for degrees, the cylindrical equal-area projection of WGS 84.
std::array<double, 2> flattened(double x, double y, const MeshSpec& spec);

// Joins up a mesh in degrees that crosses the seam of its longitudes: 179 to -179 becomes 179 to
// 181. One that goes round the world stays as it is.
void unwrap_longitudes(Mesh& mesh);

// One of kCellMeasures, for a place that has a mesh. An area is as seen from above, in the square
// of the mesh's units, or in square metres if those are degrees. A node has an equal share of each
// cell whose corner it is. Throws UserError.
CellMeasure measure_cells(const PlaceSpec& place, std::string_view name);

}  // namespace quorra::study
