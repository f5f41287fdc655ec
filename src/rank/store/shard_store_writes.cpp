// How a ShardStore writes, moves and removes its files.
#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "rank/store/shard_store.h"

namespace quorra::rank {
namespace {

// The plan has no memory for all that a shard has in a shared file.
constexpr uint64_t kMovedAtOnce = 4 << 20;

std::vector<ByteView> views_of(std::span<const Buffer> pieces) {
  std::vector<ByteView> views;
  for (const Buffer& piece : pieces) views.push_back(piece.view());
  return views;
}

}  // namespace

Volume::NewFile ShardStore::create(std::string_view kind) {
  return volume_.create(fmt::format("shard-{}-", shard_), fmt::format(".{}", kind));
}

void ShardStore::append(std::span<const SegmentHeader> headers, std::span<const Buffer> pieces,
                        uint64_t file_limit) {
  const std::lock_guard writing(log_.writing);
  append_to(log_, headers, pieces, file_limit);
}

void ShardStore::archive(std::span<const SegmentHeader> headers, std::span<const Buffer> pieces) {
  const std::lock_guard writing(archive_.writing);
  std::unique_lock lock(mutex_);
  const auto is_held = [this](const SegmentHeader& header) {
    const auto [first, end] = archives_.equal_range(header.label.epoch);
    return std::any_of(first, end, [&](const auto& entry) {
      const StoredSegment& held = *entry.second;
      return !held.damaged() && held.label().proposal == header.label.proposal &&
             held.sections() >= header.sections;
    });
  };
  if (std::ranges::all_of(headers, is_held)) return;
  const uint32_t first_run = headers.front().label.runs - headers.front().sections;
  const bool is_repair =
      !archives_.empty() && first_run < archives_.rbegin()->second->label().runs &&
      std::ranges::any_of(std::views::values(archives_), &StoredSegment::damaged);
  lock.unlock();
  // Repairs get a file of their own, which can go if what they stand in for is sound after all.
  if (std::exchange(archive_has_repairs_, is_repair) != is_repair) archive_.file.reset();
  append_to(archive_, headers, pieces, UINT64_MAX);
}

void ShardStore::append_to(Tail& tail, std::span<const SegmentHeader> headers,
                           std::span<const Buffer> pieces, uint64_t file_limit) {
  if (destroyed_) return;
  std::shared_ptr<File> log = std::move(tail.file);  // if anything fails, it is never used again
  // What followed a cut would lie inside the segment that was cut.
  if (!log || volume_.inherited.protects(tail.name) || log->size() != tail.bytes ||
      log->has_other_names()) {
    auto [file, name] = create(tail.suffix);
    log = std::move(file);
    try {
      volume_.disk.sync_names();
    } catch (const DiskFull&) {
      volume_.discard(name);
      throw;
    }
    const std::lock_guard lock(mutex_);
    tail.name = name;
    tail.bytes = 0;
  }
  uint64_t offset = tail.bytes;
  try {
    log->append(offset, views_of(pieces));
    log->sync();
  } catch (const DiskFull&) {
    if (offset == 0) volume_.discard(tail.name);
    const std::lock_guard lock(mutex_);
    tail.name.clear();
    throw;
  }
  for (const SegmentHeader& header : headers) {
    index(log, std::make_shared<StoredSegment>(log, tail.name, offset, header, volume_.study_id));
    offset += header.total_bytes();
    volume_.bytes_written += header.total_bytes();
  }
  if (offset < file_limit) {
    tail.file = std::move(log);
    tail.bytes = offset;
  } else {
    const std::lock_guard lock(mutex_);
    tail.name.clear();
  }
}

void ShardStore::note_shared(const std::shared_ptr<File>& file, SegmentPtr record) {
  QUORRA_CHECK(record->label().kind == SegmentKind::kRecord && record->label().shard == shard_);
  index(file, std::move(record));
}

// As after a crash in the middle of a move.
bool ShardStore::has_own_copy(const StoredSegment& record) const {
  std::vector<SegmentPtr> copies;
  {
    const std::lock_guard lock(mutex_);
    auto [copy, end] = records_.equal_range({record.label().epoch, record.label().proposal});
    for (; copy != end; ++copy) copies.push_back(copy->second);
  }
  return std::ranges::any_of(copies, [](const SegmentPtr& copy) {
    return !SharedFiles::is_shared(copy->file_name()) && !copy->damaged() && copy->verify();
  });
}

void ShardStore::move_out_of(const std::string& name) {
  std::vector<SegmentPtr> records;
  {
    const std::lock_guard lock(mutex_);
    if (!files_.contains(name)) return;
    records = files_.at(name).segments;
  }
  std::set<SegmentPtr> done;
  std::vector<SegmentHeader> headers;
  std::vector<Buffer> pieces;
  uint64_t bytes = 0;
  for (const SegmentPtr& record : records) {
    if (bytes >= kMovedAtOnce) {
      append(headers, pieces, UINT64_MAX);
      headers.clear(), pieces.clear(), bytes = 0;
    }
    if (has_own_copy(*record)) {
      done.insert(record);
      continue;
    }
    try {
      if (!record->damaged()) {
        pieces.push_back(record->read_whole());
        headers.push_back(parse_header(volume_.study_id, pieces.back().view()));
        bytes += record->bytes();
        done.insert(record);
      }
    } catch (const CorruptData&) {
      ++volume_.damage_found;
    }
  }
  if (!pieces.empty()) append(headers, pieces, 0);  // closed, so that it can be truncated

  const std::lock_guard lock(mutex_);
  const auto found = files_.find(name);
  if (found == files_.end()) return;
  StoredFile& stored = found->second;
  uint64_t freed = 0;
  for (const SegmentPtr& record : stored.segments) freed += done.contains(record) * record->bytes();
  std::erase_if(stored.segments, [&](const SegmentPtr& record) { return done.contains(record); });
  std::erase_if(records_, [&](const auto& entry) { return done.contains(entry.second); });
  stored.bytes -= freed;
  total_bytes_ -= freed;
  const bool all = stored.segments.empty() && !stored.partly_unscanned;
  if (all) files_.erase(found);
  volume_.shared.release(name, freed, all);
  all_needed_.reset();
  reach_.reset();
  log_size_.reset();
}

ShardStore::Draft ShardStore::begin_checkpoint() {
  const auto [file, name] = create(FileName::kDraftSuffix);
  return {file, name};
}

void ShardStore::extend(Draft& draft, std::span<const Buffer> pieces) {
  volume_.disk.give_way();
  try {
    draft.file->append(draft.bytes, views_of(pieces));
  } catch (const DiskError&) {
    volume_.discard(draft.name);  // the room is better used for the ledger
    throw;
  }
  for (const Buffer& piece : pieces) {
    draft.bytes += piece.size();
    volume_.bytes_written += piece.size();
  }
}

bool ShardStore::adopt(const Draft& draft) {
  std::string name = draft.name;
  bool adopted = false;
  try {
    draft.file->sync();
    name = create("checkpoint").name;  // so that the draft replaces nothing but an empty file
    volume_.disk.rename(draft.name, name);
    volume_.inherited.forget(draft.name);
    volume_.disk.sync_names();
    adopted = !scan(name, volume_.disk.open(name)).sound.empty();
  } catch (const DiskFull&) {
    for (const std::string& each : {draft.name, name}) volume_.discard(each);
    throw;
  } catch (const CorruptData&) {
    // It has vanished.
  }
  const std::lock_guard writing(log_.writing);
  adopted = adopted && !destroyed_;
  if (!adopted) volume_.discard(name);
  return adopted;
}

void ShardStore::destroy() {
  const std::scoped_lock writing(log_.writing, archive_.writing);
  log_.file.reset();
  archive_.file.reset();
  std::map<std::string, StoredFile> files;
  {
    const std::lock_guard lock(mutex_);
    destroyed_ = true;
    files.swap(files_);
    archive_bytes_ = total_bytes_ = own_files_ = 0;
    checkpoints_.clear();
    records_.clear();
    archives_.clear();
    chain_.clear();
    reach_.reset();
    log_size_.reset();
  }
  for (auto& [name, stored] : files) {
    const uint64_t bytes = stored.bytes;
    stored = {};  // first, since a file that is removed while in use must be kept open
    if (SharedFiles::is_shared(name)) {
      volume_.shared.condemn(name);
      volume_.shared.release(name, bytes, true);
    } else {
      volume_.discard(name);
    }
  }
  volume_.disk.sync_names();
}

}  // namespace quorra::rank
