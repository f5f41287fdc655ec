#include "rank/store/file_index.h"

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr char kNextIndex[] = "index.new";

// Earlier releases wrote other entries, with the study's id as the seed. So neither reads the
// other's index.
uint64_t index_checksum(ByteView body, uint64_t study_id) { return checksum(body, study_id + 1); }

}  // namespace

FileIndex FileIndex::take(Volume& volume) try {
  volume.discard(kNextIndex);
  const std::shared_ptr<File> file = volume.disk.open(kName);
  volume.disk.remove(kName);
  Bytes contents(file->size());
  file->read(0, contents);
  Decoder decoder(contents);
  const auto expected = decoder.next<uint64_t>();
  if (index_checksum(decoder.rest(), volume.study_id) != expected) return {};
  FileIndex index;
  index.study_id_ = volume.study_id;
  index.entries_ = decoder.next<std::vector<Entry>>();
  return index;
} catch (const CorruptData&) {
  return {};
} catch (const DiskError&) {
  return {};  // whatever is wrong with the disk, the files that matter will meet it
}

std::optional<Scan> FileIndex::find(const std::string& name, const std::shared_ptr<File>& file,
                                    const InterestIn& interest) const try {
  const auto entry = std::ranges::lower_bound(entries_, name, {}, &Entry::name);
  if (entry == entries_.end() || entry->name != name) return std::nullopt;
  // Without a segment, the file would be removed unread.
  if (entry->places.empty() || entry->bytes > file->size()) return std::nullopt;
  Scan scan{.file_bytes = entry->bytes};
  for (const auto& [offset, header] : entry->places) {
    if (interest(header, offset) != Interest::kCheck ||
        std::max({offset, header.payload_bytes, offset + header.total_bytes()}) > entry->bytes)
      return std::nullopt;
    scan.sound.push_back(std::make_shared<StoredSegment>(file, name, offset, header, study_id_));
  }
  if (entry->version == file->version()) return scan;
  if (entry->bytes == file->size()) return std::nullopt;
  // It has grown, so only its contents can tell whether it is still the same file.
  const Place last = std::ranges::max(entry->places, {}, &Place::offset);
  std::byte found[SegmentHeader::kBytes];
  file->read(last.offset, found);
  if (encode(parse_header(study_id_, found)) != encode(last.header)) return std::nullopt;
  return scan;
} catch (const CorruptData&) {
  return std::nullopt;
} catch (const DiskFault&) {
  return std::nullopt;
}

void FileIndex::Listing::write() const {
  if (files.empty()) return volume.discard(kName);
  std::vector<Entry> entries;
  for (const auto& [name, prefix] : files) {
    Entry entry{name, prefix.segments.at(0)->file().version(), prefix.bytes};
    for (const SegmentPtr& segment : prefix.segments)
      entry.places.push_back({segment->offset(), segment->header()});
    if (entry.version != 0) entries.push_back(std::move(entry));
  }
  const Bytes body = encode(entries), sum = encode(index_checksum(body, volume.study_id));
  write_new_file(volume.disk, kNextIndex, {{sum, body}});
  volume.disk.rename(kNextIndex, kName);  // if a power cut undoes this, the last index still holds
}

}  // namespace quorra::rank
