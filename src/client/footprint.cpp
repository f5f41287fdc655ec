#include "client/footprint.h"

#include <fmt/core.h>

#include <cstdlib>
#include <numeric>

#include "protocol/wire/sparse.h"
#include "study/dry_value.h"

namespace quorra::client {
namespace {

// By which Open MPI, MPICH and its kin, and srun tell a process how many have been started with it.
constexpr const char* kJobSizes[] = {"OMPI_COMM_WORLD_SIZE", "PMI_SIZE", "SLURM_STEP_NUM_TASKS"};

// A solver that has lost part of its mesh often shows one of these signs.
std::string sign_of_a_mistake(std::span<const uint64_t> cells_by_rank) {
  if (const auto idle = std::ranges::find(cells_by_rank, 0u); idle != cells_by_rank.end())
    return fmt::format("rank {} has none", idle - cells_by_rank.begin());
  for (const char* const name : kJobSizes) {
    const char* const text = std::getenv(name);
    if (text && std::strtoll(text, nullptr, 10) > std::ssize(cells_by_rank)) {
      return fmt::format("only {} of its job's processes attached together, where {} is {}",
                         cells_by_rank.size(), name, text);
    }
  }
  return "";
}

}  // namespace

Footprint agree_on_footprint(SolverGroup& group, const study::Place& place, uint64_t own_cells) {
  const std::vector<uint64_t> cells_by_rank = group.gather(own_cells);
  Footprint footprint{std::reduce(cells_by_rank.begin(), cells_by_rank.end())};
  footprint.cells_outside = place.cells - footprint.cells;
  const bool is_judged = group.rank() == 0 && footprint.cells_outside > 0;
  if (const std::string sign = is_judged ? sign_of_a_mistake(cells_by_rank) : ""; !sign.empty()) {
    footprint.doubt = fmt::format(
        "it attached {} of the {} cells of \"{}\", and {}. Cells that are missing by mistake would "
        "pass for ground that the run never reached. Check each rank's ids, and the communicator. "
        "If they are right, call declare_footprint with the number of cells that the whole run has",
        footprint.cells, place.cells, place.name, sign);
  }
  group.broadcast(footprint);
  return footprint;
}

PartialBlock::PartialBlock(const study::Layout& layout, study::ShardRange block, SlabIndex slab,
                           const PresentCells& present, ByteView values, double outside)
    : layout_(layout),
      block_(block),
      slab_(slab),
      width_(layout.value_bytes_of(slab)),
      outside_(outside),
      present_(present),
      values_(values) {}

PartialBlock::Cells PartialBlock::among(uint32_t first, uint32_t cells) const {
  const std::span<const Piece> pieces = present_.pieces();
  const auto end_of = [](const Piece& piece) { return piece.offset + piece.count; };
  Cells some;
  for (auto piece = std::ranges::upper_bound(pieces, first, {}, end_of);
       piece != pieces.end() && piece->offset < first + cells; ++piece) {
    const uint32_t from = std::max(first, piece->offset);
    if (some.present.empty()) some.values = values_.data() + present_.position_of(from) * width_;
    some.present.push_back({from - first, std::min(first + cells, end_of(*piece)) - from});
  }
  return some;
}

ByteView PartialBlock::filled(const Cells& some, uint32_t cells, Bytes& room) const {
  room.resize(cells * width_);
  if (width_ == sizeof(float)) {
    std::fill_n(reinterpret_cast<float*>(room.data()), cells, static_cast<float>(outside_));
  } else {
    std::fill_n(reinterpret_cast<double*>(room.data()), cells, outside_);
  }
  for (const std::byte* next = some.values; const auto [first, count] : some.present)
    std::copy_n(std::exchange(next, next + count * width_), count * width_, &room[first * width_]);
  return room;
}

SlabValues PartialBlock::coded(SlabCoder& coder) const {
  const bool is_dry =
      outside_ == study::dry_value(layout_, layout_.fields[layout_.field_of(slab_)]);
  return coder.code(slab_, [&](const SlabCoder::Shard& shard) {
    const Cells some = among(shard.first_cell, shard.shape.cells);
    if (is_dry) return shard.code(some.present, some.values);
    Bytes room;
    shard.code_all(filled(some, shard.shape.cells, room).data());
  });
}

SlabValues PartialBlock::sparse(Buffer room) const {
  std::vector<uint64_t> starts = {0};
  Bytes whole, scratch;
  ByteView part;
  uint32_t first_cell = 0;
  uint32_t untouched_cells = 0;  // if `part` is that of an untouched shard, which others can share
  for (ShardId shard = block_.first; shard < block_.end; ++shard) {
    const uint32_t cells = layout_.slab(shard, slab_).cells;
    const Cells some = among(std::exchange(first_cell, first_cell + cells), cells);
    if (cells == 0) {
      part = {};
    } else if (!some.present.empty() || cells != untouched_cells) {
      part = protocol::make_sparse(filled(some, cells, whole), width_, scratch);
    }
    untouched_cells = some.present.empty() ? cells : 0;
    std::copy_n(part.data(), part.size(), room.data() + starts.back());
    starts.push_back(starts.back() + part.size());
  }
  return {slab_, std::move(room), std::move(starts)};
}

}  // namespace quorra::client
