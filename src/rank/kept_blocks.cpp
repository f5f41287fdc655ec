#include "rank/kept_blocks.h"

#include <cstring>

#include "study/dry_value.h"

namespace quorra::rank {
namespace {

constexpr size_t kHeadBytes = 12;  // a Section, which is that of the directory

struct DirectoryRow {
  uint32_t window = 0;
  Section section;
  QUORRA_FIELDS(window, section)
};

void put_number(size_t number, Bytes& out) {
  for (; number >= 128; number >>= 7) out.push_back(static_cast<std::byte>(number | 128));
  out.push_back(static_cast<std::byte>(number));
}

void put_bytes(ByteView bytes, Bytes& out) { out.insert(out.end(), bytes.begin(), bytes.end()); }

void put_run(uint32_t dry_runs, ByteView spans, Bytes& out) {
  put_number(dry_runs, out);
  put_number(spans.size(), out);
  put_bytes(spans, out);
}

// Bits are compared, so that -0 comes back as it was sent.
template <class Real>
void put_spans(ByteView values, Real dry, Bytes& out) {
  const size_t count = values.size() / sizeof dry;
  const auto is_dry = [&](size_t i) {
    return std::memcmp(values.data() + i * sizeof dry, std::as_bytes(std::span(&dry, 1)).data(),
                       sizeof dry) == 0;
  };
  for (size_t end = 0;;) {
    size_t first = end;
    while (first < count && is_dry(first)) ++first;
    if (first == count) return;
    const size_t gap = first - end;
    for (end = first + 1; end < count && !is_dry(end);) ++end;
    put_number(2 * gap + (end - first > 1), out);
    if (end - first > 1) put_number(end - first, out);
    put_bytes(values.subspan(first * sizeof dry, (end - first) * sizeof dry), out);
  }
}

ByteView spans_of(const KeptShape::Field& field, ByteView values, Bytes& scratch) {
  scratch.clear();
  field.width == sizeof(float) ? put_spans(values, static_cast<float>(field.dry), scratch)
                               : put_spans(values, field.dry, scratch);
  return scratch;
}

// A dense run has one checksum. So it is read whole once, and its windows are given theirs.
void list_dense(const KeptShape& shape, const StoredSegment::Extent& whole,
                std::span<const uint32_t> wanted, StoredBlock& block) {
  const Buffer values = block.segment->read(whole);
  for (const uint32_t window : wanted) {
    const KeptShape::Field& field = shape.field_of(window);
    const uint64_t first = uint64_t{window - field.first_window} * kWindowSeries;
    const uint64_t offset = field.dense_offset + first * field.width;
    const size_t bytes = std::min<uint64_t>(kWindowSeries, field.series - first) * field.width;
    block.windows.push_back(window);
    block.extents.push_back(
        {Section::of(values.view().subspan(offset, bytes)), whole.offset + offset});
  }
}

void list_windows(const KeptShape& shape, const StoredSegment::Extent& whole,
                  std::span<const uint32_t> wanted, StoredBlock& block) {
  const uint64_t size = whole.section.bytes;
  Buffer start = block.segment->read_part(whole.offset, std::min<uint64_t>(size, kDiskBlock));
  const auto head = Decoder(start.view()).next<Section>();
  uint64_t offset = kHeadBytes + head.bytes;
  if (offset > size) throw CorruptData("a block of kept values is cut short");
  if (offset > start.size()) start = block.segment->read_part(whole.offset, offset);
  const ByteView directory = start.view().subspan(kHeadBytes, head.bytes);
  head.verify(directory);
  uint32_t least = 0;
  for (const auto& [window, section] : decode<std::vector<DirectoryRow>>(directory)) {
    if (window < least || window >= shape.windows || offset + section.bytes > size)
      throw CorruptData("a block of kept values has an impossible window");
    if (std::ranges::binary_search(wanted, window)) {
      block.windows.push_back(window);
      block.extents.push_back({section, whole.offset + offset});
    }
    least = window + 1;
    offset += section.bytes;
  }
}

}  // namespace

KeptShape::KeptShape(const study::Layout& layout, ShardId shard) {
  for (const study::Field& field : layout.fields) {
    Field& own = fields.emplace_back(Field{windows, 0, dense_bytes, value_bytes(field.precision)});
    if (!field.keep_values) continue;
    own.series = layout.places[field.place].cells_in({shard, shard + 1}) * field.steps;
    own.dry = study::dry_value(layout, field);
    windows += (own.series + kWindowSeries - 1) / kWindowSeries;
    dense_bytes += own.series * own.width;
  }
}

const KeptShape::Field& KeptShape::field_of(uint32_t window) const {
  QUORRA_CHECK(window < windows);
  return *std::prev(std::ranges::upper_bound(fields, window, {}, &Field::first_window));
}

void BlockWriter::add_spans(uint32_t window, uint32_t run, ByteView spans) {
  if (spans.empty()) return;
  auto& [bytes, next_run] = windows_[window];
  QUORRA_CHECK(runs_ + run >= next_run);
  const size_t before = bytes.size();
  put_run(runs_ + run - next_run, spans, bytes);
  next_run = runs_ + run + 1;
  bytes_ += bytes.size() - before;
}

void BlockWriter::add_values(uint32_t window, ByteView values) {
  add_spans(window, 0, spans_of(shape_.field_of(window), values, spans_));
}

void BlockWriter::add_block(const StoredBlock& block) {
  const std::vector<Buffer> contents = block.read(shape_, 0, block.windows.size());
  blaming(*block.segment, [&] {
    for (size_t i = 0; i < contents.size(); ++i) {
      for_each_wet_run(contents[i].view(), block.runs, [&](uint32_t run, ByteView spans) {
        add_spans(block.windows[i], run, spans);
      });
    }
  });
  runs_ += block.runs;
}

void BlockWriter::finish(Bytes& out) {
  std::vector<DirectoryRow> rows;
  for (uint32_t window = 0; window < windows_.size(); ++window) {
    const Bytes& bytes = windows_[window].bytes;
    if (!bytes.empty()) rows.push_back({window, Section::of(bytes)});
  }
  const Bytes directory = encode(rows);
  const size_t size = kHeadBytes + directory.size() + bytes_;
  out.reserve(out.size() + size + 1);
  put_bytes(encode(Section::of(directory)), out);
  put_bytes(directory, out);
  for (Window& window : windows_) put_bytes(std::exchange(window, {}).bytes, out);
  if (size == shape_.dense_bytes) out.emplace_back();  // that size means a dense run
  runs_ = bytes_ = 0;
}

uint32_t first_kept_run(const StoredSegment& segment, const ShardArithmetic& arithmetic) {
  const bool is_record = segment.label().kind == SegmentKind::kRecord;
  return segment.label().runs - segment.sections() + (is_record ? arithmetic.bundles().size() : 0);
}

std::vector<StoredBlock> StoredBlock::in(const StoredSegment& segment,
                                         const ShardArithmetic& arithmetic, const KeptShape& shape,
                                         uint32_t first, uint32_t end,
                                         std::span<const uint32_t> wanted) {
  const uint32_t earlier = first_kept_run(segment, arithmetic), last = segment.label().runs;
  const std::vector<StoredSegment::Extent> extents = segment.extents();
  const auto own = std::span(extents).last(last - earlier);
  std::vector<StoredBlock> blocks;
  blaming(segment, [&] {
    if (first < earlier) throw CorruptData("a segment lacks some runs' kept values");
    for (uint32_t run = earlier; run < std::min(end, last);) {
      const StoredSegment::Extent& whole = own[run - earlier];
      StoredBlock block{&segment, run, 1, first, whole.section.bytes == shape.dense_bytes};
      while (++run < last && !block.dense && own[run - earlier].section.bytes == 0) ++block.runs;
      if (run <= first) continue;
      (block.dense ? list_dense : list_windows)(shape, whole, wanted, block);
      blocks.push_back(std::move(block));
    }
  });
  return blocks;
}

std::vector<Buffer> StoredBlock::read(const KeptShape& shape, size_t first, size_t end) const {
  std::vector<Buffer> contents;
  for (size_t from = first, to = first; from < end; from = to) {
    while (++to < end && extents[to].offset <=
                             extents[to - 1].offset + extents[to - 1].section.bytes + kDiskBlock) {
    }
    std::ranges::move(segment->read(std::span(extents).subspan(from, to - from)),
                      std::back_inserter(contents));
  }
  for (size_t i = 0; dense && i < contents.size(); ++i) {
    Bytes scratch, window;
    put_run(0, spans_of(shape.field_of(windows[first + i]), contents[i].view(), scratch), window);
    contents[i] = Buffer::copy_of(window);
  }
  return contents;
}

}  // namespace quorra::rank
