#include "study/layout.h"

namespace quorra::study {
namespace {

// Enough that a failed rank's work is spread widely, and that a new rank gets a fair share.
constexpr uint64_t kShardsPerRank = 16;
// A shard is loaded, copied and checkpointed whole, so its state stays near 256 MB.
constexpr uint64_t kMostSeriesPerShard = 2 << 20;
// Every shard costs a sync in each epoch, which is not worth paying for a few series.
constexpr uint64_t kFewestSeriesPerShard = 4096;
constexpr uint64_t kFewestShardsPerRank = 4;

uint64_t divide_up(uint64_t a, uint64_t b) { return (a + b - 1) / b; }

}  // namespace

void Layout::cut_into_shards(uint32_t ranks) {
  const uint64_t series_per_rank = divide_up(cells * slabs(), ranks);
  const uint64_t per_rank = std::max(
      divide_up(series_per_rank, kMostSeriesPerShard),
      std::clamp(series_per_rank / kFewestSeriesPerShard, kFewestShardsPerRank, kShardsPerRank));
  shard_cells = static_cast<uint32_t>(divide_up(cells, per_rank * ranks * estimator::kTileCells) *
                                      estimator::kTileCells);
  home_ranks = ranks;
}

ShardRange Layout::block(uint32_t index, uint32_t parts) const {
  const auto edge = [&](uint64_t part) { return static_cast<ShardId>(part * shards() / parts); };
  return {edge(index), edge(index + 1)};
}

uint32_t Layout::senders(uint32_t solver_ranks) const {
  const uint32_t most = std::min(solver_ranks, shards());
  return most <= home_ranks ? most : most / home_ranks * home_ranks;
}

size_t Layout::widest_value_bytes() const {
  size_t widest = 0;
  for (const Field& field : fields)
    widest = std::max(widest, estimator::value_bytes(field.precision));
  return widest;
}

uint64_t Layout::run_bytes(ShardRange range) const {
  uint64_t per_cell = 0;
  for (const Field& field : fields) per_cell += estimator::value_bytes(field.precision) * steps;
  return per_cell * cells_in(range);
}

}  // namespace quorra::study
