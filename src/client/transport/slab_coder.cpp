#include "client/transport/slab_coder.h"

namespace quorra::client {

SlabCoder::SlabCoder(const study::Layout& layout, study::ShardRange block)
    : layout_(layout), block_(block), formats_(layout), encoders_(layout.fields.size()) {}

SlabValues SlabCoder::code(SlabIndex slab, ByteView values) {
  const uint32_t field = layout_.field_of(slab);
  const study::Field& kept = layout_.fields[field];
  const size_t width = estimator::value_bytes(kept.precision);
  QUORRA_CHECK(kept.error && values.size() == layout_.place_of(field).cells_in(block_) * width);
  auto& encoders = encoders_[field];
  while (encoders.size() < block_.end - block_.first)
    encoders.push_back(formats_.codec(field)->encoder(kept.steps > 1));

  std::vector<uint64_t> starts;
  starts.reserve(encoders.size() + 1);
  starts.push_back(0);
  codes_.clear();
  for (ShardId shard = block_.first; shard < block_.end; ++shard) {
    const estimator::Slab shape = layout_.slab(shard, slab);
    const estimator::binned::CellSpan all[] = {{0, shape.cells}};
    if (shape.cells > 0) encoders[shard - block_.first]->encode(shape, all, values.data(), codes_);
    values = values.subspan(shape.cells * width);
    starts.push_back(codes_.size());
  }
  if (slab + 1 == kept.first_slab + kept.steps) encoders.clear();
  return {slab, Buffer::copy_of(codes_), std::move(starts)};
}

}  // namespace quorra::client
