#include "rank/fields/kept_blocks.h"

#include <cstring>

#include "estimator/binned/shape.h"
#include "study/dry_value.h"

namespace quorra::rank {
namespace {

using estimator::binned::kChainSteps;
static_assert(estimator::binned::kStripCells == kWindowSeries);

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
    const ByteView wet = values.subspan(first * sizeof dry, (end - first) * sizeof dry);
    out.insert(out.end(), wet.begin(), wet.end());
  }
}

// Formats 7 and 8 stored each run densely, with one checksum. So it is read whole once, and its
// windows are given theirs.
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
  block.convert = [&shape](uint32_t window, ByteView stored) {
    Bytes scratch, converted;
    put_entry(0, spans_of(shape.field_of(window), stored, scratch), converted);
    return Buffer::copy_of(converted);
  };
}

}  // namespace

KeptShape::KeptShape(const study::Layout& layout, ShardId shard) {
  for (const study::Field& field : layout.fields) {
    Field& own = fields.emplace_back(Field{windows, 0, dense_bytes, value_bytes(field.precision)});
    if (!field.keep_values) continue;
    own.cells = layout.places[field.place].cells_in({shard, shard + 1});
    own.series = uint64_t{own.cells} * field.steps;
    if (field.error) own.strips = estimator::binned::strips_in(own.cells);
    own.dry = study::dry_value(layout, field);
    if (own.series > 0) windows = own.window_of(own.number_of(field.steps - 1, own.cells - 1)) + 1;
    dense_bytes += own.series * own.width;
  }
}

uint64_t KeptShape::Field::number_of(uint32_t step, uint32_t cell) const {
  if (strips == 0) return uint64_t{step} * cells + cell;
  const uint64_t window = uint64_t{step / kChainSteps} * strips + cell / kWindowSeries;
  return (window * kChainSteps + step % kChainSteps) * kWindowSeries + cell % kWindowSeries;
}

uint32_t KeptShape::Field::window_of(uint64_t number) const {
  return first_window + uint32_t(number / kWindowSeries / (strips > 0 ? kChainSteps : 1));
}

const KeptShape::Field& KeptShape::field_of(uint32_t window) const {
  QUORRA_CHECK(window < windows);
  return *std::prev(std::ranges::upper_bound(fields, window, {}, &Field::first_window));
}

ByteView spans_of(const KeptShape::Field& field, ByteView values, Bytes& scratch) {
  scratch.clear();
  field.width == sizeof(float) ? put_spans(values, static_cast<float>(field.dry), scratch)
                               : put_spans(values, field.dry, scratch);
  return scratch;
}

void finish_kept_block(const KeptShape& shape, BlockWriter& block, Bytes& out) {
  const size_t start = out.size();
  block.finish(out);
  if (out.size() - start == shape.dense_bytes) out.emplace_back();  // that size means a dense run
}

uint32_t first_kept_run(const StoredSegment& segment, const ShardArithmetic& arithmetic) {
  const bool is_record = segment.label().kind == SegmentKind::kRecord;
  return segment.label().runs - segment.sections() + (is_record ? arithmetic.bundles().size() : 0);
}

std::vector<StoredBlock> kept_blocks_in(const StoredSegment& segment,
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
      StoredBlock block{&segment, run, 1, first};
      const bool dense = whole.section.bytes == shape.dense_bytes;
      while (++run < last && !dense && own[run - earlier].section.bytes == 0) ++block.runs;
      if (run <= first) continue;
      dense ? list_dense(shape, whole, wanted, block) : block.list(whole, shape.windows, wanted);
      blocks.push_back(std::move(block));
    }
  });
  return blocks;
}

}  // namespace quorra::rank
