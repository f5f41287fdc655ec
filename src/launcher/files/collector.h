// Takes a counted attempt's tree apart. Its new files go to the original folders, what it has
// changed stays, and the other copies are deleted. Whatever a launcher was killed in can be done
// again.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <map>

#include "launcher/files/result_lists.h"
#include "launcher/files/run_logs.h"
#include "launcher/files/tree_stock.h"
#include "launcher/scheduler.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

constexpr char kOwnRepositories[] = ".quorra-git-";  // with a number, at a tree's top
// What Quorra itself puts at the top of a work directory, or of a tree.
bool is_quorras(const std::string& name);

// A file at a tree's top, and what it holds. See Workspace::hold_back().
constexpr char kHeldBack[] = ".quorra-held-back";
struct HeldBack {
  std::vector<uint64_t> inodes;
  int64_t written_after = 0;  // a file_time_type
  QUORRA_FIELDS(inodes, written_after)
  bool covers(const std::filesystem::path& file) const;
};

// Something that the launcher put in a work directory.
struct Placed {
  enum class Kind : uint8_t {
    kFile,
    kFolder,
    kLink,
    kPipe,
    kTemplate,
    kDeadEnd,
    kTop = 7,      // the work directory, whose new files are the run's own
    kSparedTop,    // but they may be results, so runs.remove_work_dirs leaves them
    kTopWithCode,  // nothing shows that, but the user's code may write beside itself. Large ones
                   // stay
  };
  std::string path;      // within the work directory
  std::string original;  // empty if the folder only leads to others
  Kind kind = Kind::kFile;
  study::FileState state;
  QUORRA_FIELDS(path, original, kind, state)
};

// Leaves only what the run has made or changed. It follows no link that the run may have put in the
// place of a folder. Throws FileError.
void remove_unchanged(const std::filesystem::path& work_dir, const std::vector<Placed>& placed);

// It keeps its records in the study's directory, for all the study's launchers. Only one thread may
// use it. Its calls throw FileError.
class Collector {
 public:
  Collector(const std::filesystem::path& study_dir, std::filesystem::path home,
            ResultLists& results, TreeStock& stock, bool removes_work_dirs, size_t runs_at_once);

  // Before the job starts.
  void expect(JobId id, const std::vector<Placed>& placed) const;
  // Those for which neither of the next two has been completed.
  std::vector<JobId> expected() const;
  // On another thread. The attempt has counted, and its last process has gone. If it fails, it is
  // tried again with later ones.
  void collect(JobId id, bool is_of_a_large_study);
  // The attempt will never count, so its log, its templates and all that it wrote stay there.
  // Its unchanged inputs stay only if it `keeps_inputs`. Nothing takes their place.
  void forget(JobId id, bool keeps_inputs = false) const;
  // Instead of either, if a later attempt will work in its tree.
  void cease_to_expect(JobId id) const;
  // For all collections, with one more try of those that have failed.
  void wait();
  // After wait(): whose results have not been moved, why, and where they are. Empty if all have.
  std::string describe_failures() const;

  // For the report, which has each kind of remark once, and says of how many runs it is true.
  void remark(JobId id, char kind, const std::string& text);
  std::vector<std::string> remarks();

 private:
  class Removal;
  struct Collection {
    JobId id;
    bool is_of_a_large_study = false;
    std::string failure;
  };
  void start(Collection collection);
  std::filesystem::path work_dir_of(JobId id) const;
  void read_logs();
  std::filesystem::path record_of(JobId id) const;
  void append(const std::string& lines);

  std::filesystem::path home_;
  std::filesystem::path runs_;
  std::filesystem::path records_;
  ResultLists& results_;
  TreeStock& stock_;
  bool removes_work_dirs_;
  size_t most_tasks_;
  Logs logs_;
  GatheredLogs gathered_;
  std::map<char, std::map<RunId, std::string>> remarks_;
  std::map<std::string, std::map<std::string, RunId>> changes_;  // by original, and path in runs/
  std::mutex failing_;
  std::deque<Collection> failed_;
  std::deque<std::future<void>> tasks_;
};

// The way from runs/RUN/ATTEMPT to the attempt's tree, by its spelling. Until the attempt is
// collected, that is a link to the study file's folder in the tree. A program that lists runs/ does
// not meet the tree. But if that or launcher/ is a link, it is beside, so as to be on the same
// disk.
std::filesystem::path side_mirror_of(const std::filesystem::path& work_dir);
// The attempt works in the tree that was made for this earlier one of its run.
void note_earlier_tree(const std::filesystem::path& work_dir, uint32_t attempt);
void forget_earlier_tree(const std::filesystem::path& work_dir);
// Where that way leads. All these throw FileError.
std::filesystem::path tree_of(const std::filesystem::path& work_dir);

}  // namespace quorra::launcher
