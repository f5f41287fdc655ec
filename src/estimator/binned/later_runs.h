// Finds the blocks and the escapes in the codes of a history's later runs.
#pragma once

#include "estimator/binned/strip_codes.h"
#include "estimator/binned/summaries.h"

namespace quorra::estimator::binned {

// What decides the layout of one strip's codes.
struct StripFormat {
  const KeptCells& kept;
  Precision precision;

  // Ascending, and counted from the strip's first.
  std::vector<uint32_t> kept_in(const Strip& strip, uint32_t step) const {
    return kept.in({strip.first_cell, strip.cells, strip.first_step + step});
  }
  // Of history.wet[run], which is not dry at this step. Throws CorruptBatch.
  StripCodes codes(const History& history, size_t run, uint32_t step, size_t kept_cells) const;
};

[[noreturn]] void refuse_blocks(size_t run);

using BlockSet = std::bitset<kStripBlocks>;

// A run is counted by its place in History::wet.
struct LaterRuns {
  // Only for these steps, and the earlier ones that they need. Throws CorruptBatch.
  LaterRuns(const History& history, StepSet steps, const StripFormat& format);

  struct Cursor {
    const uint8_t *at, *end;
  };
  struct RunsEscape : Escape {
    uint32_t run;
  };

  // Leaves every cursor so many blocks on.
  void skip(uint32_t blocks);

  size_t runs;
  std::vector<Cursor> cursors;              // [step][run]; null where it is dry, or is not needed
  ByStep<std::vector<RunsEscape>> escapes;  // by block, and then by run
};

}  // namespace quorra::estimator::binned
