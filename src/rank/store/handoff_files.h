// A handoff is one segment, with a section for each slab's values. Small ones of one attempt may
// share a file, since they are also spent together. There may be thousands of files, so
// none is kept open. These functions block, and may throw DiskError.
#pragma once

#include <map>
#include <set>

#include "protocol/wire/messages.h"
#include "rank/store/shard_store.h"

namespace quorra::rank {

// Where one handoff is.
struct HandoffExtent {
  std::string file;
  uint64_t offset = 0;
  uint64_t bytes = 0;
};
using HandoffExtents = std::map<wire::HandoffId, HandoffExtent>;
using HandoffSlabs = std::map<wire::HandoffId, std::vector<ByteView>>;

struct UnreadFile {
  std::string name;
  uint64_t bytes = 0;
};

struct FoundHandoffs {
  HandoffExtents sound;
  std::map<std::string, uint64_t> read_files;  // to what seemed to be their ends, which this gives
  std::set<std::string> unreadable_files;      // or damaged or gone; they may hold more
  std::vector<UnreadFile> unread_files;        // the newest is the last
  uint64_t bytes_read = 0;
};

// Notes the handoffs' files as inherited, and checks them, from the newest on. It leaves the rest
// unread once it has read `enough_bytes`, and found a sound handoff.
FoundHandoffs recover_handoffs(Volume& volume, uint64_t enough_bytes = UINT64_MAX);
// Adds the sound ones in one file, as far as its headers can be followed.
void find_handoffs(Volume& volume, const std::string& name, FoundHandoffs& found);
// Writes some handoffs of one attempt. Returns once their file and its name are synced.
HandoffExtents write_handoffs(Volume& volume, const HandoffSlabs& handoffs);
// Reads the whole segment from the medium. Throws CorruptData if it is damaged or gone.
Buffer read_handoff(Volume& volume, const HandoffExtent& extent);
// The slabs of such a segment. Throws CorruptData unless it is sound, and is this handoff.
std::vector<ByteView> parse_handoff(const Volume& volume, wire::HandoffId id, ByteView segment);

}  // namespace quorra::rank
