#pragma once

#include <cstddef>

namespace quorra::protocol {

// A rank keeps no more, since it and the leader have each in memory. While one of three ranks with
// 48 shards is out, that is enough for 8,000 runs.
constexpr size_t kMostHandoffs = 1 << 17;

}  // namespace quorra::protocol
