// The one tree in which all the jobs of a continued run work, and a note of what Quorra has put
// there. All else in it is the run's own. See journal/one-directory-for-a-run.md.
//
// A spot is a path from the tree's top, and `work_dir` is runs/RUN/ATTEMPT. All of a study's
// launchers share the note. Calls throw FileError or filesystem_error, and whatever a launcher was
// killed in can be done again.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "launcher/files/collector.h"

namespace quorra::launcher {

class KeptTree {
 public:
  // For a run's first job, which works at the spot `home`.
  KeptTree(const std::filesystem::path& work_dir, const std::string& home);
  // The tree of this attempt's run, if that has one.
  static std::optional<KeptTree> of_run(const std::filesystem::path& work_dir);

  uint32_t last_attempt() const { return note_.last; }
  bool has_had(uint32_t attempt) const { return note_.first <= attempt && attempt <= note_.last; }
  const std::filesystem::path& top() const { return top_; }
  const std::string& home() const { return note_.home; }
  const std::vector<std::string>& missed() const { return note_.missed; }
  // The copies that its last job was given in another version than the model's.
  const std::vector<study::DeadEnd>& edited() const { return note_.edited; }
  // Whether it is still there, and its files go with the checkpoint in this folder.
  bool goes_with(const std::filesystem::path& restart_dir) const;
  // With the study's directory.
  bool has_moved() const { return note_.top != top_; }
  // A file or link of the run's, here or in `restart_dir`, that holds the path of either folder.
  // Logs do not count. Empty if there is none.
  std::filesystem::path file_with_own_path(const std::filesystem::path& restart_dir) const;
  // The spots of all that would differ in a fresh tree, apart from results for the user's folders.
  std::vector<std::string> departures() const;

  // Call these in this order for each later job.
  // Only if the run is to go on in copies of its folders. `top` is the next attempt's own.
  void turn_to_copy(const std::filesystem::path& top, const std::filesystem::path& restart_dir);
  // Takes out all that was the last job's alone. Its log goes to its own runs/RUN/ATTEMPT, and for
  // `fresh` inputs so do the departures.
  void end_last_job(TreeStock& stock, bool fresh);
  void pass_to(const std::filesystem::path& work_dir);
  // `wanted` is what a first job would be given. Returns the spots at which nothing is to be made,
  // and whether each can still be watched. An untouched copy is renewed if its original has been
  // edited, unless that is among `unapproved`.
  std::map<std::string, bool> make_way(const std::vector<Placed>& wanted,
                                       const std::set<std::string>& unapproved);
  // An untouched template takes the bytes of `draft`, and gets no newer. The draft is used up.
  void refill(const std::string& spot, const std::filesystem::path& draft);

  // Before any job starts. Afterwards `placed` has all that any of the run's jobs was given.
  void record(std::vector<Placed>& placed, const std::filesystem::path& restart_dir,
              const std::set<std::string>& missed, const std::vector<study::DeadEnd>& watched);
  // The run will not go on in it. It is left like the tree of any attempt that has failed.
  void abandon(TreeStock& stock) const;

 private:
  struct Given {
    Placed placed;            // with a spot for its path
    study::FileState source;  // of a copy's original
    uint64_t digest = 0;      // of a template's bytes, or a link's text
    uint64_t names = 0;       // how many hard links a copy had
    QUORRA_FIELDS(placed, source, digest, names)
  };
  struct Note {
    uint32_t first = 0, last = 0;  // the attempts that have worked at this path
    std::string top, home, restart_dir;
    std::vector<Given> given;
    std::vector<std::string> half_made;  // spots
    std::vector<std::string> missed;     // see TreeMemory
    std::vector<study::DeadEnd> edited;
    QUORRA_FIELDS(first, last, top, home, restart_dir, given, half_made, missed, edited)
  };
  KeptTree(std::filesystem::path run_dir, Note note);
  void save();
  std::filesystem::path at(const std::string& spot) const { return top_.native() + spot; }
  std::filesystem::path last_work_dir() const { return run_dir_ / std::to_string(note_.last); }
  std::string spot_of(const Placed& placed) const;
  Placed for_the_collector(Placed placed) const;
  bool can_reach(const std::string& spot) const;
  bool is_untouched(const Given& given) const;
  void set_aside(const std::string& spot);

  std::filesystem::path run_dir_;
  Note note_;
  std::filesystem::path top_, side_;
  std::map<std::string, Given> given_;  // by spot
  std::map<std::string, bool> left_;    // see make_way()
};

}  // namespace quorra::launcher
