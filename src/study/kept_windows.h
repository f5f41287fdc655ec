#pragma once

#include <cstdint>

namespace quorra::study {

// Kept values are stored, and read, in windows of so many series. This is part of the format.
constexpr uint32_t kWindowSeries = 1024;
// A scan reads as many windows at once as fit in this, and at least one.
constexpr uint64_t kScanBatchBytes = 4 << 20;

}  // namespace quorra::study
