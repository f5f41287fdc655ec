#pragma once

#include <deque>

#include "client/transport/kept_slab.h"
#include "protocol/wire/messages.h"

namespace quorra::client {

// The values of a sender's block of cells in one slab, in the field's precision. For a binned field
// they are its parts, end to end, from a SlabCoder.
struct SlabValues {
  SlabIndex slab;
  Buffer values;
  std::vector<uint64_t> starts = {};  // as in KeptSlab, if they are parts already
};

// One sender's block of each slab of a run, by sequence number, kept for sending and resending.
// The oldest may have been spilled to a file, or else dropped.
class Retention {
 public:
  struct Frame {
    wire::Values head;
    Buffer payload;
    // For spilled slabs, in place of the payload. Any thread may call it: see KeptSlab::copy().
    std::function<Buffer()> read = {};
  };

  // `layout` must outlive this object.
  Retention(const study::Layout& layout, study::ShardRange block);

  // Rewrites the values where they lie, as a part for each shard.
  void add(SlabValues slab);
  // These return the bytes freed. `spilled` are the oldest that were in memory.
  size_t drop_oldest();
  size_t replace_oldest(std::vector<KeptSlab> spilled);

  study::ShardRange block() const { return block_; }
  // Sequence numbers from first() up to end() are kept.
  uint32_t first() const { return first_; }
  uint32_t first_in_memory() const { return first_ + spilled_.size(); }
  uint32_t end() const { return first_in_memory() + kept_.size(); }
  KeptSlab operator[](uint32_t sequence) const;
  // In memory.
  uint64_t bytes() const { return bytes_; }

  // As in wire::OpenStream. Empty if no field is binned.
  const std::vector<uint64_t>& most_code_bytes() const { return most_code_bytes_; }

  // The size of one slab's parts.
  size_t bytes_of(uint32_t sequence, study::ShardRange shards) const {
    return sequence < first_in_memory() ? bytes_of((*this)[sequence], shards)
                                        : bytes_of(kept_[sequence - first_in_memory()], shards);
  }
  // The slab `sequence`, and if it is small, the small ones that follow it.
  Frame frame(uint32_t sequence, study::ShardRange shards) const;

 private:
  // A whole KeptSlab would take more memory than a small slab's values did.
  struct Spilled {
    SlabIndex slab;
    uint32_t first_word;  // its checksums, and then any starts
    uint64_t offset;
  };

  // As if it were dense.
  KeptSlab without_values(SlabIndex slab) const;
  size_t bytes_of(const KeptSlab& kept, study::ShardRange shards) const {
    return kept.start_of(shards.end - block_.first) - kept.start_of(shards.first - block_.first);
  }

  const study::Layout& layout_;
  const study::ShardRange block_;
  std::vector<std::vector<uint64_t>> most_of_part_;  // as [binned field][shard of the block]
  std::vector<uint64_t> most_code_bytes_;
  std::deque<Spilled> spilled_;
  std::deque<uint64_t> words_;
  std::shared_ptr<File> file_;
  std::deque<KeptSlab> kept_;  // in memory
  uint32_t first_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace quorra::client
