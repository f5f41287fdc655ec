// The polygons within which a map is above a level. See journal/gis-files.md.
#pragma once

#include "api/export/plan_view.h"

namespace quorra::api {

using Ring = std::vector<Point>;  // its first point is not repeated
// Its shell, anticlockwise, and then its holes, clockwise. No ring touches itself.
using Polygon = std::vector<Ring>;

class Outliner {
 public:
  // Throws UserError if faces overlap.
  explicit Outliner(PlanView view);

  // One for each connected area. With a value for each cell, they follow the cells' sides. With one
  // for each node, the map is linear within each triangle. NaN is above nothing.
  std::vector<Polygon> above(std::span<const double> values, const Blending& blending,
                             double level) const;

 private:
  class Tracer;

  // A side of a face has the number of the corner at which it begins, in PlanView::corners.
  uint32_t next(uint32_t side) const {
    return side + 1 == view_.offsets[faces_[side] + 1] ? view_.offsets[faces_[side]] : side + 1;
  }
  uint32_t from(uint32_t side) const { return view_.corners[side]; }
  uint32_t to(uint32_t side) const { return view_.corners[next(side)]; }

  void pair_sides();
  std::vector<uint32_t> points_on_edge() const;
  // These join faces that touch but share no side. They return whether they changed any.
  // Values at nodes must agree along every seam, or it is a wall.
  bool weld_points(std::span<const double> at_nodes = {});
  bool add_hanging_nodes();

  PlanView view_;
  std::vector<uint32_t> faces_;  // of each side
  std::vector<uint32_t> twins_;  // the same side of the neighbour, if there is one
};

}  // namespace quorra::api
