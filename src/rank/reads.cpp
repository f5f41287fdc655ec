#include "rank/reads.h"

#include <fmt/core.h>

#include <algorithm>

#include "rank/kept_values.h"

namespace quorra::rank {
namespace {

using Status = wire::Answer::Status;

// A reader with this much unread is not reading.
constexpr size_t kMostQueuedBytes = 512 << 20;

constexpr uint32_t kRowsAtOnce = 32;
// Small slabs are rebuilt together, since each rebuilding reads the table of every record.
constexpr uint32_t kCellsAtOnce = 32 << 10;
constexpr uint32_t kFewestCells = 128;

struct Reply {
  wire::Answer answer;
  Buffer payload;
};

std::vector<estimator::Question> questions_from(const wire::Read& read, uint64_t row) {
  std::vector questions(std::min<size_t>(kRowsAtOnce, read.rows - row), read.question);
  for (estimator::Question& question : questions) {
    if (auto* map = std::get_if<estimator::MapQuestion>(&question)) {
      map->first_cell += row * read.row_pitch;
      map->end_cell += row * read.row_pitch;
    }
    ++row;
  }
  return questions;
}

// `state` is null if the slabs must be rebuilt from the recipe.
void compute(const ShardArithmetic& arithmetic, const wire::Read& read, const StatePtr& state,
             const Recipe& recipe, Reply& reply) {
  const study::Layout& layout = arithmetic.layout();
  const SlabRebuilder slabs(arithmetic, read.shard, state, recipe);
  thread_local Bytes out;  // keeps its pages from one answer to the next
  out.clear();
  try {
    const uint32_t cells = layout.slab(read.shard, layout.slab_index(read.field, 0)).cells;
    const size_t at_once = std::max<size_t>(kCellsAtOnce / std::max(cells, kFewestCells), 1);
    std::vector<estimator::SlabState> rebuilt(at_once);
    for (size_t i = 0; i < read.steps.size(); ++i) {
      if (cells > 0 && i % at_once == 0) {
        std::vector<SlabIndex> next;
        for (size_t j = i; j < std::min(i + at_once, read.steps.size()); ++j)
          next.push_back(layout.slab_index(read.field, read.steps[j]));
        rebuilt = slabs.rebuild(next);
      }
      const SlabIndex index = layout.slab_index(read.field, read.steps[i]);
      const size_t start = out.size();
      const estimator::SlabState& slab = rebuilt[i % at_once];
      for (uint32_t row = 0; row < read.rows; row += kRowsAtOnce) {
        arithmetic.estimator(index).answer(layout.slab(read.shard, index), slab,
                                           questions_from(read, row), out);
        if (out.size() > kMostQueuedBytes) throw UserError("the answer is too large; ask for less");
      }
      reply.answer.sizes.push_back(static_cast<uint32_t>(out.size() - start));
    }
    reply.payload = Buffer::copy_of(out);
  } catch (const UserError& error) {
    reply.answer = {read.id, Status::kBadQuestion, error.what()};
  }
}

bool asks_for_kept_values(const wire::Read& read, const study::Layout& layout, uint32_t runs) {
  const auto& [first_run, count, first_cell, cells, stride] = read.values.value();
  const study::Place& place = layout.place_of(read.field);
  const uint64_t end_cell = place.first_cell(read.shard + 1);
  return layout.fields[read.field].keep_values && uint64_t{first_run} + count <= runs &&
         first_cell >= place.first_cell(read.shard) && first_cell < end_cell && cells > 0 &&
         uint64_t{cells - 1} * stride < end_cell - first_cell &&
         1.0 * read.steps.size() * count * cells * sizeof(double) <= kMostQueuedBytes;
}

void read_kept_values(const study::Layout& layout, const wire::Read& read,
                      std::span<const SegmentPtr> segments, Reply& reply) {
  reply.payload = select_kept_values(layout, read, segments);
  for (size_t step = 0; step < read.steps.size(); ++step) {
    reply.answer.sizes.push_back(static_cast<uint32_t>(reply.payload.size() / read.steps.size()));
  }
}

}  // namespace

void answer_read(RankContext& context, protocol::InboundChannels& inbound, const Shards& shards,
                 protocol::ChannelId reader, wire::Read read) {
  const auto refuse = [&context, &inbound, reader, id = read.id, shard = read.shard](
                          Status status, std::string_view why) {
    inbound.send(reader, wire::Answer{id, status,
                                      fmt::format("{}, shard {}: {}", context.name(), shard, why)});
  };
  const study::Layout& layout = context.config.layout;
  const protocol::LedgerState& ledger = context.appended();
  if (read.shard >= layout.shards() || read.field >= layout.fields.size() ||
      read.rows > layout.place_of(read.field).shard_cells ||
      std::ranges::any_of(read.steps,
                          [&](uint32_t step) { return step >= layout.fields[read.field].steps; })) {
    return refuse(Status::kBadQuestion, "no such shard, field or step");
  }
  if (inbound.queued_bytes(reader) > kMostQueuedBytes) return inbound.dismiss(reader);
  const auto found = shards.find(read.shard);
  if (found == shards.end() || !ledger.appended(read.epoch, read.proposal)) {
    return refuse(Status::kUnavailable, "it has no copy of that epoch");
  }
  const Shard& shard = found->second;
  const auto reply = std::make_shared<Reply>(Reply{{read.id}});
  Task work;
  if (read.values) {
    if (!asks_for_kept_values(read, layout, ledger.at(read.epoch).runs)) {
      return refuse(Status::kBadQuestion, "no such kept values");
    }
    const auto segments = find_kept_values(*shard.store(), shard.unlogged(), ledger, *read.values);
    if (!segments) return refuse(Status::kUnavailable, "its copy is still catching up");
    work = [&layout, read = std::move(read), segments, reply] {
      read_kept_values(layout, read, *segments, *reply);
    };
  } else {
    const StatePtr state = shard.in_memory(read.epoch, read.proposal);
    const std::optional<Recipe> recipe =
        state ? Recipe{} : shard.store()->recipe(ledger, read.epoch);
    if (!recipe) {
      return read.epoch < shard.checkpoint_epoch()
                 ? refuse(Status::kGone, "that epoch is no longer kept")
                 : refuse(Status::kUnavailable, "its copy is still catching up");
    }
    context.stats.reads_replayed += !state;
    work = [&arithmetic = context.arithmetic, read = std::move(read), state, recipe, reply] {
      compute(arithmetic, read, state, *recipe, *reply);
    };
  }
  ++context.stats.reads;
  context.run(Lane::kQuery, std::move(work), [&inbound, reader, reply, refuse](bool sound) {
    if (!sound) return refuse(Status::kUnavailable, "its copy is damaged");
    inbound.send(reader, reply->answer, {reply->payload});
  });
}

}  // namespace quorra::rank
