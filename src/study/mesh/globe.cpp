#include "study/mesh/globe.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorra::study {
namespace {

// A float32 in radians misses a pole by a few millionths of a degree.
bool is_pole(const Corner& corner) { return std::abs(std::abs(corner.y) - 90) < 1e-5; }

// The longitude that means the same as `x`, and is nearest to `near`.
double beside(double x, double near) { return x - 360 * std::nearbyint((x - near) / 360); }

double longitude_of_torn(const Mesh& mesh, size_t cell) {
  std::vector<uint32_t> points;
  mesh.list_points(cell, points);
  const double first = mesh.position(points[0], true)[0];
  double east = 0;
  for (const uint32_t point : points)
    east += std::remainder(mesh.position(point, true)[0] - first, 360);
  const double centre = first + east / points.size();
  // As the mesh's nearest point has it: -179.9, and not 180.1.
  const auto offset = [&](uint32_t point) {
    return std::remainder(centre - mesh.position(point, true)[0], 360);
  };
  const uint32_t nearest =
      std::ranges::min(points, {}, [&](uint32_t point) { return std::abs(offset(point)); });
  return mesh.position(nearest, true)[0] + offset(nearest);
}

}  // namespace

bool is_torn(const Mesh& mesh, size_t cell) { return mesh.widths(cell)[0] > 180; }

double degrees_across(const Mesh& mesh, size_t cell) {
  if (!is_torn(mesh, cell)) return mesh.widths(cell)[0];
  std::vector<uint32_t> points;
  mesh.list_points(cell, points);
  const double middle = longitude_of_torn(mesh, cell);
  double reach = 0;
  for (const uint32_t point : points)
    reach = std::max(reach, std::abs(std::remainder(mesh.position(point, true)[0] - middle, 360)));
  return 2 * reach;
}

std::array<double, 3> position_in(const Mesh& mesh, size_t id, const MeshSpec& spec) {
  std::array<double, 3> position = mesh.position(id, spec.at_nodes);
  if (!spec.at_nodes && spec.in_degrees() && is_torn(mesh, id))
    position[0] = longitude_of_torn(mesh, id);
  return position;
}

std::vector<uint32_t> close_seam(Mesh& mesh) {
  std::vector<uint32_t> originals, points;
  const auto corner = [&](uint32_t point) {
    return Corner{mesh.points[size_t{3} * point], mesh.points[size_t{3} * point + 1], point};
  };
  for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
    if (!is_torn(mesh, cell)) continue;
    mesh.list_points(cell, points);
    const double near = corner(std::ranges::min(points, {}, [&](uint32_t point) {
                          return is_pole(corner(point));
                        })).x;
    const bool has_faces = mesh.types[cell] == kPolyhedron;
    const size_t first = mesh.offsets[cell] + has_faces;
    for (size_t at = first, face = first; at < mesh.offsets[cell + 1]; ++at) {
      uint32_t& point = mesh.connectivity[at];
      if (has_faces && at == face) {  // it is a face's number of points
        face += point + 1;
        continue;
      }
      auto [x, y, z] = mesh.position(point, true);
      const double moved = is_pole(corner(point)) ? near : beside(x, near);
      if (moved == x) continue;
      originals.push_back(std::exchange(point, mesh.points.size() / 3));
      mesh.points.insert(mesh.points.end(), {moved, y, z});
    }
  }
  return originals;
}

std::vector<Corner> outline_on_globe(const Mesh& mesh, size_t cell) {
  std::vector<Corner> corners;
  for (const uint32_t point : mesh.cell(cell))
    corners.push_back({mesh.points[size_t{3} * point], mesh.points[size_t{3} * point + 1], point});
  // A pole's own longitude means nothing, so the sides that meet there follow their meridians.
  std::vector<Corner> poles;
  if (const auto pole = std::ranges::find_if(corners, is_pole); pole != corners.end()) {
    const auto after = std::find_if_not(pole, corners.end(), is_pole);
    std::ranges::rotate(corners, after);
    std::ranges::copy_if(corners, std::back_inserter(poles), is_pole);
    // A band from one pole to the other has its longitudes only there.
    if (poles.front().y * poles.back().y < 0) {
      poles.clear();
    } else {
      std::erase_if(corners, is_pole);
    }
  }
  if (corners.size() < 2) return {};
  for (size_t at = 1; at < corners.size(); ++at)
    corners[at].x = beside(corners[at].x, corners[at - 1].x);
  const Corner first = corners.front(), last = corners.back();
  if (!poles.empty()) {
    corners.push_back({last.x, poles.front().y, poles.front().point});
    corners.push_back({first.x, poles.back().y, poles.back().point});
  } else if (const double end = beside(first.x, last.x); std::abs(end - first.x) > 180) {
    const double pole = std::copysign(90, first.y);  // which its sides have gone round
    for (const Corner& one : {Corner{end, first.y, first.point}, Corner{end, pole, first.point},
                              Corner{first.x, pole, first.point}})
      corners.push_back(one);
  }
  return corners;
}

}  // namespace quorra::study
