#pragma once

#include <set>

#include "launcher/node_record.h"
#include "launcher/scheduler.h"
#include "platform/os/process.h"
#include "study/study.h"

namespace quorra::launcher {

// Submits each attempt as a Slurm batch job, through sbatch, squeue and scancel.
//
// All of a study's jobs have one name, and each has its attempt in its comment. So one squeue
// follows them all, and is also how a new launcher finds the jobs of the last.
class SlurmScheduler : public Scheduler {
 public:
  SlurmScheduler(const std::string& timeline, study::SlurmSpec spec);

  size_t room() const override;
  std::optional<StartRefused> obstacle() const override { return obstacle_; }
  bool queues() const override { return true; }
  void start(JobId id, const JobSpec& spec) override;
  const std::map<JobId, JobStatus>* poll() override;
  bool look_into(JobId id) override;
  std::vector<JobId> learn_from(JobId id, bool counted) override;
  void cancel(JobId id) override;
  void forget(JobId id) override;
  bool cancel_all() override;

 private:
  ToolResult submit(JobId id, const JobSpec& spec, const NodeRecord::Names& avoided) const;
  // Without a `cluster`, it asks all that the jobs may go to.
  ToolResult ask(const std::vector<std::string>& command, const std::string& cluster,
                 std::chrono::seconds limit) const;
  void send_cancellations();
  void examine_wait(JobId id, const std::string& slurm_id, const std::string& reason);
  void doubt_suspension(JobId id);
  void list_jobs();

  study::SlurmSpec spec_;
  std::string job_name_;
  // A file in each work directory, without which the job does nothing. While it is queued, that
  // path may pass to a restored study, or to another.
  std::string mark_;
  Environment environment_;
  std::string clusters_;  // if the user has named any
  std::map<JobId, std::string> cluster_of_;
  std::map<JobId, JobStatus> jobs_;
  std::map<JobId, std::string> slurm_ids_;
  std::set<JobId> unwanted_;
  std::set<JobId> cancelled_;  // those of them that were still there, and were sent scancel
  std::map<JobId, std::string> nodes_;    // as Slurm lists them, such as n[1-4]
  std::map<JobId, std::string> excuses_;  // what Slurm was seen to do to them
  std::map<JobId, bool>
      avoiding_;  // those submitted with nodes to avoid, and whether they still do
  std::map<RunId, std::set<uint32_t>> resumed_attempts_;  // that keep the excuse of a suspension
  NodeRecord record_;
  NodeRecord::Names has_worked_;
  std::optional<StartRefused> obstacle_;
  bool listed_ = false;
  LauncherClock::time_point next_poll_;
  LauncherClock::time_point next_submission_;
};

struct ListedJob {
  JobId id;
  std::string slurm_id;
  std::string state;
  int wait_status = 0;
  std::chrono::seconds ran_for{};
  bool preempted = false;  // though its grace time may not be over
  std::string nodes;
  std::string reason;  // for which it is pending
  std::string cluster;
};

// Leaves out the lines that cannot be read as one of our jobs, such as warnings.
std::vector<ListedJob> read_squeue(const std::string& output);

// What one line of squeue's state and exit code means.
JobStatus slurm_job_status(const std::string& slurm_id, const std::string& state, int wait_status);

}  // namespace quorra::launcher
