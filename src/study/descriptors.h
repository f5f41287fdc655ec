// How a node shares out its file descriptors, whose number `ulimit -n` sets. Each link takes one.
#pragma once

#include <algorithm>
#include <cstddef>

#include "platform/env/network.h"

namespace quorra::study {

// The spare ones, the program's own, and room for callers that have yet to say who they are.
constexpr size_t kReservedDescriptors = kSpareDescriptors + 96;
// Of those, a rank may use this many for links that bring it handoffs.
constexpr size_t kKeeperDescriptors = 16;
// With fewer, a node does not start.
constexpr size_t kFewestDescriptors = 256;
// A rank keeps its shards' checkpoints and logs open if it can. This is how many there usually are.
constexpr size_t kFilesPerShard = 12;

constexpr size_t descriptors_left(size_t limit, size_t taken) {
  return limit - std::min(limit, taken);
}

// A node has a link to and from each of the study's `ranks`.
constexpr size_t most_senders_of_rank(size_t limit, size_t ranks, size_t files) {
  return descriptors_left(limit, kReservedDescriptors + 2 * ranks + files);
}

// If it has more files than this, they take turns, so that there is always room for senders.
constexpr size_t most_open_files_of_rank(size_t limit, size_t ranks) {
  return std::max<size_t>(most_senders_of_rank(limit, ranks, 0) / 2, 1);
}

constexpr size_t most_http_connections(size_t limit) { return std::min<size_t>(limit / 8, 512); }

// A standby may need a second descriptor for each HTTP connection.
constexpr size_t most_attempts_of_coordinator(size_t limit, size_t ranks) {
  const size_t taken = kReservedDescriptors + 2 * ranks + 2 * most_http_connections(limit);
  return std::max<size_t>(1, descriptors_left(limit, taken));
}

}  // namespace quorra::study
