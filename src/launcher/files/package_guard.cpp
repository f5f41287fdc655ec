#include "launcher/files/package_guard.h"

#include <fmt/core.h>

#include <algorithm>

#include "launcher/files/input_files.h"
#include "platform/os/files.h"
#include "study/directory/directory.h"
#include "study/directory/entries.h"

namespace quorra::launcher {

namespace fs = std::filesystem;

namespace {

// Of a folder that may be any other work of the user's. Each attempt examines its entries.
constexpr size_t kMostUnsureEntries = 2000;
// Of one shared place, so that a launch need not begin by reading terabytes.
constexpr uint64_t kMostBytesReadWhole = 2ULL << 30;

bool is_crowded(const fs::path& folder) {
  std::error_code error;
  size_t count = 0;
  for (fs::recursive_directory_iterator entry(folder, error), end; entry != end;
       entry.increment(error)) {
    if (study::is_never_data(entry->path())) entry.disable_recursion_pending();
    if (++count > kMostUnsureEntries) return true;
  }
  return bool(error);
}

// Those that begin a path in quotes, as in `HERE / "data"` or f"{HERE}/data/{name}".
std::set<fs::path> folders_spelt_in(const std::string& code, const fs::path& place) {
  std::set<fs::path> folders;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(place, error)) {
    if (!entry.is_directory(error) || study::is_never_data(entry.path())) continue;
    const std::string name = entry.path().filename();
    for (const char* before : {"\"", "'", "\"/", "'/", "\"./", "'./", "}/"}) {
      for (const char after : {'"', '\'', '/'}) {
        if (code.find(before + name + after) != code.npos) folders.insert(entry.path());
      }
    }
  }
  return folders;
}

}  // namespace

int64_t PackageGuard::since_ns() const {
  return static_cast<int64_t>(record_.find(Kind::kFact, InputRecord::kBeginning).value_or(0));
}

bool PackageGuard::is_newer_than_record(const fs::path& file) const {
  return since_ns() != 0 && study::time_of_change(file) > since_ns();
}

bool PackageGuard::is_recorded_data(const fs::path& file) const {
  return record_.find(Kind::kInput, file) || record_.find(Kind::kLarge, file) ||
         record_.find(Kind::kNearby, file);
}

bool PackageGuard::is_result(const fs::path& file) const {
  study::CodeRecord known;
  for (const auto& [series, one] : record_.all(Kind::kResults)) known.results.push_back(series);
  return known.is_result(file) && !is_recorded_data(file);
}

void PackageGuard::record_inputs(const std::vector<fs::path>& files, bool is_unsure,
                                 bool is_relative) {
  uint64_t room = kMostBytesReadWhole;
  for (const fs::path& file : std::set(files.begin(), files.end())) {
    const auto state = study::FileState::of(file);
    if (!state || is_recorded_data(file)) continue;
    const Kind kind = is_unsure ? Kind::kNearby : state->size > room ? Kind::kLarge : Kind::kInput;
    if (kind == Kind::kInput) room -= state->size;
    record_.add(kind, file, digest_(kind, file, *state), is_relative);
  }
}

// A package that is now found by another path, as on another host, is held to its earlier files.
void PackageGuard::follow_move(const fs::path& top, const Packages& found) {
  const auto& places = record_.all(Kind::kPlace);
  const auto earlier = std::ranges::find_if(places, [&](const auto& place) {
    return fs::path(place.first).filename() == top.filename() && !found.contains(place.first);
  });
  if (places.contains(top) || earlier == places.end()) return;
  const std::string old = earlier->first;
  for (const Kind kind :
       {Kind::kInput, Kind::kModule, Kind::kNearby, Kind::kResults, Kind::kPlace}) {
    for (const auto& [path, digest] : std::map(record_.all(kind))) {
      if (!is_within(path, old)) continue;
      record_.add(kind, top.native() + path.substr(old.size()), digest);
      record_.replace(kind, path, 0);
    }
  }
}

// Likewise for the modules that solvers have reported, since a run could count before they do
// again.
void PackageGuard::follow_modules(const std::set<fs::path>& search_path) {
  for (const auto& [old, one] : record_.all(Kind::kSearched)) {
    if (search_path.contains(old)) continue;
    for (const auto& [module, digest] : std::map(record_.all(Kind::kModule))) {
      if (!is_within(module, old)) continue;
      const fs::path name = fs::path(module).lexically_relative(old);
      const auto now = std::ranges::find_if(
          search_path, [&](const fs::path& folder) { return is_there(folder / name); });
      if (now == search_path.end()) continue;
      record_.replace(Kind::kModule, module, 0);
      record_.add(Kind::kModule, *now / name, digest);
    }
  }
  for (const fs::path& folder : search_path) record_.add(Kind::kSearched, folder, 1);
}

PackageGuard::Packages PackageGuard::find_packages(const Found& found) {
  Packages packages;
  for (const auto& [name, path] : found.modules) {
    // A folder on the search path is a package even without an __init__.py.
    fs::path top = path;
    for (fs::path up = fs::path(name).parent_path(); !up.empty(); up = up.parent_path())
      top = top.parent_path();
    if (path.extension() != ".py") continue;
    top == path ? add_package_of(path, packages) : void(packages[top]);
  }
  for (const auto& [top, package] : packages) follow_move(top, packages);
  follow_modules(found.search_path);
  for (const auto& [module, digest] : std::map(record_.all(Kind::kModule))) {
    Packages own;
    add_package_of(module, own);
    for (const auto& [top, package] : own) follow_move(top, packages);
  }
  check_modules(found, packages);
  std::erase_if(packages, [&](const auto& one) { return is_same_file(one.first, record_.home()); });
  add_neighbours(packages);
  return packages;
}

PackageGuard::Verdict PackageGuard::check(const Found& found, Leave leave,
                                          const std::set<std::string>& at_work, bool for_solvers) {
  if (for_solvers && (since_ns() == 0 || leave == Leave::kAnything)) {
    const fs::path mark = study_dir_ / study::Entry::kLauncher / "now";
    replace_hint(mark, "");
    const int64_t now = study::time_of_change(mark).value_or(1);
    record_.replace(Kind::kFact, InputRecord::kBeginning, now);
    record_.add(Kind::kFact, InputRecord::kBeginning, now);
  }
  leave_ = leave;
  verdict_ = {};
  for_solvers_ = {.is_new = !record_.find(Kind::kFact, InputRecord::kFirstJob)};
  const Packages packages = find_packages(found);
  for (const auto& [top, package] : packages) {
    check_new_files(found, {top, package.is_whole, package.is_unsure}, at_work);
    for (const fs::path& folder : package.folders) {
      if (!package.is_whole && !packages.contains(folder) && may_hold_data(folder))
        check_new_files(found, {folder}, at_work);
    }
  }
  for (const fs::path& path : found.spelt) check_spelt(path);
  record_.send();  // first, since another launcher may have recorded other digests
  for (const Kind kind : {Kind::kInput, Kind::kLarge, Kind::kModule, Kind::kNearby})
    compare(kind, found);
  record_.send();
  for_solvers_.since_ns = since_ns();
  for (const auto& [series, one] : record_.all(Kind::kResults))
    for_solvers_.results.push_back(series);
  for (const fs::path& place : found.shared) {
    for_solvers_.results.push_back(study::series_of(place, true));
    for_solvers_.passed_over.push_back(place);
  }
  std::ranges::sort(for_solvers_.files, {}, &study::CodeRecord::File::path);
  std::ranges::sort(for_solvers_.passed_over);
  if (for_solvers && verdict_.change.empty() && study::CodeRecord::read(study_dir_) != for_solvers_)
    for_solvers_.write(study_dir_);
  return std::move(verdict_);
}

const PackageGuard::Module& PackageGuard::read_module(const fs::path& file,
                                                      study::FileState state) {
  const auto known = modules_.try_emplace(file).first;
  if (const uint64_t stamp = stamp_of(file); known->second.stamp != stamp) {
    const std::string text = start_of(file, state.size);
    known->second = {stamp, checksum(bytes_of(text)), text.find("__file__") != text.npos};
    if (known->second.finds_itself)
      known->second.folders = folders_spelt_in(text, file.parent_path());
  }
  return known->second;
}

// A lone module may compute the name of any other folder beside it.
void PackageGuard::add_neighbours(Packages& packages) {
  Packages neighbours;
  for (const auto& [top, package] : packages) {
    if (package.is_whole) continue;
    for (const fs::path& folder : list_folder(top)) {
      std::error_code error;
      const bool is_recorded = record_.find(Kind::kPlace, folder).has_value();
      if (package.folders.contains(folder) || packages.contains(folder) ||
          crowded_.contains(folder) || study::is_never_data(folder) ||
          !fs::is_directory(folder, error) || !may_hold_data(folder))
        continue;
      if (!is_recorded && (is_there(folder / "__init__.py") || is_crowded(folder))) {
        crowded_.insert(folder);
        continue;
      }
      neighbours[folder].is_unsure = true;
    }
  }
  packages.merge(neighbours);
}

void PackageGuard::add_package_of(const fs::path& module, Packages& packages) {
  Package kind;
  fs::path top = module;
  while (top.has_relative_path() && is_there(top.parent_path() / "__init__.py"))
    top = top.parent_path();
  if (top == module) {
    const auto state = study::FileState::of(module);
    if (!state || !read_module(module, *state).finds_itself) return;
    top = module.parent_path();
    kind.is_whole = false;
    kind.folders = read_module(module, *state).folders;
  }
  packages.emplace(top, kind).first->second.folders.merge(kind.folders);
}

void PackageGuard::check_modules(const Found& found, Packages& packages) {
  std::map<std::string, std::vector<fs::path>> files_about;
  for (const fs::path& file : list_folder(study::import_reports_in(study_dir_))) {
    try {
      if (!reports_.contains(file))
        reports_[file] = decode<study::ImportReport>(bytes_of(read_file(file).value_or("")));
      files_about[reports_[file].path].push_back(file);
    } catch (const CorruptData&) {
      reports_.erase(file);  // it is still being written, or a power cut has emptied it
    }
  }
  for (const auto& [module, files] : files_about) {
    std::vector<study::ImportReport> reports;
    for (const fs::path& file : files) reports.push_back(reports_[file]);
    const bool had_objected = !verdict_.change.empty();
    check_module(reports);
    if (study::FileState::of(module)) continue;
    // Only another solver can show that the change has been undone.
    for (const fs::path& file : files) {
      if (!had_objected && !verdict_.change.empty() && reports_[file].is_late) remove_file(file);
    }
  }
  for (const auto& [module, digest] : record_.all(Kind::kModule)) {
    if (!found.programs.contains(module)) add_package_of(module, packages);
  }
}

// The reports are all of one module.
void PackageGuard::check_module(const std::vector<study::ImportReport>& reports) {
  const std::string& path = reports.front().path;
  std::optional<uint64_t> early;  // the digest that it had when the record was begun
  std::set<uint64_t> late;
  bool is_older_than_record = false;
  for (const study::ImportReport& report : reports) {
    is_older_than_record |= report.since_ns != since_ns();
    if (report.since_ns != since_ns()) continue;
    report.is_late ? void(late.insert(report.digest)) : void(early = report.digest);
  }
  const auto state = study::FileState::of(path);
  const bool was_written = state && study::time_of_change(path) > since_ns();
  const uint64_t digest = state ? read_module(path, *state).digest : 0;
  if (record_.find(Kind::kModule, path) || is_recorded_data(path)) return;
  if (!state || (early && early != digest && !was_written)) {
    // Only the jobs see that file, as in a container.
    if (early) late.insert(*early);
    if (late.size() > 1) object(path, "changed");
    return;
  }
  if (!early && !is_older_than_record && leave_ == Leave::kNothing)
    return object(path, "changed or added");
  record_.add(Kind::kModule, path, early.value_or(digest));
}

bool PackageGuard::may_hold_data(const fs::path& folder) const {
  return !is_result(folder / "-") && !is_environment(folder) &&
         !is_same_file(folder, record_.home()) && !study::StudyDirectory::holds_study(folder);
}

void PackageGuard::list_data(const fs::path& folder, bool is_whole, bool with_modules,
                             std::set<fs::path>& seen, Listing& data) {
  std::error_code error;
  if (!seen.insert(fs::canonical(folder, error)).second) return;  // a link leads in a circle
  fs::directory_iterator entries(folder, error);
  if (error && !is_no_path(error.value())) throw FileError("list", folder, error.value());
  for (const fs::directory_entry& entry : entries) {
    const fs::path &path = entry.path(), name = path.filename();
    if (study::is_never_data(name) || (name.extension() == ".py" && !with_modules)) continue;
    const bool is_folder = entry.is_directory(error);
    if (is_result(is_folder ? path / "-" : path) || (is_folder && !is_whole)) continue;
    if (is_litter(name) || is_document(name) || is_log_of_a_job(name) ||
        (is_folder && !may_hold_data(path))) {
      for_solvers_.passed_over.push_back(path);
    } else if (is_folder) {
      list_data(path, true, with_modules, seen, data);
    } else if (const auto state = study::FileState::of(path)) {
      data[path] = *state;
    }
  }
}

void PackageGuard::check_new_files(const Found& found, const study::CodeRecord::Folder& folder,
                                   const std::set<std::string>& at_work) {
  const bool is_first_look = !record_.find(Kind::kPlace, folder.path);
  record_.add(Kind::kPlace, folder.path,
              folder.is_unsure ? InputRecord::kUnsure : InputRecord::kUsedInPlace);
  for_solvers_.packages.push_back(folder);
  Listing data;
  std::set<fs::path> seen;
  list_data(folder.path, folder.is_whole, found.hides_modules, seen, data);
  const auto is_at_work = [&](const auto& number) {
    return at_work.contains(number.first) ||
           (for_solvers_.is_new && is_there(study_dir_ / study::Entry::kRuns / number.first));
  };
  for (const auto& [path, state] : data) {
    if (is_recorded_data(path) || is_result(path) || record_.find(Kind::kModule, path)) continue;
    const auto is_around = [&file = path](const fs::path& place) { return is_within(file, place); };
    if ((!is_first_look || state.size == 0) && std::ranges::any_of(found.shared, is_around))
      continue;
    const auto numbers = study::numbers_in(path, folder.path);
    const auto own = std::ranges::find_if(numbers, is_at_work);
    const Kind kind = folder.is_unsure ? Kind::kNearby : Kind::kInput;
    if (own != numbers.end() && (!is_first_look || is_newer_than_record(path))) {
      record_.add(Kind::kResults, own->second, 1);
    } else if (const uint64_t digest = digest_(kind, path, state); digest == 0) {
      for_solvers_.passed_over.push_back(path);
    } else if (is_first_look || leave_ != Leave::kNothing) {
      record_.add(kind, path, digest);
    } else if (folder.is_unsure && !study::may_have_been_read(path)) {
      verdict_.watched.push_back(study::SharedInput::unless_unread(path, {UINT64_MAX}));
    } else {
      const fs::path inner = path.lexically_relative(folder.path);
      object(path, "added",
             "If the runs write such files, put each run's number in their names. Or move away "
             "those that they have written, and " +
                 line_to_share(inner.has_parent_path() ? folder.path / *inner.begin()
                                                       : fs::path(folder.path)));
    }
  }
}

void PackageGuard::check_spelt(const fs::path& path) {
  const bool is_first_look = !record_.find(Kind::kSpelt, path);
  record_.add(Kind::kSpelt, path, 1);
  if (study::FileState::of(path).value_or(study::FileState()).size == 0) {
    for_solvers_.unwritten.push_back(path);
  } else if (is_first_look || leave_ == Leave::kAnything) {
    record_inputs({path}, false, false);
  } else if (!is_recorded_data(path) && digest_(Kind::kInput, path, *study::FileState::of(path))) {
    object(path, "written",
           "A script spells that absolute path, so all the runs have the same file. If each needs "
           "its own, use a relative path. If they are meant to write it together, empty it, and " +
               line_to_share(path));
  }
}

std::string PackageGuard::if_the_runs_write(const fs::path& file, const Found& found) const {
  const bool is_shared = std::ranges::any_of(
      found.shared, [&](const fs::path& place) { return is_within(file, place); });
  fs::path place = file;
  for (const study::CodeRecord::Folder& package : for_solvers_.packages) {
    // The next run may make another file in the same folder.
    if (is_within(file, package.path) && is_newer_than_record(file.parent_path()))
      place = package.path / *file.lexically_relative(package.path).begin();
  }
  return "A file that has contents when a study begins is an input. If each run is to write its "
         "own, use a relative path. If they are meant to write it together, empty it first" +
         (is_shared ? "" : ", and " + line_to_share(place));
}

void PackageGuard::compare(Kind kind, const Found& found) {
  for (const auto& [path, recorded] : std::map(record_.all(kind))) {
    const int64_t changed_ns = study::time_of_change(path).value_or(0);
    const auto state = study::FileState::of(path);
    const uint64_t digest = !state                  ? 0
                            : kind == Kind::kModule ? read_module(path, *state).digest
                                                    : digest_(kind, path, *state);
    if (digest != recorded && leave_ == Leave::kAnything) {
      record_.replace(kind, path, state && state->size > 0 ? digest : 0);
    } else if (!state) {
      object(path, "removed");
    } else if (digest != recorded && (kind != Kind::kNearby || study::may_have_been_read(path))) {
      object(path, "changed", kind == Kind::kModule ? "" : if_the_runs_write(path, found));
    }
    if (!state) continue;
    const bool is_sure_data = kind == Kind::kInput || kind == Kind::kLarge;
    for_solvers_.files.push_back({path, is_sure_data ? changed_ns : 0});
    if (kind == Kind::kNearby) {
      verdict_.watched.push_back(study::SharedInput::unless_unread(
          path, digest == recorded ? *state : study::FileState{UINT64_MAX}));
    } else if (is_sure_data || changed_ns > since_ns()) {
      verdict_.watched.push_back({path, *state});
    }
  }
}

std::string PackageGuard::line_to_share(const fs::path& path) const {
  return fmt::format("add this to `links` under [runs]:\n    \"{{home}}/{}\"",
                     path.lexically_relative(record_.home()).string());
}

void PackageGuard::object(const std::string& file, const char* change, std::string hint) {
  if (!verdict_.change.empty()) return;
  verdict_.change = fmt::format("{} was {}", file, change);
  verdict_.hint = std::move(hint);
}

}  // namespace quorra::launcher
