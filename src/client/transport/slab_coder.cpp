#include "client/transport/slab_coder.h"

#include <numeric>

namespace quorra::client {
namespace {

// Fewer cells take less time to code than a thread takes to wake.
constexpr size_t kFewestCellsOfBatch = 32 << 10;
// So that threads which start late, or get the dry cells, still end with the others.
constexpr size_t kBatchesForEachThread = 4;

}  // namespace

SlabCoder::SlabCoder(const study::Layout& layout, study::ShardRange block)
    : layout_(layout), block_(block), formats_(layout), encoders_(layout.fields.size()) {}

SlabValues SlabCoder::code(SlabIndex slab, ByteView values) {
  const size_t width = layout_.value_bytes_of(slab);
  QUORRA_CHECK(values.size() == layout_.place_of(layout_.field_of(slab)).cells_in(block_) * width);
  return code(slab, [&](const Shard& shard) {
    shard.code_all(values.subspan(shard.first_cell * width).data());
  });
}

SlabValues SlabCoder::code(SlabIndex slab, const std::function<void(const Shard&)>& code_shard) {
  const uint32_t field = layout_.field_of(slab);
  const study::Field& kept = layout_.fields[field];
  const study::Place& place = layout_.place_of(field);
  QUORRA_CHECK(kept.error);
  const size_t shards = block_.end - block_.first;
  auto& encoders = encoders_[field];
  while (encoders.size() < shards)
    encoders.push_back(formats_.codec(field)->encoder(kept.steps > 1));

  const size_t most = helpers_.threads > 1 ? helpers_.threads * kBatchesForEachThread : 1;
  const size_t count = std::clamp<size_t>(place.cells_in(block_) / kFewestCellsOfBatch, 1, most);
  batches_.resize(std::max(batches_.size(), count));
  std::vector<uint64_t> starts(shards + 1);
  const auto code_batch = [&](size_t batch) {
    Bytes& codes = batches_[batch].codes;
    codes.clear();
    for (size_t index = shards * batch / count; index < shards * (batch + 1) / count; ++index) {
      const auto shard = static_cast<ShardId>(block_.first + index);
      const auto first_cell = static_cast<uint32_t>(place.cells_in({block_.first, shard}));
      const size_t before = codes.size();
      if (const estimator::Slab shape = layout_.slab(shard, slab); shape.cells > 0)
        code_shard({first_cell, shape, *encoders[index], codes});
      starts[index + 1] = codes.size() - before;
    }
  };
  count == 1 ? code_batch(0) : helpers_.share(count, code_batch);
  if (slab + 1 == kept.first_slab + kept.steps) encoders.clear();

  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  Buffer parts = Buffer::allocate(starts.back());
  for (std::byte* end = parts.data(); const Batch& batch : std::span(batches_).first(count))
    end = std::copy_n(batch.codes.data(), batch.codes.size(), end);
  return {slab, std::move(parts), std::move(starts)};
}

}  // namespace quorra::client
