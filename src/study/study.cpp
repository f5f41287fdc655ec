#include "study/study.h"

namespace quorra::study {

std::vector<uint64_t> MeshSpec::value_shape() const {
  std::vector<uint64_t> counts = shape;
  for (uint64_t& count : counts) count += at_nodes;
  return counts;
}

double MeshSpec::centre(uint64_t cell, size_t axis) const {
  for (size_t before = 0; before < axis; ++before) cell /= shape[before] + at_nodes;
  return origin[axis] + (cell % (shape[axis] + at_nodes) + (at_nodes ? 0 : 0.5)) * spacing[axis];
}

Layout Study::fresh_layout() const {
  Layout layout{
      .fields = {fields.begin(), fields.end()}, .sources = sources, .estimator = estimator};
  for (const PlaceSpec& place : places) layout.places.push_back({place.name, place.cells});
  layout.cut_into_shards(server.ranks);
  return layout;
}

}  // namespace quorra::study
