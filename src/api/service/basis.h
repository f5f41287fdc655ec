#pragma once

#include <nlohmann/json.hpp>

#include "study/study.h"

namespace quorra::api {

// All that an edit can change, and on which the numbers of an epoch's maps depend, as an object of
// strings (docs/reference/http-api.md). A reader that finds a member changed must give out nothing
// more that rests on it.
nlohmann::json basis_of(const study::Study& study);

}  // namespace quorra::api
