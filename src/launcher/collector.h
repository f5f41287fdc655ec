// Takes a counted attempt's mirror apart. Its new files go to the original folders, what it has
// changed stays, and the other copies are deleted. Nothing is overwritten, and whatever a launcher
// was killed in can be done again.
#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <map>
#include <mutex>
#include <set>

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
  Collector(const std::filesystem::path& study_dir, bool removes_work_dirs);

  // Before the job starts.
  void expect(JobId id, const std::vector<Placed>& placed) const;
  // Those for which neither of the next two has been completed.
  std::vector<JobId> expected() const;
  // On another thread. The attempt has counted, and its last process has gone.
  void collect(JobId id);
  // The attempt will never count, so its work directory stays as it is.
  void forget(JobId id) const;
  void wait();

  // The paths, without links, that any launcher has begun to move a result to.
  const std::set<std::string>& collected();
  // For the report, which has each kind of remark once, and says of how many runs it is true.
  void remark(JobId id, char kind, const std::string& text);
  std::vector<std::string> remarks();

 private:
  class Removal;
  std::filesystem::path record_of(JobId id) const;
  void append(const std::string& lines);

  std::filesystem::path runs_;
  std::filesystem::path records_;
  bool removes_work_dirs_;
  std::map<std::filesystem::path, size_t> read_bytes_;  // of each launcher's log
  std::set<std::string> collected_;
  std::map<char, std::map<RunId, std::string>> remarks_;
  std::mutex appending_;
  std::filesystem::path log_;
  std::deque<std::future<void>> tasks_;
};

// The folder in a work directory that has the mirrors of scripts and their neighbours.
constexpr char kSideMirror[] = ".mirror";

}  // namespace quorra::launcher
