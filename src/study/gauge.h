#pragma once

#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

// Where a gauge was said to be, and the cell or node that was found there when the study began. It
// is recorded since not every host has the mesh.
struct GaugePoint {
  std::string place;
  std::vector<double> at;
  uint64_t id = 0;
  bool operator==(const GaugePoint&) const = default;
  QUORRA_FIELDS(place, at, id)
};

// What a table of gauges says beside their ids.
struct GaugeLabels {
  std::vector<std::string> names;  // in the order of the ids; or none, if only those were listed
  std::vector<GaugePoint> points;
};

}  // namespace quorra::study
