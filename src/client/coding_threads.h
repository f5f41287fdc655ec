#pragma once

#include "client/transport/slab_coder.h"

namespace quorra::client {

// So many threads, counting the caller's, for a SlabCoder. The others start when they are first
// needed, take no signals, and end with the last copy of the result. The caller works too, and
// waits only for work that another has begun.
SlabCoder::Helpers coding_threads(unsigned threads);

}  // namespace quorra::client
