#include "study/study.h"

namespace quorra {

Layout Study::fresh_layout() const {
  Layout layout{.cells = cells, .steps = steps, .estimator = estimator};
  for (const FieldSpec& field : fields) layout.fields.push_back({field.name, field.precision});
  layout.cut_into_shards(server.ranks);
  return layout;
}

}  // namespace quorra
