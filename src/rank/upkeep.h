#pragma once

#include "rank/shard.h"

namespace quorra::rank {

// The background care of a rank's files: checkpoints, truncation and scrubbing.
class Upkeep {
 public:
  Upkeep(RankContext& context, Shards& shards);

  // Starts whatever is due. Call it a few times a second.
  void start_due_work();
  // Calls start_due_work() as soon as an epoch is published, since that is when checkpoints fall
  // due. `caught_up`: the published ledger has this process's Register.
  void reconcile(bool caught_up);
  // Does the work of a wire::SpeedTest, unless it is still at the last one.
  void speed_test(Bytes test_payload, Task done);

 private:
  void measure_space();
  void truncate();
  void checkpoint_next();
  void scrub_next();

  RankContext& context_;
  Shards& shards_;
  bool caught_up_ = false;
  bool testing_speed_ = false;
  bool checkpointing_ = false;
  Epoch seen_epoch_ = 0;
  ShardId last_scrubbed_ = 0;
  Time scrub_at_;
  Time measure_at_;
};

}  // namespace quorra::rank
