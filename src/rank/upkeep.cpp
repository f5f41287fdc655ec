#include "rank/upkeep.h"

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr char kSpeedTestFile[] = "probe";
constexpr double kScrubBytesPerSecond = 8e6;
constexpr int kSpeedTestPasses = 256;
constexpr Duration kMeasuringPeriod = 5s;  // of the disk's free space

// The shard after `last`, going round.
Shard& next_after(Shards& shards, ShardId& last) {
  auto next = shards.upper_bound(last);
  if (next == shards.end()) next = shards.begin();
  last = next->first;
  return next->second;
}

}  // namespace

Upkeep::Upkeep(RankContext& context, Shards& shards) : context_(context), shards_(shards) {
  context.volume.discard(kSpeedTestFile);  // left by a crash
}

void Upkeep::reconcile(bool caught_up) {
  caught_up_ = caught_up;
  const Epoch epoch = context_.ledger.published().epoch();
  if (std::exchange(seen_epoch_, epoch) != epoch) start_due_work();
}

void Upkeep::start_due_work() {
  measure_space();
  if (shards_.empty()) return;
  // Until a leader has spoken, the rank does not know which epochs readers have pinned.
  if (context_.directive.term != 0) {
    truncate();
    checkpoint_next();
  }
  scrub_next();
}

void Upkeep::speed_test(Bytes test_payload, Task done) {
  if (std::exchange(testing_speed_, true)) return;
  const auto work = [&disk = context_.volume.disk, test_payload = std::move(test_payload)] {
    uint64_t digest = 0;
    for (int pass = 0; pass < kSpeedTestPasses; ++pass) digest = checksum(test_payload, digest);
    const ByteView pieces[] = {test_payload, std::as_bytes(std::span(&digest, 1))};
    write_new_file(disk, kSpeedTestFile, pieces);
    disk.remove(kSpeedTestFile);
  };
  context_.run(Lane::kCommitDisk, work, [this, done](bool sound) {
    testing_speed_ = false;
    if (sound) done();
  });
}

void Upkeep::measure_space() {
  if (context_.loop.now() < measure_at_) return;
  measure_at_ = Time::max();
  context_.run(
      Lane::kBackground,
      [&space = context_.space] {
        space.measure();
        space.renew_spare();
      },
      [this](bool sound) {
        measure_at_ =
            context_.loop.now() + (sound && context_.short_of_disk() ? 0s : kMeasuringPeriod);
      });
}

void Upkeep::truncate() {
  const bool at_rest = caught_up_ && context_.study_is_at_rest();
  for (auto& [id, shard] : shards_) shard.truncate(at_rest);
}

// One at a time: each holds a state that the rank could otherwise free.
void Upkeep::checkpoint_next() {
  if (checkpointing_) return;
  Shard* neediest = nullptr;
  for (auto& [id, shard] : shards_) {
    // Each checkpoint lets the log grow again, so the files would pile up behind slow deletions.
    if (shard.truncating()) continue;
    if (!context_.has_room_for_checkpoints(double(shard.state_bytes()))) continue;
    if (shard.checkpoint_due() && (!neediest || shard.log_excess() > neediest->log_excess())) {
      neediest = &shard;
    }
  }
  if (!neediest) return;
  checkpointing_ = true;
  neediest->write_checkpoint([this] {
    checkpointing_ = false;
    start_due_work();
  });
}

void Upkeep::scrub_next() {
  if (context_.loop.now() < scrub_at_) return;
  scrub_at_ = Time::max();
  const std::shared_ptr<ShardStore> store = next_after(shards_, last_scrubbed_).store();
  const auto rest = std::chrono::duration_cast<Duration>(
      std::chrono::duration<double>(double(store->total_bytes()) / kScrubBytesPerSecond));
  context_.run(
      Lane::kBackground, [store] { store->scrub(); },
      [this, rest](bool) { scrub_at_ = context_.loop.now() + rest; });
}

}  // namespace quorra::rank
