#pragma once

#include <array>
#include <cstring>

#include "rank/fields/kept_blocks.h"

namespace quorra::rank {

// One pass over the wet values of some series of a kept field, a window at a time. It reads only
// those series' windows, and holds about 4 MB of them, or one window of all the runs if that is
// more. Blocks, and throws CorruptData having set the segment at fault as damaged.
class KeptScan {
 public:
  struct Series {
    uint64_t number = 0;  // see KeptShape::Field::number_of()
    uint32_t step = 0;    // these two are places in the lists that the scan was given
    uint32_t cell = 0;

    size_t slot() const { return number % kWindowSeries; }  // in its row
  };

  // `cells` are counted from the shard's first. They and the read's steps may repeat, in any order.
  // `segments` have the manifest's places from `first_run` to `end_run`, and outlive the scan.
  KeptScan(const ShardArithmetic& arithmetic, const wire::Read& read,
           std::span<const uint32_t> cells, std::span<const SegmentPtr> segments,
           uint32_t first_run, uint32_t end_run);

  // What a series has in each run that for_each_wet() leaves out.
  double dry() const { return field_.dry; }
  // Goes on to the next row, and returns its series. There are none after the last.
  std::span<const Series> next();

  // Those series' places in the row, each once. Ascending.
  std::span<const uint16_t> slots() const { return slots_; }

  // Calls visit(segment, run, entry) for each run that is wet in the row's window. `run` is a place
  // in the manifest.
  void for_each_entry(auto visit) const {
    for (const WindowScan::Piece& piece : pieces_) {
      const StoredBlock& block = *piece.block;
      const auto visit_run = [&](uint32_t in_block, ByteView entry) {
        const uint32_t run = block.first_run + in_block;
        if (run >= block.first_wanted && run < end_run_) visit(*block.segment, run, entry);
      };
      blaming(*block.segment, [&] { for_each_wet_run(piece.contents, block.runs, visit_run); });
    }
  }

  // For a field that keeps values, and not codes. Calls visit(slot, run, value) for each wet value
  // of those series, even a repeated one's only once.
  template <class Real>
  void for_each_wet(auto visit) const {
    for_each_entry([&](const StoredSegment&, uint32_t run, ByteView spans) {
      for_each_wet_span(spans, sizeof(Real), [&](size_t first, size_t end, const std::byte* wet) {
        for (size_t i = before_[first], last = before_[end]; i < last; ++i) {
          Real value;
          std::memcpy(&value, wet + (slots_[i] - first) * sizeof value, sizeof value);
          visit(slots_[i], run, value);
        }
      });
    });
  }

 private:
  const KeptShape shape_;
  const KeptShape::Field field_;
  const uint32_t end_run_;
  std::vector<Series> series_;  // ascending
  WindowScan scan_;
  std::span<const WindowScan::Piece> pieces_;  // of the present window
  std::optional<uint32_t> window_;
  std::span<const Series> rest_;
  // The row's wanted slots, ascending, and how many of those come before each of its slots.
  std::vector<uint16_t> slots_;
  std::array<uint32_t, kWindowSeries + 1> before_{};
};

}  // namespace quorra::rank
