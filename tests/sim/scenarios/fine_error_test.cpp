// With a far too fine error, a strip's summaries grow with every run.
#include <gmock/gmock.h>
#include <malloc.h>

#include "sim/simulated_study.h"
#include "study/log_limits.h"

namespace quorra::simulated {
namespace {

size_t heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

TEST(FineError, LargeSummariesAreCountedAndReadRightlyAndLeaveNoScratchOfTheirSize) {
  const Shape shape{.ranks = 1,
                    .replicas = 1,
                    .runs = 3600,
                    .shards = 1,
                    .shard_cells = 1024,
                    .steps = 2,
                    .binned = 1,
                    .error_in_units = {1e-5},
                    .staged_runs = 100};
  const size_t before = heap_bytes();
  {
    SimulatedStudy study(shape);
    for (RunId run = 0; run < shape.runs;) {
      do study.launch(run, {.senders = 1});
      while (++run % 100 != 0);
      study.await("the runs", [&] { return study.status().committed == run; });
    }
    size_t checkpoint_bytes = 0;
    for (const auto& [name, contents] : study.ranks[0].disk().image()) {
      if (name.ends_with(".checkpoint")) checkpoint_bytes = contents.size();
    }
    ASSERT_GT(checkpoint_bytes, shape.steps * study::kSummaryBytesTogether);
    EXPECT_THAT(study.query().manifest, testing::SizeIs(shape.runs));
  }
  EXPECT_LT(heap_bytes(), before + 2 * study::kSummaryBytesTogether);
}

}  // namespace
}  // namespace quorra::simulated
