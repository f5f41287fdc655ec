#include "rank/kept_values.h"

#include <cstring>

#include "rank/store/section_writer.h"

namespace quorra::rank {
namespace {

constexpr size_t kBytesAtOnce = 4 << 20;

// Of one step of one field.
size_t kept_slab_bytes(const study::Layout& layout, ShardId shard, const study::Field& field) {
  if (!field.keep_values) return 0;
  return layout.places[field.place].cells_in({shard, shard + 1}) * value_bytes(field.precision);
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

KeptValues::KeptValues(const study::Layout& layout, ShardId shard, const Recipe& recipe,
                       uint32_t first_run, uint32_t end_run)
    : layout_(layout), shard_(shard), run_bytes_(layout.kept_bytes({shard, shard + 1})) {
  if (run_bytes_ == 0) return;
  uint32_t runs = 0;
  if (recipe.checkpoint) {
    add(recipe.checkpoint, std::exchange(runs, recipe.checkpoint->label().runs), first_run,
        end_run);
  }
  for (const SegmentPtr& record : recipe.records) {
    add(record, std::exchange(runs, record->label().runs), first_run, end_run);
  }
  QUORRA_CHECK(runs_.size() == end_run - first_run);
}

void KeptValues::add(const SegmentPtr& segment, uint32_t runs_before, uint32_t first_run,
                     uint32_t end_run) {
  const uint32_t runs_after = segment->label().runs;
  if (runs_after <= first_run || runs_before >= end_run) return;
  const std::vector<StoredSegment::Extent> extents = segment->extents();
  const auto own = std::span(extents).subspan(layout_.slabs());
  const auto fits = [this](const auto& extent) { return extent.section.bytes == run_bytes_; };
  if (runs_before + own.size() != runs_after || !std::ranges::all_of(own, fits)) {
    segment->set_damaged();
    throw CorruptData("a segment's kept values do not fit its runs");
  }
  for (uint32_t run = std::max(runs_before, first_run); run < std::min(runs_after, end_run);
       ++run) {
    runs_.push_back({segment, own[run - runs_before]});
  }
}

void KeptValues::read(const std::function<void(size_t, const Buffer&)>& visit) const {
  for (size_t first = 0, end = 0; first < runs_.size(); first = end) {
    const auto& [segment, start] = runs_[first];
    const auto follows = [&, &start = start](size_t run) {
      return runs_[run].segment == runs_[first].segment &&
             runs_[run].extent.offset == start.offset + (run - first) * run_bytes_;
    };
    end = first + 1;
    while (end < runs_.size() && (end - first) * run_bytes_ < kBytesAtOnce && follows(end)) ++end;
    const Buffer sections = segment->read_part(start.offset, (end - first) * run_bytes_);
    try {
      for (size_t run = first; run < end; ++run) {
        runs_[run].extent.section.verify(
            sections.view().subspan((run - first) * run_bytes_, run_bytes_));
      }
    } catch (const CorruptData&) {
      segment->set_damaged();
      throw;
    }
    visit(first, sections);
  }
}

std::vector<Section> KeptValues::rows() const {
  std::vector<Section> rows;
  for (const Run& run : runs_)
    rows.push_back({run.extent.section.bytes, run.extent.section.checksum});
  return rows;
}

void KeptValues::copy(ShardStore& store, const ShardStore::Draft& draft) const {
  std::vector<Buffer> pieces;
  size_t bytes = 0;
  read([&](size_t first, const Buffer& sections) {
    pieces.push_back(sections);
    bytes += sections.size();
    if (bytes < kBytesAtOnce && first + sections.size() / run_bytes_ < runs_.size()) return;
    store.extend(draft, std::exchange(pieces, {}));
    bytes = 0;
  });
}

Buffer KeptValues::select(const wire::Read& asked) const {
  const wire::KeptRange& range = asked.values.value();
  const study::Field& field = layout_.fields[asked.field];
  const size_t width = value_bytes(field.precision), row = range.cells * width;
  size_t origin = (range.first_cell - layout_.place_of(asked.field).first_cell(shard_)) * width;
  for (const study::Field& earlier : std::span(layout_.fields).first(asked.field)) {
    origin += kept_slab_bytes(layout_, shard_, earlier) * earlier.steps;
  }
  const size_t slab_bytes = kept_slab_bytes(layout_, shard_, field);
  const Buffer answer = Buffer::allocate(asked.steps.size() * runs_.size() * row);
  read([&](size_t first, const Buffer& sections) {
    for (size_t run = 0; run < sections.size() / run_bytes_; ++run) {
      for (size_t i = 0; i < asked.steps.size(); ++i) {
        const std::byte* from =
            sections.data() + run * run_bytes_ + origin + asked.steps[i] * slab_bytes;
        std::byte* to = answer.data() + (i * runs_.size() + first + run) * row;
        const size_t together = range.stride == 1 ? row : width;
        for (size_t at = 0; at < row; at += together) {
          std::memcpy(to + at, from + at * range.stride, together);
        }
      }
    }
  });
  return answer;
}

}  // namespace quorra::rank
