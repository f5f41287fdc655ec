// How many runs it pays to stage (journal/staging.md).
#pragma once

#include <algorithm>
#include <cstdint>

namespace quorra::study {

// A fold classifies its run together with those that will finish next, which saves nothing beyond
// about 20 of them. Some of the slots are kept for runs that finish unforeseen.
constexpr uint32_t kFewestRunsStaged = 10, kMostRunsStaged = 24;
// More than that ask to be staged, so that a slot is filled as soon as it is free.
constexpr uint32_t kRunsDue = 32;

// Staging counts a binned field's part as so much larger than its codes, up to their worst case.
// Otherwise there would be no limit to how many dry runs are staged.
constexpr uint64_t kBookkeepingOfPart = 128;

// What a batch saves is passes over the state, so a larger state earns more staging. Small runs
// finish in large batches, and their staging costs little (journal/rank-memory.md). But
// `coded_share` of a run is only copied to its record, and a batch of that saves just some syncs.
constexpr uint64_t staging_that_pays(uint64_t bytes_per_run, uint64_t state, double coded_share) {
  constexpr double kLeastOfValues = 512 << 20, kLeastOfCodes = 32 << 20;
  return std::max(
      std::clamp(state / 3, kFewestRunsStaged * bytes_per_run, kMostRunsStaged * bytes_per_run),
      uint64_t(kLeastOfValues + coded_share * (kLeastOfCodes - kLeastOfValues)));
}

// How many handoffs of this size a late primary asks for at once, and how many runs ahead. Each
// round of asking takes about as long as an epoch, so with only a few small ones it would never
// gain.
constexpr uint64_t handoffs_fetched_at_once(uint64_t bytes) {
  return std::clamp<uint64_t>((uint64_t{16} << 20) / bytes, 8, 64);
}

}  // namespace quorra::study
