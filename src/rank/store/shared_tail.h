#pragma once

#include "rank/store/shard_store.h"

namespace quorra::rank {

// Appends the records of many shards to one file, with one sync. For one thread at a time.
class SharedTail {
 public:
  // Whole records of one shard, which this rank has made or verified.
  struct Records {
    std::shared_ptr<ShardStore> store;
    std::vector<SegmentHeader> headers;
    std::vector<Buffer> pieces;
  };

  explicit SharedTail(Volume& volume) : volume_(volume) {}
  // Blocks. A new file is begun when the last has reached `file_limit` bytes. If it throws
  // DiskError, none of the records counts.
  void append(std::span<const Records> batch, uint64_t file_limit);

 private:
  Volume& volume_;
  std::weak_ptr<File> file_;  // the shards keep it, so that it is closed when they have let go
  std::string name_;
  uint64_t bytes_ = 0;  // that the file should have
};

}  // namespace quorra::rank
