// Cells in degrees, which the seam of the longitudes may run through, or a pole may lie in.
#pragma once

#include "study/directory/cell_measure.h"
#include "study/mesh/mesh.h"

namespace quorra::study {

// Whether the seam runs through the cell, so that its points lie at both ends of the longitudes.
bool is_torn(const Mesh& mesh, size_t cell);
// How far the cell reaches from west to east.
double degrees_across(const Mesh& mesh, size_t cell);
// As Mesh::position, but right for a torn cell too. The mesh may be in any units.
std::array<double, 3> position_in(const Mesh& mesh, size_t id, const MeshSpec& spec);

// For drawing: gives each torn cell copies of its points that lie together, on one side of the
// seam. They follow the mesh's own. Returns the point that each is a copy of.
std::vector<uint32_t> close_seam(Mesh& mesh);

struct Corner {
  double x, y;
  uint32_t point;  // of the mesh, whose value it has
};

// A flat cell as a polygon of longitudes and latitudes, with no jump. A pole is a line there, so a
// cell that touches or surrounds one gains corners. Empty if the cell is only a line to a pole.
std::vector<Corner> outline_on_globe(const Mesh& mesh, size_t cell);

}  // namespace quorra::study
