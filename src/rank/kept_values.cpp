#include "rank/kept_values.h"

#include <cstring>
#include <numeric>

#include "rank/kept_scan.h"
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

// A window may have the end of one step and the start of the next.
void add_field(const study::Field& field, const KeptShape::Field& shape, auto values_of,
               BlockWriter& block) {
  thread_local Bytes partial;
  partial.clear();
  const size_t whole = kWindowSeries * shape.width;
  uint32_t window = shape.first_window;
  for (uint32_t step = 0; shape.series > 0 && step < field.steps; ++step) {
    const std::byte* const values = values_of(field.first_slab + step);
    for (ByteView rest(values, shape.series / field.steps * shape.width); !rest.empty();) {
      const ByteView part = rest.first(std::min(rest.size(), whole - partial.size()));
      rest = rest.subspan(part.size());
      partial.insert(partial.end(), part.begin(), part.end());
      if (partial.size() < whole) continue;
      block.add_values(window++, partial);
      partial.clear();
    }
  }
  if (!partial.empty()) block.add_values(window, partial);
}

// Fills an answer that is laid out as [step][run][cell].
template <class Real>
void fill_values(KeptScan& scan, const wire::KeptRange& range, MutableBytes answer) {
  const auto dry = static_cast<Real>(scan.dry());
  for (size_t at = 0; at < answer.size(); at += sizeof dry)
    std::memcpy(answer.data() + at, &dry, sizeof dry);
  std::array<size_t, kWindowSeries> first_in_slot{};
  for (auto window = scan.next(); !window.empty(); window = scan.next()) {
    for (size_t i = window.size(); i-- > 0;) first_in_slot[window[i].slot()] = i;
    scan.for_each_wet<Real>([&](size_t slot, uint32_t run, Real value) {
      for (size_t i = first_in_slot[slot]; i < window.size() && window[i].slot() == slot; ++i) {
        const size_t row = size_t{window[i].step} * range.runs + run - range.first_run;
        std::memcpy(&answer[(row * range.cells + window[i].cell) * sizeof value], &value,
                    sizeof value);
      }
    });
  }
}

}  // namespace

std::vector<Buffer> kept_sections(const study::Layout& layout, ShardId shard,
                                  std::span<const RunValues> runs, std::span<Section> rows) {
  thread_local Bytes pending, scratch;
  SectionWriter sections(rows, pending);
  const KeptShape shape(layout, shard);
  BlockWriter block(shape);
  for (const RunValues& run : runs) {
    const auto values_of = [&](SlabIndex slab) {
      const std::byte* const values = run.of(slab, scratch);
      QUORRA_CHECK(values);
      return values;
    };
    for (size_t i = 0; i < layout.fields.size(); ++i)
      add_field(layout.fields[i], shape.fields[i], values_of, block);
    block.end_run();
    if (&run != &runs.back() && block.bytes() < kBytesAtOnce) continue;
    const uint32_t count = block.runs();
    block.finish(sections.out());
    for (uint32_t i = 0; i < count; ++i) sections.end_section();
  }
  return sections.finish();
}

void archive_kept_values(const ShardArithmetic& arithmetic, uint64_t study_id,
                         std::span<const SegmentPtr> records, ShardStore& store) {
  if (records.empty()) return;
  const KeptShape shape(arithmetic.layout(), records[0]->label().shard);
  std::vector<uint32_t> windows(shape.windows);
  std::iota(windows.begin(), windows.end(), 0);
  BlockWriter merged(shape);
  std::vector<Section> table;
  std::vector<Buffer> pieces(1);  // the first is for the preface
  const auto end_block = [&] {
    if (merged.runs() == 0) return;
    const size_t first = table.size();
    table.resize(first + merged.runs(), Section::of({}));
    Bytes block;
    merged.finish(block);
    table[first] = Section::of(block);
    pieces.push_back(Buffer::copy_of(block));
  };
  for (const SegmentPtr& record : records) {
    SegmentLabel label = record->label();
    for (const StoredBlock& block :
         StoredBlock::in(*record, arithmetic, shape, first_kept_run(*record, arithmetic),
                         label.runs, windows)) {
      merged.add_block(block);
      if (merged.bytes() >= kBytesAtOnce) end_block();
    }
    if (record != records.back() && table.empty()) continue;
    end_block();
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
  const uint64_t first = range.first_cell - layout.place_of(read.field).first_cell(read.shard);
  const size_t width = value_bytes(layout.fields[read.field].precision);
  const Buffer answer = Buffer::allocate(read.steps.size() * range.runs * range.cells * width);
  if (answer.empty()) return answer;
  std::vector<uint32_t> cells(range.cells);
  for (size_t i = 0; i < cells.size(); ++i) cells[i] = first + i * range.stride;
  KeptScan scan(arithmetic, read, cells, segments, range.first_run, range.first_run + range.runs);
  (width == sizeof(float) ? fill_values<float> : fill_values<double>)(scan, range,
                                                                      answer.writable());
  return answer;
}

}  // namespace quorra::rank
