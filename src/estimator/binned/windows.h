// A series has a count for each bin of its window, which is a range of consecutive codes. Its other
// bins are listed as strays. This chooses the windows. No answer depends on them.
#pragma once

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

// One block's codes at one step, in the runs that a summary does not have yet.
struct NewCodes {
  struct Escaped {
    uint32_t run, lane;
    Code code;
  };

  const ByLane<int32_t>* rows = nullptr;  // for each of History::wet
  std::span<const uint32_t> wet;          // the rows that are not all dry, ascending
  ByLane<int32_t> least, most;            // of the wet codes; the wrong way round if there is none
  std::vector<Escaped> escaped;           // by run
};

// Returns windows that cover the old ones. Adds to `strays`, which are in order, the new codes that
// those leave out.
Windows widen(const Windows& old, const NewCodes& codes, std::vector<Stray>& strays);

}  // namespace quorra::estimator::binned
