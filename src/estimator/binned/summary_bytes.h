// The pieces of a summary (docs/internals/binned-fields.md#summaries). counts-inl.h packs the
// counts. Whatever reads here throws CorruptData.
#pragma once

#include <vector>

#include "estimator/binned/histogram.h"
#include "platform/base/bytes.h"

namespace quorra::estimator::binned {

// Reads a list that has, for each block of cells, a size and so many bytes.
class BlockPieces {
 public:
  explicit BlockPieces(ByteView list = {}) : rest_(list) {}

  // Blocks ascend. Those beyond the list's end are empty.
  ByteView of(uint32_t block);

 private:
  ByteView rest_;
  uint32_t next_ = 0;
};

// All are empty if every run was dry.
struct SummaryPieces {
  ByteView kept;                  // [run][kept cell], up to the last run in which the strip was wet
  ByteView histograms, products;  // as BlockPieces reads them; the second is for sensitivity

  static SummaryPieces of(ByteView summary);
  // Replaces `summary`.
  void write(Bytes& summary) const;
};

void put_strays(std::span<const Stray> strays, Bytes& out);
// Replaces `strays`.
void get_strays(ByteView bytes, std::vector<Stray>& strays);

}  // namespace quorra::estimator::binned
