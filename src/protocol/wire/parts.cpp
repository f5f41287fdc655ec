#include "protocol/wire/parts.h"

#include "protocol/wire/sparse.h"
#include "study/binned_spec.h"

namespace quorra::protocol {

wire::Encoding encoding_of_stored(const study::Field& field, uint64_t cells, size_t part_bytes) {
  if (field.error) return wire::Encoding::kBinned;
  return part_bytes < cells * estimator::value_bytes(field.precision) ? wire::Encoding::kSparse
                                                                      : wire::Encoding::kDense;
}

uint64_t uncoded_bytes(const study::Layout& layout, study::ShardRange range) {
  uint64_t bytes = 0;
  for (const study::Field& field : layout.fields) {
    if (field.error) continue;
    bytes += layout.places[field.place].cells_in(range) * field.steps *
             estimator::value_bytes(field.precision);
  }
  return bytes;
}

PartFormats::PartFormats(const study::Layout& layout) : layout_(layout) {
  for (const study::Field& field : layout.fields) {
    codecs_.push_back(field.error
                          ? estimator::binned::make_part_codec(study::binned_spec(layout, field))
                          : nullptr);
  }
}

void PartFormats::check(wire::Encoding encoding, ShardId shard, SlabIndex slab,
                        ByteView part) const {
  const uint32_t field = layout_.field_of(slab);
  const estimator::Slab shape = layout_.slab(shard, slab);
  const size_t width = estimator::value_bytes(layout_.fields[field].precision);
  const auto* const binned = codec(field);
  if (binned && encoding == wire::Encoding::kBinned) return binned->check(shape, part);
  if (!binned && encoding == wire::Encoding::kSparse) return check_sparse(part, shape.cells, width);
  if (binned || encoding != wire::Encoding::kDense)
    throw CorruptData("values in an encoding that their field does not have");
  if (part.size() != shape.cells * width) throw CorruptData("values that do not fit their shard");
}

uint64_t PartFormats::most_code_bytes(uint32_t field, ShardId shard) const {
  const study::Field& kept = layout_.fields[field];
  const estimator::Slab first = layout_.slab(shard, kept.first_slab);
  if (!codec(field) || first.cells == 0) return 0;
  return codec(field)->most_bytes(first);
}

uint64_t PartFormats::most_code_bytes(study::ShardRange range) const {
  uint64_t bytes = 0;
  for (uint32_t field = 0; field < codecs_.size(); ++field) {
    for (ShardId shard = range.first; codec(field) && shard < range.end; ++shard)
      bytes += most_code_bytes(field, shard) * layout_.fields[field].steps;
  }
  return bytes;
}

}  // namespace quorra::protocol
