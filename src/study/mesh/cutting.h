// Finds the cells that points, lines and polygons lie in, and how much of each is in which.
#pragma once

#include <cmath>

#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::study {

using Path = std::vector<std::array<double, 2>>;

// Points, lines or polygons, in the mesh's coordinates.
struct Shape {
  // Adds a point, a line or a polygon's ring, unless the shape has parts with more dimensions.
  void add(unsigned part_dimensions, Path path, bool is_hole = false);

  unsigned dimensions = 0;
  std::vector<Path> paths;  // a ring goes anticlockwise, unless it is a hole
};

// The part of one shape that is in one cell, or that belongs to one node.
struct Piece {
  uint64_t cell = 0;
  uint32_t feature = 0;  // the shape's place in the list
  // For a point, 1. For a line, its length, in metres if the mesh is in degrees. For a polygon, the
  // share of the cell's area that is inside it.
  double share = 1;
  std::array<double, 2> normal = {NAN, NAN};  // of a line, to its right
};

struct Cut {
  std::vector<Piece> pieces;    // by cell
  std::vector<double> on_mesh;  // the share of each shape's points, length or area that is
  std::string extents;          // a sentence that says where the mesh and the shapes are
};

// `mesh` is not used for a grid. A point has the cell that a gauge there would. A line along a
// cell's side belongs to the cell on its left. A node has the part of each cell that lies between
// it, the middles of its two sides and the cell's centre. Throws UserError if the cells are solid.
Cut cut_shapes(const MeshSpec& spec, const Mesh& mesh, std::span<const Shape> shapes);

}  // namespace quorra::study
