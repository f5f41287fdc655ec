#include "rank/store/section_writer.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "rank/store/stored_segment.h"
#include "simulated/disk.h"

namespace quorra::rank {
namespace {

constexpr uint64_t kStudy = 42;

struct Written {
  std::vector<Bytes> sections;
  std::vector<Buffer> pieces;  // the preface first
};

// Each group of sections has a writer of its own.
Written write(const std::vector<std::vector<size_t>>& groups) {
  Written written{.pieces = {Buffer()}};
  std::vector<Section> table;
  Bytes scratch;
  for (const std::vector<size_t>& sizes : groups) {
    table.resize(table.size() + sizes.size());
    SectionWriter writer({table.end() - std::ssize(sizes), table.end()}, scratch);
    for (size_t size : sizes) {
      Bytes& section = written.sections.emplace_back(size);
      std::ranges::generate(section, [next = size]() mutable { return std::byte(++next % 251); });
      writer.out().insert(writer.out().end(), section.begin(), section.end());
      writer.end_section();
    }
    std::ranges::copy(writer.finish(), std::back_inserter(written.pieces));
  }
  written.pieces[0] = segment_preface(kStudy, {}, table);
  return written;
}

TEST(SectionWriter, EverySectionCanBeReadBackWhateverThePadding) {
  const Written written =
      write({{3, 200'001, 0, 70'000, 70'000, 5}, {9, 100}, {1 << 20}, {131'073}});
  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  const auto file = disk.create("log");
  for (const Buffer& piece : written.pieces) file->append(file->size(), std::array{piece.view()});
  const StoredSegment segment(file, "log", 0, parse_header(kStudy, written.pieces[0].view()),
                              kStudy);

  EXPECT_TRUE(segment.verify());
  EXPECT_EQ(segment.read_whole().size(), file->size());
  const auto extents = segment.extents();
  ASSERT_EQ(extents.size(), written.sections.size());
  for (size_t i = 0; i < extents.size(); ++i) {
    EXPECT_TRUE(std::ranges::equal(segment.read(extents[i]).view(), written.sections[i])) << i;
  }
}

TEST(SectionWriter, ALargeSegmentIsAllInAlignedBlocks) {
  for (const Buffer& piece : write({{200'001, 7}, {70'000, 70'000, 70'000}}).pieces) {
    EXPECT_EQ((piece.size() | reinterpret_cast<uintptr_t>(piece.data())) % kDiskBlock, 0);
  }
}

TEST(SectionWriter, ASmallSegmentHasNoPadding) {
  const SegmentHeader header = parse_header(kStudy, write({{1000, 7}, {9}}).pieces[0].view());
  EXPECT_EQ(header.total_bytes(), SegmentHeader::kBytes + 4 + 3 * 12 + 1016);
}

}  // namespace
}  // namespace quorra::rank
