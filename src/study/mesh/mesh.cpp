#include "study/mesh/mesh.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "platform/base/errors.h"
#include "study/mesh/vtu_file.h"

namespace quorra::study {
namespace {

using Indices = std::span<const uint32_t>;

// Axis-aligned cells, which number their corners in another order than quads and hexahedra.
constexpr uint32_t kPixel = 8;
constexpr uint32_t kVoxel = 11;
// Cells that are kept as one of a more general type.
constexpr uint32_t kPolyVertex = 2, kPolyLine = 4, kTriangleStrip = 6;
constexpr uint32_t kPentagonalPrism = 15, kHexagonalPrism = 16;

std::vector<uint32_t> read_indices(const VtuFile& file, const char* name) {
  const char* cells = file.piece().child("Polys") ? "Polys" : "Cells";
  const pugi::xml_node array = file.piece().child(cells).find_child_by_attribute("Name", name);
  std::vector<uint32_t> indices;
  if (!array) return indices;
  for (const double number : file.numbers(array)) {
    if (!(number <= UINT32_MAX)) throw CorruptData("it is too large for 32-bit indices");
    indices.push_back(std::max(number, 0.0));  // cells without faces have an offset of -1
  }
  return indices;
}

// Hands out consecutive stretches of an array, given where each ends.
class Stretches {
 public:
  explicit Stretches(std::vector<uint32_t> all) : all_(std::move(all)) {}

  size_t size() const { return all_.size(); }

  Indices up_to(uint32_t end) {
    if (end <= start_ || end > all_.size()) throw CorruptData("its offsets are out of order");
    const uint32_t start = std::exchange(start_, end);
    return Indices(all_).subspan(start, end - start);
  }

 private:
  std::vector<uint32_t> all_;
  uint32_t start_ = 0;
};

void check_points(Indices points, const Mesh& mesh) {
  if (std::ranges::max(points) >= mesh.points.size() / 3) {
    throw CorruptData(fmt::format("cell {} names a point that it lacks", mesh.types.size()));
  }
}

void check_faces(Indices stream, const Mesh& mesh) {
  size_t faces = 0;
  Indices rest = stream.subspan(1);
  for (; !rest.empty() && rest[0] >= 3 && rest[0] < rest.size(); ++faces) {
    check_points(rest.subspan(1, rest[0]), mesh);
    rest = rest.subspan(rest[0] + 1);
  }
  if (!rest.empty() || faces != stream[0]) {
    throw CorruptData(fmt::format("cell {} has malformed faces", mesh.types.size()));
  }
}

void check_shape(uint32_t type, Indices cell, const Mesh& mesh) {
  static const std::map<uint32_t, size_t> kCorners = {
      {kVertex, 1},           {kLine, 2},           {kTriangle, 3},   {kPixel, 4}, {kQuad, 4},
      {kTetrahedron, 4},      {kVoxel, 8},          {kHexahedron, 8}, {kWedge, 6}, {kPyramid, 5},
      {kPentagonalPrism, 10}, {kHexagonalPrism, 12}};
  if (type == kPolyhedron) return check_faces(cell, mesh);
  const auto corners = kCorners.find(type);
  const bool takes_any_number =
      type == kPolyVertex || type == kPolyLine || type == kTriangleStrip || type == kPolygon;
  if (!takes_any_number && (corners == kCorners.end() || corners->second != cell.size())) {
    throw CorruptData(fmt::format("cell {} has VTK type {} and {} points, so it is no linear cell",
                                  mesh.types.size(), type, cell.size()));
  }
  check_points(cell, mesh);
}

// Laid out as in Mesh::cell.
std::vector<uint32_t> faces_of_prism(Indices cell) {
  const uint32_t sides = cell.size() / 2;
  std::vector<uint32_t> faces = {sides + 2, sides};
  faces.insert(faces.end(), cell.rbegin() + sides, cell.rend());
  faces.push_back(sides);
  faces.insert(faces.end(), cell.begin() + sides, cell.end());
  for (uint32_t last = sides - 1, at = 0; at < sides; last = at++)
    faces.insert(faces.end(), {4, cell[last], cell[at], cell[at + sides], cell[last + sides]});
  return faces;
}

void add_cell(uint32_t type, Indices cell, Mesh& mesh) {
  check_shape(type, cell, mesh);
  if (type == kPentagonalPrism || type == kHexagonalPrism)
    return add_cell(kPolyhedron, faces_of_prism(cell), mesh);
  const auto first = mesh.connectivity.insert(mesh.connectivity.end(), cell.begin(), cell.end());
  if (type == kPixel || type == kVoxel) {
    for (size_t face = 0; face < cell.size(); face += 4)
      std::swap(first[face + 2], first[face + 3]);
    ++type;
  } else if (type == kTriangleStrip) {  // whose points are on its two edges by turns
    for (size_t at = 0; at < cell.size(); ++at)
      first[at % 2 ? at / 2 : cell.size() - 1 - at / 2] = cell[at];
    type = kPolygon;
  } else if (type == kPolyVertex || type == kPolyLine) {
    --type;
  }
  mesh.types.push_back(static_cast<CellType>(type));
  mesh.offsets.push_back(mesh.connectivity.size());
}

// A surface's file (.vtp) names no types.
std::vector<uint32_t> polygon_types(Indices ends) {
  std::vector<uint32_t> types;
  for (uint32_t start = 0; const uint32_t end : ends) {
    const uint32_t corners = end - std::exchange(start, end);
    types.push_back(corners == 3 ? kTriangle : corners == 4 ? kQuad : kPolygon);
  }
  return types;
}

// Each polyhedron's faces, laid out as in Mesh::cell, and where each cell's end.
struct Faces {
  std::vector<uint32_t> stream;
  std::vector<uint32_t> ends;
};

// From version 2.3 of the format, the faces are listed once, and each cell names its own.
Faces read_faces(const VtuFile& file) {
  const std::vector<uint32_t> cell_ends = read_indices(file, "polyhedron_offsets");
  if (cell_ends.empty()) return {read_indices(file, "faces"), read_indices(file, "faceoffsets")};
  Stretches corners(read_indices(file, "face_connectivity"));
  std::vector<Indices> listed;
  for (const uint32_t end : read_indices(file, "face_offsets"))
    listed.push_back(corners.up_to(end));
  Stretches named(read_indices(file, "polyhedron_to_faces"));
  Faces faces;
  for (uint32_t start = 0; const uint32_t end : cell_ends) {
    if (end > start) {  // other cells have none
      faces.stream.push_back(end - std::exchange(start, end));
      for (const uint32_t face : named.up_to(end)) {
        if (face >= listed.size()) throw CorruptData("a polyhedron names a face that it lacks");
        faces.stream.push_back(listed[face].size());
        faces.stream.insert(faces.stream.end(), listed[face].begin(), listed[face].end());
        // A face is in two cells at most.
        if (faces.stream.size() > 4 * corners.size()) throw CorruptData("its faces are repeated");
      }
    }
    faces.ends.push_back(faces.stream.size());
  }
  return faces;
}

void check_triples(const Mesh& mesh) {
  const auto finite = [](double x) { return std::isfinite(x); };
  if (mesh.points.size() % 3 != 0 || !std::ranges::all_of(mesh.points, finite)) {
    throw CorruptData("its points are not triples of finite numbers");
  }
}

void check_count(const Mesh& mesh, uint64_t cells, bool at_nodes) {
  if (const size_t found = at_nodes ? mesh.points.size() / 3 : mesh.types.size(); found != cells) {
    throw CorruptData(
        fmt::format("it has {} {}, and the study {}", found, at_nodes ? "nodes" : "cells", cells));
  }
}

Mesh parse_mesh(const VtuFile& file) {
  Mesh mesh{.points = file.numbers(file.piece().child("Points").child("DataArray"))};
  check_triples(mesh);
  if (file.piece().attribute("NumberOfLines").as_uint() > 0 ||
      file.piece().attribute("NumberOfStrips").as_uint() > 0)
    throw CorruptData("it has lines or strips");
  const std::vector<uint32_t> ends = read_indices(file, "offsets");
  const std::vector<uint32_t> types =
      file.piece().child("Polys") ? polygon_types(ends) : read_indices(file, "types");
  auto [face_stream, face_ends] = read_faces(file);
  Stretches corners(read_indices(file, "connectivity"));
  Stretches faces(std::move(face_stream));
  for (size_t cell = 0; cell < types.size(); ++cell) {
    const bool polyhedron = types[cell] == kPolyhedron;
    if (cell >= ends.size() || (polyhedron && cell >= face_ends.size())) {
      throw CorruptData("it lacks 'offsets', or 'faceoffsets' for its polyhedra");
    }
    const Indices points = corners.up_to(ends[cell]);
    add_cell(types[cell], polyhedron ? faces.up_to(face_ends[cell]) : points, mesh);
  }
  return mesh;
}

// Calls `visit` with each of a cell's points; with a polyhedron's, once for each face that has it.
template <class Visit>
void visit_points(const Mesh& mesh, size_t id, Visit visit) {
  const auto visit_all = [&](Indices some) {
    for (const uint32_t point : some) visit(&mesh.points[size_t{3} * point]);
  };
  if (mesh.types[id] != kPolyhedron) return visit_all(mesh.cell(id));
  for (Indices rest = mesh.cell(id).subspan(1); !rest.empty(); rest = rest.subspan(rest[0] + 1)) {
    visit_all(rest.subspan(1, rest[0]));
  }
}

}  // namespace

void Mesh::list_points(size_t id, std::vector<uint32_t>& listed) const {
  listed.clear();
  visit_points(*this, id,
               [&](const double* point) { listed.push_back((point - points.data()) / 3); });
  if (types[id] != kPolyhedron) return;
  std::ranges::sort(listed);
  listed.erase(std::ranges::unique(listed).begin(), listed.end());
}

std::array<double, 3> Mesh::centre(size_t id) const {
  std::array<double, 3> sum{};
  size_t count = 0;
  visit_points(*this, id, [&](const double* point) {
    for (size_t axis = 0; axis < 3; ++axis) sum[axis] += point[axis];
    ++count;
  });
  return {sum[0] / count, sum[1] / count, sum[2] / count};
}

std::array<double, 3> Mesh::widths(size_t id) const {
  std::array<double, 3> low = centre(id), high = low;
  visit_points(*this, id, [&](const double* point) {
    for (size_t axis = 0; axis < 3; ++axis) {
      low[axis] = std::min(low[axis], point[axis]);
      high[axis] = std::max(high[axis], point[axis]);
    }
  });
  return {high[0] - low[0], high[1] - low[1], high[2] - low[2]};
}

std::array<std::array<double, 3>, 2> Mesh::bounds() const {
  std::array<double, 3> low = {INFINITY, INFINITY, INFINITY};
  std::array<double, 3> high = {-INFINITY, -INFINITY, -INFINITY};
  for (size_t i = 0; i < points.size(); ++i) {
    low[i % 3] = std::min(low[i % 3], points[i]);
    high[i % 3] = std::max(high[i % 3], points[i]);
  }
  return {low, high};
}

Mesh mesh_in(std::string contents, const std::filesystem::path& file, uint64_t cells,
             bool at_nodes) try {
  Mesh mesh = parse_mesh(VtuFile(std::move(contents)));
  check_count(mesh, cells, at_nodes);
  return mesh;
} catch (const CorruptData& error) {
  refuse_mesh(file, error.what());
}

void check_mesh(const Mesh& mesh, uint64_t cells, bool at_nodes) {
  check_triples(mesh);
  check_count(mesh, cells, at_nodes);
  if (mesh.offsets.size() != mesh.types.size() + 1 || mesh.offsets[0] != 0)
    throw CorruptData("its offsets are not those of its cells");
  constexpr uint32_t kKept[] = {kVertex,      kLine,       kTriangle, kPolygon, kQuad,
                                kTetrahedron, kHexahedron, kWedge,    kPyramid, kPolyhedron};
  Stretches corners(mesh.connectivity);
  for (size_t cell = 0; cell < mesh.types.size(); ++cell) {
    const uint32_t type = mesh.types[cell];
    if (std::ranges::count(kKept, type) == 0)
      throw CorruptData(fmt::format("cell {} has the VTK type {}", cell, type));
    check_shape(type == kVertex ? kPolyVertex
                : type == kLine ? kPolyLine
                                : type,
                corners.up_to(mesh.offsets[cell + 1]), mesh);
  }
}

void refuse_mesh(const std::filesystem::path& file, std::string_view why) {
  throw UserError(
      fmt::format("cannot use the mesh {}: {}.\n  Maps cannot be drawn on it. Check the study's "
                  "number of cells or nodes, and point mesh.file at a file of "
                  "the solver's that has its cells, in the order of their ids.",
                  file.string(), why));
}

}  // namespace quorra::study
