#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <string>

#include "protocol/ledger/ledger.h"
#include "rank/disk_space.h"
#include "rank/rank.h"
#include "rank/shard_arithmetic.h"
#include "rank/shared_log.h"
#include "rank/store/shard_store.h"

namespace quorra::rank {

// What the parts of one rank share. They never call each other back: a part that learns something
// calls `changed`, and soon afterwards every part brings itself in line with the ledger and the
// leader's directive.
struct RankContext {
  Loop& loop;
  Network& network;
  const RankConfig config;
  Volume volume;
  Task changed;
  Task hurry;  // like `changed`, for news that a commit waits for
  std::function<void(const std::string& problem)> fail;

  const ShardArithmetic arithmetic{config.layout};
  protocol::Ledger ledger{config.layout.shards()};
  wire::Directive directive;
  wire::RankStats stats;
  std::map<Lane, size_t> jobs_running;
  DiskSpace space{volume, config};
  SharedLog log{*this};
  Time checkpoints_resume_at;  // after a write that was refused
  Time busy_at = loop.now();   // Upkeep sets it
  // The published epoch when this process had caught up. No later one counts on what an earlier
  // process had reported.
  std::optional<Epoch> caught_up_at;
  bool inheritance_replicated = false;  // the leader has said that every holder has that epoch
  // Of all the shards' records that are only in memory, for as long as a shard or a reader has
  // them.
  std::shared_ptr<std::atomic<uint64_t>> unlogged_bytes = std::make_shared<std::atomic<uint64_t>>();
  // Residence sets these three. The shards are those that should be loaded and may not; ascending.
  study::MemoryBudget memory;
  std::vector<ShardId> without_memory;
  // By shard, how much overflow its state may have and stay in memory. Negative if it may not stay.
  std::vector<double> overflow_room = std::vector<double>(config.layout.shards(), -1);

  const RankName& name() const { return config.card.name; }
  const protocol::LedgerState& appended() const { return ledger.appended(); }
  bool is_primary(ShardId shard) const;
  bool lacks_memory_for(ShardId shard) const {
    return std::ranges::binary_search(without_memory, shard);
  }
  // If so, it checkpoints early and honours no pins: a reader whose pin is lost can ask again.
  bool short_of_disk() const {
    const double unused = double(space.handoff_budget()) - double(stats.handoff_bytes);
    return !space.can_spare(std::min(unused, double(space.free_for_handoffs())));
  }
  // Whether it is worth beginning to write, or to fetch, checkpoints of so many bytes.
  bool has_room_for_checkpoints(double bytes) const {
    return loop.now() >= checkpoints_resume_at && bytes <= space.free();
  }
  // No attempt is running, nothing waits to be published, and every epoch has all its copies.
  bool study_is_at_rest() const {
    return ledger.published().index() == appended().index() && appended().running().empty() &&
           appended().epoch() <= directive.replicated;
  }
  // It has had no run and no reader for a while, so the study has probably finished.
  bool is_idle() const { return loop.now() - busy_at > 10s; }
  // The leader's proposal, if it is for the next epoch.
  const protocol::Commit* proposal() const;
  // The leader's order to copy this shard, if any.
  const wire::Copy* copy_order(ShardId shard) const;

  void count_received(const wire::Values& values, const Buffer& payload) {
    stats.bytes_received += payload.size();
    if (values.again) stats.bytes_resent += payload.size();
  }

  // What the directive says of this shard.
  wire::ShardProgress progress_of(ShardId shard) const;

  // For reading or writing another holder's record: a commit may wait for only the newest.
  Lane lane_for_record(Epoch epoch) const {
    return epoch >= appended().epoch() ? Lane::kCommitDisk : Lane::kCopy;
  }

  // Runs work(0) to work(parts - 1) on other threads, and then `done` and `changed` on the loop.
  // `sound` is false if any part threw CorruptData or DiskFull. If any threw another DiskError the
  // rank fails, and `done` is never called.
  using Done = std::function<void(bool sound)>;
  void run_parts(Lane lane, size_t parts, std::function<void(size_t)> work, Done done);
  void run(Lane lane, Task work, Done done);
};

}  // namespace quorra::rank
