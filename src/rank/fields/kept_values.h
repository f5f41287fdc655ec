// The values of the fields that have `keep_values`. They are never in a shard's state, only in its
// files. After its bundles' sections, a record has its runs' wet values (kept_blocks.h). Before a
// checkpoint lets those records go, their values are copied to archives, which stay for good. So
// each value is written twice, however long the study (journal/kept-values.md).
//
// What reads a segment here blocks, needs a few megabytes, and throws CorruptData having set that
// segment as damaged.
#pragma once

#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// Copies the values of consecutive records to new archives.
void archive_kept_values(const ShardArithmetic& arithmetic, uint64_t study_id,
                         std::span<const SegmentPtr> records, ShardStore& store);

// A record for which the disk has no room, to be read like any other.
SegmentPtr record_in_memory(uint64_t study_id, std::span<const Buffer> pieces);

// The archives and records with these runs' values, or nothing if one is missing. `unlogged` may
// continue the store's log. Never blocks.
std::optional<std::vector<SegmentPtr>> find_kept_values(const ShardStore& store,
                                                        std::span<const SegmentPtr> unlogged,
                                                        const protocol::LedgerState& ledger,
                                                        const wire::KeptRange& range);

// The answer to `read` from the segments that were found for it, as [step][run][cell].
Buffer select_kept_values(const ShardArithmetic& arithmetic, const wire::Read& read,
                          std::span<const SegmentPtr> segments);

}  // namespace quorra::rank
