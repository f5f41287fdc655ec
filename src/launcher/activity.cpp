#include "launcher/activity.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>

#include "launcher/files/run_logs.h"
#include "platform/os/files.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// Such a link has the permissions with which its file was opened. Of an adopted job's log, only the
// name is known.
void add_outputs(const fs::path& process, const fs::path& log, std::vector<uint64_t>& inodes) {
  std::error_code gone, unknown;
  for (fs::directory_iterator link(process / "fd", gone), end; link != end; link.increment(gone)) {
    const fs::perms mode = fs::symlink_status(*link, unknown).permissions();
    struct stat file {};
    if ((mode & fs::perms::owner_write) != fs::perms::none &&
        ::stat(link->path().c_str(), &file) == 0 && S_ISREG(file.st_mode) &&
        !(log.empty() ? fs::read_symlink(*link, unknown).filename() == kLogName
                      : fs::equivalent(*link, log, unknown)))
      inodes.push_back(file.st_ino);
  }
}

}  // namespace

Activity activity_of_processes(const std::vector<pid_t>& pids, const fs::path& log) {
  constexpr int kState = 3, kFirstTime = 14, kLastTime = 17;  // as proc(5) numbers them
  Activity activity;
  for (const pid_t pid : pids) {
    const fs::path process = fmt::format("/proc/{}", pid);
    const std::string stat = try_read_file(process / "stat").value_or("");
    std::istringstream facts(stat.substr(stat.rfind(')') + 1));
    std::string word;
    for (int place = kState; place <= kLastTime && facts >> word; ++place) {
      if (place == kState) activity.awaits_disk |= word == "D";
      if (place >= kFirstTime) activity.core_s += std::stod(word) / ::sysconf(_SC_CLK_TCK);
    }
    std::istringstream counts(try_read_file(process / "io").value_or(""));
    for (uint64_t count = 0; counts >> word >> count;)
      activity.bytes_written += word == "wchar:" ? count : 0;
    add_outputs(process, log, activity.open_outputs);
  }
  return activity;
}

}  // namespace quorra::launcher
