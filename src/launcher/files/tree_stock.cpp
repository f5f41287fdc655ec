#include "launcher/files/tree_stock.h"

#include <fmt/core.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <random>

#include "launcher/files/collector.h"
#include "launcher/files/input_files.h"
#include "launcher/files/job_tools.h"
#include "launcher/files/nfs_caches.h"
#include "launcher/files/occupants.h"
#include "launcher/files/safe_moves.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/entries.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

constexpr char kUsed[] = ".used-";
constexpr char kDoors[] =
    "list-it-in-runs.links";  // so errors that quote a dead end give the remedy
constexpr size_t kMadeAhead = 16;
constexpr int kRestAfterASearch = 9;  // times as long as it took, since a machine may be crowded
constexpr auto kSlowTree = std::chrono::milliseconds(100);

std::string random_name() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

fs::file_type kind_at(const fs::path& path) { return fs::symlink_status(reach_name(path)).type(); }
bool is_real_folder(const fs::path& path) { return kind_at(path) == fs::file_type::directory; }

// It replaces nothing. Two folders are merged.
void move_into(const fs::path& from, const fs::path& to) {
  if (kind_at(to) == fs::file_type::not_found) {
    // Only a folder that can be written can be moved to another.
    const bool is_shut = is_real_folder(from) && ::access(reach(from).c_str(), W_OK) != 0;
    if (is_shut) fs::permissions(reach(from), fs::perms::owner_write, fs::perm_options::add);
    if (::rename(reach(from).c_str(), reach_name(to).c_str()) != 0 && errno != ENOENT)
      throw FileError("move", from, errno);
    if (is_shut) fs::permissions(reach(to), fs::perms::owner_write, fs::perm_options::remove);
  } else if (is_real_folder(from) && is_real_folder(to)) {
    for (const fs::path& entry : list_folder(from)) move_into(entry, to / entry.filename());
    ::rmdir(reach(from).c_str());
  }
}

void make_way(const fs::path& like, const fs::path& folder) {
  if (is_real_folder(folder)) return;
  make_way(like.parent_path(), folder.parent_path());
  fs::create_directory(reach_name(folder), reach(like));
}

bool is_behind_the_door(const std::string& spot) {
  return is_within(spot, fs::path("/") / kOpenedPlaces);
}

bool holds_a_file(const fs::path& path) {
  return is_real_folder(path) ? std::ranges::any_of(list_folder(path), holds_a_file)
                              : kind_at(path) == fs::file_type::regular;
}

// What a run has written through the door after its finish takes the place of the dead ends.
void unfold(const fs::path& opened, const fs::path& real) {
  for (const fs::path& entry : list_folder(opened)) {
    const fs::path place = real / entry.filename();
    const fs::file_type kind = kind_at(entry);
    const bool is_folder = kind == fs::file_type::directory;
    if (kind == fs::file_type::symlink || (is_folder && list_folder(entry).empty())) continue;
    if (is_folder && is_real_folder(place)) {
      unfold(entry, place);
    } else if (kind_at(place) == fs::file_type::symlink) {
      remove_file(place);
      move_into(entry, place);
    } else if (holds_a_file(entry)) {
      move_into(entry, place);
    }
  }
}

// By a new name, so that a launcher whose spare it was cannot go on to use a part of it.
void remove_spare(const fs::path& top) {
  const fs::path gone = top.parent_path() / (kUsed + random_name());
  if (::rename(reach(top).c_str(), reach(gone).c_str()) == 0) remove_whole(gone);
}

}  // namespace

// A tree may lie in its run's folder, as runs/RUN/.mirror-ATTEMPT.
fs::path place_when_used(const fs::path& top) {
  const fs::path folder = top.parent_path();
  if (!top.filename().native().starts_with('.')) return folder / (kUsed + top.filename().native());
  return folder.parent_path() / (kUsed + folder.filename().native() + top.filename().native());
}

TreeStock::TreeStock(const fs::path& study_dir, bool has_other_machines,
                     std::function<std::vector<fs::path>()> unreleased)
    : study_dir_(study_dir),
      doors_(study_dir / study::Entry::kLauncher / kDoors),
      has_other_machines_(has_other_machines),
      unreleased_(std::move(unreleased)),
      pool_("trees", kMadeAhead) {}

ShapedTree TreeStock::new_tree(const fs::path& top) const { return {top, doors_ / random_name()}; }

// The names are read first, since a tree is renamed before its attempt is released.
std::vector<fs::path> TreeStock::spares_on_disk() const {
  std::vector<fs::path> spares = list_folder(study_dir_ / study::Entry::kLauncher / "trees");
  std::ranges::copy(list_folder(study_dir_ / study::Entry::kRuns), std::back_inserter(spares));
  std::set<fs::path> wanted;
  for (const fs::path& top : unreleased_()) wanted.insert(place_when_used(top).filename());
  std::erase_if(spares, [&](const fs::path& path) {
    return !path.filename().native().starts_with(kUsed) || wanted.contains(path.filename());
  });
  return spares;
}

void TreeStock::give(const fs::path& top, Shape shape, size_t most_trees,
                     const std::function<void(const ShapedTree&)>& use) {
  std::unique_lock lock(mutex_);
  if (!shape_) {
    if (!make_unsynced_folder(doors_)) throw FileError("create", doors_, errno);
    for (const fs::path& stale : spares_on_disk())
      removers_.submit([stale] { remove_spare(stale); });
  }
  if (!shape_ || *shape_ != shape) shape_ = std::make_shared<Shape>(std::move(shape));
  const std::shared_ptr<const Shape> wanted = shape_;
  place_of_spares_ = place_when_used(top).parent_path();
  most_trees_ = most_trees;
  has_one_.wait(lock, [&] {
    hand_on_the_empty();
    return !ready_.empty() || coming_ == 0;
  });
  std::optional<ShapedTree> tree;
  while (!tree && !ready_.empty()) {
    tree = std::move(ready_.front());
    ready_.pop_front();
    lock.unlock();
    try {
      tree->move_to(top);
    } catch (const fs::filesystem_error&) {  // another launcher has cleared it away
      tree.reset();
    }
    lock.lock();
  }
  lock.unlock();
  const bool is_new = !tree;
  if (is_new) tree = new_tree(top);
  const auto began = std::chrono::steady_clock::now();
  tree->give(wanted, true);
  const bool was_slow = std::chrono::steady_clock::now() - began > kSlowTree;
  use(*tree);
  lock.lock();
  if (is_new) is_slow_ = was_slow;
  lent_.insert_or_assign(top, std::move(*tree));
}

ShapedTree TreeStock::complete(const fs::path& top, Shape shape,
                               const std::map<std::string, bool>& left) const {
  if (!make_unsynced_folder(doors_)) throw FileError("create", doors_, errno);
  ShapedTree tree = new_tree(top);
  tree.complete(std::move(shape), left);
  return tree;
}

// The caller has the lock.
void TreeStock::add_spare(ShapedTree tree) {
  pool_.submit([this, tree = std::move(tree), shape = shape_]() mutable {
    bool is_ready = true;
    try {
      remove_file(tree.door());
      tree.give(shape, false);
    } catch (const std::exception& error) {  // the next attempt will meet this, and report it
      spdlog::debug("a spare tree could not be made: {}", error.what());
      is_ready = false;
      remove_spare(tree.top());
    }
    const std::scoped_lock lock(mutex_);
    if (is_ready) ready_.push_back(std::move(tree));
    is_slow_ &= is_ready;
    --coming_;
    has_one_.notify_all();
  });
  ++coming_;
}

// The caller has the lock. A daemon that a run has left, or the user's shell, would follow its tree
// to the next run. One search serves all the trees that were returned before it began.
void TreeStock::hand_on_the_empty() {
  using Clock = std::chrono::steady_clock;
  const bool is_urgent =
      ready_.empty() && coming_ == 0 && (is_slow_ || count_trees() >= most_trees_);
  if (returned_.empty() || (Clock::now() < next_search_ && !is_urgent)) return;
  next_search_ = Clock::time_point::max();
  ++coming_;
  pool_.submit([this, trees = std::exchange(returned_, {})]() mutable {
    const auto began = Clock::now();
    std::set<fs::path> occupied;
    bool is_known = true;
    try {
      const fs::path place = fs::canonical(reach(trees.front().top().parent_path()));
      for (const Occupant& one : occupants_of(place))
        occupied.insert(*one.place.lexically_relative(place).begin());
    } catch (const std::runtime_error&) {
      is_known = false;
    }
    const auto next_search = Clock::now() + kRestAfterASearch * (Clock::now() - began);
    std::erase_if(trees, [&](const ShapedTree& tree) {
      if (is_known && !occupied.contains(tree.top().filename())) return false;
      ::unlink(reach_name(tree.door()).c_str());
      remove_spare(tree.top());
      return true;
    });
    const std::scoped_lock lock(mutex_);
    for (ShapedTree& tree : trees) {
      if (shape_) add_spare(std::move(tree));
    }
    next_search_ = next_search;
    --coming_;
    has_one_.notify_all();
  });
}

size_t TreeStock::room(size_t most_lent) {
  const std::scoped_lock lock(mutex_);
  hand_on_the_empty();
  const size_t affordable = most_lent - std::min(most_lent, lent_.size());
  if (!is_slow_) return affordable;
  while (ready_.size() + coming_ < kMadeAhead && count_trees() < most_trees_)
    add_spare(new_tree(place_of_spares_ / (kUsed + random_name())));
  return std::min(affordable, coming_ > 0 ? ready_.size() : std::max<size_t>(1, ready_.size()));
}

std::optional<ShapedTree> TreeStock::release(const fs::path& top) {
  const std::scoped_lock lock(mutex_);
  auto lent = lent_.extract(top);
  return lent ? std::optional(std::move(lent.mapped())) : std::nullopt;
}

void TreeStock::take_out(const fs::path& top, const fs::path& inner, const fs::path& work_dir,
                         bool may_be_written,
                         const std::function<bool(const fs::path&)>& can_drop_log,
                         const std::function<bool(const fs::path&)>& is_unchanged) {
  const fs::path used = place_when_used(top);
  const std::string home = inner.native().substr(top.native().size());
  const auto used_at = [&](const std::string& spot) -> fs::path { return used.native() + spot; };
  if (is_real_folder(used)) {  // by a launcher that was killed meanwhile
    if (kind_at(work_dir) == fs::file_type::symlink) remove_file(work_dir);
    move_into(used_at(home), work_dir);
    move_into(used, top);
  }
  std::optional<ShapedTree> tree = release(top);
  std::vector<std::string> strays = tree ? tree->strays() : std::vector<std::string>();
  if (!tree || std::ranges::any_of(strays, is_behind_the_door)) {
    unfold(top / kOpenedPlaces, top);
    if (!tree) return;
    strays = tree->strays();
  }
  // Nothing makes the other clients of a FUSE file system forget the names that they have seen.
  struct statfs disk {};
  const bool is_safe =
      !may_be_written && ::statfs(reach(top).c_str(), &disk) == 0 && !has_a_second_cache(top) &&
      !(has_other_machines_ && (disk.f_type == FUSE_SUPER_MAGIC || may_have_leftovers(top)));
  const auto holds_home = [&](const std::string& spot) { return is_within(home, spot); };
  if (!is_safe || home.size() <= 1 || !is_real_folder(inner) ||
      std::ranges::any_of(strays, holds_home))
    return remove_file(tree->door());
  std::erase_if(strays, [&](const std::string& spot) { return is_unchanged(top.native() + spot); });
  const auto is_inside = [&](const std::string& spot) { return is_within(spot, home); };
  const auto is_the_runs = [&](const fs::path& spot) {
    return is_inside(spot) && (spot.parent_path() != home || !is_quorras(spot.filename()) ||
                               kind_at(inner / spot.filename()) != fs::file_type::regular);
  };
  if (std::ranges::none_of(strays, is_the_runs) && can_drop_log(inner / kLogName))
    std::erase_if(strays, is_inside);
  tree->move_to(used);
  remove_file(work_dir);
  for (const fs::path spot : strays) {
    if (spot.parent_path() == "/" ? is_quorras(spot.filename()) : is_behind_the_door(spot))
      continue;
    const fs::path to = is_within(spot, home)
                            ? work_dir.native() + spot.native().substr(home.size())
                            : top.native() + spot.native();
    make_way(used_at(spot.parent_path()), to.parent_path());
    move_into(used_at(spot), to);
  }
  const std::scoped_lock lock(mutex_);
  lent_.emplace(top, std::move(*tree));
}

void TreeStock::hand_on(const fs::path& top) {
  std::optional<ShapedTree> tree = release(top);
  const std::scoped_lock lock(mutex_);
  if (tree && tree->top() != top) returned_.push_back(std::move(*tree));
  hand_on_the_empty();
}

void TreeStock::drop(const fs::path& top) {
  if (const std::optional<ShapedTree> tree = release(top)) fs::remove_all(reach(tree->door()));
  unfold(top / kOpenedPlaces, top);
  fs::remove_all(reach(top / kOpenedPlaces));
}

// Without a shape, no task adds another.
void TreeStock::stop_mending() {
  std::unique_lock lock(mutex_);
  shape_.reset();
  lock.unlock();
  pool_.finish();
  removers_.finish();
}

void TreeStock::clear() {
  stop_mending();
  const std::scoped_lock lock(mutex_);
  ready_.clear();
  returned_.clear();
  next_search_ = {};
  coming_ = 0;
  is_slow_ = false;
  const std::vector<fs::path> spares = spares_on_disk();
  std::vector<std::future<void>> shares;
  for (size_t first = 0; first < std::min(kMadeAhead, spares.size()); ++first) {
    shares.push_back(std::async(std::launch::async, [&spares, first] {
      for (size_t next = first; next < spares.size(); next += kMadeAhead)
        remove_spare(spares[next]);
    }));
  }
  if (unreleased_().empty()) fs::remove_all(reach(doors_));
}

}  // namespace quorra::launcher
