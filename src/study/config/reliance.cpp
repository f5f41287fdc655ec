#include "study/config/reliance.h"

#include <fmt/format.h>

#include "study/mesh/measuring.h"
#include "study/step_times.h"

namespace quorra::study {
namespace {

[[noreturn]] void refuse(std::string_view change, std::string_view reliance) {
  throw UserError(fmt::format(
      "the study file changes {}, but runs have counted that {}.\n  Their maps would be wrong, so "
      "nothing was changed. Put it back, or use another --dir for a new study.",
      change, reliance));
}

std::optional<MeshFingerprint> times_of(const Study& study, size_t source) {
  const std::optional<TimeSpec>& time = study.source_times.of_sources.at(source);
  if (!time) return std::nullopt;
  return fingerprint_of_times(seconds_of(*time, study.sources[source].steps));
}

}  // namespace

void check_what_runs_relied_on(const std::map<std::string, MeshFingerprint>& of_runs,
                               const Study& before, const Study& revised,
                               MeshFingerprints meshes_before, MeshFingerprints meshes) {
  const auto departs = [&](const std::string& name, const auto& was, const auto& now) {
    return now && now != was && of_runs.contains(name) && mesh_mismatch(of_runs.at(name), *now);
  };
  for (size_t source = 0; source < revised.sources.size(); ++source) {
    const std::string name = std::string(kTimesOf) + revised.sources[source].name;
    if (departs(name, times_of(before, source), times_of(revised, source)))
      refuse("the " + name, "sent it at other times");
  }
  meshes_before.resize(revised.places.size()), meshes.resize(revised.places.size());
  for (size_t index = 0; index < revised.places.size(); ++index) {
    const PlaceSpec &was = before.places.at(index), &now = revised.places[index];
    const std::string mesh = index == 0 ? "the mesh" : "the mesh of places." + now.name;
    if (departs(index == 0 ? "" : now.name, meshes_before[index], meshes[index]))
      refuse(mesh, "have their cells elsewhere, or number them otherwise");
    for (const std::string_view measure : kCellMeasures) {
      if (!of_runs.contains(order_of_measure(was.name, measure)) || !was.mesh || !now.mesh)
        continue;
      // The leader need not have a mesh's file.
      const bool differs = was.mesh->is_grid() && now.mesh->is_grid()
                               ? was.mesh != now.mesh && measure_cells(was, measure).values !=
                                                             measure_cells(now, measure).values
                               : meshes_before[index] != meshes[index] ||
                                     was.mesh->in_degrees() != now.mesh->in_degrees();
      if (differs) refuse(mesh, fmt::format("used its {}", measure));
    }
  }
}

}  // namespace quorra::study
