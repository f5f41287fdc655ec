#include "client/spill_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include "platform/base/readable.h"
#include "platform/os/os_file.h"
#include "study/directory/saves.h"

namespace quorra::client {
namespace {

// Of a disk that nobody chose, a tenth is left to the solvers and the system, up to this much.
constexpr uint64_t kMostLeftFree = uint64_t{4} << 30;
// So that the first runs on a machine leave the others what they need.
constexpr uint64_t kRoomForEachSpareByte = 4;

// A forked child has the file open too, and would keep its room for as long as it lived.
std::shared_ptr<File> emptied_when_dropped(Descriptor descriptor, const std::string& name) {
  const int number = descriptor.get();
  const std::shared_ptr<File> file = make_os_file(std::move(descriptor), name);
  return {file.get(), [file, number](File*) { std::ignore = ::ftruncate(number, 0); }};
}

SpillFile open_in(const std::string& folder, uint64_t least, uint64_t most, bool was_chosen) {
  std::string name = folder + "/quorra-spill-XXXXXX";
  Descriptor descriptor(::mkostemp(name.data(), O_CLOEXEC));
  struct statfs disk = {};
  if (!descriptor || ::unlink(name.c_str()) != 0 || ::fstatfs(descriptor.get(), &disk) != 0)
    throw_disk_error("write in", folder, errno);
  if (!was_chosen && (disk.f_type == TMPFS_MAGIC || disk.f_type == RAMFS_MAGIC))
    throw DiskError(folder + " is memory, and no disk");
  const uint64_t room = disk.f_bavail * disk.f_bsize;
  const uint64_t spare = std::min<uint64_t>(disk.f_blocks * disk.f_bsize / 10, kMostLeftFree);
  if (room < least + (was_chosen ? 0 : spare))
    throw DiskFull(fmt::format("{} has only {} free", folder, readable_bytes(room)));
  std::shared_ptr<File> file = emptied_when_dropped(std::move(descriptor), name);
  const uint64_t bytes = room / kRoomForEachSpareByte >= most ? most : least;
  file->reserve(bytes);
  return {file, bytes};
}

}  // namespace

SpillFile open_spill_file(uint64_t least, uint64_t most, uint64_t further) {
  if (rlimit limit = {}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < most + further)
    throw DiskFull("`ulimit -f` allows no file of " + readable_bytes(most + further));
  // Lets a run spill to a larger or faster disk; the gain was not measured. Off because only the
  // site knows of one. Set it if the folders below are small, or in memory. See
  // journal/spilled-runs.md.
  const char* const chosen = std::getenv("QUORRA_SPILL_DIR");
  std::vector<const char*> folders = {chosen};
  if (!chosen || !*chosen) folders = {std::getenv("TMPDIR"), "/tmp", "/var/tmp"};
  folders.push_back(std::getenv(study::kRestartDirVariable));
  std::vector<std::string> faults;
  for (const char* const folder : folders) {
    try {
      if (folder && *folder) return open_in(folder, least, most, folder == chosen);
    } catch (const DiskError& error) {
      faults.emplace_back(error.what());
    }
  }
  throw DiskError(fmt::to_string(fmt::join(faults, "; ")));
}

}  // namespace quorra::client
