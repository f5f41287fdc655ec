#include "rank/store/stop_index.h"

#include <algorithm>

namespace quorra::rank {

StopIndex StopIndex::take(Disk& disk, uint64_t study_id) try {
  const std::shared_ptr<File> file = disk.open(kName);
  disk.remove(kName);
  Bytes contents(file->size());
  file->read(0, contents);
  Decoder decoder(contents);
  const auto expected = decoder.next<uint64_t>();
  if (checksum(decoder.rest(), study_id) != expected) return {};
  StopIndex index;
  index.study_id_ = study_id;
  index.entries_ = decoder.next<std::vector<Entry>>();
  return index;
} catch (const CorruptData&) {
  return {};
} catch (const DiskError&) {
  return {};  // whatever is wrong with the disk, the files that matter will meet it
}

std::optional<Scan> StopIndex::find(
    const std::string& name, const std::shared_ptr<File>& file,
    const std::function<Interest(const SegmentHeader&, uint64_t)>& interest) const try {
  const auto entry = std::ranges::lower_bound(entries_, name, {}, &Entry::name);
  if (entry == entries_.end() || entry->name != name || entry->version != file->version())
    return std::nullopt;
  Scan scan{.file_bytes = file->size()};
  for (const auto& [offset, header] : entry->places) {
    if (interest(header, offset) != Interest::kCheck ||
        std::max({offset, header.payload_bytes, offset + header.total_bytes()}) > scan.file_bytes)
      return std::nullopt;
    scan.sound.push_back(std::make_shared<StoredSegment>(file, name, offset, header, study_id_));
  }
  if (scan.sound.empty()) return std::nullopt;  // or the file would be removed unread
  return scan;
} catch (const DiskFault&) {
  return std::nullopt;
}

void StopIndex::write(Disk& disk, uint64_t study_id,
                      const std::map<std::string, std::vector<SegmentPtr>>& files) {
  std::vector<Entry> entries;
  for (const auto& [name, segments] : files) {
    try {
      const std::shared_ptr<File> file = disk.open(name);
      Entry entry{name, file->version()};
      uint64_t end = 0;
      for (const SegmentPtr& segment : segments) {
        entry.places.push_back({segment->offset(), segment->header()});
        end = std::max(end, segment->offset() + segment->bytes());
      }
      const bool is_untouched = entry.version == segments.at(0)->file().version();
      if (entry.version != 0 && is_untouched && end <= file->size())
        entries.push_back(std::move(entry));
    } catch (const CorruptData&) {
      // It has vanished.
    }
  }
  const Bytes body = encode(entries), sum = encode(checksum(body, study_id));
  write_new_file(disk, kName, {{sum, body}});
  disk.sync_names();
}

}  // namespace quorra::rank
