// A series has a count for each bin of its window, which is a range of consecutive codes. Its other
// bins are listed as strays. This chooses the windows. No answer depends on them.
#pragma once

#include <optional>
#include <vector>

#include "estimator/binned/histogram.h"

namespace quorra::estimator::binned {

constexpr int32_t kLongestWindow = 1 << 16;

// One thing for each cell of a block.
template <class T>
using ByLane = std::array<T, kBlockCells>;

// A series without a window has 0 for both.
struct Windows {
  ByLane<int32_t> low{}, length{};
};

// The first and the last code of a range, for each series. An empty one is the wrong way round.
struct Ranges {
  ByLane<int32_t> least, most;
};

// One block's codes at one step, in the runs that a summary does not have yet.
struct NewCodes {
  struct Escaped {
    uint32_t run, lane;
    Code code;
  };

  const ByLane<int32_t>* rows = nullptr;  // for each of History::wet
  std::span<const uint32_t> wet;          // the rows that are not all dry, ascending
  Ranges ranges;                          // of the codes that are not dry
  std::vector<Escaped> escaped;           // by run
};

// The codes that each window may take in without further thought. There is no result if that is all
// of the new codes, as it usually is.
std::optional<Ranges> near_ranges(const Windows& old, const NewCodes& codes);

// Returns windows that cover the old ones, the ranges of the `near` codes, and as many of the `far`
// ones as pays. Leaves those in order.
Windows widen(const Windows& old, const Ranges& near, std::vector<Stray>& far);

// Leaves `strays` in order, with each bin once. Those before `first_new` are so already.
void merge_strays(std::vector<Stray>& strays, size_t first_new);

}  // namespace quorra::estimator::binned
