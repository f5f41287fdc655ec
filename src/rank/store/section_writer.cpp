#include "rank/store/section_writer.h"

#include <utility>

#include "platform/env/disk.h"

namespace quorra::rank {

SectionWriter::SectionWriter(std::span<Section> rows, Bytes& scratch)
    : rows_(rows), pending_(scratch) {
  pending_.clear();
}

void SectionWriter::end_section(bool has_opening) {
  const ByteView contents = ByteView(pending_).subspan(section_start_);
  rows_[ended_++] = has_opening ? Section::with_opening(contents) : Section::of(contents);
  if (pending_.size() >= kPaddedFrom) {
    const size_t blocks = pending_.size() / kDiskBlock * kDiskBlock;
    pieces_.push_back(Buffer::copy_of(ByteView(pending_).first(blocks)));
    padded_ = true;
    pending_.erase(pending_.begin(), pending_.begin() + static_cast<ptrdiff_t>(blocks));
  }
  section_start_ = pending_.size();
}

std::vector<Buffer> SectionWriter::take(size_t least_bytes) {
  size_t bytes = 0;
  for (const Buffer& piece : pieces_) bytes += piece.size();
  return bytes < least_bytes ? std::vector<Buffer>() : std::exchange(pieces_, {});
}

std::vector<Buffer> SectionWriter::finish() {
  QUORRA_CHECK(ended_ == rows_.size());
  if (padded_) {
    rows_.back().padding = static_cast<uint16_t>(-pending_.size() % kDiskBlock);
    pending_.resize(pending_.size() + rows_.back().padding);
  }
  if (!pending_.empty()) pieces_.push_back(Buffer::copy_of(pending_));
  return std::move(pieces_);
}

}  // namespace quorra::rank
