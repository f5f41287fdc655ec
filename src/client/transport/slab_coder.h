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
  // Threads that share the work. The parts are the same with any number of them.
  struct Helpers {
    size_t threads = 1;  // counting the caller's
    // Calls `work` with each number below `count`, and returns when all have returned.
    std::function<void(size_t count, const std::function<void(size_t)>& work)> share = {};
  };

  // `layout` is as for PartFormats.
  SlabCoder(const study::Layout& layout, study::ShardRange block);
  void use(Helpers helpers) { helpers_ = std::move(helpers); }

  // `values` are finite, and in the field's precision. They are not needed afterwards.
  SlabValues code(SlabIndex slab, ByteView values);

  // A shard that has cells, and waits for its part.
  struct Shard {
    uint32_t first_cell;  // in the block
    estimator::Slab shape;
    estimator::binned::PartEncoder& encoder;
    Bytes& out;

    // Both take what PartEncoder::encode does.
    void code(std::span<const estimator::binned::CellSpan> present, const auto& values) const {
      encoder.encode(shape, present, values, out);
    }
    void code_all(const auto& values) const { code({{{0, shape.cells}}}, values); }
  };
  // `code_shard` must code each shard once. Helpers may call it for several at a time.
  SlabValues code(SlabIndex slab, const std::function<void(const Shard&)>& code_shard);

 private:
  // The parts of some consecutive shards. Each thread's are in a cache line of their own.
  struct alignas(kCacheLine) Batch {
    Bytes codes;
  };

  const study::Layout& layout_;
  const study::ShardRange block_;
  const protocol::PartFormats formats_;
  Helpers helpers_;
  // As [field][shard of the block], from a field's first step until its last.
  std::vector<std::vector<std::unique_ptr<estimator::binned::PartEncoder>>> encoders_;
  std::vector<Batch> batches_;
};

}  // namespace quorra::client
