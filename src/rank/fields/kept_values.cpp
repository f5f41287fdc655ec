#include "rank/fields/kept_values.h"

#include <cstring>
#include <numeric>

#include "rank/fields/kept_codes.h"
#include "study/binned_spec.h"

namespace quorra::rank {
namespace {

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
  void append(uint64_t, std::span<const ByteView>) override { QUORRA_CHECK(false); }
  void overwrite(uint64_t, ByteView) override { QUORRA_CHECK(false); }
  void sync() override { QUORRA_CHECK(false); }
  void drop_cache() override {}

 private:
  Bytes contents_;
};

// Fills an answer that is laid out as [step][run][cell].
template <class Real>
void fill_values(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                 MutableBytes answer) {
  const wire::KeptRange& range = read.values.value();
  const auto dry = static_cast<Real>(scan.dry());
  for (size_t at = 0; at < answer.size(); at += sizeof dry)
    std::memcpy(answer.data() + at, &dry, sizeof dry);
  const auto put = [&](const KeptScan::Series& series, uint32_t run, Real value) {
    const size_t row = size_t{series.step} * range.runs + run - range.first_run;
    std::memcpy(&answer[(row * range.cells + series.cell) * sizeof value], &value, sizeof value);
  };
  if (const study::Field& field = layout.fields[read.field]; field.error) {
    estimator::binned::RunDecoder<Real> decoder(study::binned_spec(layout, field));
    const auto put_cell = [&](std::span<const KeptScan::Series> same, auto values) {
      for (const KeptScan::Series& series : same) {
        for (const auto& value : values)
          put(series, value.place, estimator::to_value<Real>(value.centre));
      }
    };
    return for_each_coded_row(
        layout, read, scan, [](uint32_t) { return true; },
        [&](const CodedRow& row) { for_each_cell(row, decoder, put_cell); });
  }
  std::array<size_t, kWindowSeries> first_in_slot{};
  for (auto window = scan.next(); !window.empty(); window = scan.next()) {
    for (size_t i = window.size(); i-- > 0;) first_in_slot[window[i].slot()] = i;
    scan.for_each_wet<Real>([&](size_t slot, uint32_t run, Real value) {
      for (size_t i = first_in_slot[slot]; i < window.size() && window[i].slot() == slot; ++i)
        put(window[i], run, value);
    });
  }
}

}  // namespace

void archive_kept_values(const ShardArithmetic& arithmetic, uint64_t study_id,
                         std::span<const SegmentPtr> records, ShardStore& store) {
  if (records.empty()) return;
  const KeptShape shape(arithmetic.layout(), records[0]->label().shard);
  std::vector<uint32_t> windows(shape.windows);
  std::iota(windows.begin(), windows.end(), 0);
  BlockWriter merged(shape.windows);
  std::vector<Section> table;
  std::vector<Buffer> pieces(1);  // the first is for the preface
  const auto end_block = [&] {
    if (merged.runs() == 0) return;
    const size_t first = table.size();
    table.resize(first + merged.runs(), Section::of({}));
    Bytes block;
    finish_kept_block(shape, merged, block);
    table[first] = Section::with_opening(block);
    pieces.push_back(Buffer::copy_of(block));
  };
  for (const SegmentPtr& record : records) {
    SegmentLabel label = record->label();
    for (const StoredBlock& block :
         kept_blocks_in(*record, arithmetic, shape, first_kept_run(*record, arithmetic), label.runs,
                        windows)) {
      merged.add_block(block);
      if (merged.bytes() >= kKeptBlockBytes) end_block();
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
  (width == sizeof(float) ? fill_values<float> : fill_values<double>)(layout, read, scan,
                                                                      answer.writable());
  return answer;
}

}  // namespace quorra::rank
