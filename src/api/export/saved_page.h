// A page that shows flat maps without a study's servers: web/page/saved (journal/archives.md).
#pragma once

#include "api/export/flat_maps.h"

namespace quorra::api {

// Adds to the chosen maps those that tell which of their cells are dry, and what their bounds are.
// The page does not offer them.
void choose_maps_to_draw_with(Contents& contents);

// All of the page but the maps' values, which may be added at its end. It needs no other file. It
// asks for any values that it lacks at values/MAP/STEP, by their places in flat_maps().
std::string saved_page(const Contents& contents);

}  // namespace quorra::api
