#include "study/config/geometry.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

namespace quorra::study {
namespace {

void check_grid(const TomlTable& section, const MeshSpec& grid, uint64_t cells) {
  const size_t axes = grid.shape.size();
  if (axes < 1 || axes > 3) {
    section.refuse("shape",
                   "must list the cells along one, two or three axes, x first.\n"
                   "  For an unstructured mesh, give mesh.file instead.");
  }
  if (std::reduce(grid.shape.begin(), grid.shape.end(), 1.0, std::multiplies<double>()) != cells) {
    section.refuse("shape", fmt::format("is {}, which does not make the study's {} cells.",
                                        fmt::join(grid.shape, " x "), cells));
  }
  const auto finite = [](double x) { return std::isfinite(x); };
  const auto positive = [](double x) { return std::isfinite(x) && x > 0; };
  if (grid.origin.size() != axes || !std::ranges::all_of(grid.origin, finite)) {
    section.refuse("origin", fmt::format("must have {} numbers, like mesh.shape.", axes));
  }
  if (grid.spacing.size() != axes || !std::ranges::all_of(grid.spacing, positive)) {
    section.refuse("spacing", fmt::format("must have {} positive numbers, like mesh.shape.", axes));
  }
}

}  // namespace

MeshSpec read_mesh_table(TomlTable section, const Study& study) {
  MeshSpec mesh;
  section.get("units", mesh.units);
  if (section.has("file")) {
    std::string file;
    section.get("file", file);
    mesh.file = study.home / file;
    section.finish();
    return mesh;
  }
  section.get("shape", mesh.shape);
  mesh.origin.assign(mesh.shape.size(), 0);
  mesh.spacing.assign(mesh.shape.size(), 1);
  section.get("origin", mesh.origin);
  section.get("spacing", mesh.spacing);
  section.finish();
  check_grid(section, mesh, study.cells);
  return mesh;
}

TimeSpec read_time_table(TomlTable section) {
  TimeSpec time;
  section.get("start", time.start);
  section.get("step", time.step);
  section.get("units", time.units);
  section.finish({"step"});
  if (time.step <= 0) section.refuse("step", "must be positive.");
  return time;
}

}  // namespace quorra::study
