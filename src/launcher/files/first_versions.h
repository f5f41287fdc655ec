// What each file held when an attempt was first given it, for those that are not known to be part
// of the model. All of a study's launchers share the record. Calls throw FileError.
#pragma once

#include <memory>
#include <set>

#include "launcher/files/result_lists.h"

namespace quorra::launcher {

class FirstVersions {
 public:
  explicit FirstVersions(const std::filesystem::path& study_dir);

  // Records the digests of new names. Returns the names that have had another.
  std::set<std::string> changed_among(const std::map<std::string, uint64_t>& digests);
  // All that had been recorded at the last comparison.
  std::set<std::string> names();
  // No run has counted, or the user has said that no change so far can alter a result.
  void forget() const;

 private:
  std::filesystem::path folder_;
  study::Trust trust_;
  std::vector<std::filesystem::path> read_;
  std::unique_ptr<Logs> logs_;
  std::map<std::string, std::set<uint64_t>> digests_;
};

}  // namespace quorra::launcher
