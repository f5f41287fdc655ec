#include "estimator/binned/later_runs.h"

#include <bit>
#include <utility>

#include "estimator/estimator.h"

namespace quorra::estimator::binned {

StripCodes StripFormat::codes(const History& history, size_t run, uint32_t step,
                              size_t kept_cells) const {
  try {
    return {history.wet[run].codes[step], history.strip.cells, step, kept_cells, precision};
  } catch (const CorruptData& error) {
    throw CorruptBatch(run, error.what());
  }
}

void refuse_blocks(size_t run) { throw CorruptBatch(run, "a strip's blocks do not fit it"); }

LaterRuns::LaterRuns(const History& history, StepSet steps, const StripFormat& format)
    : runs(history.wet.size()), cursors(runs * std::bit_width(steps.to_ulong())) {
  const uint32_t end_step = std::bit_width(steps.to_ulong());
  ByStep<size_t> kept_cells{};
  for (uint32_t step = 0; step < end_step && runs > 0; ++step)
    kept_cells[step] = format.kept_in(history.strip, step).size();
  for (uint32_t run = 0; run < runs; ++run) {
    constexpr size_t kAhead = 4;
    for (uint32_t step = 0; step < end_step && run + kAhead < runs; ++step)
      __builtin_prefetch(history.wet[run + kAhead].codes[step].data());
    bool is_built_on = false;
    for (uint32_t step = end_step; step-- > 0;) {
      const bool is_needed = std::exchange(is_built_on, false) || steps[step];
      if (!is_needed || history.wet[run].codes[step].empty()) continue;
      const StripCodes codes = format.codes(history, run, step, kept_cells[step]);
      is_built_on = codes.has_changes;
      const auto* const blocks = reinterpret_cast<const uint8_t*>(codes.blocks.data());
      cursors[step * runs + run] = {blocks, blocks + codes.blocks.size()};
      for (size_t i = 0; steps[step] && i < codes.escape_count(); ++i)
        escapes[step].push_back({codes.escape(i), run});
    }
  }
  for (std::vector<RunsEscape>& some : escapes)
    std::ranges::stable_sort(some, {}, [](Escape one) { return one.cell / kBlockCells; });
}

void LaterRuns::skip(uint32_t blocks) {
  for (size_t run = 0; run < runs; ++run) {
    for (uint32_t block = 0; block < blocks; ++block) {
      for (size_t index = run; index < cursors.size(); index += runs) {
        Cursor& cursor = cursors[index];
        if (!cursor.at) continue;
        const size_t size = kBlockShapes[*cursor.at].bytes;
        if (size - 1 >= static_cast<size_t>(cursor.end - cursor.at)) refuse_blocks(run);
        cursor.at += size;
      }
    }
  }
}

}  // namespace quorra::estimator::binned
