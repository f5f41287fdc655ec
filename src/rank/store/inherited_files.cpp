#include "rank/store/inherited_files.h"

#include <cinttypes>
#include <cstdio>

namespace quorra::rank {

std::optional<FileName> FileName::parse(const std::string& name) {
  ShardId shard = 0;
  uint64_t serial = 0;
  if (std::sscanf(name.c_str(), "handoff-%18" SCNu64, &serial) == 1)
    return FileName{Kind::kHandoff, shard, serial};
  if (std::sscanf(name.c_str(), "shard-all-%18" SCNu64, &serial) == 1)
    return FileName{Kind::kShared, shard, serial};
  if (std::sscanf(name.c_str(), "shard-%9" SCNu32 "-%18" SCNu64, &shard, &serial) == 2)
    return FileName{name.ends_with(kDraftSuffix) ? Kind::kDraft : Kind::kOfOneShard, shard, serial};
  return std::nullopt;
}

void InheritedFiles::note(const std::string& name, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  files_[name] = bytes;
}

bool InheritedFiles::claim(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return files_.try_emplace(name).second;
}

void InheritedFiles::forget(const std::string& name) {
  const std::lock_guard lock(mutex_);
  files_.erase(name);
}

std::optional<uint64_t> InheritedFiles::seen_bytes(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(name);
  return found == files_.end() ? std::nullopt : found->second;
}

// A name is claimed before its file is made, and forgotten after that is removed. So a file that
// can be opened between two moments at which it is unknown is not this process's.
std::vector<InheritedFiles::Sighting> InheritedFiles::look(Disk& disk) {
  std::vector<Sighting> news;
  for (const std::string& name : disk.list()) {
    std::unique_lock lock(mutex_);
    const bool was_known = files_.contains(name);
    if (was_known ? !files_.at(name) : !FileName::parse(name)) continue;
    lock.unlock();
    uint64_t bytes = 0;
    try {
      bytes = disk.open(name)->size();
    } catch (const CorruptData&) {
      continue;
    } catch (const DiskError&) {
      continue;  // the next look may tell
    }
    lock.lock();
    if (files_.contains(name) != was_known || (was_known && bytes <= files_.at(name))) continue;
    files_[name] = released_ ? std::nullopt : std::optional(bytes);
    news.push_back({name, bytes});
  }
  return news;
}

void InheritedFiles::release() {
  const std::lock_guard lock(mutex_);
  released_ = true;
  for (auto& [name, bytes] : files_) bytes.reset();
}

bool InheritedFiles::is_released() const {
  const std::lock_guard lock(mutex_);
  return released_;
}

}  // namespace quorra::rank
