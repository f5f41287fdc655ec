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
    : runs(history.wet.size()) {
  static constexpr std::array<uint8_t, kStripBlocks + kReadSlack> kDryBlocks{};
  const uint32_t end_step = runs == 0 ? 0 : std::bit_width(steps.to_ulong());
  cursors.assign(end_step * runs, {kDryBlocks.data(), kDryBlocks.data() + kStripBlocks});
  std::vector<uint8_t> is_built_on(runs);
  for (uint32_t step = end_step; step-- > 0;) {
    const size_t kept_cells = format.kept_in(history.strip, step).size();
    for (uint32_t run = 0; run < runs; ++run) {
      const bool is_needed = std::exchange(is_built_on[run], false) || steps[step];
      if (!is_needed || history.wet[run].codes[step].empty()) continue;
      const StripCodes codes = format.codes(history, run, step, kept_cells);
      is_built_on[run] = codes.has_changes;
      const auto* const blocks = reinterpret_cast<const uint8_t*>(codes.blocks.data());
      cursors[step * runs + run] = {blocks, blocks + codes.blocks.size()};
      for (size_t i = 0; steps[step] && i < codes.escape_count(); ++i)
        escapes[step].push_back({codes.escape(i), run});
    }
    std::ranges::stable_sort(escapes[step], {}, [](Escape one) { return one.cell / kBlockCells; });
  }
}

void LaterRuns::skip(uint32_t blocks) {
  for (; blocks > 0; --blocks) {
    for (Cursor& cursor : cursors) {
      const size_t size = kBlockBytes[*cursor.at];
      if (size - 1 >= static_cast<size_t>(cursor.end - cursor.at))
        refuse_blocks((&cursor - cursors.data()) % runs);
      cursor.at += size;
    }
  }
}

}  // namespace quorra::estimator::binned
