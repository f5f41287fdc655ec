// Which runs stand far from the rest. journal/from-a-map-to-a-run.md has its hits and false alarms.
#pragma once

#include <span>

#include "api/export/notable_runs.h"

namespace quorra::api {

// One run, over the series in which the runs differ.
struct RunSketch {
  RunId run = 0;
  double height = 0;    // the greatest size of a wet value
  uint64_t extent = 0;  // how many are wet
  double distance = 0;  // from the median map
};

// A heavy tail has wide gaps between all its highest runs. So a run is far only if its gap is much
// wider than those of the runs below it.
std::vector<NotableRuns::Far> far_runs(std::span<const RunSketch> runs);

}  // namespace quorra::api
