#include "launcher/files/package_guard.h"

#include <fmt/core.h>

#include <algorithm>

#include "launcher/files/input_files.h"
#include "platform/os/files.h"
#include "study/directory/directory.h"

namespace quorra::launcher {

namespace fs = std::filesystem;

namespace {

// Of a folder that may be any other work of the user's. Each attempt examines its entries.
constexpr size_t kMostUnsureEntries = 2000;
constexpr uint64_t kLargestUnsureDigest = 4 << 20;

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

void PackageGuard::read_record() {
  record_ = study::CodeRecord::read(study_dir_).value_or(study::CodeRecord());
}

// Several launchers may write the record at once. Each adds again whatever it finds missing.
PackageGuard::Verdict PackageGuard::check(const Found& found, bool has_counted_runs,
                                          std::optional<int64_t> counted_run_began_ns) {
  read_record();
  if (record_.since_ns == 0) record_ = study::CodeRecord::begin(study_dir_);
  const study::CodeRecord before = record_;
  verdict_ = {};
  Packages packages;
  for (const auto& [name, path] : found.modules) {
    // A folder on the search path is a package even without an __init__.py.
    fs::path top = path;
    for (fs::path up = fs::path(name).parent_path(); !up.empty(); up = up.parent_path())
      top = top.parent_path();
    if (path.extension() != ".py") continue;
    top == path ? add_package_of(path, {}, packages) : void(packages[top]);
  }
  check_modules(found, has_counted_runs, packages);
  std::erase_if(packages, [&](const auto& one) { return is_same_file(one.first, home_); });
  add_neighbours(packages);
  for (const auto& [top, package] : packages) {
    Listing data;
    std::set<fs::path> seen;
    const auto take = [&](const fs::path& folder, bool is_whole) {
      Listing part;
      list_data(folder, is_whole, found.hides_modules, seen, part);
      if (std::ranges::count(record_.packages, folder.native()) == 0) {
        record_.packages.push_back(folder);
        record_data(top, package, part);
      }
      data.merge(part);
    };
    take(top, package.is_whole);
    for (const fs::path& folder : package.folders) {
      if (!package.is_whole && !packages.contains(folder) && may_hold_data(folder))
        take(folder, true);
    }
    check_data(top, data);
    if (counted_run_began_ns && record_.is_learning)
      hold_what_was_left_alone(top, data, *counted_run_began_ns);
  }
  has_looked_ = true;
  if (counted_run_began_ns) record_.is_learning = false;
  if (record_ != before) record_.write(study_dir_);
  return std::move(verdict_);
}

const PackageGuard::Module& PackageGuard::read_module(const fs::path& file,
                                                      study::FileState state) {
  const auto [known, is_new] = modules_.try_emplace(file);
  if (is_new || known->second.state != state) {
    const std::string text = start_of(file, state.size);
    known->second = {state, checksum(bytes_of(text)), text.find("__file__") != text.npos};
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
      const bool is_recorded = std::ranges::count(record_.packages, folder.native()) > 0;
      if (package.folders.contains(folder) || packages.contains(folder) ||
          crowded_.contains(folder) || study::is_never_data(folder) ||
          !fs::is_directory(folder, error) || !may_hold_data(folder))
        continue;
      if (!is_recorded && (is_there(folder / "__init__.py") || is_crowded(folder))) {
        crowded_.insert(folder);
        continue;
      }
      if (!is_recorded) record_.note_as_unsure(folder);
      neighbours[folder].was_reported = package.was_reported;
    }
  }
  packages.merge(neighbours);
}

uint64_t PackageGuard::digest_in(const fs::path& top, const fs::path& file,
                                 study::FileState state) const {
  return state.size > kLargestUnsureDigest && record_.is_unsure(top) ? checksum(encode(state))
                                                                     : digest_(file, state);
}

void PackageGuard::add_package_of(const fs::path& module, Package kind, Packages& packages) {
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

void PackageGuard::check_modules(const Found& found, bool has_counted_runs, Packages& packages) {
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
    const bool had_objected = !verdict_.objection.empty();
    check_module(reports, has_counted_runs);
    if (!study::FileState::of(module)) {
      // Only another solver can show that the change has been undone.
      for (const fs::path& file : files) {
        if (!had_objected && !verdict_.objection.empty() && reports_[file].is_late)
          remove_file(file);
      }
    } else if (!found.programs.contains(module)) {
      add_package_of(module, {.was_reported = true}, packages);
    }
  }
}

// The reports are all of one module.
void PackageGuard::check_module(const std::vector<study::ImportReport>& reports,
                                bool has_counted_runs) {
  const std::string& path = reports.front().path;
  std::optional<uint64_t> early;  // the digest that it had when the record was begun
  std::set<uint64_t> late;
  bool is_older_than_record = false;
  for (const study::ImportReport& report : reports) {
    is_older_than_record |= report.since_ns != record_.since_ns;
    if (report.since_ns != record_.since_ns) continue;
    report.is_late ? void(late.insert(report.digest)) : void(early = report.digest);
  }
  const auto state = study::FileState::of(path);
  const bool was_written = state && study::time_of_change(path) > record_.since_ns;
  const uint64_t digest = state ? read_module(path, *state).digest : 0;
  const study::CodeRecord::File* const recorded = record_.find(path);
  if (recorded && !recorded->package.empty()) return;
  if (!recorded && (!state || (early && early != digest && !was_written))) {
    // Only the jobs see that file, as in a container.
    if (early) late.insert(*early);
    if (late.size() > 1) object(path, "changed");
    return;
  }
  if (!state) return object(path, "removed");
  if (!recorded) {
    if (!early && !is_older_than_record && has_counted_runs)
      return object(path, "changed or added");
    record_.add({path, early.value_or(digest)});
  }
  if (record_.find(path)->digest != digest) object(path, "changed");
  if (was_written) verdict_.watched.push_back({path, *state});
}

bool PackageGuard::may_hold_data(const fs::path& folder) const {
  return !record_.is_output(folder / "-") && !is_environment(folder) &&
         !is_same_file(folder, home_) && !study::StudyDirectory::holds_study(folder);
}

void PackageGuard::list_data(const fs::path& folder, bool is_whole, bool with_modules,
                             std::set<fs::path>& seen, Listing& data) const {
  std::error_code error;
  if (!seen.insert(fs::canonical(folder, error)).second) return;  // a link leads in a circle
  fs::directory_iterator entries(folder, error);
  if (error && !is_no_path(error.value())) throw FileError("list", folder, error.value());
  for (const fs::directory_entry& entry : entries) {
    const fs::path &path = entry.path(), name = path.filename();
    if (study::is_never_data(name) || is_litter(name) || is_document(name) ||
        is_log_of_a_job(name) || (name.extension() == ".py" && !with_modules))
      continue;
    if (!entry.is_directory(error)) {
      if (const auto state = study::FileState::of(path)) data[path] = *state;
    } else if (is_whole && may_hold_data(path)) {
      list_data(path, true, with_modules, seen, data);
    }
  }
}

// A package that a solver has reported has been used by then, so its newer files are the runs'.
void PackageGuard::record_data(const fs::path& top, const Package& package, const Listing& data) {
  const auto is_the_runs = [&](study::FileState state) {
    return package.was_reported && state.written_ns > record_.since_ns;
  };
  for (const auto& [path, state] : data) {
    if (is_the_runs(state) && !record_.is_output(path)) record_.learn_series(path);
  }
  for (const auto& [path, state] : data) {
    if (record_.is_output(path) || record_.find(path)) continue;
    if (const uint64_t digest = digest_in(top, path, state)) record_.add({path, digest, top});
  }
  for (const auto& [path, state] : data) {
    if (is_the_runs(state)) record_.learn_output(path, top);
  }
}

void PackageGuard::check_data(const fs::path& top, const Listing& data) {
  const bool is_unsure = record_.is_unsure(top);
  const auto object_if_used = [&](const fs::path& path, const char* change) {
    if (!is_unsure || study::may_have_been_read(path)) return object(path, change);
    verdict_.watched.push_back(study::SharedInput::unless_unread(path, {UINT64_MAX}));
  };
  for (const auto& [path, state] : data) {
    if (const study::CodeRecord::File* const recorded = record_.find(path)) {
      if (recorded->package.empty()) continue;
      if (recorded->digest != digest_in(top, path, state)) object_if_used(path, "changed");
      verdict_.watched.push_back(is_unsure ? study::SharedInput::unless_unread(path, state)
                                           : study::SharedInput{path, state});
    } else if (!record_.is_output(path)) {
      // Every run does much the same, so the first ones show which kinds of file the runs make.
      const bool is_numbered = study::is_numbered(path), is_apart = !record_.has_data_like(path);
      if (record_.is_learning ? is_numbered || is_apart
                              : has_looked_ && is_numbered && is_apart &&
                                    !record_.holds_only_data(path.parent_path())) {
        record_.learn_output(path, top);
      } else if (digest_in(top, path, state) != 0) {
        object_if_used(path, "added");
      }
    }
  }
  for (const study::CodeRecord::File& file : record_.files) {
    if (file.package == top.native() && !data.contains(file.path) && !is_there(file.path))
      object(file.path, "removed");
  }
}

// A whole run has gone by without a write of that kind, so these files are the user's, or tables
// that are computed once. Later runs may read either.
void PackageGuard::hold_what_was_left_alone(const fs::path& top, const Listing& data,
                                            int64_t since_ns) {
  std::set<std::string> written = {""};
  for (const auto& [path, state] : data) {
    if (record_.is_output(path) && study::time_of_change(path).value_or(since_ns) >= since_ns)
      written.insert(record_.kind_of_output(path));
  }
  for (const auto& [path, state] : data) {
    if (written.contains(record_.kind_of_output(path))) continue;
    if (const uint64_t digest = digest_in(top, path, state)) record_.add({path, digest, top});
  }
}

void PackageGuard::object(const std::string& file, const char* change) {
  if (!verdict_.objection.empty()) return;
  verdict_.objection = fmt::format(
      "{} was {} after runs had begun, in code that they use where it lies, so the maps would mix "
      "two models.\n  Undo the change, or use another --dir for a new study. If the change cannot "
      "alter any result, give `quorra run` --same-model. If the runs write that file, let them "
      "write it in their work directories",
      file, change);
}

}  // namespace quorra::launcher
