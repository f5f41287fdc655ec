// One disk has put a write in the wrong place, so that sound bytes lie where others should.
#include <gmock/gmock.h>

#include "rank/store/segment_scan.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// Gives a record of shard 0 the last section of a smaller one.
void misplace_a_section(SimulatedDisk& disk) {
  std::multimap<uint32_t, std::pair<rank::SegmentPtr, rank::StoredSegment::Extent>> by_size;
  const auto interest = [](const rank::SegmentHeader& header, uint64_t) {
    return header.label.shard == 0 ? rank::Interest::kCheck : rank::Interest::kSkip;
  };
  for (const std::string& name : disk.names()) {
    if (!name.ends_with(".log")) continue;
    for (const auto& record :
         rank::scan_segments(disk.open(name), name, kStudyId, interest).sound) {
      const rank::StoredSegment::Extent extent = record->extents().back();
      by_size.insert({extent.section.bytes, {record, extent}});
    }
  }
  ASSERT_GE(by_size.size(), 2);
  const auto& [source, from] = by_size.begin()->second;
  const auto& [target, to] = by_size.rbegin()->second;
  const std::shared_ptr<File> file = disk.open(target->file_name());
  file->overwrite(target->offset() + to.offset, source->read(from).view());
  file->sync();
}

// The checker holds every answer to the values that were sent.
void misplace_and_go_on(bool keep_values) {
  for (const bool reads_first : {true, false}) {
    Shape shape{.ranks = 2, .runs = 40, .shards = 2, .keep_values = keep_values, .binned = 1};
    shape.runs_worth_a_state = 8;
    SimulatedStudy study(shape);
    study.complete_runs(0, 4);
    study.checker.harm(study.ranks[0]);
    misplace_a_section(study.ranks[0].disk());
    if (reads_first) study.query();
    study.complete_runs(4, 40);
    EXPECT_THAT(study.query().manifest, testing::SizeIs(40));
    study.await_rest();
  }
}

TEST(MisplacedWrite, OfCodesChangesNoMapAndNoCheckpoint) { misplace_and_go_on(false); }
TEST(MisplacedWrite, OfKeptValuesChangesNoAnswerAndNoArchive) { misplace_and_go_on(true); }

}  // namespace
}  // namespace quorra::simulated
