#pragma once

#include "api/export/notable_runs.h"

namespace quorra::cli {

// The report's paragraphs on the runs that stand far from the rest, and those that set the maxima.
std::string which_runs(const std::vector<api::NotableRuns>& fields);

// A sentence that names the nearest run to `map`, and the next few.
std::string nearest_runs(const std::string& map, const api::NearRuns& near);

}  // namespace quorra::cli
