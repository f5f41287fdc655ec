// What makes a study's maps other than they seem, and so goes with every way of reading them.
#pragma once

#include <string>
#include <vector>

#include "study/layout.h"
#include "study/weights.h"

namespace quorra::study {

// Whole sentences on one line, about the fields of these names, or about all if none is given.
// Usually empty. `missing_rate` is the greatest that any of those maps lacks.
std::string caveats(const Layout& layout, const Weights& weights,
                    const std::vector<std::string>& fields = {}, double missing_rate = 0);

// Of the events that are withdrawn or not in the `manifest`, in any one scenario and set of
// weights.
double most_missing_rate(const Layout& layout, const Weights& weights,
                         std::span<const RunId> manifest);

// The part of those that names what a study of release 0.5.0 or 0.6.0 computes by the old rule.
std::string about_old_dry_rule(const Layout& layout, const std::vector<std::string>& fields);

}  // namespace quorra::study
