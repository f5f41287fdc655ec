// Whether any earlier job of a continued run may still write in its folders. Each job has a folder
// in runs/RUN/.jobs, in which its watchers keep marks while they run. Whoever removes that folder
// while it is empty knows that the job has ended, or will never begin.
//
// `work_dir` is runs/RUN/ATTEMPT. Calls throw FileError or filesystem_error.
#pragma once

#include <filesystem>
#include <string>

#include "platform/os/descriptor.h"

namespace quorra::launcher {

constexpr char kJobNotes[] = ".jobs";  // it goes when the run has counted
// The way from a job's work directory to its folder there.
constexpr char kPresenceVariable[] = "QUORRA_JOB_PRESENCE";

std::filesystem::path presence_of(const std::filesystem::path& work_dir);

// Shuts out the run's jobs that have not begun. False if one has begun, and may not have ended.
// `sees_this_machine`: the caller knows that none of them has a process on its own machine.
bool have_all_jobs_ended(const std::filesystem::path& work_dir, bool sees_this_machine);
// Those that may not have ended can no longer reach the folders that the run will use.
void forget_all_jobs(const std::filesystem::path& work_dir);

// A watcher's mark. It does nothing in a job that has no kPresenceVariable.
class Presence {
 public:
  // Throws UserError if the job has been shut out.
  Presence();
  // The command has ended, and so has all that it started.
  void end() const;

 private:
  Descriptor folder_;
  std::string name_;
};

}  // namespace quorra::launcher
