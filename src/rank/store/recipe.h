#pragma once

#include <vector>

#include "rank/store/stored_segment.h"

namespace quorra::rank {

// How to rebuild a shard at some epoch: a checkpoint (null at epoch 0), then records in order.
struct Recipe {
  SegmentPtr checkpoint;
  std::vector<SegmentPtr> records;
};

// A recipe, for one thread that comes back to its segments again and again. It reads the table of
// each when that is first wanted, and then keeps it.
class RecipeTables {
 public:
  using Table = std::vector<StoredSegment::Extent>;

  // `recipe` must outlive this object.
  explicit RecipeTables(const Recipe& recipe) : recipe_(recipe), records_(recipe.records.size()) {}

  const Recipe& recipe() const { return recipe_; }
  const Table& checkpoint() { return filled(checkpoint_, *recipe_.checkpoint); }
  const Table& record(size_t index) { return filled(records_[index], *recipe_.records[index]); }
  // Says that the tables of all the records from this one on will be wanted.
  void expect_records(size_t first) const {
    for (size_t index = first; index < records_.size(); ++index) {
      const StoredSegment& record = *recipe_.records[index];
      if (records_[index].empty()) record.expect(0, record.header().payload_offset());
    }
  }

 private:
  static const Table& filled(Table& table, const StoredSegment& segment) {
    if (table.empty()) table = segment.extents();
    return table;
  }

  const Recipe& recipe_;
  Table checkpoint_;
  std::vector<Table> records_;
};

}  // namespace quorra::rank
