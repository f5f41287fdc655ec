#include "launcher/files/tree_plan.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/directory/entries.h"
#include "study/directory/spare.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// Each attempt pays for these entries, though its run may need none of them.
constexpr size_t kMostAbove = 256;
constexpr size_t kMostInCommon = 32;
constexpr size_t kShortestSeries = 256;

std::string without_digits(std::string name) {
  std::erase_if(name, [](unsigned char letter) { return std::isdigit(letter); });
  return name;
}

// A study's folder in a --data-dir is named after its timeline.
bool holds_servers_data(const std::string& name) {
  return name.starts_with("quorra-") && name.size() == 23 &&
         name.find_first_not_of("0123456789abcdef", 7) == name.npos;
}

// A program elsewhere runs from where it is installed. Data may have an execute bit too.
std::optional<fs::path> program_behind(const fs::path& link, const fs::path& home, bool or_script) {
  std::error_code error;
  const fs::path real = fs::canonical(reach(link), error);
  if (error || is_within(real, home) || !is_executable(real)) return std::nullopt;
  const std::string start = start_of(real, 4);
  if (start != "\177ELF" && !(or_script && start.starts_with("#!"))) return std::nullopt;
  return real;
}

std::string renamed(const std::string& path, const std::map<std::string, std::string>& names) {
  for (const auto& [from, to] : names | std::views::reverse) {
    if (is_within(path, from)) return to + path.substr(from.size());
  }
  return path;
}

// As in a worktree or a submodule. A copy of it would lead there too.
bool leads_to_a_repository(const fs::path& path) {
  return path.filename() == ".git" && study::FileState::of(path);
}

}  // namespace

struct TreePlan::Entry {
  mode_t mode;
  uid_t owner;
  study::FileState state;
  uint64_t inode;
};

struct TreePlan::Way {
  fs::path at = "/";           // as far as it got
  std::optional<Entry> entry;  // of that, if it is the end
  size_t links = 0;
};

TreePlan::TreePlan(fs::path home, const fs::path& study_dir, ResultLists& results,
                   TreeMemory& memory)
    : home_(std::move(home)),
      study_dir_(fs::weakly_canonical(reach(study_dir))),
      runs_(fs::weakly_canonical(reach(study_dir / study::Entry::kRuns))),
      trust_(study_dir),
      results_(results),
      memory_(memory),
      room_(kMostUnnamed) {
  fs::path way;
  for (const fs::path& name : home_) open(way /= name, 0755);
  near_[home_] = false;
}

// "I could not look" is never "it is not there".
std::optional<TreePlan::Entry> TreePlan::examine(const fs::path& path) {
  struct stat status {};
  if (look([&] { return ::lstat(reach_name(path).c_str(), &status) == 0; })) {
    return Entry{
        status.st_mode,
        status.st_uid,
        {static_cast<uint64_t>(status.st_size),
         status.st_mtim.tv_sec * 1'000'000'000 + status.st_mtim.tv_nsec},
        status.st_nlink > 1 ? checksum(bytes_of(std::to_string(status.st_dev)), status.st_ino) : 0};
  }
  if (!is_no_path(errno)) throw FileError("examine", path, errno);
  return std::nullopt;
}

bool TreePlan::holds_study(const fs::path& folder) const {
  const auto has = [&](study::Entry entry) {
    return examine(folder / entry) || examine(study::spare_of(folder, entry));
  };
  return folder == study_dir_ || (has(study::Entry::kIdentity) && has(study::Entry::kSecret));
}

// Up to `most`. It keeps out of attempts' trees, where its looks would be taken for a run's.
size_t TreePlan::count_entries(const fs::path& folder, size_t most) {
  const std::vector<std::string> names = names_in(folder);
  size_t count = names.size();
  for (auto name = names.begin(); name != names.end() && count < most; ++name) {
    const std::optional<Entry> entry = examine(folder / *name);
    if (entry && S_ISDIR(entry->mode) && !is_shared(folder / *name, *entry))
      count += count_entries(folder / *name, most - count);
  }
  return count;
}

void TreePlan::remark_on_result(const fs::path& earlier) {
  if (earlier.empty()) return;
  memory_.remarks['e'] = fmt::format(
      "and those after it were not given {}, nor anything else that is an earlier study's "
      "result. To make an input of such a file, list it in runs.links by its own name.",
      earlier.string());
}

// The one place where a name is left out.
void TreePlan::drop_left_out(const fs::path& folder, std::vector<std::string>& names) {
  remark_on_result(results_.drop_results(folder, names));
  const bool is_a_studys = holds_study(folder), has_runs = folder == runs_.parent_path();
  std::erase_if(names, [&](const std::string& name) {
    const auto names_it = [&](const study::EntryFacts& facts) {
      const bool is_input = facts.entry == study::Entry::kStudyFile ||
                            facts.entry == study::Entry::kTable ||
                            facts.entry == study::Entry::kMeshes ||
                            (facts.kind == study::EntryKind::kResult && folder != study_dir_);
      return !is_input && name == facts.name;
    };
    return (is_a_studys && std::ranges::any_of(study::kEntries, names_it)) ||
           holds_servers_data(name) || (name == "solver.log" && folder == home_) ||
           (has_runs && name == runs_.filename());
  });
}

std::vector<std::string> TreePlan::names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(reach(folder), error), end; entry != end;
       entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && !is_no_path(error.value())) throw FileError("list", folder, error.value());
  if (folder == home_) std::erase_if(names, is_log_of_a_job);
  std::ranges::sort(names);
  drop_left_out(folder, names);
  return names;
}

TreePlan::Node& TreePlan::open(const fs::path& folder, mode_t mode) {
  Node& node = nodes_[folder];
  if (node.fate == Fate::kDeadEnd) node = {.fate = Fate::kFolder, .mode = mode};
  return node;
}

// There can be no copy of these. An environment's files know where they were installed.
bool TreePlan::is_shared(const fs::path& path, const Entry& entry) const {
  if (S_ISLNK(entry.mode) || S_ISFIFO(entry.mode) || is_within(home_, path)) return false;
  if (!S_ISDIR(entry.mode) && !S_ISREG(entry.mode)) return true;
  if (!look([&] { return ::access(reach(path).c_str(), R_OK) == 0; })) {
    if (may_pass(errno)) throw FileError("examine", path, errno);
    return true;
  }
  for (const char* machines : {"/dev", "/proc", "/sys"}) {
    if (path.parent_path() == machines && path != "/dev/shm") return true;
  }
  return S_ISDIR(entry.mode) && is_environment(path);
}

// It goes as the kernel would, and gives the tree each folder and link on the way.
bool TreePlan::walk(Way& way, const fs::path& path, bool is_listed) {
  for (const fs::path& name : path) {
    if (name == "." || name.empty()) continue;
    if (name == "/" || name == "..") {
      way.at = name == "/" ? name : way.at.parent_path();
      continue;
    }
    const fs::path next = way.at / name;
    const auto known = nodes_.find(next);
    const Fate fate = known == nodes_.end() ? Fate::kDeadEnd : known->second.fate;
    if (fate == Fate::kShared) return false;
    if (fate == Fate::kFolder) {
      way.at = next;
      continue;
    }
    const std::optional<Entry> entry = examine(next);
    if (!entry) return false;
    std::vector<std::string> names = {name};
    if (!is_listed) drop_left_out(way.at, names);
    if (names.empty() || (!is_listed && is_planted(next, *entry))) return false;
    if (is_shared(next, *entry)) {
      nodes_[next] = {.fate = Fate::kShared, .text = next};
      return false;
    }
    if (S_ISLNK(entry->mode)) {
      const fs::path target = fs::read_symlink(reach_name(next));
      if (const auto program = program_behind(next, home_, way.links > 0)) {
        nodes_[next] = {.fate = Fate::kShared, .text = *program};
        return false;
      }
      nodes_[next] = {.fate = Fate::kLink, .text = target};
      if (++way.links > kMostLinks || !walk(way, target, is_listed)) return false;
      continue;
    }
    way.at = next;
    if (S_ISDIR(entry->mode)) open(next, entry->mode);
  }
  return true;
}

TreePlan::Way TreePlan::lead_to(const fs::path& path, bool is_listed) {
  Way way;
  if (walk(way, path, is_listed)) way.entry = examine(way.at);
  if (!nodes_.contains(way.at) && !way.entry) way.at = way.at.parent_path();
  return way;
}

void TreePlan::surround(fs::path path) {
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (!is_within(path, home_)) {
      fill(path, Depth::kAbove, Need::kUnnamed, false);
    } else {
      near_.emplace(path, false);
    }
  }
}

void TreePlan::add_dead_end(const fs::path& path, const std::string& stands_for) {
  nodes_.emplace(path, Node{.text = stands_for});
}

bool TreePlan::is_folder(const std::string& path) const {
  const auto [known, is_new] = memory_.is_folder.try_emplace(path);
  std::error_code error;
  if (is_new) known->second = fs::is_directory(reach(path), error);
  return known->second;
}

// A crowd shares one dead end, or has none. But a run may write in a nearby folder after its
// finish, so each of those that the user can write has its own.
bool TreePlan::add_place_for_results(const fs::path& path) {
  const fs::path crowd = path.parent_path(), above = home_.parent_path();
  const auto can_write = [](const fs::path& one) {
    return ::access(reach(one).c_str(), W_OK) == 0;
  };
  if ((crowd != above && crowd != above.parent_path()) || crowd == home_ || !is_folder(path) ||
      !can_write(crowd) || !can_write(path))
    return false;
  nodes_.emplace(path, Node{.mode = S_IFDIR, .text = crowd / "."});
  return true;
}

void TreePlan::add_removed(fs::path path) {
  while (!nodes_.contains(path.parent_path())) path = path.parent_path();
  if (nodes_.at(path.parent_path()).fate != Fate::kFolder || nodes_.contains(path) || examine(path))
    return;
  nodes_[path] = {.is_declared = true, .text = path};
  removed_.insert(path);
}

// By the very look that found it, since a stranger's entry may come and go.
bool TreePlan::is_planted(const fs::path& path, const Entry& entry) const {
  return trust_.may_be_planted(path, entry.owner);
}

// A spin-up's result looks like one that a run would make afresh if it were missing. A folder stays
// real unless it is empty, so that runs can add their own results to it.
bool TreePlan::is_anothers_result(const fs::path& path, mode_t mode) {
  if (!results_.is_of_another_study(path, path)) return false;
  for (fs::path up = path; up.has_relative_path(); up = up.parent_path()) {
    if (listed_.contains(up) && results_.is_of_another_study(up, up)) return false;
  }
  return !S_ISDIR(mode) || fs::is_empty(reach(path));
}

void TreePlan::give(const fs::path& path, const Entry& entry, Need need, bool is_declared) {
  if (nodes_.size() > kMostEntries) {
    throw UserError(fmt::format(
        "each run would need its own copy of more than {} files, such as {}.\n  Name what the runs "
        "only read as {{home}}/PATH in runs.links. Or give the study file a folder of its own",
        kMostEntries, path.string()));
  }
  for (const auto& [pattern, even_if_named] : outputs_) {
    if ((even_if_named || need < Need::kNamed) &&
        ::fnmatch(pattern.c_str(), path.c_str(), FNM_PATHNAME) == 0)
      return;
  }
  const bool is_harmless =
      entry.state.size == 0 && path.parent_path() == home_ && may_be_a_log(path, true);
  const bool is_data = S_ISREG(entry.mode) && !is_harmless && !is_declared &&
                       is_within(path, home_) && !is_code(path, entry.mode) && !is_prose(path);
  if (is_data && path.parent_path() == home_ && may_be_a_log(path, true) &&
      is_our_output(start_of(path, 4096)))
    return;
  Node& node = nodes_[path];
  if (node.fate == Fate::kDeadEnd && is_shared(path, entry)) {
    node = {.fate = Fate::kShared, .text = path};
  } else if (node.fate == Fate::kDeadEnd && is_anothers_result(path, entry.mode)) {
    node = {.is_a_result = true, .mode = entry.mode, .text = path};
    return;
  } else if (node.fate == Fate::kDeadEnd && S_ISLNK(entry.mode)) {
    node = {.fate = Fate::kLink, .text = fs::read_symlink(reach_name(path))};
  } else if (node.fate == Fate::kDeadEnd && is_data) {
    // Only the user knows whether it is an input, or was left by a trial. A run that is not given
    // the first, or is given the second, may count with the wrong values.
    node = {.mode = entry.mode, .text = path};
    return;
  } else if (node.fate == Fate::kDeadEnd) {
    const Fate fate = S_ISDIR(entry.mode)    ? Fate::kFolder
                      : S_ISFIFO(entry.mode) ? Fate::kPipe
                                             : Fate::kFile;
    node = {.fate = fate, .mode = entry.mode, .state = entry.state, .inode = entry.inode};
  }
  if (node.fate == Fate::kFolder) return fill(path, Depth::kWhole, need, is_declared);
  node.need = std::max(node.need, need);
  node.is_declared |= is_declared;
  if (node.fate == Fate::kLink) links_to_follow_.push_back(path);
}

// A folder is copied if there is room for it.
void TreePlan::offer(const fs::path& path, const Entry& entry, Need need, bool is_declared) {
  if (S_ISDIR(entry.mode) && !is_shared(path, entry)) {
    const auto known = nodes_.find(path);
    const bool is_open = known != nodes_.end() && known->second.fate == Fate::kFolder;
    const Depth enough = is_open && known->second.is_declared ? Depth::kNear : Depth::kWhole;
    if (is_within(home_, path) || (is_open && known->second.depth >= enough)) return;
    const bool is_put_off = put_off_.contains(path) || memory_.crowded.contains(path) ||
                            path.filename().native().starts_with('.') || holds_study(path);
    const size_t count = is_put_off ? SIZE_MAX : count_entries(path, room_ + 1);
    if (count > room_) {
      if (!is_put_off) memory_.crowded.insert(path);
      if (!is_open) return add_dead_end(path, path);
      const auto is_inside = [&](const auto& next) { return is_within(next->first, path); };
      if (const auto next = nodes_.lower_bound(path / ""); next != nodes_.end() && is_inside(next))
        return fill(path, Depth::kNear, need, is_declared);
      known->second = {.text = path};
      return;
    }
    room_ -= count;
  }
  give(path, entry, need, is_declared);
}

void TreePlan::fill(const fs::path& folder, Depth depth, Need need, bool is_declared) {
  Node& node = nodes_.at(folder);
  if (node.fate != Fate::kFolder || node.depth > depth ||
      (node.depth == depth &&
       (depth == Depth::kAbove || (node.need >= need && node.is_declared >= is_declared))))
    return;
  const std::optional<Entry> own = examine(folder);
  if (!own) return;
  const std::string one_by_one = folder / ".";
  const bool was_listed = memory_.missed.contains(one_by_one);
  const bool is_common = own->mode & S_ISVTX;
  // Such as /home or /tmp.
  const bool is_others = depth == Depth::kAbove && (is_common || own->owner != ::geteuid());
  const bool is_far = !is_within(folder, home_.parent_path().parent_path());
  if (is_others && !was_listed && memory_.crowded.contains(one_by_one) &&
      (is_far || ::access(reach(folder).c_str(), W_OK) != 0))
    return;
  const std::vector<std::string> names = names_in(folder);
  if (is_others && !was_listed && names.size() > kMostAbove) {
    for (const std::string& name : names) add_place_for_results(folder / name);
    return void(memory_.crowded.insert(one_by_one));
  }
  node.depth = depth;
  need = node.need = std::max(node.need, need);
  is_declared = node.is_declared |= is_declared;
  std::error_code ignored;
  std::map<std::string, size_t> alike;
  for (const std::string& name : names) alike[without_digits(name)] += depth == Depth::kNear;
  for (const std::string& name : names) {
    const fs::path path = folder / name;
    const bool is_in_series =
        depth == Depth::kAbove ? names.size() > (is_common && is_far ? kMostInCommon : kMostAbove)
                               : alike[without_digits(name)] >= kShortestSeries;
    // Scripts find their project's top by it.
    if (name == ".git" && (need < Need::kNamed || leads_to_a_repository(path))) {
      nodes_.emplace(path, Node{.fate = Fate::kShared, .text = path});
    } else if (is_in_series && depth == Depth::kNear && is_declared && !is_common &&
               stems_.contains(folder / path.stem())) {
      if (const auto entry = examine(path)) give(path, *entry, stems_[folder / path.stem()], true);
    } else if (is_in_series && !was_listed) {
      if (!add_place_for_results(path)) add_dead_end(path, one_by_one);
    } else if (depth == Depth::kAbove) {
      add_dead_end(path, path);
    } else if (path == study_dir_ && !nodes_.contains(path)) {
      continue;
    } else if (const std::optional<Entry> entry = examine(path);
               entry && is_common && is_planted(path, *entry)) {
      if (S_ISDIR(entry->mode) && fs::is_empty(reach(path), ignored))
        continue;  // no run can miss anything
      if (is_declared && memory_.missed.contains(folder)) refuse_if_planted(path);
      add_dead_end(path, path);
    } else if (entry) {
      const bool is_beside = is_declared || put_off_.contains(path);
      depth == Depth::kWhole ? give(path, *entry, need, is_beside)
                             : offer(path, *entry, need, is_beside);
    }
  }
}

// What a link leads to is in the tree too, so that no write through it reaches an original.
void TreePlan::follow_links() {
  while (!links_to_follow_.empty()) {
    const fs::path path = links_to_follow_.back();
    links_to_follow_.pop_back();
    const Node link = nodes_.at(path);
    if (link.fate != Fate::kLink) continue;
    if (const auto program = program_behind(path, home_, true)) {
      nodes_[path] = {.fate = Fate::kShared, .text = *program};
      continue;
    }
    const Way way = lead_to(path.parent_path() / link.text);
    surround(way.entry ? way.at : way.at / "-");
    if (way.entry) offer(way.at, *way.entry, link.need, link.is_declared);
  }
}

void TreePlan::share(const fs::path& path) {
  const fs::path real = fs::canonical(reach(path));
  if (is_within(home_, real)) return;
  const Way way = lead_to(path.parent_path(), true);
  if (!way.entry) return;
  nodes_[way.at / path.filename()] = {.fate = Fate::kShared, .need = Need::kNamed, .text = real};
  surround(way.at / path.filename());
}

void TreePlan::add_template(const Templates::File& file) {
  remark_on_result(file.earlier_result);
  if (file.is_folder) results_.refresh(file.real);
  const fs::path folder = file.real.parent_path();
  if (const auto known = nodes_.find(folder);
      known == nodes_.end() || known->second.depth != Depth::kTemplate) {
    if (!lead_to(folder, true).entry) return;
    if (file.real != home_ && is_within(folder, home_) && folder != home_) near_[folder] = true;
    surround(file.real);
  }
  if (file.is_listed) lead_to((home_ / file.name).parent_path(), true);
  Node& node = nodes_[file.real];
  if (node.fate == Fate::kShared && is_within(file.real, home_)) return;
  node = {.fate = Fate::kTemplate, .need = Need::kNamed, .is_declared = true, .filled_from = &file};
  if (file.is_folder) node.fate = Fate::kFolder, node.depth = Depth::kTemplate;
  if (file.is_pipe) node.fate = Fate::kPipe;
  if (leads_to_a_repository(file.real)) node = {.fate = Fate::kShared, .text = file.real};
  if (!file.is_listed && !file.is_folder && is_anothers_result(file.real, S_IFREG)) {
    node = {.is_a_result = true, .mode = S_IFREG | 0644, .text = file.real};
    return;
  }
  if (file.link.empty()) return;
  node.fate = Fate::kLink, node.text = file.link;
  links_to_follow_.push_back(file.real);
}

void TreePlan::list(const fs::path& path) {
  std::error_code error;
  listed_.insert(fs::canonical(reach(path), error));
  listed_.insert(fs::canonical(reach(path.parent_path()), error) / path.filename());
}

void TreePlan::put_off(const fs::path& folder) {
  std::error_code error;
  put_off_.insert(fs::canonical(reach(folder), error));
}

bool TreePlan::is_declared(const fs::path& path) const {
  const auto is_put_off = [&](const fs::path& folder) {
    return !folder.empty() && !is_within(home_, folder) && is_within(path, folder);
  };
  if (!is_within(path, home_) || std::ranges::any_of(put_off_, is_put_off)) return true;
  for (fs::path up = path; is_within(up, home_) && up.has_relative_path(); up = up.parent_path()) {
    if ((near_.contains(up) && near_.at(up)) || (nodes_.contains(up) && nodes_.at(up).is_declared))
      return true;
  }
  return false;
}

std::optional<fs::path> TreePlan::add_whole(const fs::path& path, Need need) {
  const Way way = lead_to(path, need >= Need::kNamed);
  if (!way.entry) return std::nullopt;
  give(way.at, *way.entry, need, need != Need::kTried || is_declared(way.at));
  if (need >= Need::kNamed) nodes_.at(way.at).is_listed = true;
  surround(way.at);
  return way.at;
}

// A word that leads to the study file's folder, or above, is as likely to be that of a `cd ..`.
std::optional<fs::path> TreePlan::add_word(const fs::path& word, Need need) {
  const Way way = lead_to(home_ / word);
  const bool is_file = way.entry && !S_ISDIR(way.entry->mode);
  const fs::path folder = is_file ? way.at.parent_path() : way.at;
  if (is_within(home_, folder) && !is_file) {
    surround(folder / "-");
    return std::nullopt;
  }
  if (way.entry) give(way.at, *way.entry, need, true);
  if (is_file) stems_[folder / way.at.stem()] = need;
  if (folder != home_) near_[folder] = true;
  for (fs::path up = folder.parent_path(); is_within(up, home_) && up != home_;
       up = up.parent_path())
    near_[up] = true;
  surround(folder);
  return way.entry ? std::optional(way.at) : std::nullopt;
}

void TreePlan::put_under_name(const fs::path& real, const std::string& name, bool stays,
                              bool twin) {
  if (name.empty() || name == ".." || real == home_ / name) return;
  const std::string place = home_ / name;
  const auto known = nodes_.find(real);
  const bool is_own = known != nodes_.end() && known->second.fate != Fate::kShared;
  if (is_own && !is_within(home_, real)) named_[real] = place;
  if (named_.contains(real) && !stays) moved_[real] = place;
  // Two copies could not be compared without trying their dead ends.
  const auto is_its_dead_end = [&](const auto& one) {
    return one.second.fate == Fate::kDeadEnd && is_within(one.first, real);
  };
  twin |= moved_.contains(real) && hints_.make_an_archive() && !is_untried_second_name(real);
  if (twin && named_.contains(real) && std::ranges::none_of(nodes_, is_its_dead_end))
    twins_[real] = place;
  const Fate fate = named_.contains(real) ? Fate::kLink : Fate::kShared;
  std::erase_if(nodes_, [&](const auto& one) { return is_within(one.first, place); });
  nodes_[place] = {
      .fate = fate, .need = Need::kNamed, .is_second_name = fate == Fate::kLink, .text = real};
}

std::string TreePlan::spot_of(const std::string& path) const { return renamed(path, moved_); }

std::string TreePlan::name_of(const std::string& path) const { return renamed(path, named_); }

std::optional<std::string> TreePlan::copy_of(const fs::path& folder) const {
  std::error_code error;
  const auto node = nodes_.find(folder.is_absolute() ? fs::canonical(folder, error) : "");
  if (node == nodes_.end() || node->second.depth < Depth::kNear) return std::nullopt;
  return node->first;
}

bool TreePlan::leads_to(const fs::path& path) const {
  for (fs::path up = path; up.has_relative_path(); up = up.parent_path()) {
    if (nodes_.contains(up)) return up == path || nodes_.at(up).fate != Fate::kFolder;
  }
  return false;
}

std::vector<std::string> TreePlan::tried_unnamed() const {
  std::vector<std::string> names;
  for (const fs::path path : memory_.missed_twice) {
    if (path.filename() != "." && (!is_declared(path) || !results_at(path).empty()) &&
        examine(path))
      names.push_back(path.lexically_relative(home_));
  }
  return names;
}

std::vector<fs::path> TreePlan::results_at(const fs::path& place) const {
  const fs::path path = place.lexically_normal();
  std::vector<fs::path> results;
  for (auto node = nodes_.lower_bound(path);
       node != nodes_.end() && node->first.starts_with(path.native()); ++node) {
    if (node->second.is_a_result &&
        (node->first == path || fs::path(node->first).parent_path() == path))
      results.emplace_back(node->first);
  }
  return results;
}

std::set<std::string> TreePlan::unnamed() const {
  std::set<std::string> names;
  for (const std::string& tried : memory_.missed_twice) {
    for (const fs::path& result : results_at(tried)) names.insert(result.lexically_relative(home_));
  }
  for (const auto& [path, node] : nodes_) {
    if (node.fate != Fate::kDeadEnd || is_declared(path) ||
        names.contains(fs::path(path).lexically_relative(home_)))
      continue;
    const fs::path name = *fs::path(path).lexically_relative(home_).begin();
    if (!trust_.may_be_planted(home_ / name)) names.insert(name);
  }
  return names;
}

void TreePlan::refuse_if_planted(const fs::path& path) const {
  if (const auto entry = examine(path); !entry || !is_planted(path, *entry)) return;
  throw UserError(fmt::format(
      "a run tried {}, which another user owns, in a folder where others may put files.\n  If you "
      "trust it, name it as {{home}}/PATH in runs.links. Or make a copy of your own",
      path.string()));
}

// What is beside the named comes first, and the rest of the study file's folder last.
void TreePlan::fill_what_is_near() {
  for (; !near_.empty() || !links_to_follow_.empty(); follow_links()) {
    for (const auto& [folder, is_declared] : std::exchange(near_, {})) {
      const Need need = is_declared ? Need::kBesideNamed : Need::kUnnamed;
      if (nodes_.contains(folder)) fill(folder, Depth::kNear, need, is_declared);
    }
  }
}

void TreePlan::complete(const std::string& command_line) {
  for (const fs::path path : memory_.missed) {
    refuse_if_planted(path);
    if (path.filename() != ".") {
      if (is_declared(path)) add_whole(path, Need::kTried);
    } else if (const Way way = lead_to(path); way.entry) {
      if (!is_within(way.at, home_)) fill(way.at, Depth::kAbove, Need::kUnnamed, false);
      surround(way.at / "-");
    }
  }
  surround(home_);
  follow_hints(command_line);
  // Such as the folder of a link that leads elsewhere. A look for an absent name would not show.
  for (const auto& [path, node] : nodes_) {
    if (node.fate == Fate::kFolder && node.depth == Depth::kWay && !is_within(home_, path) &&
        !is_within(path, home_) && !memory_.crowded.contains(fs::path(path) / "."))
      fill(path, Depth::kAbove, Need::kUnnamed, false);
  }
}

}  // namespace quorra::launcher
