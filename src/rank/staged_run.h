#pragma once

#include <memory>
#include <span>
#include <vector>

#include "protocol/wire/messages.h"

namespace quorra::rank {

// What has arrived of one attempt, for a fixed list of shards. Each shard's share is a part,
// numbered by its place in that list. Once it is whole it is immutable, so any thread may read it.
class StagedRun {
 public:
  // `shards` ascend.
  StagedRun(const study::Layout& layout, std::vector<ShardId> shards);
  // Keeps what `former` has of those shards.
  StagedRun(const StagedRun& former, std::vector<ShardId> shards);

  // Keeps `payload` if it is the next slab of any part. Throws CorruptData if that has one already.
  void receive(const wire::Values& values, const Buffer& payload);

  // How many of the shards come before this one.
  size_t part_of(ShardId shard) const;
  // How many slabs have arrived.
  uint32_t held(size_t part) const { return held_[part]; }
  bool whole() const { return whole_parts_ == shards_.size(); }
  bool whole(size_t part) const { return held_[part] == layout_.slabs(); }
  const std::byte* values(size_t part, SlabIndex slab) const { return starts_[place(part, slab)]; }

 private:
  struct Frame {
    study::ShardRange shards;
    Buffer payload;
  };

  size_t place(size_t part, SlabIndex slab) const { return slab * shards_.size() + part; }

  const study::Layout& layout_;
  std::vector<ShardId> shards_;
  std::vector<uint32_t> held_;
  size_t whole_parts_ = 0;
  std::vector<Frame> frames_;
  std::vector<const std::byte*> starts_;  // in frames_
};

// One whole run's values for one shard.
struct RunValues {
  std::shared_ptr<const StagedRun> run;
  size_t part = 0;

  const std::byte* of(SlabIndex slab) const { return run->values(part, slab); }
};

}  // namespace quorra::rank
