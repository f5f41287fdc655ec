// Geometry. Quorra needs it only to draw and export maps, and to check the runs' meshes.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <span>
#include <vector>

namespace quorra::study {

// VTK's numbers. Here a vertex and a line may have any number of points.
enum CellType : uint8_t {
  kVertex = 1,
  kLine = 3,
  kTriangle = 5,
  kPolygon = 7,
  kQuad = 9,
  kTetrahedron = 10,
  kHexahedron = 12,
  kWedge = 13,
  kPyramid = 14,
  kPolyhedron = 42,
};

constexpr bool is_thin(CellType type) { return type < kTriangle; }
constexpr bool is_solid(CellType type) { return type >= kTetrahedron; }

// An unstructured mesh, whose n-th cell has id n.
struct Mesh {
  std::vector<double> points;  // x, y, z
  std::vector<CellType> types;
  std::vector<uint32_t> offsets = {0};  // into connectivity
  std::vector<uint32_t> connectivity;

  // Its points, in VTK's order. A polyhedron has its number of faces and then, for each face, its
  // number of points and the points.
  std::span<const uint32_t> cell(size_t id) const {
    return std::span(connectivity).subspan(offsets[id], offsets[id + 1] - offsets[id]);
  }
  // Replaces `listed` with its points. A polyhedron's come once each, in no particular order.
  void list_points(size_t id, std::vector<uint32_t>& listed) const;
  // The mean of its points.
  std::array<double, 3> centre(size_t id) const;
  // Where value `id` belongs: at a cell's centre, or at a point.
  std::array<double, 3> position(size_t id, bool at_nodes) const {
    return at_nodes ? std::array{points[3 * id], points[3 * id + 1], points[3 * id + 2]}
                    : centre(id);
  }
  // How far a cell's points reach along each axis.
  std::array<double, 3> widths(size_t id) const;
  // The lowest corner, and the highest.
  std::array<std::array<double, 3>, 2> bounds() const;
};

// From the contents of a VTK unstructured grid (.vtu) or surface (.vtp), which must have so many
// cells, or nodes. Throws UserError, which names `file`.
Mesh mesh_in(std::string contents, const std::filesystem::path& file, uint64_t cells,
             bool at_nodes);
// The same checks, for one whose arrays were read as they are. Throws CorruptData.
void check_mesh(const Mesh& mesh, uint64_t cells, bool at_nodes);
[[noreturn]] void refuse_mesh(const std::filesystem::path& file, std::string_view why);

}  // namespace quorra::study
