// Finds the cell or node for a point that a user names, such as a gauge.
#pragma once

#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::study {

// The cell that holds the point, or that cell's nearest node. Of several, it is the one whose
// centre is nearest. A longitude means the same with 360 more or less. Both throw UserError, with
// words that follow the point's name.
uint64_t locate_in_grid(const MeshSpec& grid, std::span<const double> point);
// The point has x and y for flat cells, and z too for solid ones, which are taken to be convex.
uint64_t locate_in_mesh(const Mesh& mesh, const MeshSpec& spec, std::span<const double> point);

}  // namespace quorra::study
