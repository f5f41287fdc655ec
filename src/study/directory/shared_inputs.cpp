#include "study/directory/shared_inputs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <array>

#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kBytesOfAnEnd = 4096;
// The work directory and an input may be stamped by different machines.
constexpr int64_t kMostSkewNs = 60'000'000'000;
// A client of a network file system reads from its cache, and tells nobody.
constexpr std::array<uint32_t, 5> kRecordReadings = {
    EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};

int64_t nanoseconds(statx_timestamp time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

std::optional<struct statx> status_of(const fs::path& file) {
  struct statx status {};
  const bool found = look([&] {
    return ::statx(AT_FDCWD, reach(file).c_str(), AT_STATX_FORCE_SYNC,
                   STATX_BASIC_STATS | STATX_BTIME, &status) == 0;
  });
  return found && S_ISREG(status.stx_mode) ? std::optional(status) : std::nullopt;
}

// Even with relatime, the first reading after a write is recorded.
bool records_readings(const fs::path& file) {
  struct statfs system {};
  return ::statfs(reach(file).c_str(), &system) == 0 && !(system.f_flags & ST_NOATIME) &&
         std::ranges::count(kRecordReadings, static_cast<uint32_t>(system.f_type)) > 0;
}

uint64_t ends_of(const fs::path& file, uint64_t size) {
  const uint64_t length = std::min(size, kBytesOfAnEnd);
  const std::string head = peek(file, length);
  return checksum(bytes_of(size > length ? head + peek(file, length, size - length) : head));
}

fs::path note_in(const fs::path& work_dir, uint32_t claim) {
  return work_dir / fmt::format(".shared-inputs-{}", claim);
}

bool is_rewritten_and_read(const SharedFile& before, int64_t since) {
  const std::optional<struct statx> now = status_of(before.path);
  // Another machine may have a copy of its own at that path.
  if (!now || nanoseconds(now->stx_ctime) < since) return false;
  if (nanoseconds(now->stx_mtime) == before.written_ns) return false;
  if (now->stx_size == 0 && before.size == 0) return false;  // a mark, or a lock
  if (nanoseconds(now->stx_atime) == before.read_ns && records_readings(before.path)) return false;
  return now->stx_size <= before.size || ends_of(before.path, before.size) != before.ends;
}

// With no earlier state, a log looks like an input. So the reading must have been recorded.
bool is_made_and_read(const fs::path& file, int64_t since) {
  const std::optional<struct statx> now = status_of(file);
  if (!now || now->stx_size == 0 || nanoseconds(now->stx_ctime) < since) return false;
  const statx_timestamp made = now->stx_mask & STATX_BTIME ? now->stx_btime : now->stx_mtime;
  return nanoseconds(now->stx_atime) > nanoseconds(made);
}

std::optional<fs::path> find_written(const SharedInputs& inputs, int64_t since) {
  for (const SharedFile& file : inputs.files) {
    if (is_rewritten_and_read(file, since)) return file.path;
  }
  for (const fs::path folder : inputs.folders) {
    std::error_code error;
    for (fs::directory_iterator entry(reach(folder), error); !error && entry != end(entry);
         entry.increment(error)) {
      const fs::path file = folder / entry->path().filename();
      if (std::ranges::binary_search(inputs.names, file.filename().string()) &&
          !std::ranges::count(inputs.old, file.string()) && is_made_and_read(file, since) &&
          !is_program(file))
        return file;
    }
  }
  return std::nullopt;
}

}  // namespace

// The time of reading comes last, since peeking at another user's file may change it.
std::optional<SharedFile> SharedFile::examine(const fs::path& path) {
  const std::optional<struct statx> before = status_of(path);
  if (!before) return std::nullopt;
  const uint64_t ends = ends_of(path, before->stx_size);
  return SharedFile{path, nanoseconds(before->stx_mtime),
                    nanoseconds(status_of(path).value_or(*before).stx_atime), before->stx_size,
                    ends};
}

std::string peek(const fs::path& file, size_t most, uint64_t offset) {
  Descriptor opened(open_file(file.c_str(), O_RDONLY | O_NONBLOCK | O_NOATIME));
  if (!opened && errno == EPERM)
    opened = Descriptor(open_file(file.c_str(), O_RDONLY | O_NONBLOCK));
  std::string text(most, '\0');
  text.resize(std::max<ssize_t>(0, ::pread(opened.get(), text.data(), most, offset)));
  return text;
}

bool is_program(const fs::path& file) {
  const std::string start = peek(file, 4);
  return start.starts_with("#!") || start == "\177ELF";
}

void note_shared_inputs(const fs::path& work_dir, uint32_t claim, const SharedInputs& inputs) {
  if (inputs.files.empty() && inputs.folders.empty()) return;
  replace_hint(note_in(work_dir, claim), text_of(encode(inputs)));
}

void check_shared_inputs(const fs::path& work_dir, uint32_t claim) {
  const std::optional<struct statx> status = status_of(note_in(work_dir, claim));
  const std::optional<std::string> note =
      status ? read_file(note_in(work_dir, claim)) : std::nullopt;
  if (!status || !note) return;
  const std::optional<fs::path> file = find_written(decode<SharedInputs>(bytes_of(*note)),
                                                    nanoseconds(status->stx_mtime) - kMostSkewNs);
  if (!file) return;
  throw UserError(fmt::format(
      "{} was written while it ran, and all the runs share that file, so it may have taken "
      "another's input. If the runs write it, put it back as it was, and list it or its folder in "
      "runs.templates, with any script that goes to its own folder. If they are meant to share it, "
      "name it as {{home}}/... in the command. If "
      "you have edited it, there is nothing to mend",
      file->string()));
}

}  // namespace quorra::study
