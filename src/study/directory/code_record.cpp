#include "study/directory/code_record.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <fnmatch.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <map>
#include <regex>
#include <set>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"
#include "study/directory/shared_inputs.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path record_in(const fs::path& study_dir) { return study_dir / Entry::kLauncher / "code"; }

std::string series_of(const fs::path& file) {
  std::string name = file.filename();
  std::erase_if(name, [](unsigned char letter) { return std::isdigit(letter); });
  return file.parent_path() / name;
}

std::string wildcard_for(const fs::path& file) {
  return file.parent_path() / ('*' + file.extension().native());
}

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

// With whether each is in an unsure package.
std::map<fs::path, bool> folders_of_data(const CodeRecord& record) {
  std::map<fs::path, bool> folders;
  for (const CodeRecord::File& file : record.files) {
    const fs::path folder = fs::path(file.path).parent_path();
    if (!file.package.empty() && !folders.contains(folder))
      folders[folder] = record.is_unsure(file.package);
  }
  return folders;
}

// A file that has appeared beside a package's data, where a wildcard may have taken it.
// The launcher has judged any of another suffix that is older than the attempt.
std::optional<fs::path> added_data(const CodeRecord& record, const fs::path& work_dir) {
  const auto is_amid_data = [&](const fs::path& path) {
    return !record.is_learning &&
           time_of_change(path) >= beginning_of(work_dir).value_or(INT64_MAX) &&
           record.holds_only_data(path.parent_path());
  };
  for (const auto& [folder, is_unsure] : folders_of_data(record)) {
    std::error_code error;  // as in a container that lacks the folder
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
      const fs::path& path = entry.path();
      if (!record.find(path) && !is_never_data(path) && !record.is_output(path) &&
          !(record.is_learning && is_numbered(path)) && entry.is_regular_file(error) &&
          (record.has_data_like(path) || is_amid_data(path)) &&
          (!is_unsure || may_have_been_read(path)))
        return path;
    }
  }
  return std::nullopt;
}

// Nothing says who wrote a file. So one that appears in a package during a first attempt may be
// the user's, which the attempt has missed and later ones would read. Only a file that has the
// run's own number is surely a result, and so are the others of its series.
std::optional<fs::path> appeared_meanwhile(const CodeRecord& record, const fs::path& study_dir,
                                           const fs::path& work_dir,
                                           const std::vector<std::string>& modules) {
  const int64_t began_ns = beginning_of(work_dir).value_or(INT64_MAX);
  const std::regex own_number("(.*\\D)?0*" + work_dir.parent_path().filename().native() +
                              "(\\D.*)?");
  const auto is_own = [&](const fs::path& path) {
    return std::regex_match(path.stem().native(), own_number);
  };
  const auto is_a_package = [](const fs::path& folder) { return is_there(folder / "__init__.py"); };
  std::map<fs::path, bool> folders = folders_of_data(record);
  for (const fs::path folder : record.packages) {
    if (folder.filename() != ".") folders.emplace(folder, record.is_unsure(folder));
  }
  const std::array workspaces = workspaces_in(study_dir);
  for (const fs::path module : modules) {
    if (!folders.contains(module.parent_path()) && is_a_package(module.parent_path()) &&
        source_of(module, workspaces, began_ns))
      folders.emplace(module.parent_path(), false);
  }
  for (const auto& [folder, is_unsure] : folders) {
    std::vector<fs::path> written;
    std::set<std::string> own_series;
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
      const fs::path& path = entry.path();
      if (is_unsure || is_never_data(path) || path.extension() == ".py" || record.find(path) ||
          folders.contains(path) || time_of_change(path) < began_ns)
        continue;
      if (is_own(path)) own_series.insert(series_of(path));
      if (!entry.is_directory(error) ||
          (is_a_package(folder) && std::ranges::none_of(list_folder(path), is_own)))
        written.push_back(path);
    }
    for (const fs::path& path : written) {
      if (!own_series.contains(series_of(path))) return path;
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<CodeRecord> CodeRecord::read(const fs::path& study_dir) try {
  if (!is_there_now(record_in(study_dir))) return std::nullopt;  // a new directory is not yet held
  const std::optional<std::string> bytes = read_file(record_in(study_dir));
  return bytes ? std::optional(decode<CodeRecord>(bytes_of(*bytes))) : std::nullopt;
} catch (const CorruptData&) {
  return std::nullopt;
}

CodeRecord CodeRecord::begin(const fs::path& study_dir) {
  CodeRecord record = {.outputs = read(study_dir).value_or(CodeRecord()).outputs};
  replace_file(record_in(study_dir), [&](int draft) {
    struct stat status {};
    if (::fstat(draft, &status) != 0) throw FileError("examine", record_in(study_dir), errno);
    record.since_ns = status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec;
    return std::string(text_of(encode(record)));
  });
  return record;
}

void CodeRecord::write(const fs::path& study_dir) const {
  replace_file(record_in(study_dir), text_of(encode(*this)));
}

const CodeRecord::File* CodeRecord::find(const std::string& path) const {
  const auto found = std::ranges::lower_bound(files, path, {}, &File::path);
  return found != files.end() && found->path == path ? &*found : nullptr;
}

bool CodeRecord::is_unsure(const fs::path& package) const {
  return std::ranges::count(packages, (package / ".").native()) > 0;
}

void CodeRecord::add(File file) {
  const auto place = std::ranges::lower_bound(files, file.path, {}, &File::path);
  files.insert(place, std::move(file));
}

bool CodeRecord::has_data_like(const fs::path& file) const {
  const std::string folder = file.parent_path() / "", wildcard = wildcard_for(file);
  for (auto next = std::ranges::lower_bound(files, folder, {}, &File::path);
       next != files.end() && next->path.starts_with(folder); ++next) {
    if (!next->package.empty() && wildcard_for(next->path) == wildcard) return true;
  }
  return false;
}

bool CodeRecord::holds_only_data(const fs::path& folder) const {
  const auto is_here = [&](const fs::path& path) { return path.parent_path() == folder; };
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    if (entry.path().extension() == ".py") return false;
  }
  return std::ranges::none_of(outputs, is_here) && std::ranges::any_of(files, is_here, &File::path);
}

std::string CodeRecord::kind_of_output(const fs::path& file) const {
  const auto has = [&](const std::string& kind) { return std::ranges::count(outputs, kind) > 0; };
  if (outputs.empty() || find(file)) return "";
  for (fs::path up = file.parent_path(); up.has_relative_path(); up = up.parent_path()) {
    if (has(series_of(up) + '/')) return series_of(up) + '/';
  }
  if (has(wildcard_for(file))) return wildcard_for(file);
  return has(series_of(file)) ? series_of(file) : "";
}

void CodeRecord::learn_output(const fs::path& file, const fs::path& package) {
  fs::path folder = package;
  for (const fs::path& name : file.parent_path().lexically_relative(package)) {
    if (name == ".") break;
    const std::string start = (folder /= name) / "";
    const auto next = std::ranges::lower_bound(files, start, {}, &File::path);
    // A folder with an __init__.py is code, though the record may have none of its modules.
    if ((next == files.end() || !next->path.starts_with(start)) &&
        !is_there(folder / "__init__.py"))
      return outputs.push_back(series_of(folder) + '/');
  }
  outputs.push_back(has_data_like(file) ? series_of(file) : wildcard_for(file));
}

void CodeRecord::learn_series(const fs::path& file) { outputs.push_back(series_of(file)); }

bool is_numbered(const fs::path& file) {
  return file.stem().native().find_first_of("0123456789") != std::string::npos;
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
  if (!changed && is_first_rank) changed = added_data(*record, work_dir);
  if (!changed && is_first_rank && uncopied_inputs_of(work_dir, claim).is_among_the_first)
    changed = appeared_meanwhile(*record, study_dir, work_dir, modules);
  if (changed) throw UserError(note_changed_code(work_dir, *changed));
}

}  // namespace quorra::study
