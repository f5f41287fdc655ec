// Takes a counted attempt's mirror apart. Its new files go to the original folders, what it has
// changed stays, and the other copies are deleted. Whatever a launcher was killed in can be done
// again.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <map>

#include "launcher/result_lists.h"
#include "launcher/scheduler.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Something that the launcher put in a work directory.
struct Placed {
  enum class Kind : uint8_t { kFile, kFolder, kLink };
  std::string path;      // within the work directory
  std::string original;  // empty if the folder only leads to others
  Kind kind = Kind::kFile;
  study::FileState state;
  bool keeps_changes = false;  // even in the work directory itself, where all else is the run's
  QUORRA_FIELDS(path, original, kind, state, keeps_changes)
};

// It keeps its records in the study's directory, for all the study's launchers. Only one thread may
// use it. Its calls throw FileError.
class Collector {
 public:
  Collector(const std::filesystem::path& study_dir, ResultLists& results, bool removes_work_dirs);

  // Before the job starts.
  void expect(JobId id, const std::vector<Placed>& placed) const;
  // Those for which neither of the next two has been completed.
  std::vector<JobId> expected() const;
  // On another thread. The attempt has counted, and its last process has gone.
  void collect(JobId id);
  // The attempt will never count, so its work directory stays as it is.
  void forget(JobId id) const;
  void wait();

  // For the report, which has each kind of remark once, and says of how many runs it is true.
  void remark(JobId id, char kind, const std::string& text);
  std::vector<std::string> remarks();

 private:
  class Removal;
  void read_logs();
  std::filesystem::path record_of(JobId id) const;
  void append(const std::string& lines);

  std::filesystem::path runs_;
  std::filesystem::path records_;
  ResultLists& results_;
  bool removes_work_dirs_;
  Logs logs_;
  std::map<char, std::map<RunId, std::string>> remarks_;
  std::map<std::string, std::map<std::string, RunId>> changes_;  // by original, and path in runs/
  std::deque<std::future<void>> tasks_;
};

// The way from a work directory to the mirrors of its scripts and their neighbours. Neither a run
// that searches its work directory meets them, nor a program that lists runs/. But if that or
// launcher/ is a link, they are beside the work directory, so as to be on its disk.
std::filesystem::path side_mirror_of(const std::filesystem::path& work_dir);

}  // namespace quorra::launcher
