#include "study/mesh/tiles.h"

#include "study/mesh/globe.h"

namespace quorra::study {
namespace {

constexpr size_t kCellsInLeaf = 4;

void find_outline(const Mesh& mesh, const MeshSpec& spec, size_t cell,
                  std::vector<Corner>& corners) {
  corners.clear();
  if (spec.in_degrees() && !is_thin(mesh.types[cell])) {
    corners = outline_on_globe(mesh, cell);
    return;
  }
  for (const size_t point : mesh.cell(cell))
    corners.push_back({mesh.points[3 * point], mesh.points[3 * point + 1], uint32_t(point)});
}

}  // namespace

Box Box::around(const Path& path) {
  Box box;
  for (const auto& point : path) box.add({point, point});
  return box;
}

Box Box::around(const std::vector<Path>& paths) {
  Box box;
  for (const Path& path : paths) box.add(around(path));
  return box;
}

void Box::add(const Box& other) {
  low = {std::min(low[0], other.low[0]), std::min(low[1], other.low[1])};
  high = {std::max(high[0], other.high[0]), std::max(high[1], other.high[1])};
}

Box Box::widened() const {
  const double margin = (high[0] - low[0] + high[1] - low[1]) / 1024;
  return {{low[0] - margin, low[1] - margin}, {high[0] + margin, high[1] + margin}};
}

Tiles::Tiles(const MeshSpec& spec, const Mesh& mesh, const Box& wanted)
    : spec_(spec), mesh_(mesh), shape_(spec.value_shape()) {
  if (spec.is_grid()) {
    extent_ = box_of(root());
    return;
  }
  std::vector<Corner> corners;
  for (uint32_t cell = 0; cell < mesh.types.size(); ++cell) {
    find_outline(mesh, spec, cell, corners);
    Box box;
    for (const Corner& corner : corners) box.add({{corner.x, corner.y}, {corner.x, corner.y}});
    extent_.add(box);
    if (!corners.empty() && (spec.in_degrees() || box.meets(wanted))) cells_.push_back({box, cell});
  }
  boxes_.resize(2 * std::bit_ceil(cells_.size() / kCellsInLeaf + 1));
  build(root());
}

void Tiles::build(const Node& node) {
  const auto cells = std::span(cells_).subspan(node.first[0], node.end[0] - node.first[0]);
  Box& box = boxes_.at(node.index);
  for (const Cell& cell : cells) box.add(cell.box);
  if (const auto halves = halves_of(node)) {
    const size_t axis = box.high[1] - box.low[1] > box.high[0] - box.low[0];
    std::ranges::nth_element(
        cells, cells.begin() + std::ssize(cells) / 2, {},
        [&](const Cell& cell) { return cell.box.low[axis] + cell.box.high[axis]; });
    for (const Node& half : *halves) build(half);
  }
}

Tiles::Node Tiles::root() const {
  if (!spec_.is_grid()) return {{0, 0}, {cells_.size(), 1}};
  return {{0, 0}, {shape_[0], shape_.size() > 1 ? shape_[1] : 1}};
}

Box Tiles::box_of(const Node& node) const {
  if (!spec_.is_grid()) return boxes_[node.index];
  Box box{{0, -INFINITY}, {0, INFINITY}};
  for (size_t axis = 0; axis < shape_.size(); ++axis) {
    const auto edge = [&](uint64_t index) {
      const double cells = double(index) - (spec_.at_nodes ? 0.5 : 0);
      return spec_.origin[axis] +
             std::clamp(cells, 0.0, double(spec_.shape[axis])) * spec_.spacing[axis];
    };
    box.low[axis] = edge(node.first[axis]), box.high[axis] = edge(node.end[axis]);
  }
  return box;
}

std::optional<std::array<Tiles::Node, 2>> Tiles::halves_of(const Node& node) const {
  const size_t axis = node.end[1] - node.first[1] > node.end[0] - node.first[0];
  const uint64_t count = node.end[axis] - node.first[axis];
  if (count <= (spec_.is_grid() ? 1 : kCellsInLeaf)) return std::nullopt;
  std::array halves = {node, node};
  halves[0].end[axis] = halves[1].first[axis] = node.first[axis] + count / 2;
  halves[0].index = 2 * node.index + 1, halves[1].index = 2 * node.index + 2;
  return halves;
}

void Tiles::of_leaf(const Node& leaf, const Visit& visit) const {
  if (spec_.is_grid())
    return visit(leaf.first[0] + shape_[0] * leaf.first[1], box_of(leaf).corners());
  for (size_t i = leaf.first[0]; i < leaf.end[0]; ++i) of_cell(cells_[i].id, visit);
}

void Tiles::of_cell(size_t cell, const Visit& visit) const {
  thread_local std::vector<Corner> corners;
  thread_local Path tile;
  find_outline(mesh_, spec_, cell, corners);
  const size_t count = corners.size();
  if (is_thin(mesh_.types[cell]) || count == 0) return;
  tile.clear();
  Path::value_type centre{};
  for (const Corner& corner : corners) {
    tile.push_back({corner.x, corner.y});
    centre[0] += corner.x / double(count), centre[1] += corner.y / double(count);
  }
  if (!spec_.at_nodes) return visit(cell, tile);
  for (size_t i = 0; i < count; ++i) {
    const Corner &at = corners[i], &next = corners[(i + 1) % count],
                 &last = corners[(i + count - 1) % count];
    tile = {{at.x, at.y},
            {(at.x + next.x) / 2, (at.y + next.y) / 2},
            centre,
            {(at.x + last.x) / 2, (at.y + last.y) / 2}};
    visit(at.point, tile);
  }
}

void Tiles::add_cells_at(const Node& node, const Path::value_type& point,
                         std::vector<uint32_t>& cells) const {
  if (!box_of(node).meets({point, point})) return;
  const auto halves = halves_of(node);
  for (size_t i = node.first[0]; !halves && i < node.end[0]; ++i) cells.push_back(cells_[i].id);
  for (size_t i = 0; halves && i < 2; ++i) add_cells_at((*halves)[i], point, cells);
}

}  // namespace quorra::study
