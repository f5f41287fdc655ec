// One shard's values of one slab are a part. It travels, is staged, and lies in a handoff, a spill
// or a save as the same bytes.
#pragma once

#include "estimator/binned/parts.h"
#include "protocol/wire/messages.h"

namespace quorra::protocol {

// A file has only a part's bytes. A binned field has no other encoding, and a sparse part is always
// shorter than its values, so the field and the size tell which encoding the part has.
wire::Encoding encoding_of_stored(const study::Field& field, uint64_t cells, size_t part_bytes);

// One run's values in `range`, over the fields that are not binned.
uint64_t uncoded_bytes(const study::Layout& layout, study::ShardRange range);

// What the parts of a study's fields may be. Immutable, so any number of threads may share it.
class PartFormats {
 public:
  // `layout` must be the study directory's whole one, and must outlive this object.
  explicit PartFormats(const study::Layout& layout);

  // Null unless the field is binned.
  const estimator::binned::PartCodec* codec(uint32_t field) const { return codecs_[field].get(); }
  // Throws CorruptData unless the slab's field has this encoding, and the part is sound in it.
  void check(wire::Encoding encoding, ShardId shard, SlabIndex slab, ByteView part) const;

  // No part of this field and shard has more codes, whatever its step and its values.
  uint64_t most_code_bytes(uint32_t field, ShardId shard) const;
  // The same for a whole run. It is 0 if no field is binned.
  uint64_t most_code_bytes(study::ShardRange range) const;

 private:
  const study::Layout& layout_;
  std::vector<std::unique_ptr<const estimator::binned::PartCodec>> codecs_;
};

}  // namespace quorra::protocol
