#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

namespace quorra::launcher {

// What some processes are doing. The sums include the children that they have waited for.
struct Activity {
  double core_s = 0;
  uint64_t bytes_written = 0;
  bool awaits_disk = false;
  std::vector<uint64_t> open_outputs;  // the inodes of files, other than their log
};

Activity activity_of_processes(const std::vector<pid_t>& pids, const std::filesystem::path& log);

}  // namespace quorra::launcher
