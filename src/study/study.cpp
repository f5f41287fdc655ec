#include "study/study.h"

namespace quorra::study {

double MeshSpec::centre(uint64_t cell, size_t axis) const {
  for (size_t before = 0; before < axis; ++before) cell /= shape[before];
  return origin[axis] + (cell % shape[axis] + 0.5) * spacing[axis];
}

Layout Study::fresh_layout() const {
  Layout layout{.cells = cells, .steps = steps, .estimator = estimator};
  for (const FieldSpec& field : fields) layout.fields.push_back({field.name, field.precision});
  layout.cut_into_shards(server.ranks);
  return layout;
}

}  // namespace quorra::study
