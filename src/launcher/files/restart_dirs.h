#pragma once

#include "launcher/scheduler.h"

namespace quorra::launcher {

// Each run's restart folder, runs/RUN/restart-MODEL, which lasts from one attempt to the next; and
// a record beside it of how far the run had got when each began. Another model gets another folder,
// so not even the solver's own checkpoint passes from one to the other.
//
// All of a study's launchers share the records. All calls but has_paused() and give_up() throw
// FileError or filesystem_error.
class RestartDirs {
 public:
  RestartDirs(std::filesystem::path runs, uint32_t max_continuations)
      : runs_(std::move(runs)), max_continuations_(max_continuations) {}

  // Returns the folder. If the library has refused what it held, that is set aside first.
  std::filesystem::path open(JobId id, const std::string& model) const;
  // An earlier job may still write in the folder. From this attempt on, open() gives another,
  // restart-MODEL-ATTEMPT, which is empty or a copy.
  void begin_another(JobId id, const std::string& model) const;
  std::filesystem::path copy(JobId id, const std::string& model) const;
  // The one that was last opened; empty if none was, or the run has counted.
  std::filesystem::path folder_in_use(RunId run) const;
  // Why the end of this job is no free continuation; or nothing, if it has got further.
  std::optional<std::string> objection_to_continuing(JobId id) const;
  // Whether the library took the job's finish for a request to be continued.
  bool has_paused(JobId id) const;
  // The run has failed for good. If its last job got no further, its checkpoint may be the cause,
  // and the solver may be mended meanwhile. So a retry will begin afresh.
  void give_up(RunId run) const;
  // What it holds may come from an attempt that had the wrong inputs.
  void refuse(RunId run) const;
  // The run has counted. Deletes Quorra's saves, or if `whole` the solver's files too.
  void close(RunId run, bool whole) const;

 private:
  struct Record;
  std::filesystem::path folder_of(RunId run) const { return runs_ / std::to_string(run); }
  std::filesystem::path folder_for(JobId id, const std::string& model) const;
  std::filesystem::path newest_folder(RunId run, const std::string& model) const;
  Record record_of(RunId run) const;

  std::filesystem::path runs_;
  uint32_t max_continuations_;
};

// Whether a restart folder has a save, or a file of the solver's own.
bool holds_a_checkpoint(const std::filesystem::path& folder);

}  // namespace quorra::launcher
