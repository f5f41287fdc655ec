// Where on earth a mesh is, as PROJ understands its `crs`. Any thread may call these.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "study/study.h"

namespace quorra::study {

// A system in CF's own terms, for readers that take no WKT. Only the common kinds have a name.
struct GridMapping {
  std::string name;
  std::map<std::string, std::vector<double>> parameters;
};

struct ReferenceSystem {
  std::string wkt;
  int epsg = 0;  // if the study names it by one such code
  bool geographic = false;
  std::string units;  // of its axes, as UDUNITS spells them
  double scale = 1;   // multiplies the mesh's x and y, to give them in those units
  std::string wkt_in_mesh_units;
  GridMapping grid_mapping;
};

// Nothing if the mesh has no `crs`. Throws UserError, which begins with `context`, if that is
// unknown, or the mesh's units cannot be turned into its own.
std::optional<ReferenceSystem> reference_system(const MeshSpec& mesh, const std::string& context);

// Such as "m" or "degrees". Nothing if `crs` is empty or unknown.
std::optional<std::string> units_of_system(const std::string& crs);

// For the files and datasets that give positions in the mesh's own units. It never throws: of a
// system that cannot place the mesh, there is only the text that the study gave.
struct MeshLabels {
  std::string crs;  // as the study gave it, unless that has other units than the mesh
  std::string wkt;
  std::vector<std::string> axes;  // CF's standard names for x and y
};
MeshLabels labels_of(const MeshSpec& mesh);

std::string standard_name_of_axis(size_t axis, bool geographic);

}  // namespace quorra::study
