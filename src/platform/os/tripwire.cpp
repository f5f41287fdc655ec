#include "platform/os/tripwire.h"

#include <sys/stat.h>

namespace quorra::inline platform {
namespace {

constexpr Duration kChangesLast = 2500ms, kLongestCalm = 4500ms;

}  // namespace

bool Tripwire::is_tripped() {
  const Time now = Time::clock::now();
  std::vector<int64_t> marks;
  for (const std::filesystem::path& folder : folders_) {
    struct stat status {};
    if (::stat(folder.c_str(), &status) != 0) changed_at_ = now;
    marks.insert(marks.end(),
                 {int64_t(status.st_ino), status.st_ctim.tv_sec, status.st_ctim.tv_nsec});
  }
  if (std::exchange(seen_, marks) != marks) changed_at_ = now;
  if (now - changed_at_ > kChangesLast && now - tripped_at_ < kLongestCalm) return false;
  tripped_at_ = now;
  return true;
}

}  // namespace quorra::inline platform
