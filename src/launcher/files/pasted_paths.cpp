#include "launcher/files/pasted_paths.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "launcher/files/input_files.h"
#include "launcher/files/templates.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// A record is this, or the files to watch, each followed by a zero byte.
constexpr char kCopied[] = "copied";
constexpr size_t kMostEntries = 2000;
constexpr std::array kMachines = {"/dev", "/etc", "/opt", "/proc", "/run", "/sys", "/usr"};
// A user's files may lie below these, but the whole of one is no input.
constexpr std::array kTops = {"/", "/boot", "/home", "/media", "/mnt", "/srv", "/var", "/var/log"};

}  // namespace

PastedPaths::PastedPaths(fs::path home, fs::path study_dir, bool records)
    : home_(std::move(home)), study_dir_(std::move(study_dir)), records_(records) {}

std::string PastedPaths::examine(const fs::path& path) const {
  struct stat status {};
  if (!look([&] { return ::stat(reach(path).c_str(), &status) == 0; })) {
    if (is_no_path(errno)) return "";
    throw FileError("examine", path, errno);
  }
  const fs::path real = fs::canonical(reach(path)), home = fs::canonical(reach(home_));
  const fs::path study_dir = fs::weakly_canonical(reach(study_dir_));
  const bool is_inside = is_within(real, home);
  const auto holds_it = [&](const char* folder) { return is_within(real, folder); };
  if ((status.st_mode & S_ISVTX) || (!is_inside && std::ranges::count(kTops, real.native()) > 0) ||
      (!is_inside && std::ranges::any_of(kMachines, holds_it)) ||
      (is_within(real, study_dir) && !is_within(home, study_dir)))
    return "";
  std::string files;
  const auto add = [&](const fs::path& file) {
    if (study::FileState::of(file).value_or(study::FileState()).size > 0 && !is_litter(file) &&
        !may_be_a_log(file, file.parent_path() == home))
      files += file.native() + '\0';
  };
  if (!S_ISDIR(status.st_mode)) {
    if (S_ISREG(status.st_mode) && is_code(real, status.st_mode))
      return is_inside && start_of(real, 4) != "\177ELF" ? kCopied : "";
    add(real);
    return files;
  }
  if (is_environment(real)) return "";
  size_t entries = 0;
  for (fs::recursive_directory_iterator entry(real, fs::directory_options::skip_permission_denied),
       end;
       entry != end && ++entries <= kMostEntries; ++entry) {
    if (entry->path() == study_dir || belongs_to_a_study(*entry)) {
      entry.disable_recursion_pending();
    } else {
      add(*entry);
    }
  }
  const bool can_be_copied = entries <= kMostEntries && !is_within(home, real) &&
                             !is_within(study_dir, real) && status.st_uid == ::geteuid();
  return can_be_copied && !files.empty() ? kCopied : files;
}

const std::string& PastedPaths::record_of(const fs::path& path) {
  const std::scoped_lock lock(mutex_);
  if (const auto found = known_.find(path); found != known_.end()) return found->second;
  const fs::path file = study_dir_ / study::Entry::kLauncher /
                        fmt::format("pasted/{:016x}", checksum(bytes_of(path.native())));
  std::optional<std::string> record = is_there(file) ? read_file(file) : std::nullopt;
  if (!record) {
    record = examine(path);
    if (records_) replace_file(file, *record);
  }
  return known_[path] = *record;
}

bool PastedPaths::is_copied(const fs::path& path) { return record_of(path) == kCopied; }

std::vector<study::SharedInput> PastedPaths::to_watch(const fs::path& path) {
  std::vector<study::SharedInput> inputs;
  std::istringstream files(is_copied(path) ? "" : record_of(path));
  for (std::string file; std::getline(files, file, '\0');) {
    if (const auto state = study::FileState::of(file)) inputs.push_back({file, *state});
  }
  return inputs;
}

}  // namespace quorra::launcher
