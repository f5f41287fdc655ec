// What a study may keep of its runs with `keep_values`, and what it tells its user about that.
#pragma once

#include <string>

#include "study/layout.h"

namespace quorra::study {

// Empty if no field keeps its values.
std::string kept_values_statement(const Layout& layout, uint32_t runs);

// Why so many runs would amount to storing the study; or empty.
std::string why_too_many_kept_values(const Layout& layout, uint32_t runs);

}  // namespace quorra::study
