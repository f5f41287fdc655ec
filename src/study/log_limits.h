// How long a shard's log grows, in multiples of the size of its state (journal/disk-budget.md).
#pragma once

#include <algorithm>
#include <cstdint>

namespace quorra::study {

// When a checkpoint falls due: on a disk with room to spare, and on the smallest that will do.
constexpr double kUsualLogRatio = 2;
constexpr double kLeastLogRatio = 0.25;
// How much further the log may grow before commits wait for that checkpoint.
constexpr double kMostLogExcess = 0.5;
// One of the log's files. It is removed only when all of it is older than the checkpoint.
constexpr double kLogFileShare = 0.25;

// Where a checkpoint must count the log, a state is taken to be as large as at least so many runs'
// records. Counting fewer at a time would cost much more for each (journal/binned-fields.md).
constexpr uint64_t kRunsWorthAState = 128;

// Of those that count the log, on a rank with so many threads. Each waits for the disk about half
// of the time (journal/binned-write-path.md).
constexpr uint32_t checkpoints_at_once(uint32_t threads) { return std::clamp(threads, 2u, 4u); }

// Of several runs. A record is in memory whole, and gives the size of each section in 32 bits.
constexpr uint64_t kMostRecordBytes = 512 << 20;

// The most of a binned field's summaries that a count or a read takes together. A strip's summary
// at one step cannot be divided, so a rank's threads take turns with those that are larger.
constexpr uint64_t kSummaryBytesTogether = 8 << 20;

// First checkpoints fall due at this many different times, and so later ones never come in a wave.
constexpr uint32_t kStaggers = 16;

// The room for logs that the plan gives to each of a rank's copies. They take turns at their
// checkpoints, so it is little over half of the longest. Shared files may waste what is left of it.
constexpr double mean_log(double log_ratio, double copies) {
  return (log_ratio + kMostLogExcess + kLogFileShare) *
         (1 + 1 / std::min<double>(copies, kStaggers)) / 2;
}

}  // namespace quorra::study
