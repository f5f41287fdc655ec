#pragma once

#include <cmath>
#include <deque>

#include "platform/env/loop.h"
#include "rank/store/shared_tail.h"

namespace quorra::rank {

struct RankContext;
class Shard;

// Logs the newest records of all a rank's shards with a few synced appends, rather than one for
// each (journal/shared-append.md). It takes only disk that the plan allows and the rank can spare.
// Otherwise each shard uses its own files.
class SharedLog {
 public:
  // Gives the headers of the records, on another thread. It may throw CorruptData.
  using Check = std::function<std::vector<SegmentHeader>()>;
  using Done = std::function<void(bool sound)>;

  explicit SharedLog(RankContext& context);

  // Whether records of this size should be given to append().
  bool takes(uint64_t bytes) const;
  void append(const Shard& shard, std::vector<Buffer> pieces, Check check, Done done);
  // An append waits for the rank's other folds, since the commit does. Call this when one has
  // ended.
  void start_when_due();
  // Likewise for the records of the proposal that have been asked for, while there are any.
  void set_fetching(bool fetching);
  // Chooses which shards share a file, removes the files that nobody needs, and empties one if they
  // waste too much. Those with records of a shard that has left are emptied `at_rest`.
  void tidy(const std::map<ShardId, Shard>& shards, bool at_rest);
  // For Rank::close(): brings the waste within the plan. Blocks, and may throw DiskError.
  void tidy_at_once(const std::map<ShardId, Shard>& shards);
  // Checkpoints have turned records into waste faster than files were emptied, as after a stop.
  // Those that can wait should, or the files would outgrow the plan.
  bool lags(double bytes_awaited = 0) const;
  // It has no files, and none is about to be made.
  bool empty() const;

 private:
  struct Request {
    SharedTail::Records records;
    Check check;
    Done done;
    bool checked = false;
  };
  struct Queue {
    SharedTail tail;
    std::vector<Request> waiting;
    Time due;  // for the first of those
    bool appending = false;

    bool can_start() const { return !appending && !waiting.empty(); }
  };

  void start(Queue& queue);
  void choose_queues(const std::map<ShardId, Shard>& shards);
  uint64_t planned_waste(const std::map<ShardId, Shard>& shards) const;
  void remove_unheld();

  RankContext& context_;
  std::deque<Queue> queues_;
  std::vector<uint8_t> queue_of_;  // by shard
  bool fetching_ = false;
  bool emptying_ = false;
  Time empty_at_;
  uint64_t file_limit_ = 0;
  double plan_spent_at_ = HUGE_VAL;  // in the volume's bytes written
  bool has_room_ = false;
  Deferred starter_;
};

}  // namespace quorra::rank
