#pragma once

#include <map>
#include <optional>

#include "rank/store/segment_scan.h"

namespace quorra::rank {

// What a rank that stopped in good order knew of its files (journal/resuming.md). The next process
// need not read those that nobody has touched since, before it serves. Every read is still
// checked, and they are all scrubbed soon afterwards, for what has decayed.
class StopIndex {
 public:
  static constexpr char kName[] = "index";

  // Reads the index, and removes it, so that a crash is followed by a check of everything. It is
  // empty if there is none that is sound.
  static StopIndex take(Disk& disk, uint64_t study_id);
  // The segments that it lists for the file, unless that has changed, or one could not be in it.
  std::optional<Scan> find(
      const std::string& name, const std::shared_ptr<File>& file,
      const std::function<Interest(const SegmentHeader&, uint64_t offset)>& interest) const;

  // Each file is given with all the segments in it that count, which are synced and not known to be
  // damaged. Nothing may be written afterwards. Throws DiskError.
  static void write(Disk& disk, uint64_t study_id,
                    const std::map<std::string, std::vector<SegmentPtr>>& files);

 private:
  struct Place {
    uint64_t offset = 0;
    SegmentHeader header;
    QUORRA_FIELDS(offset, header)
  };
  struct Entry {
    std::string name;
    uint64_t version = 0;  // File::version()
    std::vector<Place> places;
    QUORRA_FIELDS(name, version, places)
  };

  uint64_t study_id_ = 0;
  std::vector<Entry> entries_;  // by name
};

}  // namespace quorra::rank
