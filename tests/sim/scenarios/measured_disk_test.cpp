// Ranks budget their disks by the bytes that they have measured, or that a peer has reported.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// Its logs are far smaller than its disks, but 128 of them would not be.
Shape counted_study(uint64_t seed) {
  return {.seed = seed,
          .runs = 400,
          .shard_cells = 256,
          .binned = 1,
          .error_in_units = {50},
          .runs_worth_a_state = 128,
          .disk_reserve = 20'000,
          .checkpoint_log_ratio = 0.25};
}

TEST(MeasuredDisk, ARepairEndsThoughItsDownloadsMustBeginAgain) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SimulatedStudy study(counted_study(seed));
    study.complete_runs(0, 40);
    study.await("a count of every log", [&] {
      return std::ranges::all_of(study.status().ranks,
                                 [](const auto& rank) { return rank.stats.checkpoints >= 2; });
    });
    study.complete_runs(40, 60);
    for (RankMachine& rank : study.ranks) rank.disk().capacity = 3 * rank.disk().used_bytes();

    size_t held_up = 0;
    study.fabric.tamper = [&](Bytes& head) {
      if (!std::holds_alternative<wire::CheckpointPart>(decode<wire::Message>(head))) return;
      head = encode(wire::Message(wire::Alive{}));
      ++held_up;
    };
    study.ranks[2].destroy();
    study.await("a download", [&] { return held_up > 0; });
    study.world.run_for(2s);  // in which the logs arrive
    study.fabric.tamper = nullptr;
    seed == 1 ? study.ranks[0].start() : study.fabric.reset_links(study.ranks[0].node());
    study.await("the repair to end", [&] { return study.status().fully_replicated; });
    study.complete_runs(60, 64);
    EXPECT_THAT(study.query().manifest, testing::SizeIs(64));
  }
}

}  // namespace
}  // namespace quorra::simulated
