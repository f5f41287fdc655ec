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
  struct Place {
    bool is_copied = false;
    bool is_code = false;                       // a script or a program, which has no `inputs`
    std::vector<std::filesystem::path> inputs;  // its files that have contents, but for logs
  };

  PastedPaths(std::filesystem::path home, std::filesystem::path study_dir)
      : home_(std::move(home)), study_dir_(std::move(study_dir)) {}

  // What the model's record says of each path. Of any other, only the files that were written by
  // `began_ns` are inputs. Returns whether that changes an answer of is_copied().
  bool hold_to(std::map<std::string, bool> are_copied, int64_t began_ns);
  bool is_copied(const std::filesystem::path& path);
  // Of the paths that is_copied() has been asked about.
  std::map<std::string, bool> answers();
  // Whether one of those that are not copied leads to this real path.
  bool shares(const std::filesystem::path& file);
  // Whether it is a file of the user's, or may become one, and no log.
  bool may_be_an_input(const std::filesystem::path& path) const;
  // As it is now.
  Place examine(const std::filesystem::path& path) const;

 private:
  std::filesystem::path home_, study_dir_;
  std::mutex mutex_;
  std::map<std::string, bool> recorded_, answers_;
  int64_t began_ns_ = INT64_MAX;
};

}  // namespace quorra::launcher
