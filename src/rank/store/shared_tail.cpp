#include "rank/store/shared_tail.h"

#include <utility>

namespace quorra::rank {

void SharedTail::append(std::span<const Records> batch, uint64_t file_limit) {
  if (batch.empty()) return;
  // If anything fails, it is never used again. What followed a cut would lie inside the record that
  // was cut.
  std::shared_ptr<File> file = std::exchange(file_, {}).lock();
  if (!file || bytes_ >= file_limit || file->size() != bytes_ || file->has_other_names() ||
      !volume_.shared.resume(name_)) {
    file.reset();
    Volume::NewFile made = volume_.create(SharedFiles::kPrefix, ".log");
    file = std::move(made.file);
    name_ = std::move(made.name);
    bytes_ = 0;
    volume_.shared.add(name_);
  }
  static constexpr std::byte kZeros[kDiskBlock]{};
  std::vector<ByteView> views;
  std::vector<uint64_t> starts;
  uint64_t end = bytes_;
  for (const Records& records : batch) {
    uint64_t bytes = 0;
    for (const Buffer& piece : records.pieces) bytes += piece.size();
    // A large record is written without a copy, but only if it begins a block.
    if (const size_t gap = -end % kDiskBlock; bytes >= kPaddedFrom && gap > 0)
      views.emplace_back(kZeros, gap), end += gap;
    for (const Buffer& piece : records.pieces) views.push_back(piece.view());
    starts.push_back(std::exchange(end, end + bytes));
  }
  try {
    if (bytes_ == 0) volume_.disk.sync_names();
    file->append(bytes_, views);
    file->sync();
  } catch (const DiskError&) {
    volume_.shared.finish(name_, end);
    if (bytes_ == 0) volume_.discard(name_);  // the room is better used for the ledger
    throw;
  }
  for (size_t i = 0; i < batch.size(); ++i) {
    for (uint64_t offset = starts[i]; const SegmentHeader& header : batch[i].headers) {
      batch[i].store->note_shared(
          file, std::make_shared<StoredSegment>(file, name_, offset, header, volume_.study_id));
      offset += header.total_bytes();
    }
  }
  volume_.bytes_written += end - std::exchange(bytes_, end);
  volume_.shared.finish(name_, bytes_);
  file_ = file;
}

}  // namespace quorra::rank
