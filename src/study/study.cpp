#include "study/study.h"

#include <array>

#include "study/decimal_scale.h"

namespace quorra::study {

double TimeSpec::at(uint32_t index) const {
  if (!times.empty()) return times[index];
  const DecimalScale scale(std::array{start, step});
  return scale.number(scale.count(start) + index * scale.count(step));
}

std::vector<uint64_t> MeshSpec::value_shape() const {
  std::vector<uint64_t> counts = shape;
  for (uint64_t& count : counts) count += at_nodes;
  return counts;
}

double MeshSpec::centre(uint64_t cell, size_t axis) const {
  for (size_t before = 0; before < axis; ++before) cell /= shape[before] + at_nodes;
  return origin[axis] + (cell % (shape[axis] + at_nodes) + (at_nodes ? 0 : 0.5)) * spacing[axis];
}

}  // namespace quorra::study
