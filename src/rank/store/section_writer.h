#pragma once

#include <vector>

#include "rank/store/segment.h"

namespace quorra::rank {

// Collects consecutive sections of a segment into buffers ("pieces") that are ready to write. It
// checksums and copies each section while that is still in the processor's cache. Long pieces are
// whole disk blocks, which are written without another copy.
class SectionWriter {
 public:
  // It fills `rows` of the segment's table. `scratch` is its own until finish().
  SectionWriter(std::span<Section> rows, Bytes& scratch);

  // Append a section's contents to this, and then call end_section().
  Bytes& out() { return pending_; }
  // `has_opening`: see Section::opening_checksum.
  void end_section(bool has_opening = false);
  // The pieces so far, if they have at least so many bytes.
  std::vector<Buffer> take(size_t least_bytes);
  // The rest, once every row has had its section.
  std::vector<Buffer> finish();

 private:
  std::span<Section> rows_;
  size_t ended_ = 0;
  Bytes& pending_;
  size_t section_start_ = 0;  // in pending_
  std::vector<Buffer> pieces_;
  bool padded_ = false;  // whether there has been a piece of whole blocks
};

}  // namespace quorra::rank
