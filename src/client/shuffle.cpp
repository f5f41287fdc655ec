#include "client/shuffle.h"

#include <fmt/core.h>

#include <utility>

#include "study/footprint.h"

namespace quorra::client {
namespace {

using Extents = std::vector<quorra_extent>;

// Lays the extents end to end, and returns their total size.
size_t line_up(Extents& extents) {
  size_t total = 0;
  for (quorra_extent& extent : extents) extent.offset = std::exchange(total, total + extent.size);
  return total;
}

// In bytes, and with nothing going from `self` to itself.
Extents in_bytes(Extents extents, size_t item_bytes, int self) {
  for (quorra_extent& extent : extents)
    extent = {extent.offset * item_bytes, extent.size * item_bytes};
  extents[self].size = 0;
  return extents;
}

// For a run that has left cells out, perhaps on purpose.
std::string advice_on_outside(const study::Layout& layout, uint32_t place) {
  if (!study::first_sent_on(layout, place, true)) return "";
  return fmt::format(". A run may leave cells out only if \"{}\" has `outside` too",
                     study::first_sent_on(layout, place, false)->name);
}

}  // namespace

Shuffle::Shuffle(SolverGroup& group, const study::Layout& layout, uint32_t place,
                 const Blocks& blocks, std::span<const int64_t> cell_ids)
    : group_(group),
      layout_(layout),
      place_(layout.places[place]),
      blocks_(blocks),
      value_count_(cell_ids.size()),
      out_extents_(group.size()),
      in_extents_(group.size()) {
  const int self = group.rank();
  const bool takes_footprints = study::takes_footprints(layout, place);
  Extents piece_extents(group.size());
  std::vector<Piece> mine;
  const std::optional<Failure> failure = failure_of([&] {
    stretches_ = cut_into_stretches(place_, blocks, self, cell_ids);
    mine = plan_outgoing(piece_extents);
  });
  exchanges_ = !group.agree(failure, 0, out_.empty()).ready;

  const auto own = std::span(mine).subspan(piece_extents[self].offset, piece_extents[self].size);
  const std::vector<Piece> theirs =
      exchanges_ ? exchange_pieces(mine, piece_extents) : std::vector<Piece>();
  group.agree(failure_of([&] {
    std::vector<std::span<const Piece>> pieces_by_rank;
    for (const auto& [offset, size] : piece_extents) {
      pieces_by_rank.push_back(exchanges_ ? std::span(theirs).subspan(offset, size)
                                          : std::span<const Piece>());
    }
    pieces_by_rank[self] = own;
    if (takes_footprints) {
      present_ = PresentCells(place_, blocks.of(self), pieces_by_rank);
    } else {
      check_cover(place_, blocks.of(self), pieces_by_rank, advice_on_outside(layout, place));
      present_ = PresentCells(place_.cells_in(blocks.of(self)));
    }
    plan_incoming(pieces_by_rank);
    if (own_.scattered() + outgoing_.scattered() > value_count_ / 2) {
      converted_ = Buffer::allocate(value_count_ * layout.widest_value_bytes());
    }
  }));
  footprint_.cells = place_.cells;
  if (!takes_footprints) return;
  uint64_t own_cells = 0;
  for (const Stretch& stretch : stretches_) own_cells += stretch.piece.count;
  footprint_ = agree_on_footprint(group, place_, own_cells);
}

// Returns this rank's pieces, grouped by sender as `piece_extents` says.
std::vector<Piece> Shuffle::plan_outgoing(Extents& piece_extents) {
  for (const Stretch& stretch : stretches_) {
    ++piece_extents[stretch.sender].size;
    if (stretch.sender != group_.rank()) out_extents_[stretch.sender].size += stretch.piece.count;
  }
  std::vector<Piece> pieces(line_up(piece_extents));
  const size_t leaving = line_up(out_extents_);
  out_ = Buffer::allocate(leaving * layout_.widest_value_bytes());
  outgoing_ = CopyPlan(leaving);

  Extents next_piece = piece_extents;
  Extents next_value = out_extents_;
  for (const auto& [index, sender, piece] : stretches_) {
    pieces[next_piece[sender].offset++] = piece;
    if (sender == group_.rank()) continue;
    outgoing_.add(index, static_cast<uint32_t>(next_value[sender].offset), piece.count);
    next_value[sender].offset += piece.count;
  }
  outgoing_.finish();
  return pieces;
}

// Returns the other ranks' pieces of this rank's block, and makes `piece_extents` describe those.
std::vector<Piece> Shuffle::exchange_pieces(const std::vector<Piece>& pieces,
                                            Extents& piece_extents) {
  const int self = group_.rank();
  Extents one_each(group_.size(), {.size = 1});
  line_up(one_each);
  one_each = in_bytes(one_each, sizeof(quorra_extent), self);
  Extents arriving(group_.size());
  group_.exchange(piece_extents.data(), one_each, arriving.data(), one_each);

  std::vector<Piece> arrived(line_up(arriving));
  group_.agree({});
  group_.exchange(pieces.data(), in_bytes(piece_extents, sizeof(Piece), self), arrived.data(),
                  in_bytes(arriving, sizeof(Piece), self));
  piece_extents = arriving;
  return arrived;
}

void Shuffle::plan_incoming(std::span<const std::span<const Piece>> pieces_by_rank) {
  const int self = group_.rank();
  const size_t cells = block_cells();
  for (int rank = 0; rank < group_.size(); ++rank) {
    const std::span<const Piece> pieces = pieces_by_rank[rank];
    if (rank != self && pieces.size() > 1) in_place_ = false;
    for (const Piece& piece : pieces) in_extents_[rank].size += piece.count;
    if (!pieces.empty()) in_extents_[rank].offset = present_.position_of(pieces.front().offset);
  }
  if (!in_place_) {
    in_ = Buffer::allocate(line_up(in_extents_) * layout_.widest_value_bytes());
    incoming_ = CopyPlan(cells);
    uint32_t from = 0;
    for (const std::span<const Piece> pieces : pieces_by_rank) {
      for (const Piece& piece : pieces) {
        incoming_.add(std::exchange(from, from + piece.count), present_.position_of(piece.offset),
                      piece.count);
      }
    }
    incoming_.finish();
  }

  own_ = CopyPlan(in_place_ ? cells : in_extents_[self].size);
  uint32_t filled = 0;
  for (const auto& [index, sender, piece] : stretches_) {
    if (sender != self) continue;
    own_.add(index, in_place_ ? present_.position_of(piece.offset) : filled, piece.count);
    filled += piece.count;
  }
  own_.finish();
}

void Shuffle::exchange(size_t value_bytes, void* in) {
  group_.exchange(out_.data(), in_bytes(out_extents_, value_bytes, group_.rank()), in,
                  in_bytes(in_extents_, value_bytes, group_.rank()));
}

}  // namespace quorra::client
