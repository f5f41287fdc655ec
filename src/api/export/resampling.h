// Turns a map on any flat mesh into pixels, each of which has the value at its middle.
#pragma once

#include "api/export/plan_view.h"

namespace quorra::api {

// Covers the mesh with square pixels, whose edges are at multiples of `resolution`. Without one,
// the cells must be pixels already. Throws UserError.
Raster raster_over(const PlanView& view, std::optional<double> resolution);

// Some rows of a raster, and the face under each of their pixels.
class Panel {
 public:
  // Rows count from the top. The view and the raster outlive it. Throws UserError if faces overlap.
  Panel(const PlanView& view, const Raster& raster, size_t first_row, size_t rows);

  // How many of its pixels are on the mesh.
  size_t covered() const { return covered_; }
  // Fills in one of its rows, from a value for each cell or node. Off the mesh, that is NaN.
  void sample(std::span<const double> values, const Blending& blending, size_t row,
              std::span<double> pixels) const;

 private:
  // Paints it `shift` further along x. Returns how many of its pixels were another face's.
  size_t paint(uint32_t face, double shift, std::vector<double>& crossings);
  double y_of(size_t row) const;

  const PlanView& view_;
  const Raster& raster_;
  const size_t first_row_, end_row_;
  std::vector<uint32_t> faces_;
  size_t covered_ = 0;
};

}  // namespace quorra::api
