#include "rank/store/shard_store.h"

#include <fmt/core.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <set>

namespace quorra::rank {
namespace {

// Pins may hold this many older checkpoints, each with its log.
constexpr size_t kMostPinnedCheckpoints = 2;

std::vector<ByteView> views_of(std::span<const Buffer> pieces) {
  std::vector<ByteView> views;
  for (const Buffer& piece : pieces) views.push_back(piece.view());
  return views;
}

Epoch epoch_of(const SegmentPtr& checkpoint) { return checkpoint ? checkpoint->label().epoch : 0; }

std::optional<SegmentHeader> header_at(const File& file, uint64_t offset, uint64_t study_id) {
  try {
    std::byte raw[SegmentHeader::kBytes];
    file.read(offset, raw);
    return parse_header(study_id, raw);
  } catch (const CorruptData&) {
    return std::nullopt;
  }
}

// The first offset from this one on at which a record might begin, or else the file's size.
uint64_t find_record_magic(const File& file, uint64_t offset) {
  const Bytes magic = encode(SegmentKind::kRecord);
  for (Bytes chunk; offset + magic.size() <= file.size();
       offset += chunk.size() - magic.size() + 1) {
    chunk.resize(std::min<uint64_t>(1 << 16, file.size() - offset));
    file.read(offset, chunk);
    const size_t found = text_of(chunk).find(text_of(magic));
    if (found != std::string_view::npos) return offset + found;
  }
  return file.size();
}

}  // namespace

std::map<ShardId, std::shared_ptr<ShardStore>> ShardStore::recover(Volume& volume) {
  std::map<ShardId, std::shared_ptr<ShardStore>> stores;
  for (const std::string& name : volume.disk.list()) {
    ShardId shard = 0;
    uint64_t serial = 0;
    if (std::sscanf(name.c_str(), "shard-%9" SCNu32 "-%18" SCNu64, &shard, &serial) != 2) continue;
    volume.next_file = std::max(volume.next_file.load(), serial + 1);
    auto& store = stores[shard];
    if (!store) store = std::make_shared<ShardStore>(volume, shard);
    // The last process may have died before its sync, or after one that failed.
    const std::shared_ptr<File> file = volume.disk.open(name);
    file->sync();
    file->drop_cache();
    if (!store->scan(name, file)) volume.disk.remove(name);
  }
  volume.disk.sync_names();
  return stores;
}

bool ShardStore::scan(const std::string& name, const std::shared_ptr<File>& file) {
  bool any = false;
  for (uint64_t offset = 0; offset < file->size();) {
    const std::optional<SegmentHeader> header = header_at(*file, offset, volume_.study_id);
    if (!header) {  // torn or damaged; later records may still be sound
      offset = find_record_magic(*file, offset + 1);
      continue;
    }
    if (header->total_bytes() > file->size() - offset) break;
    auto segment = std::make_shared<StoredSegment>(file, name, offset, *header, volume_.study_id);
    offset += segment->bytes();
    if (header->label.shard != shard_ || header->sections < volume_.slabs || !segment->verify()) {
      ++volume_.damage_found;
      continue;
    }
    index(file, std::move(segment));
    any = true;
  }
  return any;
}

void ShardStore::index(const std::shared_ptr<File>& file, SegmentPtr segment) {
  const std::lock_guard lock(mutex_);
  StoredFile& stored = files_[segment->file_name()];
  stored.file = file;
  stored.bytes += segment->bytes();
  total_bytes_ += segment->bytes();
  stored.segments.push_back(segment);
  const SegmentLabel& label = segment->label();
  if (label.kind == SegmentKind::kCheckpoint) {
    checkpoints_.emplace(label.epoch, segment);
  } else {
    records_.emplace_hint(records_.end(), std::pair(label.epoch, label.proposal), segment);
    if (log_size_ && label.epoch > log_size_->after) log_size_->bytes += segment->bytes();
  }
}

SegmentPtr ShardStore::checkpoint(const protocol::LedgerState& ledger, Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  for (auto it = checkpoints_.upper_bound(epoch); it != checkpoints_.begin();) {
    const SegmentPtr& segment = (--it)->second;
    if (!segment->damaged() && ledger.appended(it->first, segment->label().proposal))
      return segment;
  }
  return nullptr;
}

SegmentPtr ShardStore::record(Epoch epoch, ProposalId proposal) const {
  const std::lock_guard lock(mutex_);
  // Nearly always it is the newest or is yet to come, and a search costs a cache miss at each turn.
  if (records_.empty() || records_.rbegin()->first.first < epoch) return nullptr;
  if (const auto& [key, newest] = *records_.rbegin();
      key == std::pair(epoch, proposal) && !newest->damaged()) {
    return newest;
  }
  for (auto [copy, end] = records_.equal_range({epoch, proposal}); copy != end; ++copy) {
    if (!copy->second->damaged()) return copy->second;
  }
  return nullptr;
}

std::vector<SegmentPtr> ShardStore::records(const protocol::LedgerState& ledger, Epoch after,
                                            Epoch through) const {
  std::vector<SegmentPtr> chain;
  for (Epoch epoch = after + 1; epoch <= through; ++epoch) {
    SegmentPtr next = record(epoch, ledger.at(epoch).proposal);
    if (!next) break;
    chain.push_back(std::move(next));
  }
  return chain;
}

Epoch ShardStore::stored(const protocol::LedgerState& ledger) const {
  // First, so that damage which is found during the walk makes the next call walk again.
  const uint64_t damage_reports = StoredSegment::damage_reports();
  std::unique_lock lock(mutex_);
  const auto known = [&] {
    return reach_ && reach_->damage_reports == damage_reports &&
                   ledger.appended(reach_->epoch, reach_->proposal)
               ? reach_->epoch
               : 0;
  };
  if (known() == ledger.epoch()) return ledger.epoch();
  lock.unlock();
  Epoch last = epoch_of(checkpoint(ledger, ledger.epoch()));
  lock.lock();
  last = std::max(last, known());
  for (auto it = records_.lower_bound({last + 1, 0}); it != records_.end(); ++it) {
    const auto [epoch, proposal] = it->first;
    if (epoch > last + 1) break;
    if (ledger.appended(epoch, proposal) && !it->second->damaged()) last = epoch;
  }
  if (!files_.empty()) reach_ = {last, ledger.at(last).proposal, damage_reports};
  return last;
}

std::optional<Recipe> ShardStore::recipe(const protocol::LedgerState& ledger, Epoch epoch) const {
  Recipe recipe{checkpoint(ledger, epoch)};
  const Epoch base = epoch_of(recipe.checkpoint);
  recipe.records = records(ledger, base, epoch);
  if (base + recipe.records.size() < epoch) return std::nullopt;
  return recipe;
}

uint64_t ShardStore::log_bytes_after(Epoch epoch) const {
  const std::lock_guard lock(mutex_);
  if (!log_size_ || log_size_->after != epoch) {
    log_size_ = {epoch, 0};
    for (auto it = records_.lower_bound({epoch + 1, 0}); it != records_.end(); ++it) {
      log_size_->bytes += it->second->bytes();
    }
  }
  return log_size_->bytes;
}

size_t ShardStore::file_count() const {
  const std::lock_guard lock(mutex_);
  return files_.size();
}

uint64_t ShardStore::total_bytes() const {
  const std::lock_guard lock(mutex_);
  return total_bytes_;
}

std::vector<std::string> ShardStore::truncate(const protocol::LedgerState& ledger,
                                              std::span<const Epoch> pins) {
  const Epoch newest = epoch_of(checkpoint(ledger, ledger.epoch()));
  std::map<Epoch, Epoch> kept;  // from a checkpoint's epoch, to the last that is read from it
  for (Epoch pin : pins) {
    if (pin >= newest) continue;
    const Epoch base = epoch_of(checkpoint(ledger, pin));
    if (!record(pin, ledger.at(pin).proposal) && base != pin) continue;
    if (kept.contains(base) || kept.size() < kMostPinnedCheckpoints) {
      kept[base] = std::max(kept[base], pin);
    }
  }
  kept[newest] = UINT32_MAX;
  const auto needed = [&](const SegmentPtr& segment) {
    const Epoch epoch = segment->label().epoch;
    if (segment->damaged()) return false;
    if (segment->label().kind == SegmentKind::kCheckpoint) {
      return epoch > newest || kept.contains(epoch);
    }
    return std::ranges::any_of(
        kept, [&](auto span) { return span.first < epoch && epoch <= span.second; });
  };

  const std::lock_guard lock(mutex_);
  std::set<std::string> names;
  for (const auto& [name, stored] : files_) {
    if (name != log_name_ && std::ranges::none_of(stored.segments, needed)) names.insert(name);
  }
  if (names.empty()) return {};
  const auto goes = [&](const auto& entry) { return names.contains(entry.second->file_name()); };
  std::erase_if(checkpoints_, goes);
  std::erase_if(records_, goes);
  for (const std::string& name : names) total_bytes_ -= files_.extract(name).mapped().bytes;
  reach_.reset();
  log_size_.reset();
  return {names.begin(), names.end()};
}

std::string ShardStore::new_file_name(std::string_view kind) {
  return fmt::format("shard-{}-{}.{}", shard_, volume_.next_file++, kind);
}

void ShardStore::append(std::span<const SegmentHeader> headers, std::span<const Buffer> pieces,
                        uint64_t file_limit) {
  const std::lock_guard writing(writing_);
  if (destroyed_) return;
  std::shared_ptr<File> log = std::move(log_);  // if anything fails, it is never used again
  if (!log) {
    const std::string name = new_file_name("log");
    log = volume_.disk.create(name);
    volume_.disk.sync_names();
    const std::lock_guard lock(mutex_);
    log_name_ = name;
  }
  uint64_t offset = log->size();
  log->append(views_of(pieces));
  log->sync();
  for (const SegmentHeader& header : headers) {
    index(log, std::make_shared<StoredSegment>(log, log_name_, offset, header, volume_.study_id));
    offset += header.total_bytes();
    volume_.bytes_written += header.total_bytes();
  }
  if (offset < file_limit) {
    log_ = std::move(log);
  } else {
    const std::lock_guard lock(mutex_);
    log_name_.clear();
  }
}

ShardStore::Draft ShardStore::begin_checkpoint() {
  std::string name = new_file_name("checkpoint");
  return {volume_.disk.create(name), name};
}

void ShardStore::extend(const Draft& draft, std::span<const Buffer> pieces) {
  try {
    draft.file->append(views_of(pieces));
  } catch (const DiskError&) {
    volume_.disk.remove(draft.name);  // if the disk is full, the rank needs room to start again
    throw;
  }
  for (const Buffer& piece : pieces) volume_.bytes_written += piece.size();
}

bool ShardStore::adopt(const Draft& draft) {
  draft.file->sync();
  volume_.disk.sync_names();
  bool adopted = scan(draft.name, draft.file);
  const std::lock_guard writing(writing_);
  adopted = adopted && !destroyed_;
  if (!adopted) volume_.disk.remove(draft.name);
  return adopted;
}

void ShardStore::scrub() {
  std::map<std::string, StoredFile> files;
  {
    const std::lock_guard lock(mutex_);
    files = files_;
  }
  const std::vector<std::string> listed = volume_.disk.list();
  for (const auto& [name, stored] : files) {
    const bool vanished = std::ranges::find(listed, name) == listed.end();
    if (vanished) {
      const std::lock_guard writing(writing_);
      if (name == log_name_) log_.reset();
    }
    stored.file->drop_cache();
    for (const SegmentPtr& segment : stored.segments) {
      if (vanished) {
        segment->set_damaged();
      } else if (!segment->damaged() && !segment->verify()) {
        ++volume_.damage_found;
      }
    }
  }
}

void ShardStore::destroy() {
  const std::lock_guard writing(writing_);
  destroyed_ = true;
  log_.reset();
  std::map<std::string, StoredFile> files;
  {
    const std::lock_guard lock(mutex_);
    files.swap(files_);
    total_bytes_ = 0;
    checkpoints_.clear();
    records_.clear();
    reach_.reset();
    log_size_.reset();
  }
  for (const auto& [name, stored] : files) volume_.disk.remove(name);
  volume_.disk.sync_names();
}

}  // namespace quorra::rank
