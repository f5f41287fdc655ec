#pragma once

#include <memory>
#include <vector>

#include "estimator/slab_state.h"
#include "study/ids.h"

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
  // By bundle. One that has no cells, or whose field has nothing resident, keeps the state of no
  // runs for ever.
  std::vector<estimator::SlabState> slabs;
  uint64_t markers_on_disk = 0;  // their bytes, if on_disk()

  // There was no memory for its slabs, so whoever needs them rebuilds them from the files.
  bool on_disk() const { return slabs.empty(); }
};
using StatePtr = std::shared_ptr<const ShardState>;

}  // namespace quorra::rank
