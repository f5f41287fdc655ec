// Log records, checkpoints and handoffs share one format, the segment: a header, a table, and one
// section for each slab. Each section has its own checksum, so one slab can be read alone.
// A record's sections of kept values follow, and an archive has only those
// (docs/internals/formats.md).
#pragma once

#include <span>
#include <vector>

#include "platform/base/codec.h"
#include "study/ids.h"

namespace quorra::rank {

enum class SegmentKind : uint32_t {
  kRecord = 0x31524c51,      // "QLR1": the codes that take each slab through one epoch
  kCheckpoint = 0x31504351,  // "QCP1": each slab's state at one epoch
  kHandoff = 0x314f4851,     // "QHO1": one attempt's values for each slab
  kArchive = 0x31524151,     // "QAR1": the kept values of the runs of some consecutive epochs
};

struct SegmentLabel {
  SegmentKind kind = SegmentKind::kRecord;
  ShardId shard = 0;
  Epoch epoch = 0;
  ProposalId proposal = 0;
  uint32_t runs = 0;  // the manifest's length at that epoch
  QUORRA_FIELDS(kind, shard, epoch, proposal, runs)
};

// From this size on, a segment's parts are padded to whole disk blocks.
constexpr size_t kPaddedFrom = 128 << 10;

struct Section {
  uint32_t bytes = 0;
  uint64_t checksum = 0;
  QUORRA_FIELDS(bytes, checksum)
  uint16_t padding = 0;  // zeros after it
  // Of its first kOpeningBytes, if those vouch for the rest, so that parts of it can be read alone.
  // Otherwise 0, as it always is before format 13.
  uint32_t opening_checksum = 0;
  static constexpr size_t kOpeningBytes = 12;

  uint64_t padded_bytes() const { return uint64_t{bytes} + padding; }

  static Section of(ByteView contents);
  static Section with_opening(ByteView contents);
  // These throw CorruptData unless the bytes are this section's.
  void verify(ByteView contents) const;
  void verify_opening(ByteView start) const;
};

struct SegmentHeader {
  static constexpr size_t kBytes = 56;

  SegmentLabel label;
  uint32_t sections = 0;
  uint32_t table_bytes = 0;
  uint64_t payload_bytes = 0;
  uint64_t table_checksum = 0;
  QUORRA_FIELDS(label, sections, table_bytes, payload_bytes, table_checksum)

  uint64_t payload_offset() const { return kBytes + table_bytes; }
  uint64_t total_bytes() const { return payload_offset() + payload_bytes; }
};

// The header and the table. The sections' contents follow them directly.
// Checksums are seeded with the study's id, so another study's segments never pass.
Buffer segment_preface(uint64_t study_id, const SegmentLabel& label,
                       const std::vector<Section>& table);

// An upper bound on the size of that, if no section has an opening.
uint64_t most_preface_bytes(uint32_t sections, uint64_t payload_bytes);

// These throw CorruptData.
SegmentHeader parse_header(uint64_t study_id, ByteView bytes);
std::vector<Section> parse_table(const SegmentHeader& header, ByteView bytes);
// Checks all of the segment that starts `bytes`.
SegmentHeader verify_segment(uint64_t study_id, ByteView bytes);

}  // namespace quorra::rank
