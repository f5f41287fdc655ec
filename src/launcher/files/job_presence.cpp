#include "launcher/files/job_presence.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <random>

#include "platform/base/bytes.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process_id.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// The same for all processes that can see each other, even after a reboot.
std::string start_of_own_marks() {
  std::error_code unknown;
  const std::string pids = fs::read_symlink("/proc/self/ns/pid", unknown);
  return fmt::format("{:016x}-", checksum(bytes_of(host_name() + pids)));
}

std::vector<fs::path> presences_beside(const fs::path& work_dir) {
  std::vector<fs::path> folders = list_folder(presence_of(work_dir).parent_path());
  std::erase_if(folders, [](const fs::path& one) { return !fs::is_directory(reach(one)); });
  return folders;
}

}  // namespace

fs::path presence_of(const fs::path& work_dir) {
  return work_dir.parent_path() / kJobNotes / work_dir.filename();
}

bool have_all_jobs_ended(const fs::path& work_dir, bool sees_this_machine) {
  const auto may_be_alive = [&](const fs::path& folder) {
    for (const fs::path& mark : list_folder(folder)) {
      if (sees_this_machine && mark.filename().native().starts_with(start_of_own_marks()))
        remove_file(mark);
    }
    return ::rmdir(reach(folder).c_str()) != 0 && errno != ENOENT;
  };
  return std::ranges::count_if(presences_beside(work_dir), may_be_alive) == 0;
}

void forget_all_jobs(const fs::path& work_dir) {
  for (const fs::path& folder : presences_beside(work_dir)) fs::remove_all(reach(folder));
}

Presence::Presence() {
  if (!std::getenv(kPresenceVariable)) return;
  const fs::path way = std::getenv(kPresenceVariable);
  ::unsetenv(kPresenceVariable);
  folder_ = Descriptor(open_file(way.c_str(), O_RDONLY | O_DIRECTORY));
  name_ = start_of_own_marks() + std::to_string(std::random_device()());
  if (folder_ && Descriptor(::openat(folder_.get(), name_.c_str(), O_CREAT | O_CLOEXEC, 0644)))
    return;
  if (errno == ENOENT) throw UserError("a later job has taken over its run");
  throw FileError("write in", way, errno);
}

void Presence::end() const {
  if (folder_) ::unlinkat(folder_.get(), name_.c_str(), 0);
}

}  // namespace quorra::launcher
