#include "launcher/input_lists.h"

#include <fmt/core.h>
#include <fnmatch.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "launcher/templates.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Kind = Input::Kind;

// Each attempt pays for these entries, though its run may need none of them.
constexpr size_t kMostUnnamed = 2000;
constexpr size_t kMostLinksAbove = 256;
constexpr size_t kShortestSeries = 256;
constexpr size_t kMostSearchedBytes = 32 << 10;
constexpr size_t kMostBytesBeforeRunPath = 4 << 20;

std::string without_digits(std::string name) {
  std::erase_if(name, [](unsigned char letter) { return std::isdigit(letter); });
  return name;
}

bool is_job_log(const std::string& name) {
  return ::fnmatch("slurm-*.out", name.c_str(), 0) == 0 ||
         ::fnmatch("*.[oe][1-9][0-9][0-9][0-9]*", name.c_str(), 0) == 0;
}

// A copy would not find the libraries or modules that lie beside the real file.
bool must_run_in_place(const fs::path& file, bool is_linked) {
  if (::access(reach(file).c_str(), X_OK) != 0) return false;
  const std::string start = start_of(file, 4);
  if (start != "\177ELF") return is_linked && start.starts_with("#!");
  return is_linked || start_of(file, kMostBytesBeforeRunPath).find("$ORIGIN/..") != SIZE_MAX;
}

// A study's folder in a --data-dir is named after its timeline.
bool holds_servers_data(const std::string& name) {
  return name.starts_with("quorra-") && name.size() == 23 &&
         name.find_first_not_of("0123456789abcdef", 7) == name.npos;
}

}  // namespace

std::string start_of(const fs::path& file, size_t most) {
  std::string text(most, '\0');
  text.resize(std::ifstream(reach(file)).read(text.data(), std::ssize(text)).gcount());
  return text;
}

std::string settings_in(const fs::path& file) {
  const std::string text = start_of(file, kMostSearchedBytes);
  return text.find('\0') == text.npos ? text : "";
}

bool is_within(const fs::path& path, const fs::path& folder) {
  return (path / "").native().starts_with((folder / "").native());
}

bool is_environment(const fs::path& folder) {
  std::error_code error;
  return fs::exists(reach(folder / "pyvenv.cfg"), error) ||
         fs::exists(reach(folder / "conda-meta"), error);
}

void find_names_above(std::string_view text, std::set<std::string>& names) {
  for (size_t at = 0; (at = text.find("../", at)) != text.npos;) {
    at += 3;
    const std::string_view name =
        text.substr(at, text.find_first_of("/ \t\r\n\"'`;:,&|<>()", at) - at);
    if (name.find_first_not_of('.') != name.npos && name.size() <= NAME_MAX) names.emplace(name);
  }
}

struct InputLists::Walk {
  fs::path root;
  Extent extent;
  std::vector<fs::path> above;  // the folders that are being read
  size_t unnamed_room = kMostUnnamed;
};

InputLists::InputLists(const fs::path& study_dir, ResultLists& results,
                       std::set<fs::path> meant_to_be_shared, fs::path withheld)
    : runs_(study_dir / study::Entry::kRuns),
      trust_(study_dir),
      results_(results),
      meant_to_be_shared_(std::move(meant_to_be_shared)),
      withheld_(std::move(withheld)) {}

// Any word of a command is tried as a path, so one that this user cannot follow is simply no path.
bool InputLists::is_input(const fs::path& path) {
  // Most words of a command name nothing, which one call can tell.
  if (::access(reach(path).c_str(), F_OK) != 0 && errno == ENOENT) return false;
  std::error_code error;
  const fs::path real = fs::canonical(reach(path), error);
  if (error && may_pass(error.value())) throw fs::filesystem_error("cannot examine", path, error);
  if (error) return false;
  if (const auto known = inputs_.find(path); known != inputs_.end()) return known->second;
  std::vector<std::string> names = {real.filename()};
  drop_results(real.parent_path(), names);
  return inputs_[path] = !names.empty();
}

void InputLists::drop_results(const fs::path& folder, std::vector<std::string>& names) {
  const fs::path earlier = results_.drop_results(folder, names);
  if (earlier.empty()) return;
  left_out_['e'] = fmt::format(
      "and those after it were not given {}, nor anything else that is an earlier study's result. "
      "To make an input of such a file, `touch` it.",
      earlier.string());
}

bool InputLists::is_never_copied(const fs::path& path) const {
  const bool is_folder = fs::is_directory(reach(path));
  if (::access(reach(path).c_str(), is_folder ? R_OK | X_OK : R_OK) != 0) return true;
  if (!is_folder) return !fs::is_regular_file(reach(path)) || belongs_to_a_study(path);
  try {
    return is_same_file(path, runs_) || holds_servers_data(path.filename()) ||
           is_environment(path) || belongs_to_a_study(path);
  } catch (const fs::filesystem_error&) {
    return true;  // it has a study's entries, which this user may not examine
  }
}

// It gives up when `room` is spent, of which results take none.
void InputLists::list_into(Input& folder, Walk& walk, size_t& room, bool are_neighbours) {
  std::vector<std::string> names;
  for (const fs::path& entry : fs::directory_iterator(reach(folder.source))) {
    if (names.size() == room && !is_there(folder.source / kResultLists)) break;
    names.push_back(entry.filename());
  }
  std::ranges::sort(names);
  drop_results(folder.source, names);
  room -= std::min(room, names.size());
  if (room == 0) return;
  std::erase_if(names,
                [&](const auto& name) { return trust_.may_be_planted(folder.source / name); });
  std::map<std::string, size_t> alike;
  for (const std::string& name : names) alike[without_digits(name)] += are_neighbours;
  const auto is_in_series = [&](const std::string& name) {
    const std::string letters = without_digits(name);
    return letters != name && alike.at(letters) >= kShortestSeries;
  };
  std::erase_if(names, [&](const std::string& name) {
    if (!is_job_log(name) || !is_in_series(name)) return false;
    left_out_['j'] = fmt::format(
        "and those after it were not given {} and hundreds like it, which look like the logs of "
        "batch jobs. If the runs read them, name them as {{home}}/... in the command.",
        (folder.source / name).string());
    return true;
  });
  // A series would take all the room.
  const auto series = std::ranges::stable_partition(names, std::not_fn(is_in_series));
  if (!series.empty() && (series.size() == names.size() || names.size() > kMostUnnamed))
    folder.besides_series.emplace(names.begin(), series.begin());
  const bool only_links = walk.extent == Extent::kLinks || walk.extent == Extent::kAllLinks;
  walk.above.push_back(folder.source);
  for (const std::string& name : names) {
    const fs::path path = folder.source / name;
    Input input = {.name = name, .source = path};
    std::error_code error;
    const bool is_link = fs::is_symlink(reach_name(path), error);
    if (is_link) input.source = fs::weakly_canonical(reach(path), error);
    if (error || !fs::exists(reach(input.source), error)) continue;
    const auto leads_back = [&](const fs::path& above) { return is_within(above, input.source); };
    // Scripts use .git to find their project's top, or its version.
    const bool is_meant_to_be_shared = name == ".git" || meant_to_be_shared_.contains(path);
    if (is_link && !only_links && is_within(input.source, walk.root) &&
        is_within(folder.source, walk.root)) {
      input = {Kind::kLink, name, input.source.lexically_relative(folder.source)};
    } else if (is_never_copied(input.source) || std::ranges::any_of(walk.above, leads_back) ||
               (walk.extent != Extent::kWhole && is_meant_to_be_shared) ||
               must_run_in_place(input.source, is_link)) {
      input.kind = Kind::kShared;
    } else if (only_links) {
      input.kind = Kind::kAfar;
    } else if (!fs::is_directory(reach(input.source))) {
      const bool is_withheld = walk.extent != Extent::kWhole && input.source == withheld_;
      input.kind = is_withheld ? Kind::kCrowded : Kind::kFile;
    } else if (!are_neighbours && !is_link) {
      input.kind = Kind::kFolder;
      list_into(input, walk, room, false);
    } else if (are_neighbours && name.starts_with('.')) {
      input.kind = Kind::kCrowded;
    } else {
      size_t left = walk.unnamed_room;
      list_into(input, walk, left, false);
      if (left > 0) {
        input.kind = Kind::kFolder;
        walk.unnamed_room = std::min(walk.unnamed_room, left);
      } else {
        input.kind = Kind::kCrowded;
        input.contents.clear();
      }
    }
    folder.contents.push_back(std::move(input));
  }
  walk.above.pop_back();
}

const Input& InputLists::list(const fs::path& path, Extent extent, const fs::path& top) {
  if (const auto known = lists_.find({path, extent, top}); known != lists_.end())
    return known->second;
  Input input = {.source = fs::canonical(reach(path))};
  if (!fs::is_directory(reach(input.source))) {
    if (!is_never_copied(input.source)) input.kind = Kind::kFile;
  } else if (extent != Extent::kWhole || !is_never_copied(input.source)) {
    input.kind = Kind::kFolder;
    Walk walk = {!top.empty() && is_within(input.source, top) ? top : input.source, extent};
    input.are_neighbours = extent != Extent::kWhole;
    size_t room = extent == Extent::kLinks ? kMostLinksAbove : SIZE_MAX;
    if (::access(reach(input.source).c_str(), R_OK) == 0)
      list_into(input, walk, room, extent == Extent::kNeighbours);
  }
  return lists_[{path, extent, top}] = std::move(input);
}

const std::set<std::string>& InputLists::names_above(const Input& input) {
  const auto [found, is_new] = names_above_.try_emplace(&input);
  for (std::vector<const Input*> left(is_new, &input); !left.empty();) {
    const Input& next = *left.back();
    left.pop_back();
    for (const Input& inner : next.contents) left.push_back(&inner);
    if (next.kind == Kind::kFile) find_names_above(settings_in(next.source), found->second);
  }
  return found->second;
}

}  // namespace quorra::launcher
