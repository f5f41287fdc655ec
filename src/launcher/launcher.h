// The launcher starts runs, and starts them again until they are in the manifest.
//
// It keeps nothing that it cannot read back. The ledger says which attempts are open, the scheduler
// says which jobs exist, and each step makes the two agree.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <map>
#include <optional>
#include <string>

#include "launcher/core_time.h"
#include "launcher/counted_jobs.h"
#include "launcher/ending.h"
#include "launcher/failure_streak.h"
#include "launcher/pacer.h"
#include "launcher/peers.h"
#include "launcher/run_book.h"
#include "launcher/scheduler.h"
#include "launcher/servers.h"
#include "launcher/stops.h"
#include "launcher/workspace.h"
#include "platform/os/thread_pool.h"
#include "study/study.h"

namespace quorra::launcher {

struct LauncherConfig {
  study::RunsSpec runs;  // count, concurrency and max_attempts are taken from the ledger instead
  uint64_t seed = 0;
  estimator::Scenarios scenarios;
  double expected_capacity = 0;  // see Pacer
  uint32_t window = 0;           // the most outstanding runs; 0: any number
  std::string notify;            // the solvers' study::kNotifyVariable
  std::string owner{kFirstOwner};
  Post predecessor;
  std::optional<LauncherClock::time_point> end;  // of its allocation
  std::filesystem::path dir;                     // the study's: see BadEndings
  std::function<void()> confer = [] {
  };  // writes its post(), and then has it hear() the others' afresh
  std::function<void()> confirm_lease = [] {};  // before jobs start; throws if it has been lost
};

class Launcher {
 public:
  using TimePoint = LauncherClock::time_point;

  Launcher(LauncherConfig config, Servers& servers, Scheduler& scheduler, Workspace& workspace);

  // Call it many times a second until it returns the study's ending. It waits out the servers'
  // outages, and throws only if they refuse a request for good.
  std::optional<Ending> step(TimePoint now);
  // For the next step to act on.
  void hear(const study::FinishNotice& notice, TimePoint now);
  void hear(PeerNews news) { peers_ = std::move(news); }
  // This process has been suspended since the last step began, perhaps with its jobs.
  void resume(TimePoint now);
  // Whether others' jobs hold places, or their runs' directories, after their attempts have ended,
  // which only their posts show.
  bool needs_all_jobs() const {
    return !config_.runs.overlap || !config_.runs.continue_codes.empty();
  }
  Post post() const;
  // How long to wait before the next step, unless a notice comes or a job ends.
  LauncherClock::duration pause() const;
  // Gives up the open attempts, at no cost to their runs, and ends every job. False if some jobs
  // may be left. `doubtful`: one of the jobs may have asked for it.
  bool stop(bool doubtful = false);
  // Why runs are not starting, if that is not plain; or empty.
  std::string wait_reason() const;

 private:
  // When we first saw each thing about a job.
  struct Watch {
    TimePoint known;
    bool adopted = false;
    bool began_at_a_suspension = false;
    std::optional<TimePoint> running;
    std::optional<TimePoint> ended;
    bool explained = false;  // its status says who was to blame for its end
    bool continues = false;  // it has asked for another job, and has earned it
    std::optional<TimePoint> attempt_ended;
    bool has_leftovers = false;
    std::optional<Lingering> lingering;  // since its run counted
    bool is_cancelled = false;
    std::optional<std::string> changed_input;  // see Workspace
    std::optional<TimePoint> gave_way;         // it has held no place since
    std::optional<CoreTime::Finish> finish;
    LauncherClock::duration outages{};  // how long the servers have been out, or kept it waiting
    // Its attempt's state when the servers last kept it waiting, unless it has got further since.
    std::optional<protocol::Attempt::State> waited_as;
  };
  using Jobs = std::map<JobId, JobStatus>;
  enum class Excuse : uint8_t { kSure, kDoubtful };  // see protocol::Fence

  protocol::Fence excused(JobId id, std::string reason, Excuse excuse) const;

  bool is_first() const { return is_a_first_owner(config_.owner); }
  // It claimed the attempt, or has replaced the launcher that did.
  bool is_ours(const protocol::Attempt& attempt) const {
    return is_first() && is_a_first_owner(attempt.owner) ? attempt.owner <= config_.owner
                                                         : attempt.owner == config_.owner;
  }
  void watch(const Jobs& jobs);
  void follow_the_ledger();
  void look_into_ended_jobs();
  void release_leftovers();
  void start_leftover_claims();
  void fence_attempts_without_jobs(const Jobs& jobs);
  std::optional<protocol::Fence> fence_for(const protocol::Attempt& attempt,
                                           const Jobs& jobs) const;
  bool late_to_attach(const Watch& seen) const;
  std::optional<Excuse> excuse_for(JobId id, const JobStatus& status) const;
  bool may_yet_be_excused(JobId id, const JobStatus& status) const;
  bool met_an_outage(const Watch& seen) const;
  void reset_blameless_failures(const Jobs& jobs);
  void excuse_the_departed();
  void take_over_lapsed_claims();
  void end_jobs_without_attempts(const Jobs& jobs);
  void kill(JobId id, BadEnding ending);
  void end_counted_jobs();
  void note_how_it_ended(JobId id, const JobStatus& status);
  void tidy_if_paused();
  void release(JobId id);
  void let_finishing_jobs_give_way();
  size_t free_places() const;
  void account_for(const Watch& seen, const JobStatus& status, bool counted);
  LauncherClock::duration time_for_a_run() const;
  bool too_late_for(std::optional<TimePoint> end) const;
  Ending out_of_time() const;
  void settle_failures();
  void start_runs();
  std::vector<protocol::Attempt> keep_to_places(std::vector<protocol::Attempt> granted);
  bool is_suspect(RunId run) const;
  std::vector<protocol::Claim> choose_runs();
  void start(const std::vector<protocol::Attempt>& granted);
  std::vector<std::future<JobSpec>> prepare_side_by_side(
      std::span<const protocol::Attempt> attempts);
  void start_together(std::span<const protocol::Attempt> attempts);
  const char* how_it_gives_up() const;
  Ending refused(const StartRefused& refusal) const;
  std::optional<Ending> ending(const Jobs& jobs);
  std::optional<Ending> ending_of_further();
  Ending give_up_on_the_solver();
  Ending stop_for_partial_run();

  LauncherConfig config_;
  Servers& servers_;
  Scheduler& scheduler_;
  Workspace& workspace_;
  RunBook book_;
  Stops stops_{config_.runs, servers_};
  BadEndings bad_endings_{config_.dir};
  FailureStreak streak_;
  Pacer pacer_;
  std::optional<uint64_t> paced_claims_;
  CoreTime core_time_;
  PeerNews peers_;
  std::set<JobId> inherited_;                 // the predecessor's jobs that were gone when we came
  std::set<JobId> victims_;                   // of sick nodes, until they have been excused
  std::map<JobId, TimePoint> others_claims_;  // since when each, unrenewed, is all that we wait for
  std::deque<LauncherClock::duration> run_lengths_;  // of the last few that were counted
  // Failed runs that can no longer be excused, and those that will be so at next_settling_.
  uint32_t settled_failures_ = 0;
  uint32_t settling_failures_ = 0;
  TimePoint next_settling_;
  std::map<JobId, Watch> watched_;
  TimePoint now_;
  TimePoint next_follow_;
  TimePoint resume_at_;  // after the servers failed to answer
  TimePoint last_answer_;
  std::optional<TimePoint> last_outage_;  // when it ended
  std::optional<RunId> partial_run_;      // that counted, and yet asked to be continued
  bool in_outage_ = false;
  bool is_still_ = false;  // paused, with no attempt left
  bool may_have_leftovers_ = true;
  bool has_looked_back_ = false;
  std::optional<StartRefused> refusal_;  // of the last start
  LauncherClock::duration backoff_{};
  TimePoint next_start_;
  ThreadPool preparers_{"prepare", Scheduler::kStartedTogether};
};

}  // namespace quorra::launcher
