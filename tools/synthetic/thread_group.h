// The ranks of one run as threads, with collectives in memory.
#pragma once

#include <functional>

#include "synthetic/attempt.h"

namespace quorra::synthetic {

// Calls `body` once for each of `size` ranks, each on a thread of its own, and waits for them all.
// The collectives never time out, so every rank must make the same calls.
void run_as_threads(int size, const std::function<void(Rank rank)>& body);

}  // namespace quorra::synthetic
