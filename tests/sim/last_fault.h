#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Whatever state earlier faults have left behind, one more, which never ends, must be borne. It
// strikes a study at rest, if that has a node to spare, and one more run must soon be acknowledged.
void fail_one_node_for_good(SimulatedStudy& study);

// The same for a rank of hosts that have little memory. The study may wait for `add_hosts` to do as
// the status says, and shards then take turns in memory, so the run is given longer. That time
// runs from the last host that was needed, and `add_hosts` returns how much of it has passed.
void fail_one_rank_of_tight_hosts(SimulatedStudy& study,
                                  const std::function<Duration()>& add_hosts);

// One rank's files decay while the study is stopped. At the very moment when the status then says
// that it is fully replicated, the disks must show that it is.
void decay_during_a_stop(SimulatedStudy& study);

// A host returns or joins. At the very moment when the status then says that all is well, any host
// fails for good, and a run must still be acknowledged soon. Returns false, without that last step,
// unless there are three hosts and `replicas` ranks would be left.
bool fail_one_host_for_good(SimulatedStudy& study);

}  // namespace quorra::simulated
