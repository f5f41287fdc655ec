#include "study/directory/whereabouts.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <iomanip>
#include <sstream>

#include "platform/base/bytes.h"
#include "platform/os/files.h"
#include "platform/os/process_id.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path real(const fs::path& path) {
  std::error_code ignored;  // whoever uses the path reports that
  return (fs::weakly_canonical(fs::absolute(path), ignored) / "").parent_path();
}

// Machines may share a home, and each have its own disk at that path.
fs::path note_for(const fs::path& study_path) {
  return note_at_home(host_name(), real(study_path).native());
}

bool is_a_mount_point(const fs::path& folder) {
  struct stat own, above;
  return ::stat((folder / ".").c_str(), &own) == 0 &&
         ::stat(folder.parent_path().c_str(), &above) == 0 && own.st_dev != above.st_dev;
}

}  // namespace

fs::path note_at_home(std::string_view name, std::string_view subject) {
  const char* const state = std::getenv("XDG_STATE_HOME");
  const char* const home = std::getenv("HOME");
  const fs::path folder = state && *state ? state : fs::path(home ? home : "") / ".local/state";
  if (!folder.is_absolute()) return {};
  return folder / "quorra" / fmt::format("{}-{:016x}", name, checksum(bytes_of(subject)));
}

void note_whereabouts(const fs::path& study_path, const std::set<std::string>& other_hosts) try {
  const fs::path note = note_for(study_path);
  if (note.empty()) return;
  fs::path disk = real(study_path);
  while (disk.has_relative_path() && !is_a_mount_point(disk)) disk = disk.parent_path();
  if (!disk.has_relative_path() && other_hosts.empty()) return remove_file(note);
  std::ostringstream text;
  text << real(study_path) << ' ' << disk << ' '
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

}  // namespace quorra::study
