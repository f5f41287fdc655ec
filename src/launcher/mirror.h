// One attempt's own copy of its inputs: real folders, copies of small files, and for large ones
// whatever LargeInputs gives. Nothing that is in the work directory already is replaced.
#pragma once

#include <functional>

#include "launcher/collector.h"
#include "launcher/input_lists.h"
#include "launcher/large_inputs.h"
#include "launcher/mentions.h"

namespace quorra::launcher {

// Its calls throw as those of LargeInputs do. `path` is relative to the work directory.
class Mirror {
 public:
  // `tripwires` is the folder that its dead ends lead through, or is empty.
  Mirror(std::filesystem::path work_dir, LargeInputs& large, std::filesystem::path tripwires);

  struct Copy {
    const Input* input = nullptr;  // null if it is to be a dead end
    bool is_for_this_run = false;
    std::filesystem::path stands_for;  // the dead end
    bool is_tried_by_listing = false;  // its folder
    bool is_within_reach = false;
  };
  // Gives what to copy in place of a kCrowded or kAfar input.
  std::function<Copy(const Input&, const std::string& path)> copy_for;

  // If only this run has that original, nothing would be gained by sharing its large files.
  void add(const Input& list, const std::filesystem::path& path, bool is_for_this_run = false);
  // Programs find their libraries from their real paths.
  void add_compiled_program(const std::filesystem::path& original,
                            const std::filesystem::path& path);
  // `target` is relative to the work directory too, unless it is absolute.
  void add_link(const std::filesystem::path& target, const std::filesystem::path& path);
  // A program of Quorra's own.
  void add_script(std::string_view text, const std::filesystem::path& path);
  // If it is a file, and the run changes it, runs.remove_work_dirs spares it.
  void keep_changes_to(const std::filesystem::path& path);
  // The text of the attempt's command and scripts, which may mention their neighbours.
  void add_mentions(const std::string& text) { mentions_.add(text); }
  bool mentions(std::string_view name) const { return mentions_.has(name); }
  const std::string& code() const { return mentions_.text(); }
  bool has(const std::filesystem::path& path) const;
  // What a folder was filled from, or null.
  const Input* list_at(const std::filesystem::path& folder) const {
    return filled_.contains(folder) ? filled_.at(folder) : nullptr;
  }

  const std::filesystem::path& side() const { return side_; }
  std::filesystem::path full_path(const std::filesystem::path& path) const {
    return (work_dir_ / path).lexically_normal();
  }
  const std::vector<Placed>& placed() const { return placed_; }
  bool has_dead_ends() const { return !uncopied_.dead_ends.empty(); }
  // Call it once all is in place.
  study::UncopiedInputs uncopied() const;

 private:
  // What may still be spent.
  struct Budget {
    uint64_t largest_copy;
    uint64_t copies;
    uint64_t stand_ins;  // for all the attempts together
  };
  bool make_way_to(const std::filesystem::path& path);
  void place(const Input& input, const std::string& path, Budget& budget, bool may_be_taken);
  void place_file(const std::filesystem::path& source, const std::string& path, Budget& budget);
  void place_dead_end(const study::DeadEnd& dead_end, bool is_tried_by_listing);
  void make_copies(size_t first);

  std::filesystem::path work_dir_;
  std::filesystem::path side_ = side_mirror_of(work_dir_);
  LargeInputs& large_;
  std::filesystem::path tripwires_;
  Budget named_ = {64 << 20, 64 << 20, 16ULL << 30};
  Budget neighbours_ = {1 << 20, 8 << 20, 1 << 30};
  Budget for_this_run_ = {UINT64_MAX, UINT64_MAX, 0};
  Mentions mentions_;
  std::vector<Placed> placed_;
  std::map<std::string, const Input*> filled_;
  study::UncopiedInputs uncopied_;
  std::map<std::string, std::set<std::string>> watched_folders_;  // with what each lacks
};

}  // namespace quorra::launcher
