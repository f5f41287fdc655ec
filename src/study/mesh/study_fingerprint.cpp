#include "study/mesh/study_fingerprint.h"

#include <fmt/core.h>

#include "platform/base/errors.h"
#include "study/mesh/solver_file.h"

namespace quorra::study {
namespace {

MeshFingerprint fingerprint_of_grid(const MeshSpec& grid, uint64_t cells) {
  Fingerprinter fingerprinter;
  std::vector<double> centre(grid.shape.size());
  const uint64_t columns = grid.value_shape()[0];
  for (uint64_t row = 0; row < cells; row += columns) {
    for (size_t axis = 1; axis < centre.size(); ++axis) centre[axis] = grid.centre(row, axis);
    for (uint64_t column = 0; column < columns; ++column) {
      centre[0] = grid.centre(column, 0);
      fingerprinter.add(row + column, centre,
                        grid.at_nodes ? std::span<const double>() : grid.spacing);
    }
  }
  return fingerprinter.finish(centre.size());
}

MeshFingerprint fingerprint_of_mesh(const Mesh& mesh, uint64_t cells, bool at_nodes) {
  Fingerprinter fingerprinter;
  for (size_t id = 0; id < cells; ++id) {
    fingerprinter.add(id, mesh.position(id, at_nodes),
                      at_nodes ? std::array<double, 3>() : mesh.widths(id));
  }
  // A flat mesh says nothing of z, where a solver may have a layer of cells, or the bed.
  const auto [low, high] = mesh.bounds();
  return fingerprinter.finish(low[2] == high[2] ? 2 : 3);
}

}  // namespace

MeshFingerprint fingerprint_of(const MeshSpec& spec, uint64_t cells) {
  return spec.is_grid()
             ? fingerprint_of_grid(spec, cells)
             : fingerprint_of_mesh(read_mesh_file(spec, cells).mesh, cells, spec.at_nodes);
}

Mesh read_checked_mesh(const MeshSpec& spec, uint64_t cells) {
  Mesh mesh = read_mesh_file(spec, cells).mesh;
  if (spec.fingerprint.empty() ||
      spec.fingerprint == text_of(encode(fingerprint_of_mesh(mesh, cells, spec.at_nodes)))) {
    return mesh;
  }
  throw UserError(fmt::format(
      "{} is not the mesh that the study was last started with.\n  Maps are not drawn on it. Put "
      "that mesh there, or copy meshes/ from the directory of the host that started the study.",
      spec.file.string()));
}

}  // namespace quorra::study
