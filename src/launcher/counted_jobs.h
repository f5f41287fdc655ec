// What becomes of a job once its run has counted. See journal/after-a-run-has-counted.md.
#pragma once

#include "launcher/run_book.h"
#include "launcher/scheduler.h"

namespace quorra::launcher {

// Where runs.exit_timeout is not set, and nothing shows that a job is at work.
constexpr LauncherClock::duration kTimeToExit = std::chrono::minutes(1);

struct BadEnding {
  std::string how;      // follows "Run 7 counted, but"
  bool is_cut = false;  // its files may be half written, so they are not to be collected
  // If the command itself had ended, the files that the job's other processes have open.
  std::optional<std::vector<uint64_t>> monitors_files;
};

// Of a job that the launcher did not kill. Nothing if it ended well.
std::optional<BadEnding> bad_ending_of(const JobStatus& status);

// Decides how long one job may go on after its run has counted.
class Lingering {
 public:
  explicit Lingering(LauncherClock::time_point now) : began_(now), looked_(now), worked_(now) {}

  // Why the job is now to be killed, if it is. `exit_timeout` is 0 unless set. Cheap to call often.
  std::optional<BadEnding> verdict(Scheduler& scheduler, JobId id, const JobStatus& status,
                                   LauncherClock::duration exit_timeout,
                                   LauncherClock::time_point now);

 private:
  LauncherClock::time_point began_, looked_, worked_;
  std::optional<LauncherClock::time_point> left_;  // by its command
  std::optional<Activity> when_it_worked_;
};

// The record that all of a study's launchers share. No call throws.
class BadEndings {
 public:
  // Without a directory, it keeps nothing on disk.
  explicit BadEndings(std::filesystem::path study_dir) : study_dir_(std::move(study_dir)) {}

  // Call it before killing a job, since another launcher may be the one to release it. It keeps
  // the first that is said of each job.
  void add(JobId id, const BadEnding& ending);
  // For a launcher that follows one whose directory, with this record, is on a lost host.
  void add_lost_host(const std::string& host, uint32_t counted_runs) const;
  // Also if that cannot be told.
  bool is_cut(JobId id) const;
  // Paragraphs for the report, which name each such run that is in the manifest.
  std::vector<std::string> describe(const RunBook& book) const;

 private:
  std::filesystem::path folder() const;
  std::optional<BadEnding> find(JobId id) const;

  std::filesystem::path study_dir_;
  std::map<JobId, BadEnding> own_;
};

}  // namespace quorra::launcher
