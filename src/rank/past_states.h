// The states of epochs that have passed, kept so that each reader need not replay the log again.
// They decide no bit of any answer. See journal/pinned-readers.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "platform/base/errors.h"
#include "platform/env/loop.h"
#include "rank/shard_state.h"

namespace quorra::rank {

// The memory that all of a rank's past states share.
struct PastMemory {
  std::atomic<uint64_t> room = 0;
  std::atomic<uint64_t> used = 0;
  std::atomic<uint64_t> lacked = 0;  // what take() has refused, since room was last made

  bool take(uint64_t bytes);
};

// Some bundles of one shard at one epoch. Thread-safe.
class PastState {
 public:
  using Slabs = std::vector<estimator::SlabState>;
  using Rebuild = std::function<Slabs(std::span<const BundleIndex>)>;

  explicit PastState(std::shared_ptr<PastMemory> memory) : memory_(std::move(memory)) {}

  // The states of these bundles, which ascend. It rebuilds those that it lacks, and keeps them if
  // there is room. It waits for any that another thread is rebuilding, and throws what `rebuild`
  // throws.
  Slabs get(std::span<const BundleIndex> bundles, const Rebuild& rebuild);
  // Keeps as much of a state in memory as there is room for.
  void keep(const ShardState& state);
  // Gives its memory back, and keeps nothing from now on.
  void close();

 private:
  void keep(BundleIndex bundle, const estimator::SlabState& slab);

  const std::shared_ptr<PastMemory> memory_;
  std::mutex mutex_;
  std::condition_variable rebuilt_;
  std::map<BundleIndex, estimator::SlabState> slabs_;
  std::set<BundleIndex> rebuilding_;
  uint64_t bytes_ = 0;
  bool closed_ = false;
};

// Use it on the loop.
class PastStates {
 public:
  // For a reader. It may be empty.
  std::shared_ptr<PastState> of(ShardId shard, Label label, Time now);
  // For an epoch that has been pinned, and may or may not be read.
  void hold(ShardId shard, const ShardState& state, Time now);
  // For the newest epoch, which has just been shown, and which its viewer may yet decide to stay
  // at. It is kept briefly, in place of the shard's last such, and only if the rank's states
  // are small, in room that nothing else wants.
  void note_shown(ShardId shard, const ShardState& state, Time now);
  // Lets go of those that are idle, and of any more that it must to stay within `room`.
  void trim(uint64_t room, Time now);
  uint64_t bytes() const { return memory_->used; }

 private:
  using Key = std::tuple<ShardId, Epoch, ProposalId>;
  struct Kept {
    std::shared_ptr<PastState> state;
    Time used;
  };

  void drop(Key key);

  const std::shared_ptr<PastMemory> memory_ = std::make_shared<PastMemory>();
  std::map<Key, Kept> kept_;
  std::set<std::pair<Time, Key>> by_use_;          // the same ones
  std::map<ShardId, std::pair<Time, Key>> shown_;  // as in by_use_, until it is used again
};

}  // namespace quorra::rank
