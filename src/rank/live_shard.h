#pragma once

#include <atomic>
#include <cmath>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "rank/context.h"

namespace quorra::rank {

// One shard's estimators in memory, and the work that changes them. It knows nothing of the ledger,
// the links or the placement: its caller says which epoch comes next, and whether the last one
// stands. Its methods are called on the loop, and do their work on other threads.
//
// A state for which there is no memory is on disk: only its label is here, and each fold rebuilds a
// few slabs at a time. That is many times slower, and gives the same bits.
class LiveShard {
 public:
  struct Folded {
    std::vector<Buffer> record;  // a whole segment, in pieces; empty if there was no room for it
    uint64_t code_bytes = 0;     // even then
  };

  LiveShard(RankContext& context, ShardId id);

  // Of the last fold or load. Null while nothing is in memory.
  std::optional<Label> label() const;
  // What undo() would return to. Null unless label() is of a fold that is not yet published.
  std::optional<Label> label_before_fold() const;
  bool on_disk() const { return last_ && last_->on_disk(); }
  // Whether a load, a fold or a settling is under way. No other may begin meanwhile, nor an undo().
  bool busy() const { return busy_; }

  // Takes the state to `target`: onwards from label() if the recipe's records reach back that far,
  // and otherwise from its checkpoint. `done` is not called if unload() comes first. The state
  // is left on disk if its overflow proves to be more than `room`.
  void load(Recipe recipe, Label target, bool urgent, RankContext::Done done,
            double room = INFINITY);
  uint32_t slabs_loaded() const { return loading_ ? loading_->slabs.load() : 0; }
  void unload();
  // The files must rebuild label(), which can then no longer be undone.
  void leave_on_disk();
  // What all its markers together take beyond their plan, even if they are on disk.
  uint64_t overflow_bytes() const;

  // Folds the runs of the epoch after label(), which can then no longer be undone. If their codes
  // would take more than `most_bytes`, label() stays as it is. A state on disk needs its `recipe`.
  // If that proves damaged, the shard is unloaded, and `done` is not called.
  void fold(Label next, const std::vector<RunValues>& runs, uint64_t most_bytes,
            std::function<void(Folded)> done, const Recipe& recipe = {});
  void undo();
  // Says that label() will never be undone. Slabs whose round or counts are due are then settled,
  // so that no acknowledgment waits for that.
  void published(Label label);
  bool awaits_publication() const { return last_ && !settled_; }
  // A hint, which changes no bit: these whole or nearly whole runs are likely to be folded next, in
  // this order.
  void foresee(const std::vector<RunValues>& staged);

  // The state of label(), of label_before_fold() or of a recent epoch that costs little to keep, or
  // else null. It may be on disk. Nothing changes it, so any thread may read it for as long as it
  // likes.
  StatePtr snapshot(Epoch epoch, ProposalId proposal) const;

 private:
  uint64_t marker_bytes() const;
  double planned_markers() const;

  // Shared with the threads that load the state.
  struct Loading {
    std::atomic<uint32_t> slabs = 0;
    std::atomic<uint64_t> markers = 0;
    std::atomic<bool> unwanted = false;
  };

  struct Foreseen {
    std::weak_ptr<const StagedRun> run;  // staging alone decides how long values are kept
    size_t place;
  };

  std::vector<RunValues> ahead_of(std::span<const RunValues> runs) const;
  // Returns those that it no longer keeps.
  std::vector<StatePtr> forget_states_beyond(double room, size_t most);

  RankContext& context_;
  const ShardId id_;
  double former_room_, doubling_room_;  // this shard's part of each; see study/state_memory.h
  StatePtr last_;
  // Newest first. They are kept for readers, who may be an epoch or two behind, and the first for
  // undo().
  std::deque<StatePtr> former_;
  bool undoable_ = false;
  bool settled_ = false;  // whether published() has seen to last_
  // Every report asks for it, and adding it up costs a cache miss for each slab.
  mutable struct {
    std::weak_ptr<const ShardState> of;
    uint64_t bytes = 0;
  } markers_;
  double planned_markers_ = 0;
  std::vector<Foreseen> foreseen_;
  std::shared_ptr<std::vector<estimator::Foresight>> foresight_;  // by slab; only a fold uses it
  bool busy_ = false;
  std::shared_ptr<Loading> loading_;
  Lifetime lifetime_;
};

}  // namespace quorra::rank
