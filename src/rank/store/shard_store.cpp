#include "rank/store/shard_store.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <set>

namespace quorra::rank {
namespace {

// Pins may hold this many older checkpoints, each with its log.
constexpr size_t kMostPinnedCheckpoints = 2;
// The plan has no memory for all that a shard has in a shared file.
constexpr uint64_t kMovedAtOnce = 4 << 20;

std::vector<ByteView> views_of(std::span<const Buffer> pieces) {
  std::vector<ByteView> views;
  for (const Buffer& piece : pieces) views.push_back(piece.view());
  return views;
}

Epoch epoch_of(const SegmentPtr& checkpoint) { return checkpoint ? checkpoint->label().epoch : 0; }

ShardStore& store_of(ShardStore::Stores& stores, Volume& volume, ShardId shard) {
  auto& store = stores[shard];
  if (!store) store = std::make_shared<ShardStore>(volume, shard);
  return *store;
}

// Of the file that has this name now, which need not be the one that is open. The greatest possible
// if that cannot be told.
uint64_t present_size(Disk& disk, const std::string& name) try {
  return disk.open(name)->size();
} catch (const CorruptData&) {
  return UINT64_MAX;
} catch (const DiskFault&) {
  return UINT64_MAX;
}

}  // namespace

void Volume::discard(const std::string& name) const try {
  disk.remove(name);
} catch (const DiskFault& fault) {
  spdlog::warn(fault.what());
} catch (const DiskFull& refusal) {  // on a file system that copies what it changes
  spdlog::warn(refusal.what());
}

void Volume::remove_shared(std::span<const std::string> names) {
  for (const std::string& name : names) {
    discard(name);
    shared.forget(name);
  }
}

std::shared_ptr<File> Volume::open_as_stored(const std::string& name) const try {
  const std::shared_ptr<File> file = disk.open(name);
  file->sync();
  file->drop_cache();
  return file;
} catch (const DiskFault& fault) {
  throw Unreadable(fault.what());
} catch (const DiskFull& refusal) {
  throw Unreadable(refusal.what());
}

bool Volume::fits(const SegmentHeader& header, ShardId shard) const {
  const bool keeps = shard < keeping_shards;
  if (header.label.shard != shard) return false;
  switch (header.label.kind) {
    case SegmentKind::kRecord:
      return header.sections >= bundles &&
             header.sections - bundles <= (keeps ? header.label.runs : 0);
    case SegmentKind::kCheckpoint:
      return header.sections == bundles;
    case SegmentKind::kArchive:
      return keeps && header.sections <= header.label.runs;
    case SegmentKind::kHandoff:
      break;
  }
  return false;
}

ShardStore::Stores ShardStore::recover(Volume& volume, ShardId shards) {
  Stores stores;
  const StopIndex known = StopIndex::take(volume.disk, volume.study_id);
  for (const std::string& name : volume.disk.list()) {
    ShardId shard = 0;
    uint64_t serial = 0;
    if (SharedFiles::is_shared(name) &&
        std::sscanf(&name[SharedFiles::kPrefix.size()], "%18" SCNu64, &serial) == 1) {
      recover_shared_file(volume, name, shards, known, stores);
    } else if (std::sscanf(name.c_str(), "shard-%9" SCNu32 "-%18" SCNu64, &shard, &serial) == 2) {
      store_of(stores, volume, shard).recover_file(name, known);
    } else {
      continue;
    }
    volume.next_file = std::max(volume.next_file.load(), serial + 1);
  }
  volume.remove_shared(volume.shared.take_unheld());
  volume.disk.sync_names();
  return stores;
}

void ShardStore::write_stop_index(Volume& volume, const Stores& stores) {
  std::map<std::string, std::vector<SegmentPtr>> files;
  std::set<std::string> doubtful;
  for (const auto& [shard, store] : stores) {
    const std::lock_guard lock(store->mutex_);
    for (const auto& [name, stored] : store->files_) {
      std::ranges::copy(stored.segments, std::back_inserter(files[name]));
      if (stored.partly_unscanned || std::ranges::any_of(stored.segments, &StoredSegment::damaged))
        doubtful.insert(name);
    }
  }
  std::erase_if(files, [&](const auto& file) {
    return file.second.empty() || doubtful.contains(file.first);
  });
  if (!files.empty()) StopIndex::write(volume.disk, volume.study_id, files);
}

void ShardStore::recover_shared_file(Volume& volume, const std::string& name, ShardId shards,
                                     const StopIndex& known, Stores& stores) {
  std::shared_ptr<File> file;
  Scan found{.has_gaps = true};
  bool is_listed = false;
  try {
    file = volume.open_as_stored(name);
    const auto interest = [&](const SegmentHeader& header, uint64_t) {
      const SegmentLabel& label = header.label;
      const bool belongs = label.kind == SegmentKind::kRecord && label.shard < shards &&
                           volume.fits(header, label.shard);
      return belongs ? Interest::kCheck : Interest::kMisplaced;
    };
    std::optional<Scan> listed = known.find(name, file, interest);
    is_listed = listed.has_value();
    found = listed ? std::move(*listed) : scan_segments(file, name, volume.study_id, interest);
  } catch (const Unreadable& error) {
    spdlog::warn(error.what());
  }
  volume.shared.add(name);
  for (const SegmentPtr& record : found.sound) {
    ShardStore& store = store_of(stores, volume, record->label().shard);
    store.index(file, record);
    if (is_listed) store.taken_on_trust_ = true;
  }
  for (ShardId shard = 0; shard < shards; ++shard) {
    if (found.has_gaps || found.unread.contains(shard))
      store_of(stores, volume, shard).note_unscanned(name, file);
  }
  volume.shared.finish(name, found.file_bytes);
  if (!found.read_all()) spdlog::warn("part of {} cannot be read", name);
  volume.damage_found += found.damaged + !found.read_all();
}

void ShardStore::note_unscanned(const std::string& name, const std::shared_ptr<File>& file) {
  const std::lock_guard lock(mutex_);
  if (StoredFile* stored = hold(name, file, 0)) stored->partly_unscanned = true;
}

void ShardStore::recover_file(const std::string& name, const StopIndex& known) {
  std::shared_ptr<File> file;
  Scan found{.has_gaps = true};
  try {
    file = volume_.open_as_stored(name);
    const auto interest = [this](const SegmentHeader& header, uint64_t) {
      return volume_.fits(header, shard_) ? Interest::kCheck : Interest::kMisplaced;
    };
    if (std::optional<Scan> listed = known.find(name, file, interest)) {
      taken_on_trust_ = true;
      found = std::move(*listed);
      for (const SegmentPtr& segment : found.sound) index(file, segment);
    } else {
      found = scan(name, file);
    }
  } catch (const Unreadable& error) {
    spdlog::warn(error.what());
  }
  if (!found.read_all()) {
    spdlog::warn("part of {} cannot be read", name);
    ++volume_.damage_found;
    note_unscanned(name, file);
  } else if (found.sound.empty()) {
    volume_.discard(name);
  } else if (const StoredFile& stored = files_.at(name);
             stored.segments[0]->label().kind == SegmentKind::kArchive &&
             stored.bytes == found.file_bytes && !volume_.disk.may_get_late_writes()) {
    // It is sound throughout. Archives are never removed, so each restart would add a file.
    archive_.file = file;
    archive_.name = name;
    archive_.bytes = found.file_bytes;
  }
}

bool ShardStore::StoredFile::unreadable() const {
  return partly_unscanned || std::ranges::any_of(segments, &StoredSegment::unreadable);
}

Scan ShardStore::scan(const std::string& name, const std::shared_ptr<File>& file,
                      std::span<const SegmentPtr> known) {
  std::set<uint64_t> known_offsets;
  for (const SegmentPtr& segment : known) known_offsets.insert(segment->offset());
  const auto interest = [&](const SegmentHeader& header, uint64_t offset) {
    const bool is_anothers = SharedFiles::is_shared(name) && header.label.shard != shard_;
    if (is_anothers || known_offsets.contains(offset)) return Interest::kSkip;
    return volume_.fits(header, shard_) ? Interest::kCheck : Interest::kMisplaced;
  };
  Scan found = scan_segments(file, name, volume_.study_id, interest, &volume_.disk);
  volume_.damage_found += found.damaged;
  for (const SegmentPtr& segment : found.sound) index(file, segment);
  return found;
}

ShardStore::StoredFile* ShardStore::hold(const std::string& name, const std::shared_ptr<File>& file,
                                         uint64_t bytes) {
  const bool is_shared = SharedFiles::is_shared(name);
  if (destroyed_ && is_shared) volume_.shared.condemn(name);
  if (destroyed_ || (is_shared && !volume_.shared.hold(name, bytes, !files_.contains(name))))
    return nullptr;
  const auto [entry, is_new] = files_.try_emplace(name);
  if (is_new) own_files_ += !is_shared, all_needed_.reset();
  StoredFile& stored = entry->second;
  stored.file = file;
  stored.bytes += bytes;
  total_bytes_ += bytes;
  return &stored;
}

void ShardStore::index(const std::shared_ptr<File>& file, SegmentPtr segment) {
  const std::lock_guard lock(mutex_);
  StoredFile* stored = hold(segment->file_name(), file, segment->bytes());
  if (!stored) return;
  stored->segments.push_back(segment);
  const SegmentLabel& label = segment->label();
  if (label.kind == SegmentKind::kCheckpoint) {
    checkpoints_.emplace(label.epoch, segment);
  } else if (label.kind == SegmentKind::kArchive) {
    archives_.emplace(label.epoch, segment);
  } else {
    records_.emplace_hint(records_.end(), std::pair(label.epoch, label.proposal), segment);
    if (log_size_ && label.epoch > log_size_->after) log_size_->bytes += segment->bytes();
  }
}

void ShardStore::follow_archives(const protocol::LedgerState& ledger) const {
  const uint64_t reports = StoredSegment::damage_reports();
  if (std::exchange(chain_damage_reports_, reports) != reports) chain_.clear();
  const auto counts = [&](const SegmentPtr& archive) {
    return !archive->damaged() &&
           ledger.appended(archive->label().epoch, archive->label().proposal);
  };
  const auto end = [this] { return chain_.empty() ? SegmentLabel{} : chain_.back()->label(); };
  while (!chain_.empty() && !counts(chain_.back())) chain_.pop_back();
  for (auto it = archives_.upper_bound(end().epoch); it != archives_.end(); ++it) {
    const auto& [epoch, next] = *it;
    if (epoch > end().epoch && next->label().runs - next->sections() <= end().runs &&
        counts(next)) {
      chain_.push_back(next);
    }
  }
}

Epoch ShardStore::archived(const protocol::LedgerState& ledger) const {
  if (shard_ >= volume_.keeping_shards) return UINT32_MAX;
  const std::lock_guard lock(mutex_);
  follow_archives(ledger);
  return chain_.empty() ? 0 : chain_.back()->label().epoch;
}

std::vector<SegmentPtr> ShardStore::archives(const protocol::LedgerState& ledger,
                                             uint32_t first_run) const {
  const std::lock_guard lock(mutex_);
  follow_archives(ledger);
  const auto runs_of = [](const SegmentPtr& archive) { return archive->label().runs; };
  return {std::ranges::upper_bound(chain_, first_run, {}, runs_of), chain_.end()};
}

SegmentPtr ShardStore::checkpoint(const protocol::LedgerState& ledger, Epoch epoch) const {
  epoch = std::min(epoch, archived(ledger));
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

size_t ShardStore::own_file_count() const {
  const std::lock_guard lock(mutex_);
  return own_files_;
}

uint64_t ShardStore::total_bytes() const {
  const std::lock_guard lock(mutex_);
  return total_bytes_;
}

std::vector<std::string> ShardStore::truncate(const protocol::LedgerState& ledger,
                                              std::span<const Epoch> pins, bool at_rest) {
  const uint64_t damage_reports = StoredSegment::damage_reports();  // first, as in stored()
  const bool whole_at_rest = at_rest && stored(ledger) == ledger.epoch();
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
  const auto needed_if_sound = [&](const SegmentPtr& segment) {
    const Epoch epoch = segment->label().epoch;
    if (segment->label().kind == SegmentKind::kArchive) return true;
    if (segment->label().kind == SegmentKind::kCheckpoint) {
      return epoch > newest || kept.contains(epoch);
    }
    return std::ranges::any_of(
        kept, [&](auto span) { return span.first < epoch && epoch <= span.second; });
  };
  const auto needed = [&](const SegmentPtr& segment) {
    return !segment->damaged() && needed_if_sound(segment);
  };

  // Its own log may never be written to again, so an idle one can go like any other file.
  const std::unique_lock is_log_idle(log_.writing, std::try_to_lock);
  const std::lock_guard lock(mutex_);
  if (all_needed_ && all_needed_->kept == kept && all_needed_->damage_reports == damage_reports)
    return {};
  all_needed_ = {kept, damage_reports};
  std::set<std::string> names;
  for (auto& [name, stored] : files_) {
    if (std::ranges::any_of(stored.segments, needed)) continue;
    all_needed_.reset();
    if ((name == log_.name && !is_log_idle) || name == archive_.name) continue;
    if (stored.unreadable()) {  // asked second, since a read may fail at any moment
      if (!stored.unreadable_since) stored.unreadable_since = ledger.epoch();
      const bool replaced =
          newest >= *stored.unreadable_since + Volume::kMostEpochsAhead ||
          (whole_at_rest && std::ranges::none_of(stored.segments, needed_if_sound));
      if (!replaced) continue;
    }
    names.insert(name);
  }
  if (names.empty()) return {};
  if (names.contains(log_.name)) log_.file.reset(), log_.name.clear();
  const auto goes = [&](const auto& entry) { return names.contains(entry.second->file_name()); };
  std::erase_if(checkpoints_, goes);
  std::erase_if(records_, goes);
  std::erase_if(archives_, goes);
  std::vector<std::string> own;
  for (const std::string& name : names) {
    const uint64_t bytes = files_.extract(name).mapped().bytes;
    total_bytes_ -= bytes;
    SharedFiles::is_shared(name) ? volume_.shared.release(name, bytes, true) : own.push_back(name);
  }
  own_files_ -= own.size();
  reach_.reset();
  log_size_.reset();
  return own;
}

std::string ShardStore::new_file_name(std::string_view kind) {
  return fmt::format("shard-{}-{}.{}", shard_, volume_.next_file++, kind);
}

void ShardStore::append(std::span<const SegmentHeader> headers, std::span<const Buffer> pieces,
                        uint64_t file_limit) {
  const std::lock_guard writing(log_.writing);
  append_to(log_, headers, pieces, file_limit);
}

void ShardStore::archive(std::span<const SegmentHeader> headers, std::span<const Buffer> pieces) {
  const std::lock_guard writing(archive_.writing);
  const auto is_held = [this](const SegmentHeader& header) {
    const std::lock_guard lock(mutex_);
    const auto [first, end] = archives_.equal_range(header.label.epoch);
    return std::any_of(first, end, [&](const auto& entry) {
      const StoredSegment& held = *entry.second;
      return !held.damaged() && held.label().proposal == header.label.proposal &&
             held.sections() >= header.sections;
    });
  };
  // A second copy would never be removed.
  if (!std::ranges::all_of(headers, is_held)) append_to(archive_, headers, pieces, UINT64_MAX);
}

void ShardStore::append_to(Tail& tail, std::span<const SegmentHeader> headers,
                           std::span<const Buffer> pieces, uint64_t file_limit) {
  if (destroyed_) return;
  std::shared_ptr<File> log = std::move(tail.file);  // if anything fails, it is never used again
  // What followed a cut would lie inside the segment that was cut.
  if (!log || log->size() != tail.bytes) {
    const std::string name = new_file_name(tail.suffix);
    log = volume_.disk.create(name);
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
    log->append(views_of(pieces));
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
      }
    } catch (const CorruptData&) {
      ++volume_.damage_found;
    }
    if (!record->unreadable()) done.insert(record);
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
  std::string name = new_file_name("checkpoint");
  return {volume_.disk.create(name), name};
}

void ShardStore::extend(const Draft& draft, std::span<const Buffer> pieces) {
  volume_.disk.give_way();
  try {
    draft.file->append(views_of(pieces));
  } catch (const DiskError&) {
    volume_.discard(draft.name);  // the room is better used for the ledger
    throw;
  }
  for (const Buffer& piece : pieces) volume_.bytes_written += piece.size();
}

bool ShardStore::adopt(const Draft& draft) {
  try {
    draft.file->sync();
    volume_.disk.sync_names();
  } catch (const DiskFull&) {
    volume_.discard(draft.name);
    throw;
  }
  bool adopted = !scan(draft.name, draft.file).sound.empty();
  const std::lock_guard writing(log_.writing);
  adopted = adopted && !destroyed_;
  if (!adopted) volume_.discard(draft.name);
  return adopted;
}

void ShardStore::scrub() {
  std::map<std::string, StoredFile> files;
  {
    const std::lock_guard lock(mutex_);
    files = files_;
  }
  std::optional<std::vector<std::string>> listed;
  try {
    listed = volume_.disk.list();
  } catch (const DiskFault&) {
    // The files themselves may be sound.
  }
  for (const auto& [name, stored] : files) {
    const bool vanished = listed && std::ranges::count(*listed, name) == 0;
    const auto close = [&, &closed = name] {
      volume_.shared.close(closed);
      for (Tail* tail : {&log_, &archive_}) {
        const std::lock_guard writing(tail->writing);
        if (closed == tail->name) tail->file.reset();
      }
    };
    const uint64_t size = vanished ? 0 : present_size(volume_.disk, name);
    const auto is_cut = [size](const SegmentPtr& segment) {
      return segment->offset() + segment->bytes() > size;
    };
    if (vanished || std::ranges::any_of(stored.segments, is_cut)) close();
    if (stored.file) stored.file->drop_cache();
    for (const SegmentPtr& segment : stored.segments) {
      if (is_cut(segment)) {
        volume_.damage_found += !vanished && !segment->damaged();
        segment->set_damaged();
      } else if (segment->unreadable()) {
        segment->try_again();
      } else if (!segment->damaged() && !segment->verify(&volume_.disk)) {
        if (segment->unreadable()) spdlog::warn("part of {} cannot be read", name);
        ++volume_.damage_found;
      }
    }
    // What repairs it must go elsewhere, or might be fetched and lost again without end.
    if (stored.unreadable()) close();
    if (stored.partly_unscanned && !vanished) scan_again(name, stored);
  }
  taken_on_trust_ = false;
}

void ShardStore::scan_again(const std::string& name, StoredFile stored) try {
  if (!stored.file) stored.file = volume_.open_as_stored(name);
  if (!scan(name, stored.file, stored.segments).read_all()) return;
  const std::lock_guard lock(mutex_);
  if (files_.contains(name)) files_.at(name).partly_unscanned = false;
} catch (const CorruptData&) {
  // It still cannot be opened, or has been removed meanwhile.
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
    total_bytes_ = own_files_ = 0;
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
