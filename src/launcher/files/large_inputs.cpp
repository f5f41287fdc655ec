#include "launcher/files/large_inputs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {

namespace fs = std::filesystem;

void copy_input(const fs::path& from, const fs::path& to, bool is_private) {
  const auto check = [&](bool is_done) {
    if (!is_done)
      throw fs::filesystem_error("cannot copy", from, to, {errno, std::generic_category()});
  };
  const Descriptor source(open_file(from.c_str(), O_RDONLY));
  struct stat status {};
  check(source && ::fstat(source.get(), &status) == 0);
  const Descriptor copy(open_file(to.c_str(), O_WRONLY | O_CREAT | O_EXCL, 0600));
  check(bool(copy));
  off_t at = status.st_size;
  if (::ioctl(copy.get(), FICLONE, source.get()) != 0) {
    for (off_t written = at = 0; true; written = at) {
      if ((at = ::lseek(source.get(), written, SEEK_DATA)) < 0) {
        check(errno == ENXIO &&
              (written >= status.st_size || ::ftruncate(copy.get(), status.st_size) == 0));
        break;
      }
      const off_t end = ::lseek(source.get(), at, SEEK_HOLE);
      check(end >= 0 && ::lseek(copy.get(), at, SEEK_SET) == at);
      const ssize_t sent = ::sendfile(copy.get(), source.get(), &at, end - at);
      check(sent >= 0);
      if (sent == 0) break;
    }
  }
  const std::array<timespec, 2> times = {status.st_atim, status.st_mtim};
  check(::fchmod(copy.get(), (status.st_mode | 0600) & (is_private ? 0700 : 0755)) == 0);
  check(::close(::dup(copy.get())) == 0);  // where NFS reports a spent quota
  check(::futimens(copy.get(), times.data()) == 0);
}

uint64_t RoomForCopies::for_the_unwanted() {
  if (uint64_t unjudged = 0; unwanted_bytes_ == unjudged) {
    unwanted_bytes_.compare_exchange_strong(
        unjudged, std::min<uint64_t>(1 << 30, fs::space(reach(runs_)).available / 8));
  }
  return unwanted_bytes_;
}

// Half of the disk is left for the servers, and for results.
void RoomForCopies::check(const std::vector<std::string>& originals, uint64_t other_bytes) {
  uint64_t bytes = other_bytes;
  std::pair<uint64_t, std::string> largest;
  for (const std::string& original : originals) {
    struct stat status {};
    if (::stat(reach(original).c_str(), &status) != 0) continue;
    const uint64_t size = std::min<uint64_t>(status.st_size, 512 * status.st_blocks);
    bytes += size;
    largest = std::max(largest, {size, original});
  }
  if (bytes <= approved_bytes_) return;
  const uint64_t room = fs::space(reach(runs_)).available;
  if (bytes * at_once_ > room / 2) {
    throw UserError(fmt::format(
        "each run gets its own copy of {} MB of inputs, such as {}. For {} runs at once, that is "
        "more than half of the {} MB that are free in {}.\n  If the runs only read such a file or "
        "folder, list it as {{home}}/PATH in runs.links, and they share it. Or else lower "
        "runs.concurrency, or use a --dir on a larger disk",
        bytes / 1'000'000,
        largest.first > other_bytes ? largest.second : "its templates and small files", at_once_,
        room / 1'000'000, runs_.string()));
  }
  most_trees_ = room / 2 / bytes;
  approved_bytes_ = bytes + bytes / 8;
}

}  // namespace quorra::launcher
