#include "rank/fields/binned_files.h"

#include <numeric>

#include "estimator/binned/parts.h"
#include "study/log_limits.h"

namespace quorra::rank {
namespace {

namespace binned = estimator::binned;
static_assert(binned::kReadSlack <= StoredSegment::kSlack);

constexpr uint32_t kWindowOfIds = 0, kWindowOfFirstStrip = 1;
constexpr uint64_t kSummaryBytesAtOnce = 2 << 20;

// Each batch takes a read of every record, and each of those should be worth the disk's while.
uint64_t batch_bytes(size_t records) {
  return std::clamp<uint64_t>(records * (256 << 10), 4 << 20, 80 << 20);
}

// For work on contents that have passed their checksum, so that reading them again would not help.
void condemning(const StoredSegment& segment, auto work) try {
  work();
} catch (const CorruptData&) {
  segment.set_impossible();
  throw;
}

uint64_t bytes_of(std::span<const StoredSegment::Extent> extents) {
  uint64_t bytes = 0;
  for (const auto& extent : extents) bytes += extent.section.bytes;
  return bytes;
}

uint32_t windows_of(const estimator::Slab& slab) {
  return kWindowOfFirstStrip + binned::strips_in(slab.cells);
}

size_t number_bytes(size_t number) { return (std::bit_width(number | 1) + 6) / 7; }  // in LEB128

// Brings bytes from memory into the cache, with many lines on their way at once. It really loads
// them, since long bursts of prefetches did little on an EPYC (journal/binned-write-path.md).
void load_into_cache(ByteView bytes) {
  const auto* const first = reinterpret_cast<const volatile char*>(bytes.data());
  for (size_t at = 0; at < bytes.size(); at += kCacheLine) {
    [[maybe_unused]] const char loaded = first[at];
  }
}

// One strip's codes at one layer of one run.
struct Codes {
  uint32_t strip, run, layer;
  ByteView bytes;
};

// Returns those of the runs' parts by strip, run and layer. They last until this thread's next
// call.
std::span<const Codes> sort_by_strip(std::span<const RunValues> runs,
                                     std::span<const SlabIndex> slabs, uint32_t strips) {
  thread_local std::vector<Codes> found, sorted;
  std::vector<size_t> starts(strips + 1);
  found.clear();
  for (uint32_t run = 0; run < runs.size(); ++run) {
    // Each strip's size leads to the next, so the walk would wait for memory at every one.
    for (const SlabIndex slab : slabs) runs[run].run->prefetch(runs[run].place, slab);
    for (const SlabIndex slab : slabs) __builtin_prefetch(runs[run].part(slab).data());
    for (const SlabIndex slab : slabs) load_into_cache(runs[run].part(slab));
    for (uint32_t layer = 0; layer < slabs.size(); ++layer) {
      binned::for_each_strip(runs[run].part(slabs[layer]), [&](uint64_t strip, ByteView codes) {
        QUORRA_CHECK(strip < strips);  // parts are checked as they arrive
        found.push_back({static_cast<uint32_t>(strip), run, layer, codes});
        ++starts[strip + 1];
      });
    }
  }
  std::partial_sum(starts.begin(), starts.end(), starts.begin());
  sorted.resize(found.size());
  for (const Codes& codes : found) sorted[starts[codes.strip]++] = codes;
  return sorted;
}

// Takes from `rest` those that agree with the first in this member.
std::span<const Codes> take_alike(std::span<const Codes>& rest, uint32_t Codes::*member) {
  size_t count = 1;
  while (count < rest.size() && rest[count].*member == rest[0].*member) ++count;
  return std::exchange(rest, rest.subspan(count)).first(count);
}

// Of one run in one strip. A layer that is left out takes one byte, for its size of 0.
size_t entry_bytes(std::span<const Codes> layers) {
  size_t bytes = layers.back().layer + 1 - layers.size();
  for (const Codes& codes : layers) bytes += number_bytes(codes.bytes.size()) + codes.bytes.size();
  return bytes;
}

void put_layers(std::span<const Codes> layers, Bytes& out) {
  for (uint32_t next = 0; const Codes& codes : layers) {
    for (; next < codes.layer; ++next) put_number(0, out);
    put_sized(codes.bytes, out);
    ++next;
  }
}

}  // namespace

void add_strips(const RunValues& run, std::span<const SlabIndex> slabs, uint32_t strips,
                uint32_t first_window, BlockWriter& block) {
  thread_local Bytes entry;
  for (auto rest = sort_by_strip({&run, 1}, slabs, strips); !rest.empty();) {
    const auto layers = take_alike(rest, &Codes::strip);
    entry.clear();
    put_layers(layers, entry);
    block.add(first_window + layers.front().strip, entry);
  }
}

void split_entry(ByteView entry, uint32_t layers, std::vector<ByteView>& codes) {
  Leb128Cursor cursor(entry);
  for (uint32_t layer = 0; layer < layers; ++layer)
    codes.push_back(cursor.ended() ? ByteView() : cursor.take(cursor.number()));
  if (!cursor.ended()) throw CorruptData("a run has codes for too many steps");
}

void write_binned_section(const ShardArithmetic& arithmetic, const BundleRuns& runs, Bytes& out) {
  const std::span<const SlabIndex> slabs = arithmetic.bundles().slabs(runs.bundle);
  const estimator::Slab first = arithmetic.layout().slab(runs.shard, slabs.front());
  std::vector<uint32_t> windows{kWindowOfIds};
  std::vector<std::span<const Codes>> strips;
  for (auto rest = sort_by_strip(runs.runs, slabs, binned::strips_in(first.cells));
       !rest.empty();) {
    windows.push_back(kWindowOfFirstStrip + rest.front().strip);
    strips.push_back(take_alike(rest, &Codes::strip));
  }
  append_block(windows, out, [&](size_t index) {
    if (index == 0) {
      for (const RunValues& run : runs.runs)
        put_entry(0, std::as_bytes(std::span(&run.id, 1)), out);
      return;
    }
    uint32_t next_run = 0;
    for (auto rest = strips[index - 1]; !rest.empty();) {
      const auto layers = take_alike(rest, &Codes::run);
      put_number(layers.front().run - next_run, out);
      put_number(entry_bytes(layers), out);
      put_layers(layers, out);
      next_run = layers.front().run + 1;
    }
  });
}

binned::Strip strip_of(const estimator::Slab& first, uint32_t strip, uint32_t layer) {
  const uint32_t before = strip * binned::kStripCells;
  return {first.first_cell + before, std::min(binned::kStripCells, first.cells - before),
          first.step + layer};
}

BinnedScan::BinnedScan(const ShardArithmetic& arithmetic, ShardId shard, BundleIndex bundle,
                       RecipeTables& files, std::span<const uint32_t> strips, bool needs_run_ids,
                       const Start& start)
    : scenarios_(arithmetic.layout().scenarios),
      first_slab_(arithmetic.layout().slab(shard, arithmetic.bundles().slabs(bundle).front())),
      layers_(arithmetic.bundles().slabs(bundle).size()),
      first_section_(arithmetic.bundles().first_in_checkpoint(bundle)),
      files_(files),
      checkpoint_(start.records > 0 ? nullptr : files.recipe().checkpoint),
      counted_(start.records > 0 ? files.recipe().records[start.records - 1]->label().runs
               : checkpoint_     ? checkpoint_->label().runs
                                 : 0),
      of_scenarios_(scenarios_.count()),
      strips_(strips) {
  if (checkpoint_) read_counts();
  for (size_t i = 0; i < start.runs_by_scenario.size(); ++i)
    of_scenarios_[i].counted = start.runs_by_scenario[i];
  const bool reads_ids = needs_run_ids || scenarios_.count() > 1;
  std::vector<uint32_t> windows;
  if (reads_ids) windows.push_back(kWindowOfIds);
  for (const uint32_t strip : strips) windows.push_back(kWindowOfFirstStrip + strip);
  const std::vector<StoredSegment::Later> wholes = expect_blocks(bundle, start.records);
  std::vector<StoredBlock> blocks;
  uint32_t runs = counted_;
  for (size_t index = start.records;
       const SegmentPtr& record : std::span(files.recipe().records).subspan(start.records)) {
    StoredBlock& block = blocks.emplace_back(StoredBlock{record.get(), runs});
    runs = record->label().runs;
    block.runs = runs - block.first_run;
    if (!wholes.empty()) block.held = wholes[index - start.records]();
    block.list(files.record(index++)[bundle], windows_of(first_slab_), windows);
    if (reads_ids && !std::ranges::binary_search(block.windows, kWindowOfIds)) {
      record->set_impossible();
      throw CorruptData("a record lacks its runs' ids");
    }
  }
  const uint64_t at_once = batch_bytes(blocks.size());
  windows_ = WindowScan(std::move(blocks), std::move(windows), at_once);
  if (reads_ids) {
    read_ids(runs - counted_);
  } else {
    of_scenarios_.front().later = runs - counted_;
  }
}

// If most of each is wanted, and they fit in one batch, then each is read whole. Otherwise their
// directories come first, and there is no result.
std::vector<StoredSegment::Later> BinnedScan::expect_blocks(BundleIndex bundle, size_t first) {
  const std::vector<SegmentPtr>& records = files_.recipe().records;
  files_.expect_records(first);
  uint64_t bytes = 0;
  for (size_t index = first; index < records.size(); ++index)
    bytes += files_.record(index)[bundle].section.bytes;
  const bool are_read_whole =
      4 * strips_.size() >= size_t{3} * binned::strips_in(first_slab_.cells) &&
      bytes <= batch_bytes(records.size() - first);
  std::vector<StoredSegment::Later> wholes;
  for (size_t index = first; index < records.size(); ++index) {
    const StoredSegment::Extent& block = files_.record(index)[bundle];
    if (are_read_whole) {
      wholes.push_back(records[index]->read_later({&block, 1}));
    } else {
      StoredBlock::expect_directory(*records[index], block, windows_of(first_slab_));
    }
  }
  return wholes;
}

void BinnedScan::read_counts() {
  of_scenarios_.front().counted = counted_;
  if (counted_ == 0 || scenarios_.count() == 1) return;
  const StoredSegment& checkpoint = *checkpoint_;
  const Buffer section = checkpoint.read(files_.checkpoint()[first_section_]);
  condemning(checkpoint, [&] {
    const auto counts = decode<std::vector<uint32_t>>(section.view());
    if (counts.size() != scenarios_.count() ||
        std::accumulate(counts.begin(), counts.end(), uint64_t{0}) != counted_) {
      throw CorruptData("a checkpoint's scenarios lack some runs");
    }
    for (size_t i = 0; i < counts.size(); ++i) of_scenarios_[i].counted = counts[i];
  });
}

void BinnedScan::read_ids(uint32_t runs) {
  logged_.reserve(runs);
  for (const WindowScan::Piece& piece : windows_.next()) {
    const StoredBlock& block = *piece.block;
    condemning(*block.segment, [&] {
      for_each_wet_run(piece.contents, block.runs, [&](uint32_t, ByteView entry) {
        const auto id = decode<RunId>(entry);
        if (!scenarios_.assigned.empty() && id >= scenarios_.assigned.size())
          throw CorruptData("a record has a run that is in no scenario");
        Scenario& own = of_scenarios_[scenarios_.of(id)];
        logged_.push_back({scenarios_.of(id), own.later++});
        own.later_ids.push_back(id);
      });
      if (counted_ + logged_.size() != block.first_run + block.runs)
        throw CorruptData("a record lacks some runs' ids");
    });
  }
}

std::vector<uint32_t> BinnedScan::runs_by_scenario() const {
  std::vector<uint32_t> runs;
  for (const Scenario& scenario : of_scenarios_) runs.push_back(scenario.counted + scenario.later);
  return runs;
}

uint32_t BinnedScan::later_runs() const {
  uint32_t runs = 0;
  for (const Scenario& scenario : of_scenarios_) runs += scenario.later;
  return runs;
}

void BinnedScan::next() {
  strip_ = strips_.front();
  strips_ = strips_.subspan(1);
  wet_.clear();
  codes_.clear();
  windows_.next([&](const WindowScan::Piece& piece) {
    const StoredBlock& block = *piece.block;
    condemning(*block.segment, [&] {
      for_each_wet_run(piece.contents, block.runs, [&](uint32_t run, ByteView entry) {
        const uint32_t in_log = block.first_run + run - counted_;
        wet_.push_back({logged_.empty() ? Logged{0, in_log} : logged_[in_log], block.segment});
        split_entry(entry, layers_, codes_);
      });
    });
  });
}

std::span<const StoredSegment::Extent> BinnedScan::summaries_of(uint32_t strip, uint32_t scenario,
                                                                uint32_t first_layer,
                                                                uint32_t end_layer) {
  const size_t first =
      first_section_ + 1 + (size_t{strip} * scenarios_.count() + scenario) * layers_ + first_layer;
  return std::span(files_.checkpoint()).subspan(first, end_layer - first_layer);
}

// Those of the steps in between are read too.
binned::StepSet BinnedScan::first_together(uint32_t scenario, uint32_t first_layer,
                                           binned::StepSet steps) {
  const auto first = static_cast<uint32_t>(std::countr_zero(steps.to_ulong()));
  while (checkpoint_ && steps.count() > 1) {
    const auto end = static_cast<uint32_t>(std::bit_width(steps.to_ulong()));
    const auto summaries = summaries_of(strip_, scenario, first_layer + first, first_layer + end);
    if (bytes_of(summaries) <= study::kSummaryBytesTogether) break;
    steps.reset(end - 1);
  }
  return steps;
}

// The next strips will be asked about the same layers, so theirs are read at the same time.
std::vector<Buffer> BinnedScan::read_summaries(uint32_t scenario, uint32_t first_layer,
                                               uint32_t end_layer) {
  const auto extents_of = [&](uint32_t strip) {
    return summaries_of(strip, scenario, first_layer, end_layer);
  };
  const auto own = extents_of(strip_);
  // Some may have been passed over, if their strip's steps were divided in another way.
  summaries_ahead_.erase(summaries_ahead_.begin(), summaries_ahead_.lower_bound({own.data(), 0}));
  if (bytes_of(own) == 0) return {};
  static Turns with_large_summaries;  // like memory, it is the whole process's
  if (bytes_of(own) > study::kSummaryBytesTogether) turn_ = std::unique_lock(with_large_summaries);
  auto ahead = summaries_ahead_.extract({own.data(), own.size()});
  if (ahead) return checkpoint_->sections_in(own, ahead.mapped()());
  const StoredSegment::Later stretch = checkpoint_->read_later(own);
  uint64_t bytes = bytes_of(own);
  for (const uint32_t strip : strips_) {
    const auto extents = extents_of(strip);
    bytes += bytes_of(extents);
    if (bytes > kSummaryBytesAtOnce / scenarios_.count()) break;
    if (bytes_of(extents) > 0)
      summaries_ahead_[{extents.data(), extents.size()}] = checkpoint_->read_later(extents);
  }
  return checkpoint_->sections_in(own, stretch());
}

void BinnedScan::with_history(uint32_t scenario, uint32_t first_layer, binned::StepSet steps,
                              const std::function<void(const binned::History&)>& use) {
  const Scenario& own = of_scenarios_[scenario];
  binned::History history{.strip = strip_of(first_slab_, strip_, first_layer),
                          .counted = own.counted,
                          .later = own.later,
                          .later_ids = own.later_ids};
  const auto first = static_cast<uint32_t>(std::countr_zero(steps.to_ulong()));
  const auto end = static_cast<uint32_t>(std::bit_width(steps.to_ulong()));
  QUORRA_CHECK(steps.any() && first_layer + end <= layers_);
  turn_ = {};
  std::vector<Buffer> summaries;
  if (checkpoint_ && own.counted > 0)
    summaries = read_summaries(scenario, first_layer + first, first_layer + end);
  for (size_t i = 0; i < summaries.size(); ++i) history.summaries[first + i] = summaries[i].view();

  std::vector<const StoredSegment*> records;  // of each of wet_runs_
  wet_runs_.clear();
  for (size_t index = 0; index < wet_.size(); ++index) {
    const auto codes = std::span(codes_).subspan(index * layers_ + first_layer, end);
    if (wet_[index].run.scenario != scenario || std::ranges::all_of(codes, &ByteView::empty))
      continue;
    std::ranges::copy(
        codes,
        wet_runs_.emplace_back(binned::History::WetRun{wet_[index].run.place}).codes.begin());
    records.push_back(wet_[index].record);
  }
  history.wet = wet_runs_;
  try {
    use(history);
  } catch (const estimator::CorruptBatch& error) {
    records.at(error.index)->set_impossible();
    throw;
  } catch (const CorruptData&) {
    if (!summaries.empty()) checkpoint_->set_impossible();
    throw;
  }
}

}  // namespace quorra::rank
