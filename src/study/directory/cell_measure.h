// What a formula may know of each cell from its place's mesh. A solver's library reads no meshes,
// so the study's directory has a file of each measure that is used. mesh/measuring.h makes them.
#pragma once

#include <array>
#include <string_view>

#include "study/directory/directory.h"

namespace quorra::study {

// The coordinates come first, in the order of their axes.
constexpr std::array<std::string_view, 4> kCellMeasures = {"cell_x", "cell_y", "cell_z",
                                                           "cell_area"};

// A cell's is values[id / stride % values.size()], since they repeat on a grid.
struct CellMeasure {
  std::vector<double> values;
  uint64_t stride = 1;
  QUORRA_FIELDS(values, stride)
};

// Those that the formulas on a place use. A field of the same name hides one.
std::vector<std::string> measures_used(const Layout& layout, uint32_t place);
// Those, and the ones by which a footprint's centres are checked, cell by cell.
std::vector<std::string> measures_needed(const Layout& layout, uint32_t place,
                                         const std::optional<MeshFingerprint>& mesh);

// `mesh` is the fingerprint of the mesh that was measured. Both throw UserError.
void store_measure(const StudyDirectory& directory, const MeshFingerprint& mesh,
                   std::string_view name, const CellMeasure& measure);
CellMeasure read_measure(const StudyDirectory& directory, uint32_t place, std::string_view name);

// The name under which a run declares the measure that it has used.
inline std::string order_of_measure(const std::string& place, std::string_view name) {
  return std::string(kOrderOf) + "cells on \"" + place + "\", or their " + std::string(name) + ',';
}

}  // namespace quorra::study
