#include "rank/store/segment.h"

#include <algorithm>

#include "platform/env/disk.h"

namespace quorra::rank {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr uint64_t kLargestPayload = uint64_t{1} << 48;  // keeps offsets from overflowing

Bytes encode_table(const std::vector<Section>& table, uint64_t payload_bytes) {
  Bytes encoded = encode(table);
  const bool has_openings = std::ranges::any_of(table, &Section::opening_checksum);
  if (payload_bytes < kPaddedFrom && !has_openings) return encoded;
  for (const Section& section : table) Encoder(encoded).put(section.padding);
  if (has_openings) {
    for (const Section& section : table) Encoder(encoded).put(section.opening_checksum);
  }
  if (payload_bytes < kPaddedFrom) return encoded;
  encoded.resize(encoded.size() + -(SegmentHeader::kBytes + encoded.size()) % kDiskBlock);
  return encoded;
}

uint32_t checksum_of_opening(ByteView start) {
  return uint32_t(checksum(start.first(std::min(start.size(), Section::kOpeningBytes)))) | 1;
}

uint64_t payload_bytes_of(const std::vector<Section>& table) {
  uint64_t bytes = 0;
  for (const Section& section : table) bytes += section.padded_bytes();
  return bytes;
}

}  // namespace

Section Section::of(ByteView contents) {
  QUORRA_CHECK(contents.size() <= UINT32_MAX);
  return {static_cast<uint32_t>(contents.size()), quorra::checksum(contents)};
}

void Section::verify(ByteView contents) const {
  if (quorra::checksum(contents) != checksum) throw CorruptData("a section fails its checksum");
}

Section Section::with_opening(ByteView contents) {
  Section section = of(contents);
  if (!contents.empty()) section.opening_checksum = checksum_of_opening(contents);
  return section;
}

void Section::verify_opening(ByteView start) const {
  if (checksum_of_opening(start) != opening_checksum)
    throw CorruptData("a section begins with another's bytes");
}

Buffer segment_preface(uint64_t study_id, const SegmentLabel& label,
                       const std::vector<Section>& table) {
  const uint64_t payload_bytes = payload_bytes_of(table);
  const Bytes encoded_table = encode_table(table, payload_bytes);
  const SegmentHeader header{label, static_cast<uint32_t>(table.size()),
                             static_cast<uint32_t>(encoded_table.size()), payload_bytes,
                             checksum(encoded_table)};
  Bytes preface = encode(header);
  Encoder(preface).put(checksum(preface, study_id));
  QUORRA_CHECK(preface.size() == SegmentHeader::kBytes);
  preface.insert(preface.end(), encoded_table.begin(), encoded_table.end());
  return Buffer::copy_of(preface);
}

uint64_t most_preface_bytes(uint32_t sections, uint64_t payload_bytes) {
  constexpr uint64_t kMostBytesPerSection = 16;  // enough for the table's own length too
  return SegmentHeader::kBytes + sections * kMostBytesPerSection +
         (payload_bytes < kPaddedFrom ? 0 : kDiskBlock);
}

SegmentHeader parse_header(uint64_t study_id, ByteView bytes) {
  Decoder decoder(bytes);
  const auto header = decoder.next<SegmentHeader>();
  const auto expected = decoder.next<uint64_t>();
  if (checksum(bytes.first(SegmentHeader::kBytes - kChecksumBytes), study_id) != expected ||
      header.payload_bytes > kLargestPayload) {
    throw CorruptData("a header fails its checksum");
  }
  return header;
}

std::vector<Section> parse_table(const SegmentHeader& header, ByteView bytes) {
  if (checksum(bytes) != header.table_checksum) throw CorruptData("a table fails its checksum");
  Decoder decoder(bytes);
  auto table = decoder.next<std::vector<Section>>();
  if (!decoder.rest().empty()) {
    for (Section& section : table) section.padding = decoder.next<uint16_t>();
  }
  if (decoder.rest().size() >= table.size() * sizeof(uint32_t)) {  // or zeros, which say the same
    for (Section& section : table) section.opening_checksum = decoder.next<uint32_t>();
  }
  if (table.size() != header.sections || payload_bytes_of(table) != header.payload_bytes) {
    throw CorruptData("a table disagrees with its header");
  }
  return table;
}

SegmentHeader verify_segment(uint64_t study_id, ByteView bytes) {
  const SegmentHeader header = parse_header(study_id, bytes);
  if (header.total_bytes() > bytes.size()) throw CorruptData("a segment is cut short");
  uint64_t offset = header.payload_offset();
  for (const Section& section :
       parse_table(header, bytes.subspan(SegmentHeader::kBytes, header.table_bytes))) {
    section.verify(bytes.subspan(offset, section.bytes));
    offset += section.padded_bytes();
  }
  return header;
}

}  // namespace quorra::rank
