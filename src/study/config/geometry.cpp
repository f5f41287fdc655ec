#include "study/config/geometry.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace quorra::study {
namespace {

void check_grid(const TomlTable& table, const MeshSpec& grid, uint64_t cells) {
  const size_t axes = grid.shape.size();
  if (axes < 1 || axes > 3) {
    table.refuse("shape",
                 "must list the cells along one, two or three axes, x first.\n"
                 "  For an unstructured mesh, give mesh.file instead.");
  }
  if (std::reduce(grid.shape.begin(), grid.shape.end(), 1.0, std::multiplies<double>()) != cells) {
    table.refuse("shape", fmt::format("is {}, which does not make the study's {} cells.",
                                      fmt::join(grid.shape, " x "), cells));
  }
  const auto finite = [](double x) { return std::isfinite(x); };
  const auto positive = [](double x) { return std::isfinite(x) && x > 0; };
  if (grid.origin.size() != axes || !std::ranges::all_of(grid.origin, finite)) {
    table.refuse("origin", fmt::format("must have {} numbers, like mesh.shape.", axes));
  }
  if (grid.spacing.size() != axes || !std::ranges::all_of(grid.spacing, positive)) {
    table.refuse("spacing", fmt::format("must have {} positive numbers, like mesh.shape.", axes));
  }
}

}  // namespace

MeshSpec read_mesh_table(TomlTable table, const Study& study) {
  MeshSpec mesh;
  table.get("units", mesh.units);
  if (table.has("file")) {
    std::string file;
    table.get("file", file);
    mesh.file = study.home / file;
    table.finish();
    return mesh;
  }
  table.get("shape", mesh.shape);
  mesh.origin.assign(mesh.shape.size(), 0);
  mesh.spacing.assign(mesh.shape.size(), 1);
  table.get("origin", mesh.origin);
  table.get("spacing", mesh.spacing);
  table.finish();
  check_grid(table, mesh, study.cells);
  return mesh;
}

TimeSpec read_time_table(TomlTable table) {
  TimeSpec time;
  table.get("start", time.start);
  table.get("step", time.step);
  table.get("units", time.units);
  table.finish({"step"});
  if (time.step <= 0) table.refuse("step", "must be positive.");
  return time;
}

}  // namespace quorra::study
