#pragma once

#include <functional>

#include "client/transport/retention.h"
#include "protocol/wire/parts.h"

namespace quorra::client {

// Turns one sender's block of a binned field's values into a part for each shard. It belongs on the
// thread that has just made the values, while they are in its cache. A new one remembers no earlier
// step, so its first parts stand alone, as they must after a resume. Not thread-safe.
class SlabCoder {
 public:
  // `layout` is as for PartFormats.
  SlabCoder(const study::Layout& layout, study::ShardRange block);

  // `values` are finite, and in the field's precision. They are not needed afterwards.
  SlabValues code(SlabIndex slab, ByteView values);

  // As PartEncoder::encode takes them. The shard's other cells are dry.
  struct Cells {
    std::span<const estimator::binned::CellSpan> present;
    const std::byte* values;
  };
  // Calls `next_shard` for each shard that has cells, in order, with the number of those.
  SlabValues code(SlabIndex slab, const std::function<Cells(uint32_t cells)>& next_shard);

 private:
  const study::Layout& layout_;
  const study::ShardRange block_;
  const protocol::PartFormats formats_;
  // As [field][shard of the block], from a field's first step until its last.
  std::vector<std::vector<std::unique_ptr<estimator::binned::PartEncoder>>> encoders_;
  Bytes codes_;
};

}  // namespace quorra::client
