#pragma once

#include <cstddef>

namespace quorra::protocol {

// A rank keeps no more, since each of its reports lists them all.
constexpr size_t kMostHandoffs = 4096;

}  // namespace quorra::protocol
