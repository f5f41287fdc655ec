// The runs that an answer or a report points to (docs/guide/single-runs.md).
#pragma once

#include <string>
#include <vector>

#include "study/ids.h"

namespace quorra::api {

struct NearRun {
  RunId run;
  double distance;
};
// Of the runs that have weight in a map, the nearest first.
struct NearRuns {
  std::string units;
  std::vector<NearRun> runs;
};

// Of one kept field, over all its scenarios and without its weights.
struct NotableRuns {
  struct Share {
    RunId run;
    double share;  // of the series in which the runs differ
  };
  struct Far {
    enum class Sign : uint8_t {
      kHeightForExtent,  // its highest value, beside those of the runs that are wet a little wider
      kHeight,           // its highest value, beside the next run's
      kDistance,         // from the median map, beside the next run's
    };
    RunId run;
    Sign sign;
    double own, others;
  };

  std::string field, units;
  bool low_is_worse = false, is_from_a_sample = false;
  std::vector<Share> worst;  // the few that most often have the worst value, in that order
  std::vector<Far> far;
};

}  // namespace quorra::api
