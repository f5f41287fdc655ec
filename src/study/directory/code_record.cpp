#include "study/directory/code_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <regex>
#include <set>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"
#include "study/directory/shared_inputs.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path record_in(const fs::path& study_dir) { return study_dir / Entry::kLauncher / "in-place"; }

// `which` is STATX_CTIME or STATX_BTIME. Many file systems do not keep the second.
std::optional<int64_t> time_of(const fs::path& path, unsigned which, int flags = 0) {
  struct statx status {};
  const bool found = look([&] {
    return ::statx(AT_FDCWD, reach(path).c_str(), AT_STATX_FORCE_SYNC | flags, which, &status) == 0;
  });
  if (!found && may_pass(errno)) throw FileError("examine", path, errno);
  if (!found || !(status.stx_mask & which)) return std::nullopt;
  const statx_timestamp time = which == STATX_BTIME ? status.stx_btime : status.stx_ctime;
  return time.tv_sec * 1'000'000'000 + time.tv_nsec;
}

// When the launcher began to prepare that attempt.
std::optional<int64_t> beginning_of(const fs::path& work_dir) {
  const auto linked_ns = time_of(work_dir, STATX_CTIME, AT_SYMLINK_NOFOLLOW);
  if (!linked_ns) return std::nullopt;
  return std::min(*linked_ns, time_of(work_dir, STATX_BTIME).value_or(INT64_MAX));
}

std::array<fs::path, 2> workspaces_in(const fs::path& study_dir) {
  return {fs::weakly_canonical(reach(study_dir / Entry::kRuns)) / "",
          fs::weakly_canonical(reach(study_dir / Entry::kLauncher)) / ""};
}

// The user's file that a module came from, which may be a zip archive. Nothing if it is the
// attempt's own copy, or was generated in a cache or in a folder that is no older than the attempt.
std::optional<fs::path> source_of(fs::path module, const std::array<fs::path, 2>& workspaces,
                                  int64_t began_ns) {
  std::error_code error;
  while (module.has_relative_path() && !fs::exists(module, error)) module = module.parent_path();
  const fs::path real = fs::canonical(module, error);
  const auto is_own = [&](const fs::path& path) {
    return std::ranges::any_of(workspaces, [&](const fs::path& folder) {
      return path.native().starts_with(folder.native());
    });
  };
  const auto is_cache = [](const fs::path& name) { return name.native().ends_with("cache"); };
  if (error || !fs::is_regular_file(real, error) || is_own(real) ||
      std::ranges::any_of(real, is_cache) || time_of(real.parent_path(), STATX_BTIME) >= began_ns)
    return std::nullopt;
  // The user may turn a link to another version. But a link in the attempt's tree will be removed.
  return is_own(fs::weakly_canonical(module.parent_path(), error) / "") || is_own(module) ? real
                                                                                          : module;
}

// Returns whether it had been reported when the attempt began, so that the launcher has judged it.
bool report(const fs::path& study_dir, const ImportReport& news, int64_t began_ns) {
  const Bytes bytes = encode(news);
  const int64_t changed_ns = news.is_late ? time_of_change(news.path).value_or(0) : 0;
  const fs::path file =
      import_reports_in(study_dir) / fmt::format("{:016x}", checksum(bytes, changed_ns));
  if (const auto state = FileState::of(file)) return state->written_ns <= began_ns;
  try {
    replace_hint(file, text_of(bytes));
  } catch (const FileError&) {
    // A later edit is still refused, by the solver that meets it.
  }
  return false;
}

// Reports each module that the record lacks. Returns one that may have been edited since it began.
std::optional<fs::path> changed_module(const CodeRecord& record, const fs::path& study_dir,
                                       const fs::path& work_dir, uint32_t claim,
                                       const std::vector<std::string>& modules) {
  const auto began = modules.empty() ? std::nullopt : beginning_of(work_dir);
  if (!began) return std::nullopt;
  const int64_t began_ns = *began;
  std::set<fs::path> watched;  // whose sizes and times check_inputs_were_own() compares
  for (const SharedInput& input : uncopied_inputs_of(work_dir, claim).shared)
    watched.insert(input.original);
  const std::array workspaces = workspaces_in(study_dir);
  std::optional<fs::path> changed;
  for (const std::string& module : modules) {
    const auto file = source_of(module, workspaces, began_ns);
    if (!file || watched.contains(*file)) continue;
    const auto is_late = [&] { return time_of_change(*file) > record.since_ns; };
    if (record.find(*file) && !is_late()) continue;
    // The digest comes first, so it is of the text that was imported unless the time is late.
    const ImportReport news = {*file, digest_of_module(*file), record.since_ns, is_late()};
    if (!report(study_dir, news, began_ns) && news.is_late) changed = file;
  }
  return changed;
}

// One attempt's look at the data that it uses in place.
class DataCheck {
 public:
  DataCheck(const CodeRecord& record, const fs::path& study_dir, const fs::path& work_dir,
            uint32_t claim)
      : record_(record),
        study_dir_(study_dir),
        run_(work_dir.parent_path().filename()),
        began_ns_(beginning_of(work_dir).value_or(INT64_MAX)) {
    for (const SharedInput& input : uncopied_inputs_of(work_dir, claim).shared)
      watched_.insert(input.original);
  }

  std::optional<fs::path> changed_or_added(const std::vector<std::string>& modules) {
    // A file may be exchanged for one of the same size and time of writing.
    for (const auto& [path, changed_ns] : record_.files) {
      const int64_t now = changed_ns == 0 ? 0 : time_of_change(path).value_or(0);
      if (now >= began_ns_ && (now != changed_ns || !watched_.contains(path))) return path;
    }
    for (const std::string& path : record_.unwritten) {
      if (FileState::of(path).value_or(FileState()).size > 0) return path;
    }
    for (const CodeRecord::Folder& package : record_.packages) {
      if (const auto file = added_in(package.path, package, true)) return file;
    }
    const std::array workspaces = workspaces_in(study_dir_);
    for (const fs::path module : modules) {  // the launcher has yet to hear of these packages
      const fs::path folder = module.parent_path();
      if (!is_there(folder / "__init__.py") || !source_of(module, workspaces, began_ns_)) continue;
      if (const auto file = added_in(folder, {folder}, false)) return file;
    }
    return std::nullopt;
  }

 private:
  // Nothing says who wrote a file, but one that has the number of a run at work is its result.
  bool is_result(const fs::path& file, const fs::path& package) const {
    return record_.is_result(file) ||
           std::ranges::any_of(numbers_in(file, package), [&](const auto& one) {
             return one.first == run_ ||
                    (record_.is_new && is_there(study_dir_ / Entry::kRuns / one.first));
           });
  }

  std::optional<fs::path> added_in(const fs::path& folder, const CodeRecord::Folder& package,
                                   bool is_recorded) {
    std::error_code error;  // as in a container that lacks the folder
    if (!seen_.insert(fs::canonical(folder, error)).second) return std::nullopt;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
      const fs::path& path = entry.path();
      if (watched_.contains(path) || is_never_data(path) || path.extension() == ".py" ||
          std::ranges::binary_search(record_.passed_over, path.native()))
        continue;
      if (entry.is_directory(error)) {
        if (!package.is_whole || record_.is_result(path / "-")) continue;
        if (const auto file = added_in(path, package, is_recorded)) return file;
      } else if (entry.is_regular_file(error) && !is_result(path, package.path) &&
                 ((is_recorded && !record_.find(path)) || time_of_change(path) >= began_ns_) &&
                 (!package.is_unsure || may_have_been_read(path))) {
        return path;
      }
    }
    return std::nullopt;
  }

  const CodeRecord& record_;
  const fs::path study_dir_;
  const std::string run_;
  const int64_t began_ns_;
  std::set<fs::path> watched_, seen_;
};

}  // namespace

std::optional<CodeRecord> CodeRecord::read(const fs::path& study_dir) try {
  if (!is_there_now(record_in(study_dir))) return std::nullopt;  // a new directory is not yet held
  const std::optional<std::string> bytes = read_file(record_in(study_dir));
  return bytes ? std::optional(decode<CodeRecord>(bytes_of(*bytes))) : std::nullopt;
} catch (const CorruptData&) {
  return std::nullopt;
}

void CodeRecord::write(const fs::path& study_dir) const {
  replace_file(record_in(study_dir), text_of(encode(*this)));
}

const CodeRecord::File* CodeRecord::find(const std::string& path) const {
  const auto found = std::ranges::lower_bound(files, path, {}, &File::path);
  return found != files.end() && found->path == path ? &*found : nullptr;
}

bool CodeRecord::is_result(const fs::path& file) const {
  const auto has = [&](const std::string& series) {
    return std::ranges::count(results, series) > 0;
  };
  if (results.empty()) return false;
  for (fs::path up = file.parent_path(); up.has_relative_path(); up = up.parent_path()) {
    if (has(series_of(up, true))) return true;
  }
  // A study of stored format 12 may have a wildcard.
  return has(series_of(file)) || has(file.parent_path() / ('*' + file.extension().native()));
}

std::string series_of(const fs::path& path, bool is_folder) {
  std::string name = path.filename();
  std::erase_if(name, [](unsigned char letter) { return std::isdigit(letter); });
  return (path.parent_path() / name).native() + (is_folder ? "/" : "");
}

std::vector<std::pair<std::string, std::string>> numbers_in(const fs::path& file,
                                                            const fs::path& package) {
  static const std::regex kNumber("0*(\\d+)");
  std::vector<std::pair<std::string, std::string>> numbers;
  fs::path path = package;
  for (const fs::path& name : file.lexically_relative(package)) {
    const bool is_folder = (path /= name) != file;
    const std::string stem = is_folder ? name : name.stem();
    for (std::sregex_iterator next(stem.begin(), stem.end(), kNumber), end; next != end; ++next)
      numbers.emplace_back(next->str(1), series_of(path, is_folder));
  }
  return numbers;
}

bool is_never_data(const fs::path& path) {
  constexpr std::array kPatterns = {".*",   "*cache*", "*.log", "*.log.*", "log.*",   "log",
                                    "logs", "*.lock",  "*.tmp", "readme*", "license*"};
  return std::ranges::any_of(kPatterns, [name = path.filename()](const char* pattern) {
    return ::fnmatch(pattern, name.c_str(), FNM_CASEFOLD) == 0;
  });
}

fs::path import_reports_in(const fs::path& study_dir) {
  return study_dir / Entry::kLauncher / "imports";
}

uint64_t digest_of_module(const fs::path& file) {
  return checksum(bytes_of(read_file(file).value_or("")));
}

std::optional<int64_t> time_of_change(const fs::path& file) { return time_of(file, STATX_CTIME); }

void check_code_was_recorded(const fs::path& study_dir, const fs::path& work_dir, uint32_t claim,
                             const std::vector<std::string>& modules, bool is_first_rank) {
  if (modules.empty() && !is_first_rank) return;
  const std::optional<CodeRecord> record = CodeRecord::read(study_dir);
  if (!record) return;
  std::optional<fs::path> changed = changed_module(*record, study_dir, work_dir, claim, modules);
  if (!changed && is_first_rank && beginning_of(work_dir))
    changed = DataCheck(*record, study_dir, work_dir, claim).changed_or_added(modules);
  if (changed) throw UserError(note_changed_code(work_dir, *changed));
}

}  // namespace quorra::study
