#include "rank/store/volume.h"

#include <spdlog/spdlog.h>

namespace quorra::rank {

Volume::NewFile Volume::create(std::string_view prefix, std::string_view suffix) {
  while (true) {
    std::string name = fmt::format("{}{}{}", prefix, next_file++, suffix);
    if (!inherited.claim(name)) continue;
    try {
      if (std::shared_ptr<File> file = disk.create_new(name)) return {file, name};
    } catch (const DiskError&) {
      inherited.forget(name);
      throw;
    }
    inherited.forget(name);  // the start's listing lacked it, and the next look will find it
  }
}

void Volume::discard(const std::string& name) try {
  disk.remove(name);
  inherited.forget(name);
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

void Volume::make_stored(File& file) try {
  file.sync();
  file.drop_cache();
} catch (const DiskFault& fault) {
  throw Unreadable(fault.what());
} catch (const DiskFull& refusal) {
  throw Unreadable(refusal.what());
}

std::shared_ptr<File> Volume::open_as_stored(const std::string& name) const try {
  std::shared_ptr<File> file = disk.open(name);
  make_stored(*file);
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
      return header.sections == checkpoint_sections;
    case SegmentKind::kArchive:
      return keeps && header.sections <= header.label.runs;
    case SegmentKind::kHandoff:
      break;
  }
  return false;
}

}  // namespace quorra::rank
