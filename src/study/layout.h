// The shape of a study's data, and how it is cut into shards. Fixed for the life of a study.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "estimator/estimator.h"
#include "platform/base/codec.h"
#include "study/ids.h"

namespace quorra::study {

struct Field {
  std::string name;
  estimator::Precision precision = estimator::Precision::kFloat32;
  QUORRA_FIELDS(name, precision)
};

struct ShardRange {
  ShardId first = 0;
  ShardId end = 0;
  bool contains(ShardId shard) const { return first <= shard && shard < end; }
  bool operator==(const ShardRange&) const = default;
  QUORRA_FIELDS(first, end)
};

struct Layout {
  uint64_t cells = 0;
  uint32_t steps = 0;
  std::vector<Field> fields;
  estimator::EstimatorSpec estimator;
  uint32_t shard_cells = 0;  // a multiple of kTileCells; only the last shard may have fewer
  uint32_t home_ranks = 0;   // the number of ranks when the study began
  QUORRA_FIELDS(cells, steps, fields, estimator, shard_cells, home_ranks)

  // Sets shard_cells and home_ranks, from the members above them.
  void cut_into_shards(uint32_t ranks);

  uint32_t shards() const { return static_cast<uint32_t>((cells + shard_cells - 1) / shard_cells); }
  // Also accepts shards(), so that first_cell(range.end) ends a range's cells.
  uint64_t first_cell(ShardId shard) const {
    return std::min(cells, uint64_t{shard} * shard_cells);
  }
  uint64_t cells_in(ShardRange range) const {
    return first_cell(range.end) - first_cell(range.first);
  }
  ShardId shard_of(uint64_t cell) const { return static_cast<ShardId>(cell / shard_cells); }

  // The shards, cut into `parts` nearly equal ranges: this is the index-th. With home_ranks parts,
  // part r starts on server rank r.
  ShardRange block(uint32_t index, uint32_t parts) const;
  // How many of a run's MPI ranks should each send one block. If there are enough, it is a multiple
  // of the number of server ranks, so that no block straddles two of those.
  uint32_t senders(uint32_t solver_ranks) const;

  uint32_t slabs() const { return static_cast<uint32_t>(fields.size()) * steps; }
  SlabIndex slab_index(uint32_t field, uint32_t step) const { return field * steps + step; }
  uint32_t field_of(SlabIndex slab) const { return slab / steps; }
  size_t value_bytes_of(SlabIndex slab) const {
    return estimator::value_bytes(fields[field_of(slab)].precision);
  }
  size_t widest_value_bytes() const;
  estimator::Slab slab(ShardId shard, SlabIndex index) const {
    return {first_cell(shard), static_cast<uint32_t>(cells_in({shard, shard + 1})), index % steps};
  }

  // The size of one run's values in `range`, over all fields and steps.
  uint64_t run_bytes(ShardRange range) const;
};

}  // namespace quorra::study
