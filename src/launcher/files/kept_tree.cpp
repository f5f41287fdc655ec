#include "launcher/files/kept_tree.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <ranges>

#include "launcher/files/input_files.h"
#include "launcher/files/job_presence.h"
#include "launcher/files/safe_moves.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/saves.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Kind = Placed::Kind;
using study::FileState;

constexpr char kTreeNote[] = "tree";

fs::file_type type_of(const fs::path& path) { return fs::symlink_status(reach(path)).type(); }

uint64_t digest_of_given(const fs::path& path) {
  const fs::file_type type = type_of(path);
  if (type == fs::file_type::symlink)
    return checksum(bytes_of(fs::read_symlink(reach(path)).native()), 1);
  if (type == fs::file_type::regular) return checksum(bytes_of(read_file(path).value_or("")));
  return static_cast<uint64_t>(type);
}

bool holds_any(const fs::path& path, const std::vector<std::string>& words) {
  const auto has_one = [&](std::string_view text) {
    return std::ranges::any_of(words, [&](const auto& one) { return text.find(one) != text.npos; });
  };
  if (type_of(path) == fs::file_type::symlink)
    return has_one(fs::read_symlink(reach(path)).native());
  if (type_of(path) != fs::file_type::regular) return false;
  constexpr size_t kPiece = 1 << 20, kOverlap = 256;
  std::ifstream file(reach(path));
  for (std::string text; file; text.erase(0, text.size() - std::min(text.size(), kOverlap))) {
    const size_t kept = text.size();
    text.resize(kept + kPiece);
    text.resize(kept + file.read(&text[kept], kPiece).gcount());
    if (has_one(text)) return true;
  }
  return false;
}

bool is_not_the_runs(const fs::path& path) {
  return path.filename() == "__pycache__" || is_quorras(path.filename());
}

}  // namespace

KeptTree::KeptTree(fs::path run_dir, Note note)
    : run_dir_(std::move(run_dir)),
      note_(std::move(note)),
      top_(tree_of(last_work_dir())),
      side_(side_mirror_of(last_work_dir())) {
  for (const Given& one : note_.given) given_[one.placed.path] = one;
}

KeptTree::KeptTree(const fs::path& work_dir, const std::string& home)
    : KeptTree(work_dir.parent_path(), Note{.last = uint32_t(std::stoul(work_dir.filename()))}) {
  note_.first = note_.last;
  note_.home = home;
}

std::optional<KeptTree> KeptTree::of_run(const fs::path& work_dir) try {
  const auto text = read_file(work_dir.parent_path() / kJobNotes / kTreeNote);
  if (!text) return std::nullopt;
  return KeptTree(work_dir.parent_path(), decode<Note>(bytes_of(*text)));
} catch (const CorruptData&) {
  return std::nullopt;
}

void KeptTree::save() {
  const auto given = given_ | std::views::values;
  note_.given.assign(given.begin(), given.end());
  replace_file(run_dir_ / kJobNotes / kTreeNote, text_of(encode(note_)));
}

std::string KeptTree::spot_of(const Placed& placed) const {
  if (!is_within(placed.path, side_))
    return placed.path.empty() ? note_.home : (fs::path(note_.home) / placed.path).native();
  return placed.path == side_ ? "/" : placed.path.substr(side_.native().size());
}

Placed KeptTree::for_the_collector(Placed placed) const {
  const std::string spot = placed.path;
  placed.path = is_within(spot, note_.home)
                    ? spot.substr(std::min(spot.size(), note_.home.size() + 1))
                    : side_.native() + (spot == "/" ? "" : spot);
  return placed;
}

// The run may have put a link, even to an original, in the place of a folder on the way.
bool KeptTree::can_reach(const std::string& spot) const {
  const fs::path folder = fs::path(spot).parent_path();
  return folder == "/" || (can_reach(folder) && type_of(at(folder)) == fs::file_type::directory);
}

// A file may have been replaced by one of the same size and time, so its bytes decide if they can.
bool KeptTree::is_untouched(const Given& given) const {
  const Placed& placed = given.placed;
  const fs::path path = at(placed.path);
  if (placed.kind != Kind::kFile) return digest_of_given(path) == given.digest;
  return type_of(path) == fs::file_type::regular &&
         fs::hard_link_count(reach(path)) >= given.names &&
         (have_same_bytes(path, placed.original) ||
          (FileState::of(placed.original) != given.source && FileState::of(path) == placed.state));
}

bool KeptTree::goes_with(const fs::path& restart_dir) const {
  return note_.restart_dir == restart_dir.filename() && can_reach(note_.home + "/.");
}

fs::path KeptTree::file_with_own_path(const fs::path& restart_dir) const {
  const fs::path old = note_.top;
  const std::vector<std::string> names = {old.parent_path().filename() / old.filename(),
                                          note_.restart_dir};
  for (std::vector<fs::path> folders = {top_, restart_dir}; !folders.empty();) {
    const fs::path folder = folders.back();
    folders.pop_back();
    for (const fs::path& path : list_folder(folder)) {
      if (is_not_the_runs(path)) continue;
      const auto given = given_.find("/" + path.lexically_relative(top_).native());
      if (type_of(path) == fs::file_type::directory) {
        folders.push_back(path);
      } else if (!may_be_a_log(path, false) && holds_any(path, names) &&
                 (given == given_.end() || !is_untouched(given->second))) {
        return path;
      }
    }
  }
  return {};
}

std::vector<std::string> KeptTree::departures() const {
  std::vector<std::string> spots;
  for (const auto& [spot, given] : given_) {
    const Kind kind = given.placed.kind;
    if (kind == Kind::kDeadEnd || !can_reach(spot)) continue;
    if (!is_untouched(given)) {
      spots.push_back(spot);
    } else if (kind == Kind::kTemplate || kind >= Kind::kTop) {
      for (const fs::path& made : list_folder(at(spot))) {
        const std::string inner = fs::path(spot) / made.filename();
        if (!given_.contains(inner) && !is_not_the_runs(made) &&
            std::ranges::count(note_.half_made, inner) == 0)
          spots.push_back(inner);
      }
    }
  }
  return spots;
}

void KeptTree::set_aside(const std::string& spot) {
  const fs::path to = is_within(spot, note_.home)
                          ? last_work_dir().native() + spot.substr(note_.home.size())
                          : last_work_dir().native() + "/outside" + spot;
  if (is_taken(at(spot))) {
    open_to_owner(at(spot));
    fs::create_directories(reach(to.parent_path()));
    fs::rename(reach(at(spot)), reach(to));
  }
  std::erase_if(given_, [&](const auto& one) { return is_within(one.first, spot); });
}

void KeptTree::end_last_job(TreeStock& stock, bool fresh) {
  const fs::path own = last_work_dir(), log = at(note_.home) / kLogName;
  if (fs::is_symlink(reach_name(own))) remove_file(own);
  if (!make_folder(own)) throw FileError("create", own, errno);
  stock.drop(top_);
  for (const std::string& spot : std::exchange(note_.half_made, {})) remove_whole(at(spot));
  std::vector<Placed> dead_ends;
  for (const auto& [spot, given] : given_) {
    if (!can_reach(spot)) continue;
    open_to_owner(at(spot));
    if (given.placed.kind != Kind::kDeadEnd) continue;
    dead_ends.push_back(given.placed);
    dead_ends.back().path = fs::path(spot).lexically_relative(note_.home);
  }
  remove_unchanged(at(note_.home), dead_ends);
  if (is_taken(log) && !is_taken(own / kLogName)) fs::rename(reach(log), reach(own / kLogName));
  for (const fs::path& folder : {top_, at(note_.home)}) {
    for (const fs::path& path : list_folder(folder)) {
      const std::string name = path.filename();
      if (is_quorras(name) && !given_.contains(path.native().substr(top_.native().size())) &&
          (fresh || !name.starts_with(kOwnRepositories)))
        remove_whole(path);
    }
  }
  if (!fresh) return;
  for (const std::string& spot : departures()) set_aside(spot);
  for (const auto& [spot, given] : std::map(given_)) {
    if (given.placed.kind != Kind::kLink || !spot.ends_with("/.git")) continue;
    remove_file(at(spot));
    given_.erase(spot);
  }
}

void KeptTree::turn_to_copy(const fs::path& top, const fs::path& restart_dir) {
  top_ = top;
  note_.restart_dir = restart_dir.filename();
}

void KeptTree::pass_to(const fs::path& work_dir) {
  note_.last = std::stoul(work_dir.filename());
  fs::create_symlink(at(note_.home).lexically_relative(run_dir_), reach(work_dir));
  if (top_ == tree_of(work_dir)) {
    note_.first = note_.last;
  } else {
    note_earlier_tree(work_dir, note_.first);
  }
  side_ = side_mirror_of(work_dir);
  save();
}

std::map<std::string, bool> KeptTree::make_way(const std::vector<Placed>& wanted,
                                               const std::set<std::string>& unapproved) {
  std::set<std::string> made;
  for (const Placed& one : wanted) {
    const std::string spot = spot_of(one);
    const auto found = given_.find(spot);
    const Given* const old = found == given_.end() ? nullptr : &found->second;
    const bool was_real = old && old->placed.kind != Kind::kDeadEnd;
    const auto is_outdated = [&] {
      if (old->placed.kind != one.kind) return false;
      if (one.kind == Kind::kLink) return has_moved() && is_untouched(*old);
      return one.kind == Kind::kFile && !unapproved.contains(one.original) &&
             FileState::of(one.original) != old->source && is_untouched(*old) &&
             !have_same_bytes(at(spot), one.original);
    };
    const bool is_reached = can_reach(spot);
    if (made.contains(fs::path(spot).parent_path()) ||
        (is_reached && (was_real ? is_outdated() : !is_taken(at(spot))))) {
      made.insert(spot);
      given_.erase(spot);
    } else {
      // A dead end that the run has replaced is still watched, so the job will count as having
      // tried it.
      left_[spot] = is_reached &&
                    (one.kind == Kind::kDeadEnd ? old && !was_real
                                                : type_of(at(spot)) == fs::file_type::directory);
    }
  }
  note_.half_made.assign(made.begin(), made.end());
  save();
  for (const std::string& spot : made) remove_whole(at(spot));
  return left_;
}

void KeptTree::refill(const std::string& spot, const fs::path& draft) {
  const auto old = given_.find(spot);
  const uint64_t digest = digest_of_given(draft);
  if (old == given_.end() || digest == old->second.digest || !can_reach(spot) ||
      old->second.placed.kind != Kind::kTemplate || !is_untouched(old->second))
    return remove_file(draft);
  fs::permissions(reach(draft), fs::status(reach(at(spot))).permissions());
  // With the same time and size, Python would read only the last job's compiled form.
  const std::chrono::seconds earlier(spot.ends_with(".py") ? 2 : 0);
  fs::last_write_time(reach(draft), fs::last_write_time(reach(at(spot))) - earlier);
  sync_path(draft);
  fs::rename(reach(draft), reach(at(spot)));
  old->second.digest = digest;
  save();
}

// A checkpoint outlasts a power cut, so the inputs that go with it must too.
void KeptTree::record(std::vector<Placed>& placed, const fs::path& restart_dir,
                      const std::set<std::string>& missed,
                      const std::vector<study::DeadEnd>& watched) {
  std::map<std::string, Given> earlier = std::exchange(given_, {});
  for (Placed& one : placed) {
    const std::string spot = spot_of(one);
    Given given = {one};
    given.placed.path = spot;
    if (const auto old = earlier.extract(spot)) {
      if (one.kind == Kind::kDeadEnd) one.kind = old.mapped().placed.kind;
      one.state = old.mapped().placed.state;
      given = old.mapped();
      given.placed.original = one.original;
    } else if (left_.contains(spot)) {
      continue;
    } else if (one.kind == Kind::kFile) {
      given.source = FileState::of(one.original).value_or(FileState());
      if (is_taken(at(spot))) given.names = fs::hard_link_count(reach(at(spot)));
    }
    if (one.kind != Kind::kFile && one.kind != Kind::kDeadEnd && !left_.contains(spot))
      given.digest = digest_of_given(at(spot));
    if (!left_.contains(spot) || left_.at(spot)) sync_path(at(spot));
    given_[spot] = given;
  }
  for (const auto& [spot, given] : earlier) {
    if (given.placed.kind == Kind::kDeadEnd) continue;
    placed.push_back(for_the_collector(given.placed));
    given_[spot] = given;
  }
  sync_path(top_.parent_path());
  note_.top = top_;
  note_.restart_dir = restart_dir.filename();
  note_.half_made.clear();
  note_.missed.assign(missed.begin(), missed.end());
  note_.edited = watched;
  std::erase_if(note_.edited, [](const study::DeadEnd& one) {
    return one.kind != study::DeadEnd::Kind::kEdited;
  });
  save();
}

void KeptTree::abandon(TreeStock& stock) const {
  remove_file(run_dir_ / kJobNotes / kTreeNote);
  sync_path(run_dir_ / kJobNotes);
  if (!can_reach(note_.home + "/.")) return;
  stock.drop(top_);
  std::vector<Placed> placed;
  for (const auto& [spot, given] : given_) {
    placed.push_back(given.placed);
    placed.back().path = spot == note_.home ? "" : fs::path(spot).lexically_relative(note_.home);
    if (!can_reach(spot) || is_within(note_.home, spot)) placed.pop_back();
  }
  remove_unchanged(at(note_.home), placed);
}

}  // namespace quorra::launcher
