#include "study/study.h"

#include <charconv>

#include "study/slab_size.h"

namespace quorra::study {

std::vector<uint64_t> MeshSpec::value_shape() const {
  std::vector<uint64_t> counts = shape;
  for (uint64_t& count : counts) count += at_nodes;
  return counts;
}

std::optional<uint16_t> MeshSpec::epsg_code() const {
  constexpr std::string_view kPrefix = "EPSG:";
  if (!crs.starts_with(kPrefix)) return std::nullopt;
  uint16_t code = 0;
  const char* const end = crs.data() + crs.size();
  const bool whole = std::from_chars(crs.data() + kPrefix.size(), end, code).ptr == end;
  return whole && code >= 1024 && code <= 32766 ? std::optional(code) : std::nullopt;
}

double MeshSpec::centre(uint64_t cell, size_t axis) const {
  for (size_t before = 0; before < axis; ++before) cell /= shape[before] + at_nodes;
  return origin[axis] + (cell % (shape[axis] + at_nodes) + (at_nodes ? 0 : 0.5)) * spacing[axis];
}

Layout Study::fresh_layout() const {
  Layout layout{
      .fields = {fields.begin(), fields.end()}, .sources = sources, .estimator = estimator};
  for (const PlaceSpec& place : places) layout.places.push_back({place.name, place.cells});
  layout.cut_into_shards(server.ranks, fewest_shards(layout));
  return layout;
}

}  // namespace quorra::study
