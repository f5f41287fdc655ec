#include "rank/fields/window_blocks.h"

#include <gmock/gmock.h>

#include "rank/fields/kept_values.h"

namespace quorra::rank {
namespace {

Buffer block_with(std::string_view entry) {
  BlockWriter writer(1);
  writer.add(0, bytes_of(entry));
  writer.end_run();
  Bytes block;
  writer.finish(block);
  return Buffer::copy_of(block);
}

TEST(WindowBlocks, OneOfAnotherRecordIsDamageInEveryFormat) {
  const Buffer own = block_with("its own"), other = block_with("another");
  for (const Section& row : {Section::with_opening(own.view()), Section::of(own.view())}) {
    for (const bool is_held : {false, true}) {
      for (const Buffer* found : {&own, &other}) {
        const SegmentPtr record =
            record_in_memory(1, {{segment_preface(1, {SegmentKind::kRecord}, {row}), *found}});
        StoredBlock block{.segment = record.get(), .held = is_held ? *found : Buffer()};
        const auto list = [&] { block.list(record->extents().front(), 1, {{0U}}); };
        if (found == &own) {
          list();
        } else {
          EXPECT_THROW(list(), CorruptData);
        }
        EXPECT_EQ(record->damaged(), found == &other);
      }
    }
  }
}

TEST(WindowBlocks, AnOlderArchivesBlockIsReadWholeOnceAndAnothersIsDamageBeforeAndAfter) {
  const Buffer own = block_with("archived"), other = block_with("and more");
  const Buffer spoilt = Buffer::copy_of(own.view());
  spoilt.writable().back() ^= std::byte{1};  // in a window, which is checked when it is read
  const auto is_listed = [&](const Buffer& found) {
    const SegmentPtr archive = record_in_memory(
        1, {{segment_preface(1, {SegmentKind::kArchive}, {Section::of(own.view())}), found}});
    try {
      StoredBlock{.segment = archive.get()}.list(archive->extents().front(), 1, {{0U}});
    } catch (const CorruptData&) {
      EXPECT_TRUE(archive->damaged());
      return false;
    }
    return true;
  };
  EXPECT_FALSE(is_listed(other));
  EXPECT_TRUE(is_listed(own));
  EXPECT_FALSE(is_listed(other));
  EXPECT_TRUE(is_listed(spoilt));
}

}  // namespace
}  // namespace quorra::rank
