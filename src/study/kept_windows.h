#pragma once

#include <cstdint>

namespace quorra::study {

// Kept values are stored, and read, in windows of so many series. This is part of the format.
constexpr uint32_t kWindowSeries = 1024;

}  // namespace quorra::study
