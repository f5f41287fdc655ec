// What the library does for a run that attaches only some of a place's cells.
#pragma once

#include "client/partition.h"
#include "client/solver_group.h"
#include "client/transport/slab_coder.h"

namespace quorra::client {

// What all the ranks of a run have attached on one place.
struct Footprint {
  uint64_t cells = 0;
  uint64_t cells_outside = 0;
  std::string doubt;  // if cells may be missing by mistake, the reason to refuse the run
  QUORRA_FIELDS(cells, cells_outside, doubt)
};

// Collective. `own_cells` is how many this rank has, of which no other rank has any.
Footprint agree_on_footprint(SolverGroup& group, const study::Place& place, uint64_t own_cells);

// One slab of a sender's block, of which only the `present` cells have values of their own. It
// needs memory for one shard at most, on each thread.
class PartialBlock {
 public:
  // `values` are those of `present`, end to end, and `outside` is that of every other cell. Both
  // are in the field's precision. All the arguments must outlive this object.
  PartialBlock(const study::Layout& layout, study::ShardRange block, SlabIndex slab,
               const PresentCells& present, ByteView values, double outside);

  // For a binned field.
  SlabValues coded(SlabCoder& coder) const;
  // For any other. `room` could hold the whole block, but only as much is touched as its parts
  // take.
  SlabValues sparse(Buffer room) const;

 private:
  // One shard's share of `present` and of `values`.
  struct Cells {
    std::vector<estimator::binned::CellSpan> present;
    const std::byte* values = nullptr;
  };

  Cells among(uint32_t first, uint32_t cells) const;
  ByteView filled(const Cells& some, uint32_t cells, Bytes& room) const;

  const study::Layout& layout_;
  const study::ShardRange block_;
  const SlabIndex slab_;
  const size_t width_;
  const double outside_;
  const PresentCells& present_;
  const ByteView values_;
};

}  // namespace quorra::client
