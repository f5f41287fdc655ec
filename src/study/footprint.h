// A run's footprint is the cells of a place that it attaches. See docs/guide/fields.md#footprints.
#pragma once

#include <cmath>

#include "study/layout.h"

namespace quorra::study {

// The first field that runs send on the place, and that has `outside`, or lacks it. It may be null.
inline const Source* first_sent_on(const Layout& layout, uint32_t place, bool with_outside) {
  const auto found = std::ranges::find_if(layout.sources, [&](const Source& source) {
    return source.is_sent() && source.place == place && source.outside.has_value() == with_outside;
  });
  return found == layout.sources.end() ? nullptr : &*found;
}

// Whether a run may leave out some of the place's cells.
inline bool takes_footprints(const Layout& layout, uint32_t place) {
  return first_sent_on(layout, place, true) && !first_sent_on(layout, place, false);
}

// Whether runs leave out some of the field's cells, and it then stores nothing for those.
inline bool is_dry_outside_footprints(const Layout& layout, const Field& field) {
  return takes_footprints(layout, field.place) &&
         std::ranges::all_of(layout.sources, [&](const Source& source) {
           const double outside = source.outside.value_or(0);
           return source.place != field.place || outside == 0 || std::isnan(outside) ||
                  outside == source.missing;
         });
}

}  // namespace quorra::study
