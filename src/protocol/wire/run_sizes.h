#pragma once

#include "protocol/wire/messages.h"

namespace quorra::protocol {

// How much room one run's parts take on a rank, shard by shard. A field that is not binned counts
// as dense. A binned field counts for the bound on its codes that the run's sender has given, so
// room that has been set aside is always enough (journal/staging-in-bytes.md). Immutable.
class RunSizes {
 public:
  // `layout` is as for PartFormats, but is not kept.
  explicit RunSizes(const study::Layout& layout);

  // The bound on the codes: the worst case, or else what the sender says, if that is less.
  uint64_t most_codes(ShardId shard) const { return shards_[shard].most_codes; }
  uint64_t most_codes(ShardId shard, const wire::OpenStream& opening) const;

  // The room for a run with at most so many bytes of codes.
  uint64_t room(ShardId shard, uint64_t code_bytes) const;
  uint64_t most_room(ShardId shard) const { return room(shard, most_codes(shard)); }
  uint64_t most_room_of_any_shard() const { return most_of_any_; }

 private:
  struct OfShard {
    uint64_t uncoded, most_codes;
  };

  std::vector<OfShard> shards_;
  uint64_t bookkeeping_ = 0;  // of a shard's binned parts
  uint64_t most_of_any_ = 0;
};

}  // namespace quorra::protocol
