// A mesh as a GIS sees it: from above, in the units of its reference system.
#pragma once

#include "api/export/flat_maps.h"

namespace quorra::api {

using Point = std::array<double, 2>;

// Twice the triangle's area, which is positive if its corners run anticlockwise.
inline double turn(const Point& a, const Point& b, const Point& c) {
  return (b[0] - a[0]) * (c[1] - a[1]) - (b[1] - a[1]) * (c[0] - a[0]);
}
// Of a polygon, with the same sign.
double signed_area(std::span<const Point> corners);

struct PlanView {
  // Of the contents' place. Throws UserError unless that is a grid of two axes or has flat cells.
  static PlanView of(const Contents& contents);

  // A face is a cell that has an area. If the values are at the nodes, it is a triangle of one.
  size_t faces() const { return cells.size(); }
  // Its points, anticlockwise.
  std::span<const uint32_t> face(size_t index) const {
    return std::span(corners).subspan(offsets[index], offsets[index + 1] - offsets[index]);
  }
  // The lowest corner, and the highest, of some of the points.
  std::array<Point, 2> bounds(std::span<const uint32_t> some) const;

  // The node whose value a point has.
  uint32_t node(uint32_t point) const {
    const size_t own = points.size() - copied.size();
    return point < own ? point : copied[point - own];
  }

  bool at_nodes = false;
  std::vector<Point> points;
  std::vector<uint32_t> corners;
  std::vector<uint32_t> offsets = {0};  // into corners
  std::vector<uint32_t> cells;          // of each face
  // The last points are copies of these nodes, a turn further round the world, or along a pole.
  std::vector<uint32_t> copied;
  // Set if the faces go all round the world. A face may then reach beyond `west` or a turn east of
  // it, and that part belongs at the other end.
  std::optional<double> west;
};

// For a mesh that has two cells in one place, such as a pipe's wall.
[[noreturn]] void refuse_overlap();

}  // namespace quorra::api
