#include "api/export/outlines.h"

#define BOOST_ALLOW_DEPRECATED_HEADERS  // which Boost 1.74 includes itself
#include <boost/geometry.hpp>
#include <boost/geometry/geometries/adapted/std_array.hpp>
#include <boost/geometry/index/rtree.hpp>
#include <boost/pending/disjoint_sets.hpp>
#include <unordered_map>

BOOST_GEOMETRY_REGISTER_STD_ARRAY_CS(cs::cartesian)

namespace quorra::api {
namespace {

namespace geometry = boost::geometry;

constexpr uint32_t kNone = UINT32_MAX;
// Of a side's length: an outline keeps so far from each node. It then never meets itself there,
// even if the node's value is the level, as a dry one's is for a level of 0.
constexpr double kClearance = 1e-5;
// Of a side's length: how far a node may be from it and yet hang on it.
constexpr double kHangingTolerance = 1e-6;

// How far rounding may have moved a point from a side, if they are all in single precision.
double round_off(std::span<const Point> points) {
  Point most{};
  for (const Point& point : points) {
    for (size_t axis = 0; axis < 2; ++axis) {
      const float size = std::abs(static_cast<float>(point[axis]));
      if (size != std::abs(point[axis])) return 0;
      most[axis] = std::max<double>(most[axis], size - std::nextafter(size, 0.F));
    }
  }
  return std::hypot(most[0], most[1]);
}

// Without the points along a straight run of a grid's sides.
Ring with_only_corners(const Ring& ring) {
  Ring corners;
  for (size_t i = 0; i < ring.size(); ++i) {
    const Point &a = ring[(i + ring.size() - 1) % ring.size()], &b = ring[i],
                &c = ring[(i + 1) % ring.size()];
    if ((a[0] != b[0] || b[0] != c[0]) && (a[1] != b[1] || b[1] != c[1])) corners.push_back(b);
  }
  return corners;
}

}  // namespace

// It walks with the wet part, that above the level, on its left. It goes by which faces share a
// side, and never by coordinates, so round-off cannot leave a ring open or a hole without its
// shell.
class Outliner::Tracer {
 public:
  Tracer(const Outliner& mesh, std::span<const double> values, const Blending& blending,
         double level)
      : mesh_(mesh),
        view_(mesh.view_),
        values_(values),
        blending_(blending),
        level_(level),
        areas_(view_.faces()),
        walked_(view_.corners.size()) {}

  std::vector<Polygon> trace() {
    std::vector<uint32_t> starts;
    for (uint32_t side = 0; side < view_.corners.size(); ++side) {
      if (!has_wet_part(side)) continue;
      if (is_shore(side) || !is_wet(mesh_.from(side))) starts.push_back(side);
      if (!is_shore(side) && side < mesh_.twins_[side])
        areas_.union_set(mesh_.faces_[side], mesh_.faces_[mesh_.twins_[side]]);
    }
    std::map<size_t, Polygon> by_area;
    for (const uint32_t side : starts) {
      if (!walked_[side]) walk(side, by_area[areas_.find_set(mesh_.faces_[side])]);
    }
    std::vector<Polygon> polygons;
    for (auto& [area, rings] : by_area) {
      const auto holes =
          std::ranges::partition(rings, [](const Ring& ring) { return signed_area(ring) > 0; });
      const size_t shells = rings.size() - holes.size();
      if (shells > 1) refuse_overlap();
      if (shells == 1) polygons.push_back(std::move(rings));  // or else it is too thin to measure
    }
    return polygons;
  }

 private:
  bool is_wet(uint32_t point) const { return !view_.at_nodes || values_[point] > level_; }
  bool has_wet_part(uint32_t side) const {
    return view_.at_nodes ? is_wet(mesh_.from(side)) || is_wet(mesh_.to(side))
                          : values_[view_.cells[mesh_.faces_[side]]] > level_;
  }
  // Whether nothing wet lies beyond it.
  bool is_shore(uint32_t side) const {
    return mesh_.twins_[side] == kNone || !has_wet_part(mesh_.twins_[side]);
  }

  Point crossing(uint32_t wet, uint32_t dry) const {
    const double drop = values_[wet] - values_[dry];
    const double share =
        blending_.allows(values_[wet], values_[dry])
            ? std::clamp((values_[wet] - level_) / drop, kClearance, 1 - kClearance)
            : 0.5;
    const Point &a = view_.points[wet], &b = view_.points[dry];
    return {a[0] + share * (b[0] - a[0]), a[1] + share * (b[1] - a[1])};
  }

  // The next side of its face that has a wet part.
  uint32_t following(uint32_t side) const {
    do side = mesh_.next(side);
    while (!has_wet_part(side));
    return side;
  }

  // Each turn of the loop begins where a side's wet part does. A walk that comes to a point for
  // the second time has been round a ring that touches the rest there.
  void walk(uint32_t side, Polygon& rings) {
    Ring ring;
    std::unordered_map<uint32_t, size_t> places;  // in the ring, of the mesh's points
    const auto close_from = [&](size_t place) {
      Ring closed = with_only_corners({ring.begin() + std::ptrdiff_t(place), ring.end()});
      if (closed.size() > 2) rings.push_back(std::move(closed));
      ring.resize(place);
    };
    const auto pass = [&](uint32_t point) {
      const size_t place = places.try_emplace(point, ring.size()).first->second;
      if (place < ring.size() && ring[place] == view_.points[point]) close_from(place);
      places[point] = ring.size();
      ring.push_back(view_.points[point]);
    };
    for (; !walked_[side]; side = following(is_shore(side) ? side : mesh_.twins_[side])) {
      walked_[side] = true;
      const uint32_t from = mesh_.from(side), to = mesh_.to(side);
      if (!is_wet(from)) ring.push_back(crossing(to, from));
      if (!is_shore(side)) continue;
      if (is_wet(from)) pass(from);
      if (!is_wet(to)) ring.push_back(crossing(from, to));
    }
    close_from(0);
  }

  const Outliner& mesh_;
  const PlanView& view_;
  const std::span<const double> values_;
  const Blending& blending_;
  const double level_;
  boost::disjoint_sets_with_storage<> areas_;  // of faces
  std::vector<bool> walked_;
};

Outliner::Outliner(PlanView view) : view_(std::move(view)) {
  pair_sides();
  if (view_.at_nodes) return;  // which need not agree where such faces meet
  if (weld_points()) pair_sides();
  if (add_hanging_nodes()) pair_sides();
}

std::vector<Polygon> Outliner::above(std::span<const double> values, const Blending& blending,
                                     double level) const {
  if (!view_.at_nodes) return Tracer(*this, values, blending, level).trace();
  std::vector<double> at_points(view_.points.size());
  for (uint32_t point = 0; point < at_points.size(); ++point)
    at_points[point] = values[view_.node(point)];
  values = at_points;
  Outliner welded = *this;
  if (welded.weld_points(values)) welded.pair_sides();
  return Tracer(welded, values, blending, level).trace();
}

void Outliner::pair_sides() {
  faces_.clear();
  for (uint32_t face = 0; face < view_.faces(); ++face)
    faces_.resize(view_.offsets[face + 1], face);
  // A list, for each point, of the sides that begin there.
  std::vector<uint32_t> first(view_.points.size(), kNone), another(faces_.size());
  const auto find = [&](uint32_t start, uint32_t end) {
    uint32_t side = first[start];
    while (side != kNone && to(side) != end) side = another[side];
    return side;
  };
  twins_.assign(faces_.size(), kNone);
  for (uint32_t side = 0; side < faces_.size(); ++side) {
    if (find(from(side), to(side)) != kNone) refuse_overlap();
    if (const uint32_t twin = find(to(side), from(side)); twin != kNone) {
      twins_[side] = twin;
      twins_[twin] = side;
    }
    another[side] = std::exchange(first[from(side)], side);
  }
}

std::vector<uint32_t> Outliner::points_on_edge() const {
  std::vector<uint32_t> points;
  for (uint32_t side = 0; side < twins_.size(); ++side) {
    if (twins_[side] == kNone) points.push_back(from(side));
  }
  std::ranges::sort(points);
  points.erase(std::ranges::unique(points).begin(), points.end());
  return points;
}

// A mesh that was joined from a solver's partitions has the points of their seams twice.
bool Outliner::weld_points(std::span<const double> at_nodes) {
  constexpr double kRoundOff = 1e-5;
  std::vector<uint32_t> points = points_on_edge(), kept(view_.points.size());
  std::ranges::sort(points, {}, [&](uint32_t point) { return view_.points[point]; });
  std::iota(kept.begin(), kept.end(), 0);
  bool any = false;
  for (size_t i = 1; i < points.size(); ++i) {
    if (view_.points[points[i]] != view_.points[points[i - 1]]) continue;
    if (!at_nodes.empty()) {
      const double a = at_nodes[points[i]], b = at_nodes[points[i - 1]];
      if (std::isnan(a) != std::isnan(b) ||
          std::abs(a - b) > kRoundOff * std::min(std::abs(a), std::abs(b)))
        return false;
    }
    kept[points[i]] = kept[points[i - 1]];
    any = true;
  }
  for (uint32_t& corner : view_.corners) corner = kept[corner];
  return any;
}

// A quadtree's large cell has one side where its small neighbours have two.
bool Outliner::add_hanging_nodes() {
  using Node = std::pair<Point, uint32_t>;
  std::vector<Node> nodes;
  for (const uint32_t point : points_on_edge()) nodes.emplace_back(view_.points[point], point);
  const geometry::index::rtree<Node, geometry::index::linear<16>> tree(nodes);
  const double rounding = round_off(view_.points);
  std::vector<uint32_t> corners, offsets = {0};
  for (uint32_t side = 0; side < twins_.size(); ++side) {
    corners.push_back(from(side));
    if (twins_[side] == kNone) {
      const Point &a = view_.points[from(side)], &b = view_.points[to(side)];
      const geometry::model::segment<Point> line(a, b);
      const double length = geometry::distance(a, b);
      const bool is_oblique = a[0] != b[0] && a[1] != b[1];  // or its nodes are rounded alike
      const double slack =
          std::clamp(is_oblique ? rounding : 0, kHangingTolerance * length, length / 8);
      const auto [low, high] = view_.bounds(std::array{from(side), to(side)});
      const geometry::model::box<Point> near({low[0] - slack, low[1] - slack},
                                             {high[0] + slack, high[1] + slack});
      nodes.clear();
      tree.query(geometry::index::intersects(near), std::back_inserter(nodes));
      std::ranges::sort(nodes, {},
                        [&](const Node& node) { return geometry::distance(a, node.first); });
      for (const auto& [at, point] : nodes) {
        const bool is_own = std::ranges::count(view_.face(faces_[side]), point) > 0;
        if (!is_own && geometry::distance(at, line) <= slack) corners.push_back(point);
      }
    }
    if (next(side) < side) offsets.push_back(corners.size());
  }
  view_.offsets = std::move(offsets);
  view_.corners = std::move(corners);
  return view_.corners.size() > twins_.size();
}

}  // namespace quorra::api
