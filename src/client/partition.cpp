#include "client/partition.h"

#include <fmt/core.h>

#include <limits>

namespace quorra::client {
namespace {

constexpr uint64_t kMostCellsPerRank = std::numeric_limits<int32_t>::max();
constexpr size_t kStretchesToJudge = 4096;

// The first two claims on a cell, as "ranks 3 and 4 both claim" or "rank 3 twice claims".
std::string claimants(uint32_t offset, std::span<const std::span<const Piece>> pieces_by_rank) {
  std::vector<size_t> ranks;
  for (size_t rank = 0; rank < pieces_by_rank.size(); ++rank) {
    for (const Piece& piece : pieces_by_rank[rank]) {
      if (offset - piece.offset < piece.count) ranks.push_back(rank);
    }
  }
  return ranks[0] == ranks[1] ? fmt::format("rank {} twice claims", ranks[0])
                              : fmt::format("ranks {} and {} both claim", ranks[0], ranks[1]);
}

// If the pieces hold as many cells as there are, and miss none, they hold none twice.
bool covers_once(uint64_t cells, std::span<const std::span<const Piece>> pieces_by_rank) {
  std::string claimed(cells, false);
  uint64_t claims = 0;
  for (const std::span<const Piece> pieces : pieces_by_rank) {
    for (const Piece& piece : pieces) {
      claimed[piece.offset] = true;  // spares a lone cell the call
      std::fill_n(&claimed[piece.offset] + 1, piece.count - 1, char{true});
      claims += piece.count;
    }
  }
  return claims == cells && claimed.find(char{false}) == std::string::npos;
}

}  // namespace

Blocks::Blocks(const study::Layout& layout, int ranks)
    : blocks_(ranks), rank_for_(layout.shards()) {
  const uint32_t senders = layout.senders(ranks);
  for (uint32_t sender = 0; sender < senders; ++sender) {
    const auto rank = static_cast<int>(uint64_t{sender} * ranks / senders);
    const study::ShardRange block = blocks_[rank] = layout.block(sender, senders);
    std::fill(rank_for_.begin() + block.first, rank_for_.begin() + block.end, rank);
  }
}

std::vector<Stretch> cut_into_stretches(const study::Place& place, const Blocks& blocks, int rank,
                                        std::span<const int64_t> cell_ids) {
  if (std::max<uint64_t>(cell_ids.size(), place.cells_in(blocks.of(rank))) > kMostCellsPerRank) {
    throw UserError(fmt::format("rank {} would handle more than {} cells. Use more ranks", rank,
                                kMostCellsPerRank));
  }
  std::vector<Stretch> stretches;
  int sender = 0;
  uint64_t first = 0, end = 0;  // that sender's cells
  for (size_t index = 0; index < cell_ids.size();) {
    const int64_t id = cell_ids[index];
    if (id < 0) {
      ++index;
      continue;
    }
    if (static_cast<uint64_t>(id) >= place.cells) {
      throw UserError(
          fmt::format("rank {} claims cell {}, which is out of range: the study's cells are 0 to "
                      "{}. Count ids from 0, and check `cells` in the study file",
                      rank, id, place.cells - 1));
    }
    if (id - first >= end - first) {
      sender = blocks.rank_for(place.shard_of(id));
      first = place.first_cell(blocks.of(sender).first);
      end = place.first_cell(blocks.of(sender).end);
    }
    const size_t longest = std::min(cell_ids.size() - index, end - id);
    uint32_t count = 1;
    while (count < longest && cell_ids[index + count] == id + count) ++count;
    const auto offset = static_cast<uint32_t>(id - first);
    // If the ids are scattered, to double the list again and again would touch twice its memory.
    if (stretches.size() == kStretchesToJudge)
      stretches.reserve(cell_ids.size() * kStretchesToJudge / index * 9 / 8);
    stretches.push_back({static_cast<uint32_t>(index), sender, {offset, count}});
    index += count;
  }
  return stretches;
}

void check_cover(const study::Place& place, study::ShardRange block,
                 std::span<const std::span<const Piece>> pieces_by_rank, std::string_view advice) {
  if (covers_once(place.cells_in(block), pieces_by_rank)) return;
  enum : uint8_t { kUnclaimed, kClaimed, kDoubled };
  std::vector<uint8_t> claims(place.cells_in(block), kUnclaimed);
  for (const std::span<const Piece> pieces : pieces_by_rank) {
    for (const Piece& piece : pieces) {
      for (uint8_t& claim : std::span(claims).subspan(piece.offset, piece.count)) {
        claim = claim == kUnclaimed ? kClaimed : kDoubled;
      }
    }
  }
  const uint64_t first = place.first_cell(block.first);
  const auto how_many = [&](uint8_t kind) {
    return fmt::format("{} of the cells {} to {}", std::ranges::count(claims, kind), first,
                       first + claims.size() - 1);
  };
  if (const auto doubled = std::ranges::find(claims, kDoubled); doubled != claims.end()) {
    const auto offset = static_cast<uint32_t>(doubled - claims.begin());
    throw UserError(
        fmt::format("{} cell {}. Each cell needs exactly one owner; there are several for {}. If "
                    "these are ghost cells, give them negative ids",
                    claimants(offset, pieces_by_rank), first + offset, how_many(kDoubled)));
  }
  throw UserError(
      fmt::format("cell {} is missing: no rank claims it. Each cell needs exactly one owner; there "
                  "is none for {}. Count ids from 0, and check `cells` in the study file{}",
                  first + (std::ranges::find(claims, kUnclaimed) - claims.begin()),
                  how_many(kUnclaimed), advice));
}

PresentCells::PresentCells(const study::Place& place, study::ShardRange block,
                           std::span<const std::span<const Piece>> pieces_by_rank)
    : positions_{0} {
  std::vector<Piece> all;
  for (const std::span<const Piece> pieces : pieces_by_rank)
    all.insert(all.end(), pieces.begin(), pieces.end());
  std::ranges::sort(all, {}, &Piece::offset);
  uint32_t end = 0;
  for (const Piece& piece : all) {
    if (piece.offset < end) check_cover(place, block, pieces_by_rank, "");  // which names the ranks
    if (piece.offset > end || pieces_.empty()) {
      pieces_.push_back({piece.offset, 0});
      positions_.push_back(count());
    }
    pieces_.back().count += piece.count;
    positions_.back() += piece.count;
    end = piece.offset + piece.count;
  }
}

}  // namespace quorra::client
