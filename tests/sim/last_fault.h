#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Whatever state earlier faults have left behind, one more, which never ends, must be borne. It
// strikes a study at rest, if that has a node to spare, and one more run must soon be acknowledged.
void fail_one_node_for_good(SimulatedStudy& study);

// A host returns or joins. At the very moment when the status then says that all is well, any host
// fails for good, and a run must still be acknowledged soon. Returns false, without that last step,
// unless there are three hosts and `replicas` ranks would be left.
bool fail_one_host_for_good(SimulatedStudy& study);

}  // namespace quorra::simulated
