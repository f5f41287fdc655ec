// The absolute paths in a command. Only {home}/ asks for sharing, so the inputs that one leads to
// are copied, or else watched. What it did not lead to when the study began is the runs' output.
#pragma once

#include <map>
#include <mutex>

#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Calls throw FileError or filesystem_error.
class PastedPaths {
 public:
  // If it `records`, what it finds holds for the rest of the study.
  PastedPaths(std::filesystem::path home, std::filesystem::path study_dir, bool records);

  bool is_copied(const std::filesystem::path& path);
  // Its inputs as they are now, if it is not.
  std::vector<study::SharedInput> to_watch(const std::filesystem::path& path);

 private:
  const std::string& record_of(const std::filesystem::path& path);
  std::string examine(const std::filesystem::path& path) const;

  std::filesystem::path home_, study_dir_;
  bool records_;
  std::mutex mutex_;
  std::map<std::string, std::string> known_;
};

}  // namespace quorra::launcher
