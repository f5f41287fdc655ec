#pragma once

#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "estimator/estimator.h"
#include "rank/staged_run.h"
#include "rank/store/shard_store.h"
#include "study/bundles.h"

namespace quorra::rank {

// Names one state of a shard.
struct Label {
  Epoch epoch = 0;
  ProposalId proposal = 0;
  uint32_t runs = 0;  // the manifest's length
  bool operator==(const Label&) const = default;
};

// A shard's estimators at one epoch, appended or only proposed. Immutable once built. It shares
// nearly all of its memory with the states before and after it.
struct ShardState {
  Label label;
  std::vector<estimator::SlabState> slabs;  // by bundle
  uint64_t markers_on_disk = 0;             // their bytes, if on_disk()

  // There was no memory for its slabs, so whoever needs them rebuilds them from the files.
  bool on_disk() const { return slabs.empty(); }
};
using StatePtr = std::shared_ptr<const ShardState>;

// Consecutive bundles that make a good job for one core.
struct SlabGroup {
  BundleIndex first = 0;
  BundleIndex end = 0;
};

inline void forget(SlabGroup group, ShardState& state) {
  for (BundleIndex index = group.first; index < group.end; ++index) state.slabs[index] = {};
}

// Applies the estimators to whole shards. Immutable; its methods run on any thread. The estimators
// take each bundle for one slab, and so does all that deals with states.
class ShardArithmetic {
 public:
  explicit ShardArithmetic(const study::Layout& layout);

  const study::Layout& layout() const { return layout_; }
  const study::Bundles& bundles() const { return bundles_; }
  const estimator::Estimator& estimator(BundleIndex index) const {
    return *estimators_[bundles_.field_of(index)];
  }
  // A slab without cells keeps the state of no runs for ever, and its sections are empty.
  bool has_cells(ShardId shard, BundleIndex index) const {
    return bundles_.joined(shard, index).cells > 0;
  }
  // About what a checkpoint takes, if no cell is constant.
  uint64_t state_bytes(ShardId shard, uint32_t runs) const;
  // For work that takes each series through about so many runs.
  std::vector<SlabGroup> groups(ShardId shard, size_t runs) const;
  // For a state that is on disk, of which little may be in memory at a time.
  std::vector<SlabGroup> small_groups(ShardId shard) const;
  // 0 without a stated error, since the other estimators have a fixed limit.
  uint64_t marker_bytes(SlabGroup group, const ShardState& state) const;

  // Takes the group's slabs from `before` through `runs`, fills its rows of `table`, and returns
  // its codes in pieces. `ahead` are likely to follow. `foresight` has an entry for each slab.
  std::vector<Buffer> fold(ShardId shard, SlabGroup group, std::span<const RunValues> runs,
                           std::span<const RunValues> ahead,
                           std::span<estimator::Foresight> foresight, const ShardState& before,
                           ShardState& after, std::span<Section> table) const;

  // Gives a checkpoint's sections to `write` a few megabytes at a time, so that the state is never
  // copied whole. It fills each slab's row of `table` before it gives out any of that slab.
  // `recipe` is used if the state is on disk.
  void save(ShardId shard, const ShardState& state, std::span<Section> table,
            const std::function<void(std::span<const Buffer>)>& write,
            const Recipe& recipe = {}) const;

 private:
  void settle_unless_round(ShardId shard, BundleIndex index, estimator::SlabState& state) const;

  study::Layout layout_;
  study::Bundles bundles_{layout_};
  std::vector<std::unique_ptr<const estimator::Estimator>> estimators_;
};

// Rebuilds some slabs from the disk, or from a state in memory and the records after it.
// Blocking. Throws CorruptData, having set the segment at fault as damaged.
class SlabRebuilder {
 public:
  // Starts from `base` if there is one, and otherwise from the recipe's checkpoint.
  SlabRebuilder(const ShardArithmetic& arithmetic, ShardId shard, StatePtr base, Recipe recipe);
  // It reads each record once for all of these slabs, which have cells. They should be no more than
  // a group.
  std::vector<estimator::SlabState> rebuild(std::span<const BundleIndex> slabs) const;
  void rebuild(SlabGroup group, ShardState& state) const;

 private:
  estimator::SlabState start(BundleIndex index) const;

  const ShardArithmetic& arithmetic_;
  ShardId shard_;
  StatePtr base_;
  Recipe recipe_;
  std::vector<StoredSegment::Extent> checkpoint_extents_;
};

}  // namespace quorra::rank
