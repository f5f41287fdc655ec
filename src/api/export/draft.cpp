#include "api/export/draft.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <condition_variable>
#include <random>

#include "api/export/blocks.h"
#include "api/export/file_seal.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::api {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr auto kLongestIdleDraft = 5 * kExportTimeout;
constexpr auto kFlushPeriod = 25ms;

// Linux would leave the disk idle until the sync. This reports no failure, and hides none from
// that.
void keep_flushing(const std::stop_token& stop, int file) {
  std::mutex mutex;
  std::condition_variable_any rest;
  std::unique_lock lock(mutex);
  while (!rest.wait_for(lock, stop, kFlushPeriod, [&] { return stop.stop_requested(); }))
    ::sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE);
}

// Removes the drafts of `file` whose writers were killed. Locks may be local to each machine, so
// one that has been written within `idle` is left too.
void remove_abandoned(const fs::path& file, std::chrono::seconds idle) try {
  const std::string stem = file.filename().string() + ".";
  for (const fs::path& entry : list_folder(fs::absolute(file).parent_path())) {
    const std::string name = entry.filename();
    if (!name.starts_with(stem) || !name.ends_with(".partial") ||
        name.find_first_not_of("0123456789abcdef", stem.size()) != stem.size() + 8 ||
        name.size() != stem.size() + 16)
      continue;
    const Descriptor draft(open_file(entry.c_str(), O_RDONLY | O_NONBLOCK | O_NOFOLLOW));
    struct stat facts = {};
    struct flock lock = {.l_type = F_RDLCK};
    if (draft && ::fstat(draft.get(), &facts) == 0 && facts.st_uid == ::geteuid() &&
        std::time(nullptr) - facts.st_mtime >= idle.count() &&
        ::fcntl(draft.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK)
      ::unlink(reach(entry).c_str());
  }
} catch (const FileError&) {
  // A folder may be written that cannot be listed.
}

// ERDAS's pyramids have the same ending as TeX's files.
bool is_erdas(const fs::path& file) {
  constexpr std::string_view kTag = "EHFA_HEADER_TAG";
  const Descriptor opened(open_file(file.c_str(), O_RDONLY | O_NONBLOCK));
  std::string tag(kTag.size(), ' ');
  return ::read(opened.get(), tag.data(), tag.size()) > 0 && tag == kTag;
}

}  // namespace

Draft::Draft(const fs::path& file, int mode)
    : name_(fmt::format("{}.{:08x}.partial", file.string(), std::random_device()())),
      final_(file),
      file_(open_file(name_.c_str(), O_RDWR | O_CREAT | O_EXCL, mode)) {
  if (!file_) throw std::runtime_error(error_text());
  share_if_opened(file_.get(), file, mode);
  struct flock lock = {.l_type = F_WRLCK};
  ::fcntl(file_.get(), F_OFD_SETLK, &lock);  // only for remove_abandoned()
  flusher_ = std::jthread(keep_flushing, file_.get());
}

Draft::~Draft() { unlink(reach(name_).c_str()); }

fs::path Draft::path() const { return fmt::format("/proc/self/fd/{}", file_.get()); }

void Draft::write(std::string_view text) const { write_at(file_, 0, bytes_of(text)); }

void Draft::seal(Seal kind) const { append_seal(file_.get(), kind); }

void Draft::sync() const {
  if (fsync(file_.get()) != 0) throw std::runtime_error(error_text());
}

void Draft::move_into_place() const {
  WriteGuard::check();
  fs::rename(reach(name_), reach(final_));
  remove_abandoned(final_, kLongestIdleDraft);
}

SetAside::~SetAside() {
  const bool has_failed = std::uncaught_exceptions() > exceptions_;
  bool is_whole = true;  // a description must not come back without its arrays
  for (const auto& [from, to, is_kept] : moved_) {
    if (has_failed) {
      is_whole = is_whole && ::rename(reach_name(to).c_str(), reach_name(from).c_str()) == 0;
      if (!is_whole)
        fmt::print(stderr, "warning: the earlier {} is now {}.\n", from.string(), to.string());
    } else if (!is_kept) {
      ::unlink(reach_name(to).c_str());
    }
  }
}

void SetAside::move(const Moved& file) {
  if (!is_there(file.from)) return;
  if (::rename(reach_name(file.from).c_str(), reach_name(file.to).c_str()) == 0) {
    moved_.insert(moved_.begin(), file);
  } else if (errno != ENOENT) {  // which is another export's doing
    throw std::runtime_error(fmt::format("{} is out of date, and cannot be moved: {}.",
                                         file.from.string(), error_text()));
  }
}

void SetAside::own(const fs::path& file) {
  if (fs::is_directory(reach_name(file))) throw std::runtime_error("it is a folder.");
  move({file, fmt::format("{}.{:08x}.old", file.string(), std::random_device()()), false});
}

void SetAside::side_files_of(const fs::path& file) {
  std::vector<fs::path> sides;
  if (file.extension().string().starts_with(".tif"))
    sides = {fs::path(file).replace_extension(".aux")};
  for (const char* ending : {".aux", ".aux.xml", ".ovr", ".msk", "-wal", "-shm", "-journal"})
    sides.push_back(fs::path(file) += ending);
  for (const fs::path& side : sides) {
    if (side.extension() != ".aux" || is_erdas(side)) keep(side);
  }
}

void write_at(const Descriptor& file, uint64_t offset, ByteView bytes) {
  while (!bytes.empty()) {
    const ssize_t written = ::pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (written < 0 && errno == EINTR) continue;
    if (written < 0) throw std::runtime_error(error_text());
    offset += written;
    bytes = bytes.subspan(written);
  }
}

void make_room(const fs::path& file, uint64_t bytes) {
  const fs::path folder = reach(fs::absolute(file).parent_path());
  remove_abandoned(file, bytes > fs::space(folder).available ? 0s : kLongestIdleDraft);
  const uint64_t available = fs::space(folder).available;
  if (bytes <= available) return;
  throw NoRoom(fmt::format(
      "cannot write {}: it needs {:.3g} GB, and its disk has {:.3g} GB free\n  No file was "
      "changed, "
      "and the results are safe. Make room, or export fewer maps, or to another disk. Python reads "
      "a running study without this file, so `quorra up` is enough for that.",
      file.string(), bytes / 1e9, available / 1e9));
}

}  // namespace quorra::api
