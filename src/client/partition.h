// How a solver's own partition of the mesh maps onto blocks. A block is a range of consecutive
// shards, which one MPI rank, its sender, collects and sends to the servers.
#pragma once

#include <span>
#include <vector>

#include "study/layout.h"

namespace quorra::client {

// Which ranks of a run send, and what. Senders are spread evenly, and the first rank is one.
class Blocks {
 public:
  Blocks(const study::Layout& layout, int ranks);

  // Empty for a rank that does not send.
  study::ShardRange of(int rank) const { return blocks_[rank]; }
  int rank_for(ShardId shard) const { return rank_for_[shard]; }

 private:
  std::vector<study::ShardRange> blocks_;
  std::vector<int> rank_for_;
};

// Consecutive cells of one block.
struct Piece {
  uint32_t offset;  // from the block's first cell
  uint32_t count;
};

// A piece, and where its values lie in one MPI rank's array.
struct Stretch {
  uint32_t index;  // of the first, among the rank's values
  int sender;
  Piece piece;
};

// Leaves ghost cells out. Throws UserError for an id beyond the mesh.
std::vector<Stretch> cut_into_stretches(const study::Place& place, const Blocks& blocks, int rank,
                                        std::span<const int64_t> cell_ids);

// Throws UserError unless the ranks' pieces hold each cell of `block` exactly once. If some
// are missing, its message ends with `advice`.
void check_cover(const study::Place& place, study::ShardRange block,
                 std::span<const std::span<const Piece>> pieces_by_rank, std::string_view advice);

// The cells of a block that a run has attached. A sender keeps only their values, end to end.
class PresentCells {
 public:
  // All of a block of so many.
  explicit PresentCells(uint32_t cells = 0) : pieces_{{0, cells}}, positions_{0, cells} {}
  // Throws UserError if the ranks' pieces hold a cell twice.
  PresentCells(const study::Place& place, study::ShardRange block,
               std::span<const std::span<const Piece>> pieces_by_rank);

  // They ascend, and do not touch.
  std::span<const Piece> pieces() const { return pieces_; }
  uint32_t count() const { return positions_.back(); }
  // How many of them come before this one.
  uint32_t position_of(uint32_t offset) const {
    if (pieces_.size() == 1) return offset - pieces_[0].offset;
    const auto piece = std::ranges::upper_bound(pieces_, offset, {}, &Piece::offset) - 1;
    return positions_[piece - pieces_.begin()] + (offset - piece->offset);
  }

 private:
  std::vector<Piece> pieces_;
  std::vector<uint32_t> positions_;  // of each piece, and the end of the last
};

}  // namespace quorra::client
