// How much disk `keep_values` is expected to take, and what a study tells its user about that.
#pragma once

#include <string>

#include "study/study.h"

namespace quorra::study {

// The bytes of one run's wet values in those shards, by each field's run_wet_share().
double wet_bytes(const Study& study, const Layout& layout, ShardRange shards);

inline double within_kept_disk(const Study& study, double bytes_of_rank) {
  return study.server.kept_disk > 0 ? std::min(bytes_of_rank, double(study.server.kept_disk))
                                    : bytes_of_rank;
}

// A server.kept_disk that should see the study through, even while a rank is out.
double kept_disk_needed(const Study& study, const Layout& layout);

// Empty if no field keeps its values.
std::string kept_values_statement(const Study& study, const Layout& layout);
// Recommends keep_values for each field of one step where that is cheap, with its cost. Empty if
// there is none.
std::string keeping_advice(const Study& study);
// Empty unless server.kept_disk is less than is needed, or a large study has none.
std::string kept_disk_warning(const Study& study);

}  // namespace quorra::study
