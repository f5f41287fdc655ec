// A handoff is one segment in a file of its own, with a section for each slab's values. There may
// be thousands, so none is kept open. These functions block, and may throw DiskError.
#pragma once

#include <map>

#include "protocol/wire/messages.h"
#include "rank/store/shard_store.h"

namespace quorra::rank {

struct HandoffFile {
  std::string name;
  uint64_t bytes = 0;
};
using HandoffFiles = std::map<wire::HandoffId, HandoffFile>;

// Checks every handoff on the disk, and removes those that are not sound.
HandoffFiles recover_handoffs(Volume& volume);
// Returns once the file and its name are synced.
HandoffFile write_handoff(Volume& volume, wire::HandoffId id, std::span<const ByteView> slabs);
// Reads the whole segment from the medium. Throws CorruptData if it is damaged or gone.
Buffer read_handoff(Volume& volume, const std::string& name);
// The slabs of such a segment. Throws CorruptData unless it is sound, and is this handoff.
std::vector<ByteView> parse_handoff(const Volume& volume, wire::HandoffId id, ByteView segment);

}  // namespace quorra::rank
