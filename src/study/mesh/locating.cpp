#include "study/mesh/locating.h"

#include <fmt/format.h>

#include "platform/base/errors.h"
#include "study/mesh/globe.h"

namespace quorra::study {
namespace {

using Vector = std::array<double, 3>;

constexpr double kRoundOff = 1e-9;  // of a cell's width

Vector operator-(const Vector& a, const Vector& b) {
  return {a[0] - b[0], a[1] - b[1], a[2] - b[2]};
}
double dot(const Vector& a, const Vector& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
Vector cross(const Vector& a, const Vector& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

// In these three, the corners are counted from the point, and the edge counts as inside.
bool box_holds(std::span<const Vector> corners) {
  return std::ranges::all_of(std::array{0, 1, 2}, [&](size_t axis) {
    const auto [low, high] =
        std::ranges::minmax(corners, {}, [&](const Vector& at) { return at[axis]; });
    return low[axis] <= 0 && high[axis] >= 0;
  });
}

bool polygon_holds(std::span<const Vector> corners) {
  bool is_inside = false;
  for (Vector a = corners.back(); const Vector& b : corners) {
    const double turn = cross(a, b)[2];
    if (std::abs(turn) <= kRoundOff * dot(b - a, b - a) && dot(a, b) <= 0) return true;
    is_inside ^= (a[1] > 0) != (b[1] > 0) && (turn > 0) == (b[1] > 0);
    a = b;
  }
  return is_inside;
}

// It does unless some plane through three corners has the point on one side, and no corner.
bool hull_holds(std::span<const Vector> corners) {
  for (size_t i = 0; i < corners.size(); ++i) {
    for (const Vector& b : corners.first(i)) {
      for (const Vector& c : corners.first(i)) {
        const Vector &a = corners[i], normal = cross(b - a, c - a);
        const auto height = [&](const Vector& at) { return dot(normal, at); };
        const auto [low, high] = std::ranges::minmax(corners, {}, height);
        if (height(low) > kRoundOff * (height(high) - height(low))) return false;
      }
    }
  }
  return true;
}

// A line that bends, or a set of points, encloses nothing.
bool cell_holds(CellType type, std::span<const Vector> corners) {
  if (!is_thin(type)) return is_solid(type) ? hull_holds(corners) : polygon_holds(corners);
  for (size_t at = 0, each = type == kLine ? 2 : 1; at + each <= corners.size(); ++at) {
    if (polygon_holds(corners.subspan(at, each))) return true;
  }
  return false;
}

void check_axes(std::span<const double> point, size_t axes) {
  if (point.size() == axes) return;
  throw UserError(
      fmt::format("has {} coordinates, and a point in this mesh needs {}.", point.size(), axes));
}

[[noreturn]] void refuse_outside(std::span<const double> point,
                                 const std::array<Vector, 2>& bounds) {
  std::vector<std::string> ranges;
  for (size_t axis = 0; axis < point.size(); ++axis)
    ranges.push_back(
        fmt::format("{} from {:.10g} to {:.10g}", "xyz"[axis], bounds[0][axis], bounds[1][axis]));
  throw UserError(
      fmt::format("is at [{}], which is in no cell of the mesh.\n  The mesh has {}. Give x first, "
                  "in the mesh's units.",
                  fmt::join(point, ", "), fmt::join(ranges, " and ")));
}

}  // namespace

uint64_t locate_in_grid(const MeshSpec& grid, std::span<const double> point) {
  check_axes(point, grid.shape.size());
  std::array<Vector, 2> bounds{};
  for (size_t axis = 0; axis < point.size(); ++axis) {
    bounds[0][axis] = grid.origin[axis];
    bounds[1][axis] = grid.origin[axis] + double(grid.shape[axis]) * grid.spacing[axis];
  }
  uint64_t id = 0;
  for (size_t axis = point.size(); axis-- > 0;) {
    double at = point[axis];
    if (axis == 0 && grid.in_degrees() && (at < bounds[0][0] || at > bounds[1][0]))
      at -= 360 * std::floor((at - bounds[0][0]) / 360);
    const double along = (at - grid.origin[axis]) / grid.spacing[axis];
    if (!(along >= 0 && along <= double(grid.shape[axis]) + kRoundOff))
      refuse_outside(point, bounds);
    const uint64_t size = grid.value_shape()[axis];
    id = id * size + std::min(uint64_t(along + (grid.at_nodes ? 0.5 : kRoundOff)), size - 1);
  }
  return id;
}

uint64_t locate_in_mesh(const Mesh& mesh, const MeshSpec& spec, std::span<const double> point) {
  const bool at_nodes = spec.at_nodes, in_degrees = spec.in_degrees();
  const bool solid = std::ranges::any_of(mesh.types, is_solid);
  check_axes(point, solid ? 3 : 2);
  const auto offset = [&](size_t id, bool of_node) {
    const Vector at = of_node ? mesh.position(id, true) : position_in(mesh, id, spec);
    const double east = at[0] - point[0];
    return Vector{in_degrees ? std::remainder(east, 360) : east, at[1] - point[1],
                  solid ? at[2] - point[2] : 0};
  };
  std::vector<uint64_t> candidates;
  std::vector<uint32_t> nodes;
  std::vector<Vector> corners;
  for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
    mesh.list_points(cell, nodes);
    corners.clear();
    for (const uint32_t node : nodes) corners.push_back(offset(node, true));
    for (Vector& corner : corners) {  // a cell on the far side of the world must not reach round it
      if (in_degrees) corner[0] -= 360 * std::round((corner[0] - corners[0][0]) / 360);
    }
    if (in_degrees && !is_thin(mesh.types[cell]) && !solid) {
      const std::vector<Corner> outline = outline_on_globe(mesh, cell);
      if (outline.empty()) continue;
      const auto [west, east] = std::ranges::minmax(outline, {}, &Corner::x);
      const double x = point[0] + 360 * std::round(((west.x + east.x) / 2 - point[0]) / 360);
      corners.clear();
      for (const Corner& one : outline) corners.push_back({one.x - x, one.y - point[1], 0});
    }
    if (!box_holds(corners) || is_solid(mesh.types[cell]) != solid) continue;
    if (!cell_holds(mesh.types[cell], corners)) continue;
    if (at_nodes) {
      candidates.insert(candidates.end(), nodes.begin(), nodes.end());
    } else {
      candidates.push_back(cell);
    }
  }
  if (candidates.empty()) refuse_outside(point, mesh.bounds());
  return std::ranges::min(
      candidates, {}, [&](uint64_t id) { return dot(offset(id, at_nodes), offset(id, at_nodes)); });
}

}  // namespace quorra::study
