#pragma once

#include "api/export/map_errors.h"

namespace quorra::cli {

// The first part of the report: a table for each field. Empty if there are none.
std::string how_far_off(const std::vector<api::MapErrors>& fields);

}  // namespace quorra::cli
