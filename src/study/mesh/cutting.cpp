#include "study/mesh/cutting.h"

#include <fmt/format.h>

#include <numbers>

#include "platform/base/errors.h"
#include "study/mesh/locating.h"
#include "study/mesh/measuring.h"
#include "study/mesh/tiles.h"

namespace quorra::study {
namespace {

using Point = Path::value_type;
using Paths = std::vector<Path>;

// A piece that is a smaller share of both its cell and its shape is only round-off.
constexpr double kSliver = 1e-6;
constexpr size_t kFewPoints = 16;

// Positive if `c` is to the left of the line from `a` to `b`.
double turn(const Point& a, const Point& b, const Point& c) {
  return (b[0] - a[0]) * (c[1] - a[1]) - (b[1] - a[1]) * (c[0] - a[0]);
}

Point part_way(const Point& a, const Point& b, double share) {
  return {a[0] + share * (b[0] - a[0]), a[1] + share * (b[1] - a[1])};
}

// Positive if the ring goes anticlockwise.
double signed_area(const Path& ring, const MeshSpec& spec) {
  double twice = 0;
  const auto flat = [&](size_t i) { return flattened(ring[i][0], ring[i][1], spec); };
  for (size_t i = 2; i < ring.size(); ++i) twice += turn(flat(0), flat(i - 1), flat(i));
  return twice / 2;
}

// From `a` to `b`, in the mesh's units, or in metres if those are degrees.
Point stride(const Point& a, const Point& b, const MeshSpec& spec) {
  const Point from = flattened(a[0], a[1], spec), to = flattened(b[0], b[1], spec);
  constexpr double kEccentricity = 0.0818191908426215;  // of WGS 84
  const double latitude = spec.in_degrees() ? (a[1] + b[1]) * std::numbers::pi / 360 : 0;
  const double scale =
      std::cos(latitude) / std::sqrt(1 - std::pow(kEccentricity * std::sin(latitude), 2));
  return {(to[0] - from[0]) * scale, (to[1] - from[1]) / scale};
}

// Sutherland and Hodgman's way. What is left of a ring that is not convex may have sides that run
// back along themselves, and those enclose nothing. `convex` goes anticlockwise.
void clip(Path& ring, std::span<const Point> convex) {
  thread_local Path kept;
  for (Point from = convex.back(); const Point& to : convex) {
    if (ring.empty()) return;
    kept.clear();
    for (Point last = ring.back(); const Point& next : ring) {
      const double before = turn(from, to, last), after = turn(from, to, next);
      if ((before < 0) != (after < 0))
        kept.push_back(part_way(last, next, before / (before - after)));
      if (after >= 0) kept.push_back(next);
      last = next;
    }
    ring.swap(kept);
    from = to;
  }
}

// Triangles that fan out from one corner add up to any tile, if those that turn back count against.
double area_inside(const Paths& rings, const Path& tile, const MeshSpec& spec) {
  thread_local Path part;
  double area = 0;
  for (size_t i = 2; i < tile.size(); ++i) {
    std::array triangle = {tile[0], tile[i - 1], tile[i]};
    const double way = turn(tile[0], tile[i - 1], tile[i]);
    if (way == 0) continue;
    if (way < 0) std::swap(triangle[1], triangle[2]);
    for (const Path& ring : rings) {
      clip(part = ring, triangle);
      area += (way < 0 ? -1 : 1) * signed_area(part, spec);
    }
  }
  return signed_area(tile, spec) < 0 ? -area : area;
}

// The share of a segment that is in the tile. A corner on its line counts as being to its right.
double share_inside(const Point& a, const Point& b, const Path& tile) {
  const Point way = {b[0] - a[0], b[1] - a[1]};
  double share = 0;
  for (Point last = tile.back(); const Point& next : tile) {
    const double before = turn(a, b, last), after = turn(a, b, next);
    if ((before > 0) != (after > 0)) {
      const Point at = part_way(last, next, before / (before - after));
      const double along =
          ((at[0] - a[0]) * way[0] + (at[1] - a[1]) * way[1]) / (way[0] * way[0] + way[1] * way[1]);
      share += (after > 0 ? 1 : -1) * std::clamp(along, 0.0, 1.0);
    }
    last = next;
  }
  return std::abs(share);
}

// What a box needs of a shape. A line's paths are single segments here.
Paths near(const Paths& paths, unsigned dimensions, const Box& box) {
  const Path corners = box.corners();
  Paths kept;
  for (const Path& path : paths) {
    if (!box.meets(Box::around(path))) continue;
    const auto is_left = [&](const Point& corner) { return turn(path[0], path[1], corner) > 0; };
    if (dimensions == 1 && std::ranges::count_if(corners, is_left) % 4 == 0) continue;
    kept.push_back(path);
    if (dimensions == 2) clip(kept.back(), corners);
    if (kept.back().empty()) kept.pop_back();
  }
  return kept;
}

class Cutter {
 public:
  Cutter(const MeshSpec& spec, const Mesh& mesh, const Box& of_shapes)
      : spec_(spec), mesh_(mesh), tiles_(spec, mesh, of_shapes) {
    if (!spec.at_nodes || spec.is_grid()) return;
    node_areas_.resize(mesh.points.size() / 3);
    for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
      tiles_.of_cell(cell, [&](uint64_t node, const Path& tile) {
        node_areas_[node] += std::abs(signed_area(tile, spec));
      });
    }
  }

  const Box& extent() const { return tiles_.extent(); }

  // Returns the share of it that is on the mesh.
  double cut(const Shape& shape, uint32_t feature, std::vector<Piece>& pieces) {
    dimensions_ = shape.dimensions, feature_ = feature, pieces_ = &pieces, whole_ = found_ = 0;
    Paths paths;
    for (const Path& path : shape.paths) {
      if (dimensions_ == 0) whole_ += 1, place(path.front());
      if (dimensions_ == 2) whole_ += signed_area(path, spec_), paths.push_back(path);
      for (size_t i = 1; dimensions_ == 1 && i < path.size(); ++i) {
        const auto [east, north] = stride(path[i - 1], path[i], spec_);
        whole_ += std::hypot(east, north);
        if (path[i - 1] != path[i]) paths.push_back({path[i - 1], path[i]});
      }
    }
    if (!paths.empty() && spec_.shape.size() == 1)
      throw UserError("the mesh is a grid of one axis, so --at takes only points.");
    for (const double shift : shifts()) {
      Paths moved = paths;
      for (Path& path : moved) {
        for (Point& point : path) point[0] += shift;
      }
      if (!moved.empty()) descend(tiles_.root(), moved, Box::around(moved));
    }
    return found_ == 0 ? 0 : found_ > (1 - 100 * kSliver) * whole_ ? 1 : found_ / whole_;
  }

 private:
  std::vector<double> shifts() const {
    return spec_.in_degrees() ? std::vector{0.0, -360.0, 360.0} : std::vector{0.0};
  }

  // A large shape is cut down on the way, so that no cell meets all of its points.
  void descend(const Tiles::Node& node, const Paths& paths, const Box& around) {
    const Box box = tiles_.box_of(node);
    if (!box.meets(around)) return;
    size_t points = 0;
    for (const Path& path : paths) points += path.size();
    const bool is_worthwhile = dimensions_ == 1 || points > kFewPoints;
    const Paths fewer = is_worthwhile ? near(paths, dimensions_, box.widened()) : Paths();
    const Paths& rest = is_worthwhile ? fewer : paths;
    if (rest.empty()) return;
    const auto halves = tiles_.halves_of(node);
    if (!halves)
      return tiles_.of_leaf(node, [&](uint64_t id, const Path& tile) { meet(id, tile, rest); });
    for (const Tiles::Node& half : *halves)
      descend(half, rest, is_worthwhile ? Box::around(rest) : around);
  }

  void meet(uint64_t id, const Path& tile, const Paths& paths) {
    const double size = std::abs(signed_area(tile, spec_));
    if (dimensions_ == 2) {
      const double area = area_inside(paths, tile, spec_);
      if (!(area > kSliver * std::min(size, whole_))) return;
      found_ += area;
      pieces_->push_back({id, feature_, area / (node_areas_.empty() ? size : node_areas_[id])});
      return;
    }
    for (const Path& segment : paths) {
      const double share = share_inside(segment[0], segment[1], tile);
      const auto [east, north] = stride(segment[0], segment[1], spec_);
      const double length = std::hypot(east, north);
      if (!(share * length > kSliver * std::min(std::sqrt(size), length))) continue;
      found_ += share * length;
      pieces_->push_back({id, feature_, share * length, {north / length, -east / length}});
    }
  }

  void place(const Point& point) try {
    const uint64_t id = spec_.is_grid()
                            ? locate_in_grid(spec_, std::span(point).first(spec_.shape.size()))
                            : locate_among_neighbours(point);
    pieces_->push_back({id, feature_});
    found_ += 1;
  } catch (const UserError&) {
    // It is off the mesh.
  }

  // Shows locate_in_mesh() only the cells that may hold the point.
  uint64_t locate_among_neighbours(const Point& point) const {
    std::vector<uint32_t> cells, nodes;
    for (const double shift : shifts())
      tiles_.add_cells_at(tiles_.root(), {point[0] + shift, point[1]}, cells);
    if (cells.empty()) throw UserError("");
    std::ranges::sort(cells);
    Mesh few;
    for (const uint32_t cell : cells) {
      for (const uint32_t node : mesh_.cell(cell)) {
        few.connectivity.push_back(nodes.size());
        nodes.push_back(node);
        std::ranges::copy(mesh_.position(node, true), std::back_inserter(few.points));
      }
      few.types.push_back(mesh_.types[cell]), few.offsets.push_back(nodes.size());
    }
    return (spec_.at_nodes ? nodes : cells)[locate_in_mesh(few, spec_, point)];
  }

  const MeshSpec& spec_;
  const Mesh& mesh_;
  const Tiles tiles_;
  std::vector<double> node_areas_;  // of a mesh whose values are at its nodes
  // Of the shape that is being cut.
  unsigned dimensions_ = 0;
  uint32_t feature_ = 0;
  double whole_ = 0, found_ = 0;
  std::vector<Piece>* pieces_ = nullptr;
};

}  // namespace

void Shape::add(unsigned part_dimensions, Path path, bool is_hole) {
  const auto is_finite = [](const Point& point) { return std::isfinite(point[0] + point[1]); };
  if (path.empty() || part_dimensions < dimensions || !std::ranges::all_of(path, is_finite)) return;
  if (std::exchange(dimensions, part_dimensions) < part_dimensions) paths.clear();
  if (dimensions == 2 && (signed_area(path, {}) < 0) != is_hole) std::ranges::reverse(path);
  paths.push_back(std::move(path));
}

Cut cut_shapes(const MeshSpec& spec, const Mesh& mesh, std::span<const Shape> shapes) {
  if (spec.shape.size() > 2 || std::ranges::any_of(mesh.types, is_solid))
    throw UserError("--at needs flat cells, and those of this mesh are solid.");
  Box all;
  for (const Shape& shape : shapes) all.add(Box::around(shape.paths));
  Cutter cutter(spec, mesh, all);
  Cut cut;
  for (uint32_t feature = 0; feature < shapes.size(); ++feature)
    cut.on_mesh.push_back(cutter.cut(shapes[feature], feature, cut.pieces));
  std::ranges::stable_sort(cut.pieces, {}, &Piece::cell);
  const auto text = [](const Box& box) {
    return fmt::format("x from {:.10g} to {:.10g} and y from {:.10g} to {:.10g}", box.low[0],
                       box.high[0], box.low[1], box.high[1]);
  };
  cut.extents =
      fmt::format("The features have {}. The mesh has {}.", text(all), text(cutter.extent()));
  return cut;
}

}  // namespace quorra::study
