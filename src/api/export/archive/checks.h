// Anyone can seal an archive, so what it says is checked as a study file is. These throw
// CorruptData, which says what is wrong.
#pragma once

#include "api/export/map_file.h"

namespace quorra::api {

void check_described(const study::Study& study, std::span<const std::optional<Window>> windows);
// Of contents that were planned from such a study, and then given its epoch.
void check_epoch(const Contents& contents);
// Whether it is safe as the name of a variable, a file or a spreadsheet's cell.
void check_plain_name(const std::string& name);

}  // namespace quorra::api
