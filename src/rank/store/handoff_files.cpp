#include "rank/store/handoff_files.h"

#include <set>

namespace quorra::rank {
namespace {

// The attempt's token stands where a record has its proposal id.
wire::HandoffId id_of(const Volume& volume, const SegmentHeader& header) {
  if (header.label.kind != SegmentKind::kHandoff || header.sections != volume.slabs)
    throw CorruptData("not a handoff");
  return {header.label.proposal, header.label.shard};
}

uint64_t size_if_known(Disk& disk, const std::string& name) try {
  return disk.open(name)->size();
} catch (const CorruptData&) {
  return 0;
} catch (const DiskError&) {
  return 0;
}

}  // namespace

void find_handoffs(Volume& volume, const std::string& name, FoundHandoffs& found) try {
  const std::shared_ptr<File> file = volume.open_as_stored(name);
  const uint64_t size = file->size();
  found.bytes_read += size;
  HandoffExtent next{name};
  for (; next.offset + SegmentHeader::kBytes <= size; next.offset += next.bytes) {
    std::byte start[SegmentHeader::kBytes];
    file->read(next.offset, start);
    const SegmentHeader header = parse_header(volume.study_id, start);
    next.bytes = header.total_bytes();
    if (next.bytes > size - next.offset) break;  // its write was torn
    try {
      read_handoff(volume, next);
      found.sound.try_emplace(id_of(volume, header), next);
    } catch (const CorruptData&) {
      found.unreadable_files.insert(name);
    }
  }
  volume.damage_found += size == 0 || next.offset < size;
  if (!found.unreadable_files.contains(name)) found.read_files[name] = size;
} catch (const CorruptData&) {
  found.unreadable_files.insert(name);
} catch (const DiskFault&) {
  found.unreadable_files.insert(name);
} catch (const DiskFull&) {
  found.unreadable_files.insert(name);
}

FoundHandoffs recover_handoffs(Volume& volume, uint64_t enough_bytes) {
  std::set<std::pair<uint64_t, std::string>> files;
  for (const std::string& name : volume.disk.list()) {
    const std::optional<FileName> parts = FileName::parse(name);
    if (!parts || parts->kind != FileName::Kind::kHandoff) continue;
    volume.next_file = std::max(volume.next_file.load(), parts->serial + 1);
    files.emplace(parts->serial, name);
  }
  FoundHandoffs found;
  while (!files.empty() && (found.bytes_read < enough_bytes || found.sound.empty())) {
    const std::string name = files.extract(std::prev(files.end())).value().second;
    find_handoffs(volume, name, found);
    volume.inherited.note(name, found.read_files.contains(name) ? found.read_files.at(name) : 0);
  }
  for (const auto& [serial, name] : files) {
    found.unread_files.push_back({name, size_if_known(volume.disk, name)});
    volume.inherited.note(name, found.unread_files.back().bytes);
  }
  volume.read_at_start += found.bytes_read;
  volume.damage_found += found.unreadable_files.size();
  volume.disk.sync_names();
  return found;
}

HandoffExtents write_handoffs(Volume& volume, const HandoffSlabs& handoffs) {
  QUORRA_CHECK(handoffs.begin()->first.token == handoffs.rbegin()->first.token);
  HandoffExtents extents;
  const Volume::NewFile made = volume.create("handoff-", "");
  HandoffExtent next{made.name};
  std::vector<Buffer> prefaces;
  std::vector<ByteView> pieces;
  for (const auto& [id, slabs] : handoffs) {
    std::vector<Section> table;
    for (const ByteView slab : slabs) table.push_back(Section::of(slab));
    const SegmentLabel label{SegmentKind::kHandoff, id.shard, 0, id.token, 1};
    pieces.push_back(prefaces.emplace_back(segment_preface(volume.study_id, label, table)).view());
    next.offset += std::exchange(next.bytes, pieces.back().size());
    for (const ByteView slab : slabs) next.bytes += pieces.emplace_back(slab).size();
    extents[id] = next;
  }
  try {
    made.file->append(0, pieces);
    made.file->sync();
    volume.disk.sync_names();
  } catch (const DiskFull&) {
    volume.discard(next.file);
    throw;
  }
  volume.bytes_written += next.offset + next.bytes;
  return extents;
}

Buffer read_handoff(Volume& volume, const HandoffExtent& extent) try {
  const std::shared_ptr<File> file = volume.disk.open(extent.file);
  file->drop_cache();
  Buffer segment = Buffer::allocate(extent.bytes);
  file->read(extent.offset, segment.writable());
  verify_segment(volume.study_id, segment.view());
  return segment;
} catch (const DiskFault& fault) {
  throw Unreadable(fault.what());
}

std::vector<ByteView> parse_handoff(const Volume& volume, wire::HandoffId id, ByteView segment) {
  const SegmentHeader header = verify_segment(volume.study_id, segment);
  if (id_of(volume, header) != id) throw CorruptData("another handoff");
  std::vector<ByteView> slabs;
  uint64_t offset = header.payload_offset();
  for (const Section& section :
       parse_table(header, segment.subspan(SegmentHeader::kBytes, header.table_bytes))) {
    slabs.push_back(segment.subspan(offset, section.bytes));
    offset += section.padded_bytes();
  }
  return slabs;
}

}  // namespace quorra::rank
