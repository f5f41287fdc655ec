#include "launcher/slurm_scheduler.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>
#include <sstream>
#include <thread>

#include "launcher/allocation.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using State = JobStatus::State;

constexpr auto kToolLimit = 60s;
constexpr auto kTimeToEndAll = 8s;

// When the servers run inside an allocation, its size and shape must not leak into the solvers'.
Environment environment_for_jobs() {
  Environment environment = own_environment();
  if (!environment.contains("SLURM_JOB_ID")) return environment;
  std::erase_if(environment, [](const auto& variable) {
    static const std::regex kOfTheAllocation("(SLURM_(?!CONF|JWT)|SLURMD_|SRUN_|PMIX?_).*");
    return std::regex_match(variable.first, kOfTheAllocation);
  });
  return environment;
}

// Anything else, such as a submission limit or a controller that is down, may pass.
bool is_lasting(const std::string& complaint) {
  static const std::regex kMistake(
      "cannot run sbatch|invalid (partition|account|qos|feature|generic|numeric|--)|unrecognized "
      "option|configuration is not available|can ?not be satisfied|time limit is invalid",
      std::regex::icase);
  return std::regex_search(complaint, kMistake);
}

}  // namespace

std::vector<ListedJob> read_squeue(const std::string& output) {
  static const std::regex kComment(R"(run:(\d{1,9}):attempt:(\d{1,9}))");
  std::vector<ListedJob> jobs;
  std::istringstream lines(output);
  for (std::string line; std::getline(lines, line);) {
    ListedJob job;
    std::string comment, time_used;
    std::istringstream(line) >> job.slurm_id >> job.state >> job.wait_status >> comment >>
        time_used;
    job.ran_for = read_duration(time_used).value_or(0s);
    std::smatch match;
    if (!std::regex_match(comment, match, kComment)) continue;
    if (job.slurm_id[0] < '0' || job.slurm_id[0] > '9') continue;
    job.id = {static_cast<RunId>(std::stoul(match[1])),
              static_cast<uint32_t>(std::stoul(match[2]))};
    jobs.push_back(std::move(job));
  }
  return jobs;
}

JobStatus slurm_job_status(const std::string& slurm_id, const std::string& state, int wait_status) {
  // A job that outgrows its time or memory is likely to do so again, so those count.
  static const std::map<std::string, JobStatus> kEndings = {
      {"BOOT_FAIL", {State::kEnded, "lost its node", true}},
      {"CANCELLED", {State::kEnded, "was cancelled", true}},
      {"DEADLINE", {State::kEnded, "missed its deadline"}},
      {"NODE_FAIL", {State::kEnded, "lost its node", true}},
      {"OUT_OF_MEMORY", {State::kEnded, "ran out of memory"}},
      {"PREEMPTED", {State::kEnded, "was pre-empted", true}},
      {"REVOKED", {State::kEnded, "was cancelled", true}},
      {"TIMEOUT", {State::kEnded, "reached its time limit"}}};
  if (state == "RUNNING" || state == "COMPLETING") return {State::kRunning};
  JobStatus status = {State::kEnded, describe_exit(wait_status)};
  if (kEndings.contains(state)) {
    status = kEndings.at(state);
  } else if (state != "COMPLETED" && state != "FAILED") {
    return {State::kQueued};
  }
  status.how += fmt::format(" (Slurm job {})", slurm_id);
  return status;
}

SlurmScheduler::SlurmScheduler(const std::string& timeline, study::SlurmSpec spec)
    : spec_(std::move(spec)),
      job_name_("quorra-" + timeline),
      environment_(environment_for_jobs()) {
  // The user's habits for listing and cancelling must not hide our jobs from us.
  std::erase_if(environment_, [](const auto& variable) {
    return variable.first.starts_with("SQUEUE_") || variable.first.starts_with("SCANCEL_");
  });
}

size_t SlurmScheduler::room() const { return LauncherClock::now() >= next_submission_; }

void SlurmScheduler::start(JobId id, const JobSpec& spec) {
  check_program(spec);
  std::vector<std::string> command = {"sbatch", "--export=ALL"};
  command.insert(command.end(), spec_.options.begin(), spec_.options.end());
  // Ours come last, and so win. A requeued job would come back as an attempt that has ended.
  command.insert(command.end(),
                 {"--parsable", "--no-requeue", "--job-name=" + job_name_,
                  fmt::format("--comment=run:{}:attempt:{}", id.run, id.attempt),
                  "--chdir=" + spec.work_dir.string(), "--output=" + spec.log.filename().string(),
                  "--wrap=exec " + shell_line(spec.command)});
  Environment environment = spec.environment;
  environment.insert(environment_.begin(), environment_.end());
  next_submission_ = LauncherClock::now() + spec_.submit_interval;
  const ToolResult result = run_tool(command, environment, kToolLimit);

  static const std::regex kJobId(R"((?:^|\n)(\d+)(;\S+)?(\n|$))");
  std::smatch match;
  if (!result.succeeded || !std::regex_search(result.output, match, kJobId)) {
    // If Slurm took it after all, it will be listed, and cancelled as the job of an ended attempt.
    throw StartRefused("Slurm refused the job: " + result.output, is_lasting(result.output));
  }
  slurm_ids_[id] = match[1];
  jobs_[id] = {State::kQueued};
}

const std::map<JobId, JobStatus>* SlurmScheduler::poll() {
  if (LauncherClock::now() >= next_poll_) {
    list_jobs();
    send_cancellations();
    next_poll_ = LauncherClock::now() + spec_.poll_interval;
  }
  return listed_ ? &jobs_ : nullptr;
}

void SlurmScheduler::cancel(JobId id) { unwanted_.insert(id); }

void SlurmScheduler::forget(JobId id) {
  jobs_.erase(id);
  slurm_ids_.erase(id);
  unwanted_.erase(id);
  cancelled_.erase(id);
}

void SlurmScheduler::cancel_all() {
  const auto deadline = LauncherClock::now() + kTimeToEndAll;
  const std::vector<std::string> command = {"scancel", "--me", "--name=" + job_name_};
  ToolResult result;
  while (!(result = run_tool(command, environment_, kTimeToEndAll)).succeeded) {
    if (LauncherClock::now() > deadline) {
      spdlog::error("jobs may be left behind: {}. Run: {}", result.output, fmt::join(command, " "));
      return;
    }
    std::this_thread::sleep_for(1s);
  }
}

void SlurmScheduler::send_cancellations() {
  std::vector<std::string> command = {"scancel", "--quiet"};
  for (JobId id : unwanted_) {
    if (jobs_.at(id).state == State::kEnded) continue;
    command.push_back(slurm_ids_.at(id));
    cancelled_.insert(id);
  }
  if (command.size() > 2) run_tool(command, environment_, kToolLimit);
}

void SlurmScheduler::list_jobs() {
  const ToolResult result =
      run_tool({"squeue", "--me", "--all", "--noheader", "--states=all", "--name=" + job_name_,
                "--Format=JobID:24,State:24,exit_code:12,Comment:48,TimeUsed:16"},
               environment_, kToolLimit);
  if (!result.succeeded) {
    spdlog::warn("cannot list the jobs, and will ask again: {}", result.output);
    return;
  }
  listed_ = true;
  std::set<JobId> seen;
  for (const auto& [id, slurm_id, state, wait_status, ran_for] : read_squeue(result.output)) {
    JobStatus status = slurm_job_status(slurm_id, state, wait_status);
    status.ran_for = ran_for;
    if (cancelled_.contains(id)) status.blameless = false;  // its attempt had failed already
    // Slurm lists ended jobs for some minutes: those that we do not know are history.
    if (status.state == State::kEnded && !jobs_.contains(id)) continue;
    if (state == "COMPLETING") unwanted_.erase(id);  // it is ending for a reason of its own
    seen.insert(id);
    jobs_[id] = status;
    slurm_ids_[id] = slurm_id;
  }
  for (auto& [id, status] : jobs_) {
    if (seen.contains(id) || status.state == State::kEnded) continue;
    status = {State::kEnded, fmt::format("ended (Slurm job {})", slurm_ids_[id]), false,
              status.ran_for};
  }
}

}  // namespace quorra::launcher
