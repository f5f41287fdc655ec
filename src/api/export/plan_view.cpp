#include "api/export/plan_view.h"

#include <map>

#include "platform/base/errors.h"
#include "study/mesh/globe.h"

namespace quorra::api {
namespace {

constexpr double kRoundOff = 1e-9;  // degrees

void add_face(PlanView& view, std::span<const uint32_t> corners, uint32_t cell) {
  view.corners.insert(view.corners.end(), corners.begin(), corners.end());
  view.offsets.push_back(view.corners.size());
  view.cells.push_back(cell);
}

// Clips ears, since a cell may be concave, or have a neighbour's node along a side.
void add_triangles(PlanView& view, std::vector<uint32_t>& ring, uint32_t cell) {
  for (size_t at = 0; ring.size() > 2 && at < ring.size();) {
    const size_t tip = (at + 1) % ring.size();
    const std::array ear = {ring[at], ring[tip], ring[(at + 2) % ring.size()]};
    const Point &a = view.points[ear[0]], &b = view.points[ear[1]], &c = view.points[ear[2]];
    const auto intrudes = [&](uint32_t corner) {
      const Point& p = view.points[corner];
      return p != a && p != b && p != c &&
             std::min({turn(a, b, p), turn(b, c, p), turn(c, a, p)}) >= 0;
    };
    if (turn(a, b, c) <= 0 || std::ranges::any_of(ring, intrudes)) {
      ++at;
      continue;
    }
    add_face(view, ear, cell);
    ring.erase(ring.begin() + std::ptrdiff_t(tip));
    at = 0;
  }
}

PlanView view_of_grid(const Raster& raster, bool at_nodes) {
  PlanView view{at_nodes};
  const uint32_t columns = raster.size[0] + !at_nodes, rows = raster.size[1] + !at_nodes;
  const double inset = at_nodes ? 0.5 : 0;
  std::vector<uint32_t> ring;
  for (uint32_t row = 0, cell = 0; row < rows; ++row) {
    for (uint32_t column = 0; column < columns; ++column) {
      const uint32_t point = view.points.size();
      view.points.push_back({raster.corner[0] + (column + inset) * raster.spacing[0],
                             raster.corner[1] + (row + inset) * raster.spacing[1]});
      if (row == 0 || column == 0) continue;
      ring = {point - columns - 1, point - columns, point, point - 1};
      at_nodes ? add_triangles(view, ring, cell) : add_face(view, ring, cell);
      ++cell;
    }
  }
  return view;
}

using Copies = std::map<std::pair<uint32_t, Point>, uint32_t>;  // by their nodes and places

// The points of a cell in degrees. Where the mesh's own are elsewhere, they are added to the view.
std::vector<uint32_t> ring_on_globe(const study::Mesh& mesh, uint32_t cell, PlanView& view,
                                    Copies& copies) {
  std::vector<uint32_t> ring;
  const std::vector<study::Corner> outline = study::outline_on_globe(mesh, cell);
  if (outline.empty()) return ring;
  const auto [west, east] = std::ranges::minmax(outline, {}, &study::Corner::x);
  const bool is_torn = study::is_torn(mesh, cell);
  const double turns = is_torn ? std::floor(((west.x + east.x) / 2 - *view.west) / 360) : 0;
  for (const auto& [x, y, node] : outline) {
    const Point at = {x - 360 * turns, y};
    const Point own = view.points[node];
    if (std::abs(at[0] - own[0]) < kRoundOff && at[1] == own[1]) {
      ring.push_back(node);
      continue;
    }
    const auto [copy, is_new] = copies.try_emplace({node, at}, view.points.size());
    if (is_new) view.points.push_back(at), view.copied.push_back(node);
    ring.push_back(copy->second);
  }
  return ring;
}

// It has no faces if any cell is solid.
PlanView view_of_mesh(const study::Mesh& mesh, const study::MeshSpec& spec, double scale) {
  const bool at_nodes = spec.at_nodes, on_globe = spec.in_degrees() && scale == 1;
  PlanView view{at_nodes};
  for (size_t cell = 0; on_globe && !view.west && cell < mesh.types.size(); ++cell) {
    if (!study::is_torn(mesh, cell)) continue;
    const auto [low, high] = mesh.bounds();
    view.west = low[0] + high[0] > 180 ? 0 : -180;
  }
  Copies copies;
  for (size_t i = 0; i < mesh.points.size(); i += 3)
    view.points.push_back({scale * mesh.points[i], scale * mesh.points[i + 1]});
  std::vector<uint32_t> ring;
  std::vector<Point> outline;
  for (uint32_t cell = 0; cell < mesh.types.size(); ++cell) {
    if (study::is_solid(mesh.types[cell])) return {};
    if (study::is_thin(mesh.types[cell])) continue;
    ring.assign(mesh.cell(cell).begin(), mesh.cell(cell).end());
    if (on_globe) ring = ring_on_globe(mesh, cell, view, copies);
    if (ring.empty()) continue;
    // Some files pad a triangle to four corners by naming one twice.
    ring.erase(std::ranges::unique(ring).begin(), ring.end());
    if (ring.front() == ring.back()) ring.pop_back();
    outline.clear();
    for (const uint32_t corner : ring) outline.push_back(view.points[corner]);
    const double area = signed_area(outline);
    if (area == 0) continue;
    if (area < 0) std::reverse(ring.begin() + 1, ring.end());
    at_nodes ? add_triangles(view, ring, cell) : add_face(view, ring, cell);
  }
  return view;
}

}  // namespace

double signed_area(std::span<const Point> corners) {
  double twice = 0;
  for (size_t i = 2; i < corners.size(); ++i) twice += turn(corners[0], corners[i - 1], corners[i]);
  return twice / 2;
}

PlanView PlanView::of(const Contents& contents) {
  const study::PlaceSpec& place = place_in(contents);
  PlanView view;
  if (const std::optional<Raster> raster = Raster::of(place)) {
    view = view_of_grid(*raster, place.mesh->at_nodes);
  } else if (const auto& mesh = contents.meshes[contents.fields.front().place]) {
    const std::optional<study::ReferenceSystem> system = system_of(place);
    view = view_of_mesh(*mesh, *place.mesh, system ? system->scale : 1);
  }
  if (view.faces() == 0) refuse_mesh_for_gis(contents);
  return view;
}

std::array<Point, 2> PlanView::bounds(std::span<const uint32_t> some) const {
  Point low = points[some[0]], high = low;
  for (const uint32_t point : some) {
    for (const size_t axis : {0, 1}) {
      low[axis] = std::min(low[axis], points[point][axis]);
      high[axis] = std::max(high[axis], points[point][axis]);
    }
  }
  return {low, high};
}

void refuse_overlap() {
  throw UserError(
      "seen from above, the mesh's cells lie over each other, so a place has no one value.\n  "
      "Nothing was exported. Export NAME.xmf for ParaView. If float32 coordinates have folded "
      "thin cells, give mesh.file one with more digits.");
}

}  // namespace quorra::api
