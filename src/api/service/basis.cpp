#include "api/service/basis.h"

#include <fmt/format.h>

#include "platform/base/bytes.h"

namespace quorra::api {

nlohmann::json basis_of(const study::Study& study) {
  nlohmann::json basis = {{"weights", study.weights.digest}};
  for (const study::FieldSpec& field : study.fields) {
    if (!field.keep_values) continue;
    basis[field.name + ".weights"] = study.weights.digest;
    basis[field.name + ".baseline"] = field.compare_with;
  }
  for (const study::PlaceSpec& place : study.places) {
    if (!place.mesh) continue;
    const study::MeshSpec& mesh = *place.mesh;
    const std::string positions = fmt::format(
        "{} {} {} {} {} {} {}", fmt::join(mesh.shape, ","), fmt::join(mesh.origin, ","),
        fmt::join(mesh.spacing, ","), mesh.at_nodes, mesh.units, mesh.crs, mesh.fingerprint);
    basis[place.name + ".positions"] = fmt::format("{:016x}", checksum(bytes_of(positions)));
  }
  return basis;
}

}  // namespace quorra::api
