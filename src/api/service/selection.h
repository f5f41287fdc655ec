// What a request for a map selects. Everything here throws a 400.
#pragma once

#include "api/service/study_info.h"

namespace quorra::api {

// `count` numbers, `stride` apart.
struct Range {
  uint64_t first = 0;
  uint64_t count = 0;
  uint64_t stride = 1;

  uint64_t at(uint64_t index) const { return first + index * stride; }
};

struct Selection {
  std::vector<std::string> statistic_names;
  std::vector<estimator::Statistic> statistics;
  std::vector<std::string> plane_names;
  std::vector<estimator::Plane> planes;
  std::vector<uint32_t> steps;
  std::vector<Range> rows;  // the cells, in order; all of one length

  uint64_t cells() const { return rows.empty() ? 0 : rows.size() * rows[0].count; }
  uint64_t layers() const { return statistics.size() * planes.size(); }
};

Selection parse_selection(const StudyInfo& study_info, const study::Field& field, const Call& call);
// Of the numbers below `size`.
Range parse_range(std::string_view text, std::string_view what, uint64_t size);
double parse_percentile(std::string_view text);

}  // namespace quorra::api
