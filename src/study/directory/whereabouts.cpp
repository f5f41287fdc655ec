#include "study/directory/whereabouts.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <iomanip>
#include <sstream>

#include "platform/os/files.h"
#include "platform/os/process_id.h"
#include "study/directory/notes.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr char kReachedNote[] = "reached";
constexpr char kSomeRuns[] = "some runs\n";
constexpr char kEveryRun[] = "every run\n";

// Machines may share a home, and each have its own disk at that path.
fs::path note_for(const fs::path& study_path) {
  return note_at_home(host_name(), real_path(study_path).native());
}

// A shared disk's path is one place for all the machines that share the home. A local one's is not.
std::string place_of(const fs::path& study_path) {
  constexpr std::array<long, 5> kLocal = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                          TMPFS_MAGIC, OVERLAYFS_SUPER_MAGIC};
  const fs::path path = real_path(study_path);
  struct statfs disk {};
  for (fs::path above = path.parent_path();
       ::statfs(above.c_str(), &disk) != 0 && above.has_relative_path();)
    above = above.parent_path();
  return std::ranges::count(kLocal, disk.f_type) > 0 ? host_name() + ":" + path.native()
                                                     : path.native();
}

bool is_a_mount_point(const fs::path& folder) {
  struct stat own, above;
  return ::stat((folder / ".").c_str(), &own) == 0 &&
         ::stat(folder.parent_path().c_str(), &above) == 0 && own.st_dev != above.st_dev;
}

}  // namespace

void note_whereabouts(const fs::path& study_path, const std::set<std::string>& other_hosts) try {
  const fs::path note = note_for(study_path);
  if (note.empty()) return;
  fs::path disk = real_path(study_path);
  while (disk.has_relative_path() && !is_a_mount_point(disk)) disk = disk.parent_path();
  if (!disk.has_relative_path() && other_hosts.empty()) return remove_file(note);
  std::ostringstream text;
  text << real_path(study_path) << ' ' << disk << ' '
       << std::quoted(fmt::format("{}", fmt::join(other_hosts, ", "))) << '\n';
  if (try_read_file(note) != text.str()) replace_file(note, text.str(), 0600);
} catch (const FileError& error) {
  if (other_hosts.empty()) return;  // on many clusters, jobs cannot write in the home
  fmt::print(stderr, "warning: {}\n  If {} is lost, only `quorra boot` will notice.\n",
             error.what(), study_path.string());
}

void check_no_study_is_missing(const fs::path& study_path) {
  const fs::path note = note_for(study_path);
  fs::path path, disk;
  std::string other_hosts;
  std::istringstream words(try_read_file(note).value_or(""));
  if (!(words >> path >> disk >> std::quoted(other_hosts))) return;
  const auto refuse = [&](const std::string& fact, std::string_view remedy) {
    throw UserError(
        fmt::format("the study that was in {} {}, and a new one would answer in its place.\n  "
                    "Nothing was started. {} To begin a new study all the same, first delete {}",
                    path.string(), fact, remedy, note.string()));
  };
  if (disk.has_relative_path() && !is_a_mount_point(disk))
    refuse(fmt::format("is on {}, which is not mounted", disk.string()), "Mount it.");
  if (!other_hosts.empty()) {
    refuse("may still be running on " + other_hosts,
           "Bring this host back with `quorra boot --invitation FILE`.");
  }
}

void note_reached(const fs::path& study_path, Reached reached) {
  const Notes notes(study_path);
  const std::string subject = place_of(study_path);
  if (reached == Reached::kNoRun) return notes.remove(kReachedNote, subject);
  notes.write(kReachedNote, subject, reached == Reached::kEveryRun ? kEveryRun : kSomeRuns);
}

bool has_noted_runs(const fs::path& study_path) {
  return !Notes(study_path).read(kReachedNote, place_of(study_path)).empty();
}

void check_no_runs_are_missing(const fs::path& study_path, const fs::path& study_file,
                               bool makes_its_runs) {
  const Notes notes(study_path, study_file);
  for (const fs::path& note : notes.files(kReachedNote, place_of(study_path))) {
    const std::optional<std::string> reached = try_read_file(note);
    if (!reached || (makes_its_runs && reached == kEveryRun)) continue;
    throw UserError(fmt::format(
        "the study that was in {} is gone, and a new one would answer in its place, without any "
        "runs that it had counted.\n  Nothing was started. If it was moved or lost, put it back or "
        "restore a backup. To begin a new study, add --allow-new to `quorra run` or `quorra up`, "
        "or "
        "first delete {}",
        study_path.string(), note.string()));
  }
}

}  // namespace quorra::study
