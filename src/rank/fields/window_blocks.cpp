#include "rank/fields/window_blocks.h"

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr size_t kHeadBytes = 12;  // a Section, which is that of the directory
constexpr size_t kRowBytes = 16;

struct DirectoryRow {
  uint32_t window = 0;
  Section section;
  QUORRA_FIELDS(window, section)
};

size_t directory_bytes(size_t windows) { return sizeof(uint32_t) + windows * kRowBytes; }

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

void StoredBlock::expect_directory(const StoredSegment& segment,
                                   const StoredSegment::Extent& whole) {
  segment.expect(whole.offset, std::min<uint64_t>(whole.section.bytes, kDiskBlock));
}

void StoredBlock::list(const StoredSegment::Extent& whole, uint32_t most_windows,
                       std::span<const uint32_t> wanted) {
  blaming(*segment, [&] {
    const uint64_t size = whole.section.bytes;
    Buffer start = segment->read_part(whole.offset, std::min<uint64_t>(size, kDiskBlock));
    const auto head = Decoder(start.view()).next<Section>();
    uint64_t offset = kHeadBytes + head.bytes;
    if (offset > size) throw CorruptData("a block is cut short");
    if (offset > start.size()) start = segment->read_part(whole.offset, offset);
    const ByteView directory = start.view().subspan(kHeadBytes, head.bytes);
    head.verify(directory);
    uint32_t least = 0;
    for (const auto& [window, section] : decode<std::vector<DirectoryRow>>(directory)) {
      if (window < least || window >= most_windows || offset + section.bytes > size)
        throw CorruptData("a block has an impossible window");
      if (std::ranges::binary_search(wanted, window)) {
        windows.push_back(window);
        extents.push_back({section, whole.offset + offset});
      }
      least = window + 1;
      offset += section.bytes;
    }
  });
}

std::vector<Buffer> StoredBlock::read_unchecked(size_t first, size_t end) const {
  std::vector<Buffer> contents;
  for_each_stretch(std::span(extents).subspan(first, end - first), [&](auto stretch) {
    std::ranges::move(segment->read_unchecked(stretch), std::back_inserter(contents));
  });
  return contents;
}

void StoredBlock::expect(size_t first, size_t end) const {
  for_each_stretch(std::span(extents).subspan(first, end - first), [&](auto stretch) {
    const uint64_t start = stretch.front().offset;
    segment->expect(start, stretch.back().offset + stretch.back().section.bytes - start);
  });
}

Buffer StoredBlock::checked(size_t index, Buffer stored) const {
  blaming(*segment, [&] { extents[index].section.verify(stored.view()); });
  return convert ? convert(windows[index], stored.view()) : std::move(stored);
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
  const std::vector<Buffer> stored = block.read_unchecked(0, block.windows.size());
  blaming(*block.segment, [&] {
    for (size_t i = 0; i < stored.size(); ++i) {
      for_each_wet_run(block.checked(i, stored[i]).view(), block.runs,
                       [&](uint32_t run, ByteView entry) { add(block.windows[i], run, entry); });
    }
  });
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
    for (size_t i = 0; i < block.windows.size(); ++i)
      bytes_[place_of(block.windows[i])] += block.extents[i].section.bytes;
  }
}

size_t WindowScan::place_of(uint32_t window) const {
  return std::ranges::lower_bound(windows_, window) - windows_.begin();
}

void WindowScan::read_batch() {
  size_t end = next_ + 1;
  for (uint64_t bytes = bytes_[next_]; end < windows_.size(); ++end) {
    bytes += bytes_[end];
    if (bytes > batch_bytes_) break;
  }
  batch_start_ = next_;
  pieces_.assign(end - next_, {});
  const auto places_in = [&](const StoredBlock& block) -> std::pair<size_t, size_t> {
    const auto& own = block.windows;
    return {std::ranges::lower_bound(own, windows_[next_]) - own.begin(),
            std::ranges::upper_bound(own, windows_[end - 1]) - own.begin()};
  };
  for (const StoredBlock& block : blocks_)
    block.expect(places_in(block).first, places_in(block).second);
  for (const StoredBlock& block : blocks_) {
    auto [i, last] = places_in(block);
    for (Buffer& stored : block.read_unchecked(i, last)) {
      pieces_[place_of(block.windows[i]) - batch_start_].push_back({&block, std::move(stored), i});
      ++i;
    }
  }
}

std::span<const WindowScan::Piece> WindowScan::next() {
  QUORRA_CHECK(next_ < windows_.size());
  if (next_ == batch_start_ + pieces_.size()) read_batch();
  const std::span<Piece> pieces = pieces_[next_++ - batch_start_];
  for (auto& [block, contents, index] : pieces)
    contents = block->checked(index, std::move(contents));
  return pieces;
}

}  // namespace quorra::rank
