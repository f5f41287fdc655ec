#pragma once

#include <map>
#include <optional>

#include "rank/store/segment_scan.h"
#include "rank/store/volume.h"

namespace quorra::rank {

// What an earlier process knew to be synced in its files (journal/quick-start.md). A start reads
// only what has been written since, which includes all that a crash may have torn. Every later read
// is still checked, and the rest is scrubbed soon afterwards, for what has decayed.
class FileIndex {
 public:
  static constexpr char kName[] = "index";

  // A rank's files at one moment. It stays true however they are appended to afterwards.
  struct Listing {
    struct Prefix {
      uint64_t bytes = 0;  // 0 if part of the file is damaged: `segments` are then only hints
      // All that count in those first bytes. They are synced, and not known to be damaged.
      std::vector<SegmentPtr> segments;
    };
    Volume& volume;
    std::map<std::string, Prefix> files;

    // Replaces the index on the disk, or removes it if there are no files. Blocks, and throws
    // DiskError.
    void write() const;
  };

  // Reads the index and removes it, since the names in it may be given to other files from now on.
  // It is empty if there is none that is sound.
  static FileIndex take(Volume& volume);
  // The segments that it lists for the file. They cover the Scan's `file_bytes`, and whatever lies
  // beyond must be read. Nothing if somebody else has changed the file, as far as that can be told.
  std::optional<Scan> find(const std::string& name, const std::shared_ptr<File>& file,
                           const InterestIn& interest) const;
  // Adds to the scan of a whole file the listed segments that are sound, but that it could not find
  // among parts which cannot be read.
  void add_missed(const std::string& name, const std::shared_ptr<File>& file,
                  const InterestIn& interest, Scan& scan) const;

 private:
  struct Place {
    uint64_t offset = 0;
    SegmentHeader header;
    QUORRA_FIELDS(offset, header)
  };
  struct Entry {
    std::string name;
    uint64_t version = 0;  // File::version()
    uint64_t bytes = 0;
    std::vector<Place> places;
    QUORRA_FIELDS(name, version, bytes, places)
  };

  const Entry* entry_of(const std::string& name) const;
  // Throws CorruptData.
  bool has_header(const File& file, const Place& place) const;

  uint64_t study_id_ = 0;
  std::vector<Entry> entries_;  // by name
};

}  // namespace quorra::rank
