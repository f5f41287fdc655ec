// The trees of one launcher. A counted attempt's tree is emptied of all that its run made or
// touched, and is handed on to a later attempt. So an attempt costs what its own files cost, and
// not what the folders around them do. See journal/handed-on-trees.md.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "launcher/files/tree_shape.h"
#include "platform/os/thread_pool.h"

namespace quorra::launcher {

// At a tree's top. It has an empty folder for each dead end that the door opens.
constexpr char kOpenedPlaces[] = ".quorra-opened-places";

// Where the tree that was at `top` is while it is being emptied, and afterwards.
std::filesystem::path place_when_used(const std::filesystem::path& top);

// Any thread may call anything here. Calls throw FileError or std::filesystem::filesystem_error.
class TreeStock {
 public:
  // `unreleased` gives the tops of the trees whose results may yet have to be collected.
  TreeStock(const std::filesystem::path& study_dir, bool has_other_machines,
            std::function<std::vector<std::filesystem::path>()> unreleased);
  ~TreeStock() { stop_mending(); }

  // Puts a tree of this shape at `top`, which must not exist, and has `use` look at it. Up to
  // `most_trees` may be made ahead.
  void give(const std::filesystem::path& top, Shape shape, size_t most_trees,
            const std::function<void(const ShapedTree&)>& use);
  // For a tree that is there already, and will not be handed on. See ShapedTree::complete().
  ShapedTree complete(const std::filesystem::path& top, Shape shape,
                      const std::map<std::string, bool>& left) const;
  // How many can be given without waiting. If trees are slow to make, it has more made meanwhile.
  // It leaves no more than `most_lent` with attempts.
  size_t room(size_t most_lent);

  // The attempt has counted, and its last process has gone. Afterwards `top` may lack what the
  // launcher put there, and `work_dir`, which was a link to `inner`, may be a folder with what the
  // run left in that. There is no such folder if the run left only its log, and that
  // `can_drop_log`. Nor need it have what `is_unchanged`. Whatever a launcher was killed in here
  // can be done again.
  void take_out(const std::filesystem::path& top, const std::filesystem::path& inner,
                const std::filesystem::path& work_dir, bool may_be_written,
                const std::function<bool(const std::filesystem::path&)>& can_drop_log,
                const std::function<bool(const std::filesystem::path&)>& is_unchanged);
  // Its results have been collected. The tree is removed instead if any process is still in it.
  void hand_on(const std::filesystem::path& top);
  // It will not be handed on, and is left just as it is. This never throws.
  void let_go(const std::filesystem::path& top) { release(top); }
  // The attempt will never count, so its tree stays where it is.
  void drop(const std::filesystem::path& top);
  // Only when no attempt is open. Removes the spare trees of every launcher.
  void clear();

 private:
  void add_spare(ShapedTree tree);
  void hand_on_the_empty();
  size_t count_trees() const { return lent_.size() + returned_.size() + ready_.size() + coming_; }
  void stop_mending();
  std::optional<ShapedTree> release(const std::filesystem::path& top);
  std::vector<std::filesystem::path> spares_on_disk() const;
  ShapedTree new_tree(const std::filesystem::path& top) const;

  const std::filesystem::path study_dir_, doors_;
  const bool has_other_machines_;
  const std::function<std::vector<std::filesystem::path>()> unreleased_;
  std::mutex mutex_;
  std::condition_variable has_one_;
  std::map<std::filesystem::path, ShapedTree> lent_;   // by the top at which it was given
  std::vector<ShapedTree> returned_;                   // but some process may still be in them
  std::chrono::steady_clock::time_point next_search_;  // for such processes
  std::deque<ShapedTree> ready_;
  size_t coming_ = 0;
  std::shared_ptr<const Shape> shape_;  // the last that was given
  std::filesystem::path place_of_spares_;
  size_t most_trees_ = 0;
  bool is_slow_ = false;
  ThreadPool pool_;
  ThreadPool removers_{"old trees", 2};  // no attempt waits for these
};

}  // namespace quorra::launcher
