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

const FileIndex::Entry* FileIndex::entry_of(const std::string& name) const {
  const auto entry = std::ranges::lower_bound(entries_, name, {}, &Entry::name);
  return entry == entries_.end() || entry->name != name ? nullptr : &*entry;
}

bool FileIndex::has_header(const File& file, const Place& place) const {
  std::byte found[SegmentHeader::kBytes];
  file.read(place.offset, found);
  return encode(parse_header(study_id_, found)) == encode(place.header);
}

std::optional<Scan> FileIndex::find(const std::string& name, const std::shared_ptr<File>& file,
                                    const InterestIn& interest) const try {
  const Entry* entry = entry_of(name);
  // Without a segment, the file would be removed unread.
  if (!entry || entry->places.empty() || entry->bytes > file->size()) return std::nullopt;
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
  if (!has_header(*file, std::ranges::max(entry->places, {}, &Place::offset))) return std::nullopt;
  return scan;
} catch (const CorruptData&) {
  return std::nullopt;
} catch (const DiskFault&) {
  return std::nullopt;
}

void FileIndex::add_missed(const std::string& name, const std::shared_ptr<File>& file,
                           const InterestIn& interest, Scan& scan) const {
  const Entry* entry = entry_of(name);
  if (!entry || !scan.has_gaps) return;
  std::set<uint64_t> found;
  for (const SegmentPtr& segment : scan.sound) found.insert(segment->offset());
  for (const Place& place : entry->places) {
    try {
      const auto& [offset, header] = place;
      if (!found.insert(offset).second || offset >= scan.file_bytes || !has_header(*file, place) ||
          header.total_bytes() > scan.file_bytes - offset ||
          interest(header, offset) != Interest::kCheck) {
        continue;
      }
      const auto segment = std::make_shared<StoredSegment>(file, name, offset, header, study_id_);
      if (segment->verify()) scan.sound.push_back(segment);
    } catch (const CorruptData&) {
      continue;  // it is in the gap
    }
  }
}

void FileIndex::Listing::write() const {
  if (files.empty()) {
    for (const char* name : {kName, kNextIndex}) volume.discard(name);  // a write may have failed
    return;
  }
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
