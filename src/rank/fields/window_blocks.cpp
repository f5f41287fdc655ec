#include "rank/fields/window_blocks.h"

#include <algorithm>
#include <mutex>
#include <unordered_map>

namespace quorra::rank {
namespace {

constexpr size_t kHeadBytes = Section::kOpeningBytes;  // a Section, which is that of the directory
constexpr size_t kRowBytes = 16;

struct DirectoryRow {
  uint32_t window = 0;
  Section section;
  QUORRA_FIELDS(window, section)
};

size_t directory_bytes(size_t windows) { return sizeof(uint32_t) + windows * kRowBytes; }

// What is read in the hope that it has the directory.
uint64_t opening_bytes(const StoredSegment::Extent& whole, uint32_t most_windows) {
  return std::min<uint64_t>(
      {whole.section.bytes, kHeadBytes + directory_bytes(most_windows), kDiskBlock});
}

// Before format 13, a table had no checksum of a block's opening, so the block is read whole to
// find it. Archives last as long as the study, so that is done once. A section's checksum decides
// its opening, wherever it lies.
Section with_its_opening(const StoredSegment& segment, const StoredSegment::Extent& whole) {
  static std::mutex mutex;
  static std::unordered_map<uint64_t, uint32_t> openings;
  Section section = whole.section;
  std::unique_lock lock(mutex);
  if (!openings.contains(section.checksum)) {
    lock.unlock();
    const uint32_t found = Section::with_opening(segment.read(whole).view()).opening_checksum;
    lock.lock();
    openings[section.checksum] = found;
  }
  section.opening_checksum = openings.at(section.checksum);
  return section;
}

void put_bytes(ByteView bytes, Bytes& out) { out.insert(out.end(), bytes.begin(), bytes.end()); }

// Calls visit() for each stretch of extents that are close enough to be read at once.
void for_each_stretch(std::span<const StoredSegment::Extent> rest, auto visit) {
  for (size_t count = 1; !rest.empty(); rest = rest.subspan(std::exchange(count, 1))) {
    while (count < rest.size() && rest[count].offset <= rest[count - 1].offset +
                                                            rest[count - 1].section.bytes +
                                                            kDiskBlock)
      ++count;
    visit(rest.first(count));
  }
}

// Where `window` is among `windows`, at `from` or later. That is usually at `from` itself.
size_t place_of(uint32_t window, std::span<const uint32_t> windows, size_t from) {
  if (from < windows.size() && windows[from] >= window) return from;
  return std::ranges::lower_bound(windows.subspan(from), window) - windows.begin();
}

// The disk has put the pieces in memory, and each is too short for the processor to see it coming.
// This fetches one that is near, and finds the pages of one that is further ahead. GCC would drop a
// call of it, as having no effect.
[[gnu::always_inline]] inline void prefetch(std::span<const WindowScan::Piece> coming) {
  constexpr size_t kNear = 2, kFar = 8, kMost = 4 << 10;
  if (coming.size() > kFar) {
    const ByteView far = coming[kFar].contents;
    __builtin_prefetch(far.data());
    __builtin_prefetch(far.data() + far.size());
  }
  const ByteView near = coming.size() > kNear ? coming[kNear].contents : ByteView();
  for (size_t at = 0; at < std::min(near.size(), kMost); at += kCacheLine)
    __builtin_prefetch(&near[at]);
}

}  // namespace

void put_entry(uint32_t runs_passed_over, ByteView entry, Bytes& out) {
  put_number(runs_passed_over, out);
  put_sized(entry, out);
}

void append_block(std::span<const uint32_t> windows, Bytes& out,
                  const std::function<void(size_t index)>& append_window) {
  const size_t start = out.size();
  out.resize(start + kHeadBytes + directory_bytes(windows.size()));
  std::vector<DirectoryRow> rows;
  for (const uint32_t window : windows) {
    const size_t before = out.size();
    append_window(rows.size());
    rows.push_back({window, Section::of(ByteView(out).subspan(before))});
  }
  const Bytes directory = encode(rows);
  QUORRA_CHECK(directory.size() == directory_bytes(windows.size()));
  std::copy_n(encode(Section::of(directory)).data(), kHeadBytes, &out[start]);
  std::copy_n(directory.data(), directory.size(), &out[start + kHeadBytes]);
}

void StoredBlock::expect_directory(const StoredSegment& segment, const StoredSegment::Extent& whole,
                                   uint32_t most_windows) {
  segment.expect(whole.offset, opening_bytes(whole, most_windows));
}

void StoredBlock::list(const StoredSegment::Extent& whole, uint32_t most_windows,
                       std::span<const uint32_t> wanted) {
  blaming(*segment, [&] {
    const uint64_t size = whole.section.bytes;
    start = whole.offset;
    Buffer opening =
        held.empty() ? segment->read_part(start, opening_bytes(whole, most_windows)) : held;
    // Any sound block would pass its own checksums here. A count might then give another's codes
    // new checksums.
    if (whole.section.opening_checksum != 0) {
      whole.section.verify_opening(opening.view());
    } else if (held.empty()) {
      with_its_opening(*segment, whole).verify_opening(opening.view());
    } else {
      whole.section.verify(held.view().first(size));
    }
    const auto head = Decoder(opening.view()).next<Section>();
    uint64_t offset = kHeadBytes + head.bytes;
    if (offset > size) throw CorruptData("a block is cut short");
    if (offset > opening.size()) opening = segment->read_part(start, offset);
    const ByteView directory = opening.view().subspan(kHeadBytes, head.bytes);
    head.verify(directory);
    uint32_t least = 0;
    size_t place = 0;
    for (const auto& [window, section] : decode<std::vector<DirectoryRow>>(directory)) {
      if (window < least || window >= most_windows || offset + section.bytes > size)
        throw CorruptData("a block has an impossible window");
      place = place_of(window, wanted, place);
      if (place < wanted.size() && wanted[place] == window) {
        ++place;
        windows.push_back(window);
        extents.push_back({section, start + offset});
      }
      least = window + 1;
      offset += section.bytes;
    }
  });
}

StoredSegment::Later StoredBlock::read_later(std::span<const StoredSegment::Extent> some) const {
  if (held.empty()) return segment->read_later(some);
  return [this, offset = some.front().offset - start] {
    return held.slice(offset, held.size() - offset);
  };
}

void BlockWriter::add(uint32_t window, uint32_t run, ByteView entry) {
  if (entry.empty()) return;
  auto& [bytes, next_run] = windows_[window];
  QUORRA_CHECK(runs_ + run >= next_run);
  const size_t before = bytes.size();
  put_entry(runs_ + run - next_run, entry, bytes);
  next_run = runs_ + run + 1;
  bytes_ += bytes.size() - before;
}

void BlockWriter::add_block(const StoredBlock& block) {
  WindowScan scan({block}, block.windows, UINT64_MAX);
  for (const uint32_t window : block.windows) {
    scan.next([&](const WindowScan::Piece& piece) {
      blaming(*block.segment, [&] {
        for_each_wet_run(piece.contents, block.runs,
                         [&](uint32_t run, ByteView entry) { add(window, run, entry); });
      });
    });
  }
  runs_ += block.runs;
}

void BlockWriter::finish(Bytes& out) {
  std::vector<uint32_t> used;
  for (uint32_t window = 0; window < windows_.size(); ++window) {
    if (!windows_[window].bytes.empty()) used.push_back(window);
  }
  out.reserve(out.size() + kHeadBytes + directory_bytes(used.size()) + bytes_ + 1);
  append_block(used, out,
               [&](size_t i) { put_bytes(std::exchange(windows_[used[i]], {}).bytes, out); });
  runs_ = bytes_ = 0;
}

WindowScan::WindowScan(std::vector<StoredBlock> blocks, std::vector<uint32_t> windows,
                       uint64_t batch_bytes)
    : blocks_(std::move(blocks)),
      windows_(std::move(windows)),
      bytes_(windows_.size()),
      batch_bytes_(batch_bytes) {
  for (const StoredBlock& block : blocks_) {
    for (size_t i = 0, place = 0; i < block.windows.size(); ++i, ++place) {
      place = place_of(block.windows[i], windows_, place);
      bytes_[place] += block.extents[i].section.bytes;
    }
  }
}

void WindowScan::read_batch() {
  size_t end = next_ + 1;
  for (uint64_t bytes = bytes_[next_]; end < windows_.size(); ++end) {
    bytes += bytes_[end];
    if (bytes > batch_bytes_) break;
  }
  batch_start_ = next_;
  memory_.clear();
  pieces_.resize(end - next_);
  for (std::vector<Piece>& pieces : pieces_) pieces.clear();

  struct Stretch {
    const StoredBlock* block;
    std::span<const StoredSegment::Extent> extents;
    StoredSegment::Later bytes;
  };
  std::vector<Stretch> stretches;
  for (const StoredBlock& block : blocks_) {
    const size_t first = place_of(windows_[next_], block.windows, 0);
    const size_t count = place_of(windows_[end - 1] + 1, block.windows, first) - first;
    for_each_stretch(std::span(block.extents).subspan(first, count), [&](auto extents) {
      stretches.push_back({&block, extents, block.read_later(extents)});
    });
  }
  for (const auto& [block, extents, bytes] : stretches) {
    const ByteView all = memory_.emplace_back(bytes()).view();
    const uint32_t* window = &block->windows[extents.data() - block->extents.data()];
    for (size_t place = next_; const auto& [section, offset] : extents) {
      place = place_of(*window++, windows_, place);
      pieces_[place++ - batch_start_].push_back(
          {block, all.subspan(offset - extents.front().offset, section.bytes), section.checksum});
    }
  }
}

std::span<const WindowScan::Piece> WindowScan::next(
    const std::function<void(const Piece&)>& visit) {
  QUORRA_CHECK(next_ < windows_.size());
  if (next_ == batch_start_ + pieces_.size()) read_batch();
  const uint32_t window = windows_[next_];
  const std::span<Piece> pieces = pieces_[next_++ - batch_start_];
  for (size_t i = 0; i < pieces.size(); ++i) {
    prefetch(pieces.subspan(i));
    auto& [block, contents, checksum] = pieces[i];
    const Section section{static_cast<uint32_t>(contents.size()), checksum};
    blaming(*block->segment, [&section, stored = contents] { section.verify(stored); });
    if (block->convert) contents = memory_.emplace_back(block->convert(window, contents)).view();
    if (visit) visit(pieces[i]);
  }
  return pieces;
}

}  // namespace quorra::rank
