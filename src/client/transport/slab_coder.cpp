#include "client/transport/slab_coder.h"

#include <utility>

namespace quorra::client {

SlabCoder::SlabCoder(const study::Layout& layout, study::ShardRange block)
    : layout_(layout), block_(block), formats_(layout), encoders_(layout.fields.size()) {}

SlabValues SlabCoder::code(SlabIndex slab, ByteView values) {
  const size_t width = layout_.value_bytes_of(slab);
  QUORRA_CHECK(values.size() == layout_.place_of(layout_.field_of(slab)).cells_in(block_) * width);
  estimator::binned::CellSpan all;
  return code(slab, [&](uint32_t cells) {
    all = {0, cells};
    return Cells{{&all, 1}, std::exchange(values, values.subspan(cells * width)).data()};
  });
}

SlabValues SlabCoder::code(SlabIndex slab, const std::function<Cells(uint32_t)>& next_shard) {
  const uint32_t field = layout_.field_of(slab);
  const study::Field& kept = layout_.fields[field];
  QUORRA_CHECK(kept.error);
  auto& encoders = encoders_[field];
  while (encoders.size() < block_.end - block_.first)
    encoders.push_back(formats_.codec(field)->encoder(kept.steps > 1));

  std::vector<uint64_t> starts;
  starts.reserve(encoders.size() + 1);
  starts.push_back(0);
  codes_.clear();
  for (ShardId shard = block_.first; shard < block_.end; ++shard) {
    const estimator::Slab shape = layout_.slab(shard, slab);
    if (shape.cells > 0) {
      const auto [present, values] = next_shard(shape.cells);
      encoders[shard - block_.first]->encode(shape, present, values, codes_);
    }
    starts.push_back(codes_.size());
  }
  if (slab + 1 == kept.first_slab + kept.steps) encoders.clear();
  return {slab, Buffer::copy_of(codes_), std::move(starts)};
}

}  // namespace quorra::client
