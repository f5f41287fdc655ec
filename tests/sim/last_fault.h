#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Whatever state earlier faults have left behind, one more, which never ends, must be borne. It
// strikes a study at rest, if that has a node to spare, and one more run must soon be acknowledged.
void fail_one_node_for_good(SimulatedStudy& study);

}  // namespace quorra::simulated
