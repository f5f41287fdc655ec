// What one attempt's tree is to hold. The tree has the shape of the machine's own, and the work
// directory is the study file's folder in it. Each name in a folder of the tree has one Fate. The
// only names left out are runs' results, batch jobs' logs and Quorra's own entries.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <set>

#include "launcher/files/hints.h"
#include "launcher/files/input_files.h"
#include "launcher/files/result_lists.h"
#include "launcher/files/templates.h"

namespace quorra::launcher {

// What a launcher learns from one attempt for the next. None of it can leave anything out.
struct TreeMemory {
  // What runs have tried. FOLDER/. stands for the entries of a folder, one by one.
  std::set<std::string> missed;
  // By two attempts of one run. Once may have been the user's `ls -l` in its work directory.
  std::set<std::string> missed_twice;
  std::set<std::string> crowded;
  std::set<std::string> vast;  // too crowded to copy untried, though a text spells them
  std::map<std::string, std::pair<study::FileState, Hints>> hints;
  std::map<std::string, bool> is_folder;  // of what dead ends stand for
  std::map<char, std::string> remarks;

  // Takes in what a plan has found out about the folders, in its own copy of this.
  void learn_from(TreeMemory copy) {
    crowded.merge(copy.crowded);
    vast.merge(copy.vast);
    is_folder.merge(copy.is_folder);
    copy.hints.merge(hints);
    hints = std::move(copy.hints);
  }
  std::optional<std::set<std::string>> unnamed_at_first;  // see TreePlan::unnamed()
};

// Since earlier attempts were given their files. By each one's absolute path.
// Nothing shows the use of a file in a package that is used in place.
enum class Change : uint8_t { kAdded, kEdited, kAddedInPlace, kRemoved };
using Changes = std::map<std::string, Change>;

// Paths are absolute. Calls throw FileError, filesystem_error or UserError.
class TreePlan {
 public:
  enum class Fate : uint8_t { kDeadEnd, kShared, kLink, kPipe, kFile, kTemplate, kFolder };
  // What a folder holds.
  enum class Depth : uint8_t {
    kWay,    // only what leads to other places, so to list it is to try a dead end
    kAbove,  // dead ends
    kNear,   // copies, but dead ends for crowded folders and long series
    kWhole,
    kTemplate,  // what it held when the templates were read
  };
  // Why it is there.
  enum class Need : uint8_t { kUnnamed, kOffered, kBesideNamed, kTried, kNamed, kForThisRun };
  struct Node {
    Fate fate = Fate::kDeadEnd;
    Depth depth = Depth::kWay;
    Need need = Need::kUnnamed;
    bool is_declared = false;     // as an input, so it is no trial's output
    bool is_listed = false;       // in runs.links, by its own name
    bool is_used = false;         // it is named as an input, or another such mentions it
    bool is_a_result = false;     // of another study, and so a dead end
    bool is_second_name = false;  // a link that put_under_name() has made
    mode_t mode = 0755;
    study::FileState state;
    uint64_t inode = 0;  // the same for all the names of a file that has several
    std::string text;    // a link's target, or what a dead end stands for
    const Templates::File* filled_from = nullptr;

    // The dead ends of a series have the same text, and are names of one link.
    bool is_one_of_a_series(const std::string& path) const {
      return fate == Fate::kDeadEnd && text != path && !S_ISDIR(mode);
    }
  };

  TreePlan(std::filesystem::path home, const std::filesystem::path& study_dir, ResultLists& results,
           TreeMemory& memory);

  // Call these in this order.
  // For a run whose use of a dead end may not show.
  void give_what_is_likely() { gives_the_likely_ = true; }
  // What runs.links names is an input, even if it is another study's result.
  void list(const std::filesystem::path& path);
  void share(const std::filesystem::path& path);
  void add_template(const Templates::File& file);
  // A folder that is to be copied only if a run tries it.
  void put_off(const std::filesystem::path& folder);
  // What `quorra feed` is to read is each run's output, whatever a trial has left. But what is
  // named may be an archive, unless the feed starts the solver.
  void expect_output(const std::string& pattern, bool even_if_named) {
    outputs_[home_ / pattern] = even_if_named;
  }
  // These return its real path, if it is there.
  std::optional<std::filesystem::path> add_whole(const std::filesystem::path& path, Need need);
  std::optional<std::filesystem::path> add_word(const std::filesystem::path& word, Need need);
  // For what runs.links and runs.templates name outside the study file's folder. One of its two
  // names is a link: its own, unless it `stays`. But for a `twin`, that is a second copy.
  void put_under_name(const std::filesystem::path& real, const std::string& name, bool stays,
                      bool twin);
  void complete(const std::string& command_line);
  // A dead end for an input that earlier attempts had, or for its folder, if that has gone.
  void add_removed(std::filesystem::path path);
  const std::set<std::string>& removed() const { return removed_; }

  const std::filesystem::path& home() const { return home_; }
  // Each folder comes before its contents.
  const std::map<std::string, Node>& nodes() const { return nodes_; }
  const std::map<std::string, std::string>& moved() const { return moved_; }
  // The real path of each, and its place in the work directory.
  const std::map<std::string, std::string>& twins() const { return twins_; }
  // Of a path that has been moved. `tar` would take a link there for a link, so if the scripts make
  // archives, it is a dead end until a run has tried it, and then a twin.
  bool is_untried_second_name(const std::string& real) const {
    return hints_.make_an_archive() && !memory_.missed.contains(real);
  }
  // Where the tree has it, as an absolute path.
  std::string spot_of(const std::string& path) const;
  // The same, as if nothing had stayed that has a name in the work directory.
  std::string name_of(const std::string& path) const;
  // The real path of a folder on a search path, if the tree has copies of its files.
  std::optional<std::string> copy_of(const std::filesystem::path& folder) const;
  // Whether the tree has this real path, or a link or a dead end on the way to it.
  bool leads_to(const std::filesystem::path& path) const;
  // Whether it is neither a log, a document nor litter, by its name.
  bool may_be_input(const std::filesystem::path& path) const;
  // Of the command, and all that is used.
  const Hints& hints() const { return hints_; }
  // Whether code that is no template may work out where it lies.
  bool is_found_by_its_code() const { return is_found_by_its_code_; }
  // Whether a dead end stands for a folder, as it did when it was first met.
  bool is_folder(const std::string& path) const;
  // Whether the hints say that a run will try this dead end. A run that passes over an unnamed file
  // which the study's first runs lacked too has the same model as they, so that one is not likely.
  bool is_likely_tried(const std::filesystem::path& path) const;
  // In the study file's folder: what runs have tried though nothing names it, and all the names
  // there that are or hold dead ends of that kind.
  std::vector<std::string> tried_unnamed() const;
  std::set<std::string> unnamed() const;
  // The dead ends for other studies' results that have this path, or lie directly in it.
  std::vector<std::filesystem::path> results_at(const std::filesystem::path& place) const;

 private:
  static constexpr size_t kMostUnnamed = 2000;  // entries that its run may not need
  static constexpr size_t kMostEntries = 50'000;

  struct Entry;
  static std::optional<Entry> examine(const std::filesystem::path& path);
  bool holds_study(const std::filesystem::path& folder) const;
  size_t count_entries(const std::filesystem::path& folder, size_t most);
  void remark_on_result(const std::filesystem::path& earlier);
  void drop_left_out(const std::filesystem::path& folder, std::vector<std::string>& names);
  std::vector<std::string> names_in(const std::filesystem::path& folder);
  struct Way;
  Way lead_to(const std::filesystem::path& path, bool is_listed = false);
  bool walk(Way& way, const std::filesystem::path& path, bool is_listed);
  Node& open(const std::filesystem::path& folder, mode_t mode);
  bool is_shared(const std::filesystem::path& path, const Entry& entry) const;
  bool is_declared(const std::filesystem::path& path) const;
  bool is_planted(const std::filesystem::path& path, const Entry& entry) const;
  void refuse_if_planted(const std::filesystem::path& path) const;
  void surround(std::filesystem::path path);
  bool is_anothers_result(const std::filesystem::path& path, mode_t mode);
  void give(const std::filesystem::path& path, const Entry& entry, Need need, bool is_declared);
  void offer(const std::filesystem::path& path, const Entry& entry, Need need, bool is_declared);
  void fill(const std::filesystem::path& folder, Depth depth, Need need, bool is_declared);
  void add_dead_end(const std::filesystem::path& path, const std::string& stands_for);
  bool add_place_for_results(const std::filesystem::path& path);
  void follow_links();
  void fill_what_is_near();
  bool is_surely_used(const std::filesystem::path& path, const Node& node) const;
  void read_hints();
  void follow_hints(const std::string& command_line);

  const std::filesystem::path home_, study_dir_, runs_;
  study::Trust trust_;
  ResultLists& results_;
  TreeMemory& memory_;
  std::map<std::string, Node> nodes_;
  std::map<std::string, std::string> moved_, named_, twins_;
  std::set<std::string> put_off_, removed_, listed_;
  std::map<std::string, Need> stems_;  // of the named files, whose namesakes go with them
  std::map<std::string, bool> outputs_;
  std::vector<std::string> links_to_follow_;
  std::map<std::filesystem::path, bool, std::greater<>> near_;  // and whether it is declared
  size_t room_;
  Hints hints_;
  std::set<std::filesystem::path> scripts_folders_;  // of those that find themselves
  bool is_found_by_its_code_ = false;
  bool gives_the_likely_ = false;
};

}  // namespace quorra::launcher
