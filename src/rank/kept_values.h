// The values of the fields that have `keep_values`. They are never in a shard's state, only in its
// files: after its slabs' sections, a record has one more for each run of its epoch, and a
// checkpoint one for each run of the manifest. So whatever copies a shard, copies them.
#pragma once

#include "rank/staged_run.h"
#include "rank/store/shard_store.h"

namespace quorra::rank {

// Fills a record's last `rows`, one for each run, and returns those sections in pieces.
std::vector<Buffer> kept_sections(const study::Layout& layout, ShardId shard,
                                  std::span<const RunValues> runs, std::span<Section> rows);

// The kept values of some consecutive runs of the manifest, in one shard's files. Everything
// blocks, needs little memory, and throws CorruptData having set the segment at fault as damaged.
class KeptValues {
 public:
  // The recipe reaches `end_run`. There are no sections if the shard keeps no values.
  KeptValues(const study::Layout& layout, ShardId shard, const Recipe& recipe, uint32_t first_run,
             uint32_t end_run);

  // For a new checkpoint: the last rows of its table, and then their sections.
  std::vector<Section> rows() const;
  void copy(ShardStore& store, const ShardStore::Draft& draft) const;

  // The values of `read`, which is for these runs and for cells of this shard, as
  // [step][run][cell].
  Buffer select(const wire::Read& read) const;

 private:
  struct Run {
    SegmentPtr segment;
    StoredSegment::Extent extent;
  };

  void add(const SegmentPtr& segment, uint32_t runs_before, uint32_t first_run, uint32_t end_run);
  // Calls `visit` with the sections in order, some at a time, and the index of the first.
  void read(const std::function<void(size_t first, const Buffer& sections)>& visit) const;

  const study::Layout& layout_;
  const ShardId shard_;
  const size_t run_bytes_;
  std::vector<Run> runs_;
};

}  // namespace quorra::rank
