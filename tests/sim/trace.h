#pragma once

#include "simulated/fabric.h"

namespace quorra::simulated {

// From now on, logs every message that is sent, with the simulated time. It changes nothing else.
void trace_messages(Fabric& fabric);

}  // namespace quorra::simulated
