#include "launcher/mirror.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "platform/base/errors.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kAlwaysCopiedBytes = 64 << 10;
constexpr size_t kCopiesOfAThread = 64;
constexpr size_t kMostThreads = 8;

// No more open than `like`, whose contents it will have.
void make_folder_like(const fs::path& folder, fs::perms like) {
  const auto mode = static_cast<mode_t>((like & fs::perms::all) | fs::perms::owner_all);
  if (::mkdir(reach(folder).c_str(), mode & ~(S_IWGRP | S_IWOTH)) != 0)
    throw fs::filesystem_error("cannot create", folder, {errno, std::generic_category()});
}

}  // namespace

Mirror::Mirror(fs::path work_dir, LargeInputs& large, fs::path tripwires)
    : work_dir_(std::move(work_dir)), large_(large), tripwires_(std::move(tripwires)) {}

bool Mirror::has(const fs::path& path) const {
  std::error_code error;
  return fs::exists(fs::symlink_status(reach(work_dir_ / path), error));
}

void Mirror::keep_changes_to(const fs::path& path) {
  for (Placed& one : placed_)
    one.keeps_changes |= one.kind == Placed::Kind::kFile && one.path == path.native();
}

// False if the way leads through a link, which may lead to the user's own folders. The neighbours
// of a script may be anything of the user's, so the study's group may not read those.
bool Mirror::make_way_to(const fs::path& path) {
  fs::path way;
  for (const fs::path& name : path.parent_path()) {
    const fs::file_status status = fs::symlink_status(reach(work_dir_ / (way /= name)));
    if (fs::is_directory(status)) continue;
    if (fs::exists(status)) return false;
    make_folder_like(work_dir_ / way, way == side() ? fs::perms::none : fs::perms::all);
    placed_.push_back({way, "", Placed::Kind::kFolder});
  }
  return true;
}

void Mirror::add(const Input& list, const fs::path& path, bool is_for_this_run) {
  if (!make_way_to(path)) return;
  Budget& budget = list.are_neighbours ? neighbours_ : is_for_this_run ? for_this_run_ : named_;
  const size_t first = placed_.size();
  place(list, path, budget, true);
  make_copies(first);
}

void Mirror::add_compiled_program(const fs::path& original, const fs::path& path) {
  Budget none = {};
  if (make_way_to(path) && !has(path)) place_file(original, path, none);
}

void Mirror::add_link(const fs::path& target, const fs::path& path) {
  if (!make_way_to(path) || has(path)) return;
  fs::create_symlink(work_dir_ / target, reach(work_dir_ / path));
  placed_.push_back({path, target.is_absolute() ? target : "", Placed::Kind::kLink});
}

void Mirror::add_script(std::string_view text, const fs::path& path) {
  QUORRA_CHECK(make_way_to(path));
  replace_hint(full_path(path), text);
  fs::permissions(reach(full_path(path)), fs::perms::owner_all);
  placed_.push_back({path, "", Placed::Kind::kFile,
                     study::FileState::of(full_path(path)).value_or(study::FileState())});
}

void Mirror::place(const Input& input, const std::string& path, Budget& budget, bool may_be_taken) {
  const fs::path at = work_dir_ / path;
  const bool is_taken = may_be_taken && has(path);
  const bool is_unnamed = input.kind == Input::Kind::kCrowded || input.kind == Input::Kind::kAfar;
  if (is_unnamed && !is_taken) {
    const Copy copy = copy_for(input, path);
    if (!copy.input) {
      return place_dead_end(
          {path, copy.stands_for, copy.stands_for == input.source, "", copy.is_within_reach},
          copy.is_tried_by_listing);
    }
    Budget& usual = input.kind == Input::Kind::kCrowded ? named_ : budget;
    place(*copy.input, path, copy.is_for_this_run ? for_this_run_ : usual, false);
  } else if (input.kind == Input::Kind::kFolder) {
    if (is_taken && !fs::is_directory(fs::symlink_status(reach(at)))) return;
    std::error_code gone;
    const fs::perms mode = fs::status(reach(input.source), gone).permissions();
    if (gone || !filled_.emplace(path, &input).second) return;
    if (!is_taken) make_folder_like(at, mode);
    placed_.push_back({path, input.source, Placed::Kind::kFolder});
    for (const Input& inner : input.contents)
      place(inner, path + '/' + inner.name, budget, is_taken);
  } else if (!is_taken && input.kind == Input::Kind::kFile) {
    place_file(input.source, path, budget);
  } else if (!is_taken) {
    fs::create_symlink(input.source, reach(at));
    placed_.push_back({path, input.source, Placed::Kind::kLink});
  }
}

// The members of a series are names of one link, so that there is only one to check.
void Mirror::place_dead_end(const study::DeadEnd& dead_end, bool is_tried_by_listing) {
  if (is_tried_by_listing)
    watched_folders_[fs::path(dead_end.path).parent_path()].insert(dead_end.original);
  placed_.push_back({dead_end.path, "", Placed::Kind::kLink});
  std::vector<study::DeadEnd>& made = uncopied_.dead_ends;
  if (!made.empty() && made.back().original == dead_end.original &&
      ::link(reach(work_dir_ / made.back().path).c_str(),
             reach(work_dir_ / dead_end.path).c_str()) == 0)
    return;
  made.push_back(dead_end);
  if (!tripwires_.empty()) made.back().tripwire = tripwires_ / std::to_string(made.size());
  made.back().make(work_dir_);
}

study::UncopiedInputs Mirror::uncopied() const {
  study::UncopiedInputs all = uncopied_;
  for (const auto& [folder, originals] : watched_folders_) {
    for (const std::string& original : originals) all.dead_ends.push_back({folder, original});
    all.dead_ends.back().watch(work_dir_);
  }
  return all;
}

// A copy is left to make_copies(), and has no state until then.
void Mirror::place_file(const fs::path& source, const std::string& path, Budget& budget) {
  const std::optional<study::FileState> state = study::FileState::of(source);
  if (!state) return;  // the user has removed it
  const bool fits = state->size <= std::min(budget.largest_copy, budget.copies);
  const bool is_copied = fits || state->size <= std::min(budget.largest_copy, kAlwaysCopiedBytes);
  if (fits) budget.copies -= state->size;
  // It may be any other work of the user's, which must not stop the study nor be copied each time.
  if (!is_copied && &budget == &neighbours_ &&
      large_.is_unsettled(source, *state, named_.largest_copy) &&
      !mentions(source.filename().native()))
    return;
  const study::SharedInput* const shared =
      is_copied ? nullptr : large_.link(source, *state, work_dir_ / path, budget.stand_ins);
  if (shared) uncopied_.shared.push_back(*shared);
  const auto kind = shared && shared->stand_in.empty() ? Placed::Kind::kLink : Placed::Kind::kFile;
  placed_.push_back({path, source, kind, shared ? shared->state : study::FileState()});
}

void Mirror::make_copies(size_t first) {
  const size_t count = placed_.size() - first;
  const size_t threads = std::min(1 + count / kCopiesOfAThread, kMostThreads);
  const auto copy_share = [&](size_t thread) {
    for (size_t at = thread * count / threads; at < (thread + 1) * count / threads; ++at) {
      Placed& file = placed_[first + at];
      if (file.kind != Placed::Kind::kFile || file.state != study::FileState()) continue;
      try {
        copy_input(file.original, work_dir_ / file.path);
      } catch (const fs::filesystem_error&) {
        if (study::FileState::of(file.original)) throw;  // or else the user has just removed it
      }
      file.state = study::FileState::of(work_dir_ / file.path).value_or(file.state);
    }
  };
  std::vector<std::future<void>> others;
  for (size_t thread = 1; thread < threads; ++thread)
    others.push_back(std::async(std::launch::async, copy_share, thread));
  copy_share(0);
  for (std::future<void>& other : others) other.get();
}

}  // namespace quorra::launcher
