#include "rank/fields/kept_codes.h"

#include <numeric>

#include "estimator/estimator.h"
#include "rank/fields/binned_files.h"

namespace quorra::rank {

using estimator::binned::kChainSteps;

void keep_codes(const study::Field& field, const KeptShape::Field& shape, const RunValues& run,
                BlockWriter& block) {
  for (uint32_t step = 0; shape.strips > 0 && step < field.steps; step += kChainSteps) {
    estimator::binned::ByStep<SlabIndex> slabs;
    std::iota(slabs.begin(), slabs.end(), field.first_slab + step);
    add_strips(run, std::span(slabs).first(std::min(kChainSteps, field.steps - step)), shape.strips,
               shape.window_of(shape.number_of(step, 0)), block);
  }
}

void for_each_coded_row(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                        const std::function<bool(uint32_t run)>& is_wanted,
                        const std::function<void(const CodedRow&)>& visit) {
  const estimator::Slab first = layout.slab(read.shard, layout.slab_index(read.field, 0));
  std::vector<estimator::binned::History::WetRun> wet;
  std::vector<const StoredSegment*> segments;  // of each of those
  std::vector<ByteView> codes;
  for (auto series = scan.next(); !series.empty(); series = scan.next()) {
    const uint32_t step = read.steps[series[0].step], in_chain = step % kChainSteps;
    const auto strip = static_cast<uint32_t>(series[0].number / kWindowSeries / kChainSteps %
                                             estimator::binned::strips_in(first.cells));
    wet.clear(), segments.clear();
    scan.for_each_entry([&](const StoredSegment& segment, uint32_t run, ByteView entry) {
      if (!is_wanted(run)) return;
      codes.clear();
      split_entry(entry, kChainSteps, codes);
      if (codes[in_chain].empty()) return;
      wet.push_back({run});
      std::ranges::copy(codes, wet.back().codes.begin());
      segments.push_back(&segment);
    });
    try {
      visit({series,
             scan.slots(),
             {.strip = strip_of(first, strip, step - in_chain), .wet = wet},
             in_chain});
    } catch (const estimator::CorruptBatch& error) {
      segments.at(error.index)->set_impossible();
      throw;
    }
  }
}

}  // namespace quorra::rank
