#include "launcher/files/collector.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <sstream>
#include <unordered_map>

#include "launcher/files/input_files.h"
#include "launcher/files/safe_moves.h"
#include "launcher/files/short_names.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kExpected[] = "mirrors";
// Each line of the Logs there has a letter for its kind, a run, a space and the text of a remark.
// Or for a kChange: the length of the copy's path, and the two paths.
constexpr char kChange = 'c';
constexpr char kKept = 'k';
constexpr char kReplaced = 'r';
constexpr char kSpared = 's';
constexpr char kDeleted = 'd';
constexpr char kLogs[] = "collected";
// Each task holds a tree, and waits for a sync, which those that wait together share.
constexpr size_t kLeastTasks = 8, kMostTasks = 128, kRunsForEachTask = 4;
constexpr uint64_t kMostRescued = 1 << 20;  // of one run

std::string remark_on_kept(const fs::path& file, const fs::path& original, const std::string& why) {
  return fmt::format(
      "wrote files that stay in the work directory, such as {}. It did not go to {}: {}. To have "
      "the runs write one file together, name it as {{home}}/... in the command. To have each "
      "keep its own copy of a folder, list that in runs.templates.",
      file.lexically_normal().string(), original.string(), why);
}

fs::path note_of_tree(const fs::path& work_dir) {
  return work_dir.parent_path() / (".tree-of-" + work_dir.filename().native());
}

// Or as finish left it, in the place of a dead end.
bool is_unwritten(const fs::path& work_dir, const fs::path& copy, const Placed& placed) {
  return have_same_bytes(copy, placed.original) ||
         (placed.kind == Placed::Kind::kDeadEnd &&
          study::is_as_opened(work_dir, copy, placed.original));
}

bool is_a_repository(const Placed& one) {
  return one.kind == Placed::Kind::kLink && fs::path(one.path).filename() == ".git";
}

// All but the inputs that the run was given: dead ends, their canaries, repositories, and the
// folders they are in.
std::vector<Placed> without_inputs(std::vector<Placed> placed) {
  std::set<fs::path> wanted;
  for (const Placed& one : placed) {
    if (one.kind != Placed::Kind::kDeadEnd && !one.path.ends_with(study::kCanary) &&
        !is_a_repository(one))
      continue;
    for (fs::path path = one.path; !path.empty() && wanted.insert(path).second;)
      path = path.parent_path();
  }
  std::erase_if(placed, [&](const Placed& one) { return !wanted.contains(one.path); });
  return placed;
}

}  // namespace

void remove_unchanged(const fs::path& work_dir, const std::vector<Placed>& placed) {
  using Kind = Placed::Kind;
  const auto at = [&](const Placed& one) {
    return reach_name((work_dir / one.path).lexically_normal());
  };
  std::vector<std::string> replaced;
  std::vector<const Placed*> folders;
  for (const Placed& one : placed) {
    const auto holds_it = [&](const std::string& folder) { return is_within(one.path, folder); };
    if (one.path.empty() || std::ranges::any_of(replaced, holds_it)) continue;
    std::error_code gone;
    const fs::file_status status = fs::symlink_status(at(one), gone);
    if (one.kind == Kind::kFolder && fs::is_directory(status)) {
      folders.push_back(&one);
    } else if (one.kind == Kind::kFolder || one.kind == Kind::kTemplate) {
      if (fs::is_symlink(status)) replaced.push_back(one.path);
    } else if (one.kind == Kind::kDeadEnd) {
      if (!fs::is_regular_file(status) || is_unwritten(work_dir, at(one), one))
        fs::remove(at(one), gone);  // a folder, only if empty
    } else if (is_a_repository(one)) {
      // The user's own, which a later git command here would change.
      if (fs::read_symlink(at(one), gone) == one.original) ::unlink(at(one).c_str());
    } else if (one.kind == Kind::kFile && fs::is_regular_file(status) &&
               study::FileState::of(at(one)) == one.state) {
      ::unlink(at(one).c_str());
    }
  }
  for (const Placed* one : folders | std::views::reverse) ::rmdir(at(*one).c_str());
}

bool is_quorras(const std::string& name) {
  constexpr std::array kStarts = {".quorra-",      ".attempt-",          ".attaches-late",
                                  ".dead-end",     study::kNoteOfInputs, "quorra-nodes",
                                  "quorra-rank.sh"};
  return name == kLogName ||
         std::ranges::any_of(kStarts, [&](const char* start) { return name.starts_with(start); });
}

bool HeldBack::covers(const fs::path& file) const {
  struct stat status {};
  return ::stat(reach(file).c_str(), &status) != 0 ||
         std::ranges::count(inodes, status.st_ino) > 0 ||
         fs::last_write_time(reach(file)).time_since_epoch().count() > written_after;
}

fs::path side_mirror_of(const fs::path& work_dir) {
  const fs::path run = work_dir.parent_path(), runs = run.parent_path();
  const fs::path launcher = runs.parent_path() / study::Entry::kLauncher;
  const std::string attempt = read_file(note_of_tree(work_dir)).value_or(work_dir.filename());
  if (fs::is_symlink(reach_name(runs)) || fs::is_symlink(reach_name(launcher)))
    return "../.mirror-" + attempt;
  return fmt::format("../../../{}/trees/{}-{}", launcher.filename().string(),
                     run.filename().string(), attempt);
}

void note_earlier_tree(const fs::path& work_dir, uint32_t attempt) {
  replace_file(note_of_tree(work_dir), std::to_string(attempt));
}

void forget_earlier_tree(const fs::path& work_dir) { remove_file(note_of_tree(work_dir)); }

fs::path tree_of(const fs::path& work_dir) {
  return (work_dir / side_mirror_of(work_dir)).lexically_normal();
}

// One work directory. It follows no link, since a run may have put one in the place of anything.
class Collector::Removal {
 public:
  Removal(Collector& collector, JobId id)
      : collector_(collector), id_(id), work_dir_(collector.work_dir_of(id)) {}

  void run(bool is_of_a_large_study) {
    const auto record = read_file(collector_.record_of(id_));
    // Without it, nothing is known to be Quorra's own.
    if (!record || record->empty()) return collector_.forget(id_);
    auto placed = decode<std::vector<Placed>>(bytes_of(*record));
    for (const Placed& one : placed) placed_[one.path] = &one;
    const Placed* const top = placed_.contains("") ? placed_.at("") : nullptr;
    if (top) inner_ = way_to(top->original, placed);
    if (top) follow_move(top->original, placed);
    // The study's directory is not in the tree, so a run that has results for it makes its own.
    const fs::path own = fs::canonical(reach(collector_.runs_.parent_path()));
    const Placed left_out = {own.filename(), own, Placed::Kind::kDeadEnd};
    if (top && top->original == own.parent_path()) placed_.emplace(left_out.path, &left_out);
    spares_the_top_ = top && top->kind == Placed::Kind::kSparedTop;
    has_own_code_ = top && top->kind == Placed::Kind::kTopWithCode;
    if (const auto held = read_file(tree_ / kHeldBack)) held_ = decode<HeldBack>(bytes_of(*held));
    const auto can_drop_log = [&](const fs::path& log) {
      return collector_.removes_work_dirs_ ||
             (is_of_a_large_study && collector_.gathered_.add(id_, log));
    };
    if (top)
      collector_.stock_.take_out(tree_, inner_, work_dir_, held_.has_value(), can_drop_log,
                                 [this](const fs::path& path) { return is_only_opened(path); });
    take_out_of_tree();
    // What a run makes at the top is its own, unless runs.links names that folder.
    const fs::path home = top && top->kind == Placed::Kind::kFolder ? top->original : "";
    if (is_there(work_dir_)) visit("", home, home);
    if (is_there(tree_)) {
      visit(side_, "", "");
      folders_.push_back(tree_);
    }
    collector_.append(changes_);
    for (const auto& [listed_in, moves] : results_) move_all(listed_in, moves);
    if (!failure_.empty()) throw UserError(failure_);
    for (const fs::path& note : notes_) remove_whole(note);
    for (const fs::path& folder : folders_) ::rmdir(reach(folder).c_str());
    leave_work_dir(is_of_a_large_study);
    if (!kept_.empty()) collector_.remark(id_, kKept, kept_);
    remark_on_top();
    if (!replaced_.empty()) {
      collector_.remark(id_, kReplaced,
                        fmt::format("replaced an earlier study's results, which were set aside, "
                                    "such as {}. Delete those if you do not need them.",
                                    replaced_.string()));
    }
    remove_file(collector_.record_of(id_));
    collector_.stock_.hand_on(tree_);
  }

 private:
  using Moves = std::vector<std::pair<fs::path, fs::path>>;  // each folder before its contents

  // Only a run that has left files of its own needs more than its log.
  void leave_work_dir(bool is_of_a_large_study) {
    const fs::path log = work_dir_ / kLogName;
    const auto is_the_runs = [&](const fs::path& path) {
      return !is_quorras(path.filename()) || fs::is_directory(fs::symlink_status(reach_name(path)));
    };
    const std::vector<fs::path> left = list_folder(work_dir_);
    const bool has_files = std::ranges::any_of(left, is_the_runs);
    if (!has_files &&
        (collector_.removes_work_dirs_ ||
         (is_of_a_large_study && (left.empty() || collector_.gathered_.add(id_, log))))) {
      for (const fs::path& path : left) remove_file(path);
      ::rmdir(reach(work_dir_).c_str());
      ::rmdir(reach(work_dir_.parent_path()).c_str());
      return;
    }
    // The run may have recorded the path that it had.
    if (!inner_.empty() && (has_files || !results_.empty())) {
      std::error_code error;
      fs::create_directories(reach(inner_.parent_path()), error);
      fs::create_symlink(work_dir_.lexically_relative(inner_.parent_path()), reach(inner_), error);
    }
  }

  // Whether a dead end in the project is still the empty folder, or the copy, that finish put
  // there.
  bool is_only_opened(const fs::path& path) const {
    const auto found = placed_.find(path.lexically_relative(inner_));
    if (found == placed_.end() || found->second->kind != Placed::Kind::kDeadEnd) return false;
    const fs::file_status status = fs::symlink_status(reach(path));
    return fs::is_directory(status)
               ? list_folder(path).empty()
               : fs::is_regular_file(status) && is_unwritten(work_dir_, path, *found->second);
  }

  // A folder on the way that was given as a link has the short name.
  fs::path way_to(const fs::path& home, const std::vector<Placed>& placed) const {
    fs::path way = tree_, original = "/";
    for (const fs::path& name : home.relative_path()) {
      const auto is_its_link = [&, folder = (original /= name).native()](const Placed& one) {
        return one.kind == Placed::Kind::kLink && one.original == folder &&
               (work_dir_ / one.path).lexically_normal() == way / name;
      };
      way /= std::ranges::any_of(placed, is_its_link) ? kShortName : name;
    }
    return way;
  }

  // The project may have been moved since, with or without what lay near it.
  void follow_move(const fs::path& old_home, std::vector<Placed>& placed) const {
    const fs::path home = fs::canonical(reach(collector_.home_));
    for (Placed& one : placed) {
      if (home == old_home || one.original.empty()) continue;
      const fs::path now =
          fs::weakly_canonical(home / fs::path(one.original).lexically_relative(old_home));
      if (is_within(one.original, old_home) || is_taken(now)) one.original = now;
    }
  }

  void remark_on_top() {
    const char* const remedy =
        "To have results collected, write them in a folder that lies beside the study file.";
    if (!deleted_.empty()) {
      collector_.remark(
          id_, kDeleted,
          fmt::format("wrote files that runs.remove_work_dirs deleted, such as {}. Up to 16, and 1 "
                      "MiB, were moved to {} instead. {}",
                      (work_dir_ / deleted_).string(), rescued_.string(), remedy));
    }
    if (spared_.empty()) return;
    collector_.remark(
        id_, kSpared,
        fmt::format(
            "wrote files that may be results, and stay in the work directory, such as {}. {}{}",
            (work_dir_ / spared_).string(), remedy,
            collector_.removes_work_dirs_ ? " To have the others deleted, list the scripts and the "
                                            "files that they are given in runs.templates."
                                          : ""));
  }

  // The work directory takes the place of the link to it. Another launcher may be doing this too,
  // but neither call can harm a folder that is in its place already.
  void take_out_of_tree() const {
    if (inner_.empty() || !fs::is_directory(fs::symlink_status(reach_name(inner_)))) return;
    make_unsynced_folder(work_dir_.parent_path());  // which may have been cleaned away
    ::unlink(reach_name(work_dir_).c_str());
    open_to_owner(inner_);
    if (::rename(reach(inner_).c_str(), reach_name(work_dir_).c_str()) != 0 && is_taken(inner_) &&
        !fs::is_directory(fs::symlink_status(reach_name(work_dir_))))
      throw FileError("move", inner_, errno);
  }

  // A folder at the top is reached through its descriptor. Another launcher may be doing this too.
  fs::path inside(const fs::path& folder) {
    if (folder.empty()) return work_dir_;
    const fs::path first = *folder.begin() == ".." ? side_ : *folder.begin();
    const fs::path top = (work_dir_ / first).lexically_normal();
    Descriptor& held = tops_[top];
    if (!held) held = Descriptor(open_file(top.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW));
    if (!held) throw FileError("open", top, errno);
    return fmt::format("/proc/self/fd/{}/{}", held.get(),
                       folder.lexically_relative(first).string());
  }
  fs::path at(const fs::path& path) { return inside(path.parent_path()) / path.filename(); }

  void visit(const fs::path& folder, const fs::path& original, const fs::path& listed_in) {
    open_to_owner(folder.empty() ? work_dir_ : folder == side_ ? tree_ : at(folder));
    for (const fs::path& path : list_folder(inside(folder))) {
      const fs::path name = path.filename();
      const fs::file_type type = fs::symlink_status(reach(path)).type();
      const auto found = placed_.find(folder / name);
      const Placed* const placed = found == placed_.end() ? nullptr : found->second;
      const auto was = [&](Placed::Kind kind) { return placed && placed->kind == kind; };
      if ((work_dir_ / folder / name).lexically_normal() == inner_) continue;
      const bool is_ours = !placed && (folder.empty() || folder == side_) && is_quorras(name);
      const bool stays = was(Placed::Kind::kTemplate) || is_ours || (!placed && original.empty());
      if (is_ours && (!folder.empty() || (name.native().starts_with('.') &&
                                          !name.native().starts_with(study::kNoteOfInputs)))) {
        notes_.push_back(path);
      } else if (name == "__pycache__" && !was(Placed::Kind::kTemplate)) {
        remove_whole(path);
      } else if (stays) {
        const bool is_new = !placed && !is_ours, is_spared = is_new && spares_the_top_;
        if (is_spared) spared_ = folder / name;
        if (!collector_.removes_work_dirs_ || is_spared) continue;
        if (is_new && !rescue(path, rescued_ / name) && has_own_code_) {
          spared_ = folder / name;
          continue;
        }
        if (is_new) deleted_ = folder / name;
        remove_whole(path);
      } else if (type == fs::file_type::directory && was(Placed::Kind::kFolder)) {
        visit(folder / name, placed->original, placed->original);
        folders_.push_back(path);
      } else if (type == fs::file_type::directory && was(Placed::Kind::kDeadEnd)) {
        if (::rmdir(reach(path).c_str()) != 0) visit_opened(*placed);
        folders_.push_back(path);
      } else if (type == fs::file_type::symlink
                     ? was(Placed::Kind::kLink) || was(Placed::Kind::kDeadEnd)
                 : type == fs::file_type::fifo
                     ? was(Placed::Kind::kPipe)
                     : (was(Placed::Kind::kFile) || was(Placed::Kind::kDeadEnd)) &&
                           (study::FileState::of(path) == placed->state ||
                            is_unwritten(work_dir_, path, *placed))) {
        ::unlink(reach(path).c_str());
      } else if (placed) {
        note_change(*placed, placed->original);
      } else if (type == fs::file_type::fifo || type == fs::file_type::socket) {
        ::unlink(reach(path).c_str());  // it holds nothing, and could not be synced or copied
      } else if (held_ && type == fs::file_type::regular && held_->covers(path)) {
        keep(folder / name, original / name, "whatever was writing it may not have finished it");
      } else {
        // An opened dead end of an earlier tree, as when a backup was written over the study.
        if (is_within(folder, side_) && original == listed_in && ::rmdir(reach(path).c_str()) == 0)
          continue;
        results_[listed_in].emplace_back(folder / name, original / name);
        if (type != fs::file_type::directory) continue;
        visit(folder / name, original / name, listed_in);
        folders_.push_back(path);
      }
    }
  }

  // A folder that began empty, in the place of one that was not copied.
  void visit_opened(const Placed& placed) {
    std::error_code error;
    const fs::path real = fs::canonical(reach(placed.original), error);
    if (error || collector_.results_.trust().may_be_planted(placed.original))
      return note_change(placed, placed.original);
    visit(placed.path, real, real);
  }

  // No reading of a script proves that a file is scratch. But small ones cost little to keep.
  // Returns whether no file is left.
  bool rescue(const fs::path& path, const fs::path& to) {
    const fs::file_status status = fs::symlink_status(reach_name(path));
    if (fs::is_directory(status)) {
      const auto stays = [&](const fs::path& inner) {
        return !rescue(inner, to / inner.filename());
      };
      return std::ranges::count_if(list_folder(path), stays) == 0;
    }
    if (!fs::is_regular_file(status)) return true;
    const uint64_t cost = std::max<uint64_t>(fs::file_size(reach(path)), kMostRescued / 16);
    if (cost > room_) return false;
    room_ -= cost;
    make_folder(to.parent_path());
    return move_unless_taken(path, to);
  }

  void note_change(const Placed& placed, const fs::path& original) {
    const std::string copy =
        fs::path(fmt::format("{}/{}/{}", id_.run, id_.attempt, placed.path)).lexically_normal();
    changes_ += fmt::format("{}{} {} {}{}", kChange, id_.run, copy.size(), copy, original.string());
    changes_ += '\0';
  }

  bool is_replaceable(const fs::path& to, const fs::path& now_at) const {
    return !fs::is_directory(fs::symlink_status(reach_name(now_at))) &&
           collector_.results_.is_of_another_study(to, now_at);
  }

  // Such as a colleague's case. By hand the run could not have written there either.
  bool is_a_read_only_input(const fs::path& folder) const {
    return ::access(reach(folder).c_str(), W_OK) != 0 && (errno == EACCES || errno == EROFS) &&
           std::ranges::any_of(placed_ | std::views::values, [&](const Placed* one) {
             return one->kind != Placed::Kind::kFolder && is_within(one->original, folder);
           });
  }

  // A failure holds up no other result.
  void move_all(const fs::path& listed_in, const Moves& moves) try {
    if (is_a_read_only_input(listed_in))
      return keep(moves.front().first, moves.front().second, "that folder is read-only");
    std::vector<ResultLists::Result> listed;
    collector_.results_.refresh(listed_in);
    for (const auto& [from, to] : moves) {
      if (!is_taken(to) || is_replaceable(to, to)) {
        sync_path(at(from));
        listed.push_back({to, at(from)});
      } else if (fs::is_directory(fs::symlink_status(reach_name(to)))) {
        collector_.results_.refresh(to);
      }
    }
    collector_.results_.add(listed_in, listed);
    std::set<fs::path> folders;
    for (const auto& [from, to] : moves) {
      move(from, to, listed_in);
      folders.insert(to.parent_path());
    }
    for (const fs::path& folder : folders) sync_path(folder);
    collector_.results_.note_scratch(listed_in, std::exchange(contested_, {}));
  } catch (const std::runtime_error& error) {
    failure_ = error.what();
  }

  void move(const fs::path& result, const fs::path& to, const fs::path& listed_in) try {
    if (!closed_.empty() && is_within(to, closed_)) return keep(result, to, "that name is taken");
    if (is_taken(to) && is_replaceable(to, to)) {
      // Another run may have just replaced it, so it is judged again where no other can reach it.
      const fs::path old = new_draft_beside(to);
      fs::path aside = collector_.results_.place_for_replaced(listed_in, to);
      make_closed_folders(aside.parent_path());
      while (is_taken(aside)) aside += ".later";
      if (::rename(reach_name(to).c_str(), reach(old).c_str()) == 0) {
        const bool is_anothers = is_replaceable(to, old);
        move_unless_taken(old, is_anothers ? aside : to);
        if (is_anothers) replaced_ = aside;
      }
    }
    const fs::file_status own = fs::symlink_status(reach(at(result)));
    const fs::perms mode = own.permissions() & ~(fs::perms::group_write | fs::perms::others_write);
    std::error_code not_ours;  // as from a container
    if (fs::is_regular_file(own) && mode != own.permissions())
      fs::permissions(at(result), mode, not_ours);
    if (fs::is_directory(own)) {
      if (::mkdir(reach(to).c_str(), static_cast<mode_t>(mode | fs::perms::owner_all)) == 0) return;
      if (errno != EEXIST) throw FileError("create", to, errno);
      struct stat status {};
      if (::lstat(reach_name(to).c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
          !collector_.results_.trust().trusts_user(status.st_uid))
        closed_ = to;
    } else if (!move_unless_taken(at(result), to)) {
      keep(result, to, "that name is taken");
      contested_.push_back(to);
    }
  } catch (const std::runtime_error& error) {
    failure_ = error.what();
  }

  void keep(const fs::path& file, const fs::path& original, const std::string& why) {
    if (kept_.empty()) kept_ = remark_on_kept(work_dir_ / file, original, why);
  }

  Collector& collector_;
  const JobId id_;
  const fs::path work_dir_;
  const fs::path side_ = side_mirror_of(work_dir_);
  const fs::path tree_ = (work_dir_ / side_).lexically_normal();
  const fs::path rescued_ = collector_.records_ / "deleted" / std::to_string(id_.run);
  uint64_t room_ = kMostRescued;
  std::unordered_map<std::string, const Placed*> placed_;
  std::map<fs::path, Moves> results_;  // by the original folder that is to list them
  std::vector<fs::path> folders_;      // each after its contents
  std::vector<fs::path> notes_;        // of Quorra's own. A second try would need them
  std::vector<fs::path> contested_;    // where its results could not go
  std::string changes_;
  std::map<fs::path, Descriptor> tops_;
  std::optional<HeldBack> held_;
  std::string kept_;
  std::string failure_;  // of a result that a later try may move
  fs::path replaced_;
  fs::path closed_;            // a name that no folder of the user's has
  fs::path spared_, deleted_;  // of what the run made at the top
  bool has_own_code_ = false;
  bool spares_the_top_ = false;
  fs::path inner_;  // where the work directory was while its job ran
};

Collector::Collector(const fs::path& study_dir, fs::path home, ResultLists& results,
                     TreeStock& stock, bool removes_work_dirs, size_t runs_at_once)
    : home_(std::move(home)),
      runs_(study_dir / study::Entry::kRuns),
      records_(study_dir / study::Entry::kLauncher),
      results_(results),
      stock_(stock),
      removes_work_dirs_(removes_work_dirs),
      most_tasks_(std::clamp(runs_at_once / kRunsForEachTask, kLeastTasks, kMostTasks)),
      gathered_(study_dir) {}

fs::path Collector::work_dir_of(JobId id) const {
  return runs_ / std::to_string(id.run) / std::to_string(id.attempt);
}

fs::path Collector::record_of(JobId id) const {
  return records_ / kExpected / fmt::format("{}-{}", id.run, id.attempt);
}

void Collector::expect(JobId id, const std::vector<Placed>& placed) const {
  if (placed.empty()) return forget(id);
  study::write_for_a_job(record_of(id), text_of(encode(placed)));
}

std::vector<JobId> Collector::expected() const {
  std::vector<JobId> ids;
  for (const fs::path& record : list_folder(records_ / kExpected)) {
    JobId id;
    char dash = 0;
    std::istringstream name(record.filename());
    if (name >> id.run >> dash >> id.attempt && record == record_of(id)) ids.push_back(id);
  }
  return ids;
}

// Each collection brings one more try of the oldest that failed.
void Collector::collect(JobId id, bool is_of_a_large_study) {
  start({id, is_of_a_large_study});
  std::unique_lock lock(failing_);
  if (failed_.empty()) return;
  Collection again = std::move(failed_.front());
  failed_.pop_front();
  lock.unlock();
  start(std::move(again));
}

void Collector::start(Collection collection) {
  if (tasks_.size() == most_tasks_) tasks_.pop_front();  // waits for it
  tasks_.push_back(std::async(std::launch::async, [this, one = std::move(collection)]() mutable {
    try {
      Removal(*this, one.id).run(one.is_of_a_large_study);
    } catch (const std::exception& error) {
      const bool is_news = std::exchange(one.failure, with_ordinary_paths(error.what())).empty();
      if (is_news)
        spdlog::warn("run {}: its files will be collected later: {}", one.id.run, one.failure);
      const std::scoped_lock lock(failing_);
      failed_.push_back(one);
      stock_.let_go(tree_of(work_dir_of(one.id)));
    }
  }));
}

void Collector::forget(JobId id, bool keeps_inputs) const {
  const fs::path work_dir = work_dir_of(id);
  try {
    stock_.drop(tree_of(work_dir));
    const std::string record = read_file(record_of(id)).value_or("");
    const auto placed = decode<std::vector<Placed>>(bytes_of(record));
    remove_unchanged(work_dir, keeps_inputs ? without_inputs(placed) : placed);
  } catch (const std::runtime_error&) {  // there is no record, or no tree
  }
  cease_to_expect(id);
}

void Collector::cease_to_expect(JobId id) const { ::unlink(reach(record_of(id)).c_str()); }

void Collector::wait() {
  tasks_.clear();
  for (Collection& again : std::exchange(failed_, {})) start(std::move(again));
  tasks_.clear();
}

std::string Collector::describe_failures() const {
  if (failed_.empty()) return "";
  const Collection& first = *std::ranges::min_element(failed_, {}, &Collection::id);
  const fs::path work_dir = work_dir_of(first.id), tree = tree_of(work_dir);
  std::vector<std::string> places = {work_dir, tree, place_when_used(tree)};
  std::erase_if(places, [](const fs::path& place) { return ::access(reach(place).c_str(), F_OK); });
  return fmt::format(
      "Run {}{} counted, but left results that have not reached your folders: {}\n  Those of run "
      "{} are in {}. Keep the study's directory, mend this, and give the same command again.",
      first.id.run, failed_.size() > 1 ? fmt::format(" and {} more", failed_.size() - 1) : "",
      first.failure, first.id.run, fmt::join(places, " and "));
}

void Collector::append(const std::string& lines) {
  if (lines.empty()) return;
  make_folder(records_ / kLogs);
  logs_.append(records_ / kLogs, lines);
}

void Collector::read_logs() {
  for (const fs::path& log : list_folder(records_ / kLogs)) {
    for (const std::string& line : logs_.news_in(log, results_.trust())) {
      std::istringstream words(line);
      char kind = 0;
      RunId run = 0;
      size_t length = 0;
      std::string text;
      words >> kind >> run;
      if (kind == kChange) words >> length;
      if (!std::getline(words.ignore(), text, '\0') || length > text.size()) continue;
      if (kind == kChange) changes_[text.substr(length)][text.substr(0, length)] = run;
      if (kind != kChange) remarks_[kind][run] = text;
    }
  }
}

void Collector::remark(JobId id, char kind, const std::string& text) try {
  spdlog::warn("run {} {}", id.run, text);
  append(fmt::format("{}{} {}", kind, id.run, text) + '\0');
} catch (const FileError& error) {
  spdlog::warn("the report will not say so: {}", error.what());
}

std::vector<std::string> Collector::remarks() {
  read_logs();
  auto remarks = remarks_;
  for (const auto& [original, copies] : changes_) {
    for (const auto& [copy, run] : copies) {
      if (remarks[kKept].contains(run) || !is_taken(runs_ / copy)) continue;
      remarks[kKept][run] = remark_on_kept(runs_ / copy, original,
                                           "that was there before the run, and may be an input");
    }
  }
  std::vector<std::string> sentences;
  for (const auto& [kind, of_runs] : remarks) {
    if (of_runs.empty()) continue;
    const auto& [run, text] = *of_runs.begin();
    const std::string others = fmt::format(" and {} more", of_runs.size() - 1);
    sentences.push_back(fmt::format("Run {}{} {}", run, of_runs.size() > 1 ? others : "", text));
  }
  return sentences;
}

}  // namespace quorra::launcher
