#include "study/mesh/measuring.h"

#include <fmt/core.h>

#include <numbers>

#include "study/mesh/globe.h"
#include "study/mesh/study_fingerprint.h"

namespace quorra::study {
namespace {

using Point = std::array<double, 2>;

[[noreturn]] void refuse(const PlaceSpec& place, std::string_view name, std::string_view why) {
  throw UserError(fmt::format(
      "{} cannot be had on the place \"{}\", since {}.\n  Let the solver send it instead, as a "
      "field of another name with steps = 1.",
      name, place.name, why));
}

double area_of(const Mesh& mesh, size_t cell, const MeshSpec& spec) {
  if (is_thin(mesh.types[cell])) return 0;
  std::vector<Corner> corners;
  if (spec.in_degrees()) {
    corners = outline_on_globe(mesh, cell);
  } else {
    for (const uint32_t point : mesh.cell(cell))
      corners.push_back(
          {mesh.points[size_t{3} * point], mesh.points[size_t{3} * point + 1], point});
  }
  if (corners.empty()) return 0;
  const double south = flattened(0, corners[0].y, spec)[1];
  double twice = 0;
  for (Point last{}; const Corner& corner : corners) {
    Point next = flattened(corner.x - corners[0].x, corner.y, spec);
    next[1] -= south;
    twice += last[0] * next[1] - last[1] * next[0];
    last = next;
  }
  return std::abs(twice) / 2;
}

CellMeasure measure_mesh(const PlaceSpec& place, const MeshSpec& spec, size_t axis) {
  const Mesh mesh = read_checked_mesh(spec, place.cells);
  std::vector<double> values(place.cells);
  if (axis < 3) {
    for (size_t id = 0; id < place.cells; ++id) values[id] = position_in(mesh, id, spec)[axis];
    if (axis == 2 && std::ranges::count(values, 0.0) == std::ssize(values))
      refuse(place, kCellMeasures[axis], "the points of its mesh have no z");
    return {std::move(values)};
  }
  for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
    const CellType type = mesh.types[cell];
    if (type > kQuad) refuse(place, kCellMeasures[axis], "its mesh has solid cells");
    const double area = area_of(mesh, cell, spec);
    if (spec.at_nodes) {
      for (const uint32_t point : mesh.cell(cell)) values[point] += area / mesh.cell(cell).size();
    } else {
      values[cell] = area;
    }
  }
  if (std::ranges::max(values) == 0)
    refuse(place, kCellMeasures[axis], "its mesh covers nothing when seen from above");
  return {std::move(values)};
}

CellMeasure measure_grid(const PlaceSpec& place, const MeshSpec& grid, size_t axis) {
  const std::vector<uint64_t> counts = grid.value_shape();
  if (axis < 3 ? axis >= counts.size() : counts.size() < 2)
    refuse(place, kCellMeasures[axis], "its grid has too few axes");
  CellMeasure measure;
  if (axis < 3) {
    for (size_t before = 0; before < axis; ++before) measure.stride *= counts[before];
    for (uint64_t at = 0; at < counts[axis]; ++at)
      measure.values.push_back(grid.centre(at * measure.stride, axis));
    return measure;
  }
  // The cells of a row are alike. Its first and last nodes have only half as much as the others.
  if (!grid.at_nodes) measure.stride = counts[0];
  for (uint64_t id = 0; id < counts[0] * counts[1]; id += measure.stride) {
    const auto corner = [&](double side) {
      const auto along = [&](size_t axis, uint64_t index) {
        const double cells = index + (grid.at_nodes ? 0 : 0.5) + side;
        return (grid.in_degrees() ? grid.origin[axis] : 0) +
               std::clamp<double>(cells, 0, grid.shape[axis]) * grid.spacing[axis];
      };
      return flattened(along(0, id % counts[0]), along(1, id / counts[0]), grid);
    };
    const Point low = corner(-0.5), high = corner(0.5);
    measure.values.push_back((high[0] - low[0]) * (high[1] - low[1]));
  }
  return measure;
}

}  // namespace

Point flattened(double x, double y, const MeshSpec& spec) {
  if (!spec.in_degrees()) return {x, y};
  constexpr double kRadius = 6378137, kEccentricity = 0.0818191908426215;
  constexpr double kDegree = std::numbers::pi / 180;
  const double sine = kEccentricity * std::sin(y * kDegree);
  return {kRadius * x * kDegree, kRadius * (1 / kEccentricity - kEccentricity) / 2 *
                                     (sine / (1 - sine * sine) + std::atanh(sine))};
}

void unwrap_longitudes(Mesh& mesh) {
  const auto has_torn = [&] {
    for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
      if (is_torn(mesh, cell)) return true;
    }
    return false;
  };
  if (!has_torn()) return;
  const std::vector<double> given = mesh.points;
  double west = INFINITY, east = -INFINITY;
  for (size_t i = 0; i < given.size(); i += 3)
    west = std::min(west, given[i]), east = std::max(east, given[i]);
  const double seam = west + east > 180 ? 0 : 180;
  for (size_t i = 0; i < given.size(); i += 3)
    mesh.points[i] -= 360 * std::round((given[i] - seam) / 360);
  if (has_torn()) mesh.points = given;
}

CellMeasure measure_cells(const PlaceSpec& place, std::string_view name) {
  const MeshSpec& spec = place.mesh.value();
  const size_t axis = std::ranges::find(kCellMeasures, name) - kCellMeasures.begin();
  QUORRA_CHECK(axis < kCellMeasures.size());
  return spec.is_grid() ? measure_grid(place, spec, axis) : measure_mesh(place, spec, axis);
}

}  // namespace quorra::study
