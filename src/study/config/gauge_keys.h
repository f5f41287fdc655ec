// The key `gauges`: a list of ids, or a table that gives each name an id or a point.
#pragma once

#include <functional>

#include "study/study.h"

namespace quorra::study {

class TomlTable;

// Gives the cell or node at a point. Throws UserError, with words that follow the gauge's name.
using Locator = std::function<uint64_t(const PlaceSpec&, const std::vector<double>& point)>;

// For a study that has not begun. It reads each mesh's file when it is first needed.
Locator locate_by_meshes();
// For one that has. It reads no file.
Locator locate_as_recorded(const Layout& layout);
// The same, but if it can read a mesh, that must still have the point there.
Locator locate_as_recorded_and_check(const std::filesystem::path& directory);

// Those of the study and of its fields, which must have been read. `top` is the whole file.
void read_gauges(TomlTable& top, const Locator& locate, Study& study);

}  // namespace quorra::study
