#include "rank/store/handoff_files.h"

#include <fmt/core.h>

#include <cinttypes>
#include <cstdio>

namespace quorra::rank {
namespace {

// The attempt's token stands where a record has its proposal id.
wire::HandoffId id_of(const Volume& volume, const SegmentHeader& header) {
  if (header.label.kind != SegmentKind::kHandoff || header.sections != volume.slabs)
    throw CorruptData("not a handoff");
  return {header.label.proposal, header.label.shard};
}

}  // namespace

HandoffFiles recover_handoffs(Volume& volume) {
  HandoffFiles files;
  for (const std::string& name : volume.disk.list()) {
    uint64_t serial = 0;
    if (std::sscanf(name.c_str(), "handoff-%18" SCNu64, &serial) != 1) continue;
    volume.next_file = std::max(volume.next_file.load(), serial + 1);
    volume.disk.open(name)->sync();  // the last process may have died before its own sync
    try {
      const Buffer segment = read_handoff(volume, name);
      const wire::HandoffId id = id_of(volume, parse_header(volume.study_id, segment.view()));
      if (files.try_emplace(id, HandoffFile{name, segment.size()}).second) continue;
    } catch (const CorruptData&) {
      ++volume.damage_found;
    }
    volume.disk.remove(name);
  }
  volume.disk.sync_names();
  return files;
}

HandoffFile write_handoff(Volume& volume, wire::HandoffId id, std::span<const ByteView> slabs) {
  std::vector<Section> table;
  for (const ByteView slab : slabs) table.push_back(Section::of(slab));
  const Buffer preface =
      segment_preface(volume.study_id, {SegmentKind::kHandoff, id.shard, 0, id.token, 1}, table);
  std::vector<ByteView> pieces{preface.view()};
  pieces.insert(pieces.end(), slabs.begin(), slabs.end());

  const std::string name = fmt::format("handoff-{}", volume.next_file++);
  const std::shared_ptr<File> file = volume.disk.create(name);
  file->append(pieces);
  file->sync();
  volume.disk.sync_names();
  volume.bytes_written += file->size();
  return {name, file->size()};
}

Buffer read_handoff(Volume& volume, const std::string& name) {
  const std::shared_ptr<File> file = volume.disk.open(name);
  file->drop_cache();
  Buffer segment = Buffer::allocate(file->size());
  file->read(0, segment.writable());
  verify_segment(volume.study_id, segment.view());
  return segment;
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
