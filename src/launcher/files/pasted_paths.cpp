#include "launcher/files/pasted_paths.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "launcher/files/input_files.h"
#include "launcher/files/templates.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostEntries = 2000;
constexpr std::array kMachines = {"/dev", "/etc", "/opt", "/proc", "/run", "/sys", "/usr"};
// A user's files may lie below these, but the whole of one is no input.
constexpr std::array kTops = {"/", "/boot", "/home", "/media", "/mnt", "/srv", "/var", "/var/log"};

}  // namespace

PastedPaths::Place PastedPaths::examine(const fs::path& path) const {
  struct stat status {};
  if (!look([&] { return ::stat(reach(path).c_str(), &status) == 0; })) {
    if (is_no_path(errno)) return {};
    throw FileError("examine", path, errno);
  }
  const fs::path real = fs::canonical(reach(path)), home = fs::canonical(reach(home_));
  const fs::path study_dir = fs::weakly_canonical(reach(study_dir_));
  const bool is_inside = is_within(real, home);
  const auto holds_it = [&](const char* folder) { return is_within(real, folder); };
  if ((status.st_mode & S_ISVTX) || (!is_inside && std::ranges::count(kTops, real.native()) > 0) ||
      (!is_inside && std::ranges::any_of(kMachines, holds_it)) ||
      (is_within(real, study_dir) && !is_within(home, study_dir)))
    return {};
  Place place;
  // By the user's spelling, since a link on the way may be turned to another file.
  const auto add = [&](const fs::path& file, const fs::path& spelling) {
    const study::FileState state = study::FileState::of(file).value_or(study::FileState());
    if (state.size > 0 && state.written_ns <= began_ns_ && !is_litter(file) &&
        !may_be_a_log(file, file.parent_path() == home))
      place.inputs.push_back(spelling);
  };
  if (!S_ISDIR(status.st_mode)) {
    if (S_ISREG(status.st_mode) && is_code(real, status.st_mode))
      return {.is_copied = is_inside && start_of(real, 4) != "\177ELF", .is_code = true};
    add(real, path);
    return place;
  }
  if (is_environment(real)) return {};
  size_t entries = 0;
  std::vector<fs::path> links;  // to folders
  const auto walk = [&](const fs::path& folder, const fs::path& spelling) {
    using Walk = fs::recursive_directory_iterator;
    for (Walk entry(folder, fs::directory_options::skip_permission_denied);
         entry != Walk() && ++entries <= kMostEntries; ++entry) {
      const fs::path name = spelling / entry->path().lexically_relative(folder);
      if (entry->path() == study_dir || belongs_to_a_study(*entry)) {
        entry.disable_recursion_pending();
      } else if (std::error_code error; entry->is_symlink(error) && entry->is_directory(error)) {
        links.push_back(name);
      } else {
        add(*entry, name);
      }
    }
  };
  walk(real, path);
  const bool can_be_copied = entries <= kMostEntries && !is_within(home, real) &&
                             !is_within(study_dir, real) && status.st_uid == ::geteuid();
  place.is_copied = can_be_copied && !place.inputs.empty();
  std::set<fs::path> seen;
  while (!links.empty() && !is_within(home, real)) {
    const fs::path link = links.back(), target = fs::canonical(reach(link));
    links.pop_back();
    const auto is_around = [&](const char* top) { return is_within(target, top); };
    if (!is_within(real, target) && !is_within(home, target) && !is_within(target, study_dir) &&
        std::ranges::none_of(kMachines, is_around) && !is_environment(target) &&
        seen.insert(target).second)
      walk(target, link);
  }
  std::erase_if(place.inputs, [&](const fs::path& file) {  // such as those in .git
    return std::ranges::any_of(file.lexically_relative(path).parent_path(), is_litter);
  });
  return place;
}

bool PastedPaths::may_be_an_input(const fs::path& path) const {
  std::error_code error;
  // A script may make the folder, though not one at the top.
  const fs::path folder = fs::weakly_canonical(reach(path.parent_path()), error);
  if (error || !path.has_filename() || !fs::exists("/" / *path.relative_path().begin(), error))
    return false;
  const fs::path real = fs::weakly_canonical(reach(path), error);
  const fs::file_status status = fs::status(reach(path), error);
  const auto holds_it = [&](const char* top) { return is_within(real, top); };
  const bool is_inside = is_within(real, fs::canonical(reach(home_)));
  return (!fs::exists(status) || fs::is_regular_file(status)) &&
         (is_inside || std::ranges::none_of(kMachines, holds_it)) &&
         !is_within(real, fs::weakly_canonical(reach(study_dir_))) &&
         !is_environment(folder.parent_path()) && !path.filename().native().starts_with("quorra") &&
         !is_litter(path) && !may_be_a_log(path, true) &&
         study::FileState::of(path).value_or(study::FileState()).written_ns <= began_ns_;
}

bool PastedPaths::hold_to(std::map<std::string, bool> are_copied, int64_t began_ns) {
  const std::scoped_lock lock(mutex_);
  recorded_ = std::move(are_copied);
  const auto differs = [&](const auto& answer) {
    const auto recorded = recorded_.find(answer.first);
    return recorded == recorded_.end() ? began_ns != began_ns_ : recorded->second != answer.second;
  };
  const bool has_changed = std::erase_if(answers_, differs) > 0;
  if (began_ns != began_ns_) began_ns_ = began_ns;
  return has_changed;
}

bool PastedPaths::is_copied(const fs::path& spelling) {
  const std::scoped_lock lock(mutex_);
  const fs::path path = (spelling / "").lexically_normal().parent_path();
  if (!answers_.contains(path))
    answers_[path] = recorded_.contains(path) ? recorded_[path] : examine(spelling).is_copied;
  return answers_[path];
}

std::map<std::string, bool> PastedPaths::answers() {
  const std::scoped_lock lock(mutex_);
  return answers_;
}

bool PastedPaths::shares(const fs::path& file) {
  return std::ranges::any_of(answers(), [&](const auto& one) {
    std::error_code error;
    const fs::path real = fs::canonical(reach(one.first), error);
    return !error && !one.second && is_within(file, real);
  });
}

}  // namespace quorra::launcher
