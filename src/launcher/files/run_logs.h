// Where each attempt's output is. A large study would spend a quota of inodes on its runs' folders,
// so there the small log of a counted run that leaves nothing else is gathered into a file of its
// launcher's. See journal/what-a-run-leaves.md. Calls throw FileError.
#pragma once

#include "launcher/files/result_lists.h"
#include "launcher/scheduler.h"

namespace quorra::launcher {

constexpr std::string_view kLogName = "solver.log";

// A study with more runs is large.
constexpr uint32_t kMostRunsWithFolders = 10'000;

// Any thread may use it.
class GatheredLogs {
 public:
  explicit GatheredLogs(const std::filesystem::path& study_dir);

  // True if the log is small and is now on the disk, so that `log` may be removed.
  bool add(JobId id, const std::filesystem::path& log);

 private:
  std::filesystem::path folder_;
  Logs logs_;
};

// Wherever it is. An attempt of 0 stands for the last that has a log. False if there is none.
bool print_log(const std::filesystem::path& study_dir, JobId id, std::ostream& out);

}  // namespace quorra::launcher
