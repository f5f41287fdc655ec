#include "rank/shard_arithmetic.h"

#include <algorithm>

#include "rank/store/section_writer.h"

namespace quorra::rank {
namespace {

constexpr uint64_t kSeriesPerGroup = 64 << 10;
// Records are replayed together until they hold this many runs: about half a state of codes.
constexpr uint32_t kRunsPerReplay = 128;

}  // namespace

ShardArithmetic::ShardArithmetic(const study::Layout& layout) : layout_(layout) {
  for (const study::Field& field : layout.fields) {
    estimators_.push_back(estimator::make_estimator(layout.estimator, field.precision));
  }
}

uint64_t ShardArithmetic::state_bytes(ShardId shard, uint32_t runs) const {
  uint64_t bytes = 0;
  for (SlabIndex index = 0; index < layout_.slabs(); ++index) {
    bytes += estimator(index).state_bytes(layout_.slab(shard, index), runs);
  }
  return bytes;
}

std::vector<SlabGroup> ShardArithmetic::groups(ShardId shard) const {
  const auto size = static_cast<uint32_t>(
      std::max<uint64_t>(1, kSeriesPerGroup / layout_.cells_in({shard, shard + 1})));
  std::vector<SlabGroup> groups;
  for (SlabIndex first = 0; first < layout_.slabs(); first += size) {
    groups.push_back({first, std::min(first + size, layout_.slabs())});
  }
  return groups;
}

std::shared_ptr<ShardState> ShardArithmetic::allocate(ShardId shard, Label label) const {
  auto state = std::make_shared<ShardState>(ShardState{label});
  const Buffer memory = Buffer::allocate(state_bytes(shard, label.runs));
  size_t offset = 0;
  for (SlabIndex index = 0; index < layout_.slabs(); ++index) {
    const size_t bytes = estimator(index).state_bytes(layout_.slab(shard, index), label.runs);
    state->slabs.push_back(memory.slice(offset, bytes));
    offset += bytes;
  }
  return state;
}

std::vector<Buffer> ShardArithmetic::fold(ShardId shard, SlabGroup group, const ShardState& before,
                                          std::span<const RunValues> runs, const ShardState& after,
                                          std::span<Section> table) const {
  thread_local Bytes scratch;  // keeps its pages from one fold to the next
  SectionWriter codes(table.subspan(group.first, group.end - group.first), scratch);
  std::vector<const std::byte*> values(runs.size());
  std::vector<Bytes> expanded(runs.size());
  for (SlabIndex index = group.first; index < group.end; ++index) {
    for (size_t i = 0; i < runs.size(); ++i) values[i] = runs[i].of(index, expanded[i]);
    estimator(index).fold(layout_.slab(shard, index), before.label.runs, before.slabs[index].view(),
                          values, after.slabs[index].writable(), codes.out());
    codes.end_section();
  }
  return codes.finish();
}

SlabRebuilder::SlabRebuilder(const ShardArithmetic& arithmetic, ShardId shard, StatePtr base,
                             Recipe recipe)
    : arithmetic_(arithmetic), shard_(shard), base_(std::move(base)), recipe_(std::move(recipe)) {
  if (recipe_.checkpoint) checkpoint_extents_ = recipe_.checkpoint->extents();
  for (const SegmentPtr& record : recipe_.records) record_extents_.push_back(record->extents());
}

Buffer SlabRebuilder::rebuild(SlabIndex index) const {
  const estimator::Estimator& estimator = arithmetic_.estimator(index);
  const estimator::Slab slab = arithmetic_.layout().slab(shard_, index);
  Buffer state;
  uint32_t runs = 0;
  if (base_) {
    state = base_->slabs[index];
    runs = base_->label.runs;
  } else if (recipe_.checkpoint) {
    state = recipe_.checkpoint->read(checkpoint_extents_[index]);
    runs = recipe_.checkpoint->label().runs;
    if (state.size() != estimator.state_bytes(slab, runs)) {
      recipe_.checkpoint->set_damaged();
      throw CorruptData("a checkpoint has the wrong size");
    }
  }
  for (size_t next = 0; next < recipe_.records.size();) {
    const size_t first = next;
    std::vector<Buffer> codes;
    std::vector<estimator::CodedBatch> batches;
    uint32_t runs_after = runs;
    for (; next < recipe_.records.size() && runs_after - runs < kRunsPerReplay; ++next) {
      const StoredSegment& record = *recipe_.records[next];
      codes.push_back(record.read(record_extents_[next][index]));
      batches.push_back({record.label().runs - runs_after, codes.back().view()});
      runs_after = record.label().runs;
    }
    Buffer after = Buffer::allocate(estimator.state_bytes(slab, runs_after));
    try {
      estimator.replay(slab, runs, state.view(), batches, after.writable());
    } catch (const estimator::CorruptBatch& error) {
      recipe_.records[first + error.index]->set_damaged();
      throw;
    }
    state = std::move(after);
    runs = runs_after;
  }
  return state;
}

}  // namespace quorra::rank
