#include "rank/kept_values.h"

#include <cstring>

#include "rank/store/section_writer.h"

namespace quorra::rank {
namespace {

constexpr size_t kBytesAtOnce = 4 << 20;

class FileInMemory final : public File {
 public:
  explicit FileInMemory(std::span<const Buffer> pieces) {
    for (const Buffer& piece : pieces)
      contents_.insert(contents_.end(), piece.view().begin(), piece.view().end());
  }

  uint64_t size() const override { return contents_.size(); }
  void read(uint64_t offset, MutableBytes out) const override {
    QUORRA_CHECK(offset + out.size() <= size());
    std::ranges::copy(ByteView(contents_).subspan(offset, out.size()), out.begin());
  }
  void append(std::span<const ByteView>) override { QUORRA_CHECK(false); }
  void overwrite(uint64_t, ByteView) override { QUORRA_CHECK(false); }
  void sync() override { QUORRA_CHECK(false); }
  void drop_cache() override {}

 private:
  Bytes contents_;
};

// Of one step of one field.
size_t kept_slab_bytes(const study::Layout& layout, ShardId shard, const study::Field& field) {
  if (!field.keep_values) return 0;
  return layout.places[field.place].cells_in({shard, shard + 1}) * value_bytes(field.precision);
}

// Calls `visit` with each place in the manifest from `first` to `end` that the segment has, and
// with that run's section.
void for_each_run(const ShardArithmetic& arithmetic, const StoredSegment& segment, uint32_t first,
                  uint32_t end,
                  const std::function<void(uint32_t, const Section&, const Buffer&)>& visit) {
  const SegmentLabel& label = segment.label();
  const size_t run_bytes = arithmetic.layout().kept_bytes({label.shard, label.shard + 1});
  const std::vector<StoredSegment::Extent> extents = segment.extents();
  const auto own = std::span(extents).subspan(
      label.kind == SegmentKind::kRecord ? arithmetic.bundles().size() : 0);
  const auto earlier = static_cast<uint32_t>(label.runs - own.size());
  end = std::min(end, label.runs);
  try {
    if (first < earlier) throw CorruptData("a segment lacks some runs' kept values");
    Buffer window;
    uint64_t start = 0;
    for (uint32_t run = first; run < end; ++run) {
      const auto& [section, offset] = own[run - earlier];
      if (section.bytes != run_bytes) throw CorruptData("kept values have the wrong size");
      if (offset + run_bytes > start + window.size()) {
        start = offset;
        window =
            segment.read_part(start, std::min(own[end - 1 - earlier].offset + run_bytes - start,
                                              (kBytesAtOnce / run_bytes + 1) * run_bytes));
      }
      const Buffer values = window.slice(offset - start, run_bytes);
      section.verify(values.view());
      visit(run, section, values);
    }
  } catch (const CorruptData&) {
    segment.set_damaged();
    throw;
  }
}

}  // namespace

std::vector<Buffer> kept_sections(const study::Layout& layout, ShardId shard,
                                  std::span<const RunValues> runs, std::span<Section> rows) {
  thread_local Bytes pending, scratch;
  SectionWriter sections(rows, pending);
  for (const RunValues& run : runs) {
    for (const study::Field& field : layout.fields) {
      const size_t bytes = kept_slab_bytes(layout, shard, field);
      for (uint32_t step = 0; bytes > 0 && step < field.steps; ++step) {
        const std::byte* const values = run.of(field.first_slab + step, scratch);
        QUORRA_CHECK(values);
        sections.out().insert(sections.out().end(), values, values + bytes);
      }
    }
    sections.end_section();
  }
  return sections.finish();
}

void archive_kept_values(const ShardArithmetic& arithmetic, uint64_t study_id,
                         std::span<const SegmentPtr> records, ShardStore& store) {
  std::vector<Section> table;
  std::vector<Buffer> pieces(1);  // the first is for the preface
  for (const SegmentPtr& record : records) {
    SegmentLabel label = record->label();
    for_each_run(arithmetic, *record,
                 label.runs - (record->sections() - arithmetic.bundles().size()), label.runs,
                 [&](uint32_t, const Section& section, const Buffer& values) {
                   table.push_back({section.bytes, section.checksum});
                   pieces.push_back(values);
                 });
    if (record != records.back() && table.size() * pieces.back().size() < kBytesAtOnce) continue;
    label.kind = SegmentKind::kArchive;
    pieces[0] = segment_preface(study_id, label, table);
    const SegmentHeader header = parse_header(study_id, pieces[0].view());
    store.archive({&header, 1}, pieces);
    table.clear();
    pieces.resize(1);
  }
}

SegmentPtr record_in_memory(uint64_t study_id, std::span<const Buffer> pieces) {
  return std::make_shared<StoredSegment>(std::make_shared<FileInMemory>(pieces), "", 0,
                                         parse_header(study_id, pieces[0].view()), study_id);
}

std::optional<std::vector<SegmentPtr>> find_kept_values(const ShardStore& store,
                                                        std::span<const SegmentPtr> unlogged,
                                                        const protocol::LedgerState& ledger,
                                                        const wire::KeptRange& range) {
  const Epoch archived = store.archived(ledger);
  std::vector<SegmentPtr> segments = store.archives(ledger, range.first_run);
  std::ranges::move(store.records(ledger, archived, ledger.epoch()), std::back_inserter(segments));
  std::ranges::copy_if(unlogged, std::back_inserter(segments), [&](const SegmentPtr& record) {
    return ledger.appended(record->label().epoch, record->label().proposal);
  });
  std::vector<SegmentPtr> found;
  uint32_t next = range.first_run;
  for (const SegmentPtr& segment : segments) {
    const SegmentLabel& label = segment->label();
    if (next >= range.first_run + range.runs) break;
    // The archives may have changed between the two calls above.
    if (label.kind == SegmentKind::kRecord && ledger.at(label.epoch - 1).runs > next) break;
    if (label.runs <= next) continue;
    found.push_back(segment);
    next = label.runs;
  }
  if (next < range.first_run + range.runs) return std::nullopt;
  return found;
}

Buffer select_kept_values(const ShardArithmetic& arithmetic, const wire::Read& read,
                          std::span<const SegmentPtr> segments) {
  const study::Layout& layout = arithmetic.layout();
  const wire::KeptRange& range = read.values.value();
  const study::Field& field = layout.fields[read.field];
  const size_t width = value_bytes(field.precision), row = range.cells * width;
  const size_t together = range.stride == 1 ? row : width;
  size_t origin = (range.first_cell - layout.place_of(read.field).first_cell(read.shard)) * width;
  for (const study::Field& earlier : std::span(layout.fields).first(read.field)) {
    origin += kept_slab_bytes(layout, read.shard, earlier) * earlier.steps;
  }
  const size_t slab_bytes = kept_slab_bytes(layout, read.shard, field);
  const Buffer answer = Buffer::allocate(read.steps.size() * range.runs * row);
  const auto pick = [&](uint32_t run, const Section&, const Buffer& values) {
    for (size_t i = 0; i < read.steps.size(); ++i) {
      const std::byte* from = values.data() + origin + read.steps[i] * slab_bytes;
      std::byte* to = answer.data() + (i * range.runs + run - range.first_run) * row;
      for (size_t at = 0; at < row; at += together) {
        std::memcpy(to + at, from + at * range.stride, together);
      }
    }
  };
  for (uint32_t next = range.first_run; const SegmentPtr& segment : segments) {
    for_each_run(arithmetic, *segment, std::exchange(next, segment->label().runs),
                 range.first_run + range.runs, pick);
  }
  return answer;
}

}  // namespace quorra::rank
