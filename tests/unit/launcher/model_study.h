// The shipping launcher and ledger, between modelled jobs and servers, on a simulated clock.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "launcher/launcher.h"

namespace quorra::launcher {

using namespace std::chrono_literals;

// What a modelled solver does with one attempt.
struct Fate {
  enum Kind {
    kFinishes,
    kCrashes,
    kHangsBeforeAttaching,
    kHangsAfterFinishing,
    kKillsItsNode
  } kind = kFinishes;
  std::chrono::milliseconds after = 10s;
};

class ModelStudy : Servers, Scheduler, Workspace {
 public:
  explicit ModelStudy(protocol::Settings settings) { submit(settings); }
  // A further allocation of `first`'s study.
  ModelStudy(ModelStudy& first, const std::string& name, size_t slots)
      : config(first.config),
        fate(first.fate),
        allocation(slots),
        ledger(first.ledger),
        now_(first.now_) {
    config.owner += " in " + name;
  }

  // Returns the ending, unless `span` passes first.
  std::optional<Ending> run_for(std::chrono::milliseconds span = 100h) {
    if (!launcher_) restart_launcher();
    for (const auto end = now_ + span; now_ < end; now_ += kTick) {
      advance_jobs();
      commit_sealed();
      if (auto ending = launcher_->step(now_)) return ending;
    }
    return std::nullopt;
  }
  void restart_launcher() {
    launcher_ = std::make_unique<Launcher>(config, servers(), scheduler(), workspace());
  }
  Launcher& launcher() { return *launcher_; }
  LauncherClock::time_point now() const { return now_; }
  void stop() { launcher_->stop(); }
  void lose_all_jobs() { jobs_.clear(); }
  void preempt(JobId id) { jobs_[id] = {JobStatus::State::kEnded, "was pre-empted", true}; }
  void end_job(JobId id, int wait_status) {
    jobs_[id] = {JobStatus::State::kEnded, "ended"};
    jobs_[id].wait_status = wait_status;
  }
  void suspend_for(std::chrono::milliseconds span) { launcher_->resume(now_ += span); }
  void submit(protocol::Operation operation) {
    ledger.apply({.operations = {std::move(operation)}});
  }

  bool has_job_of(RunId run) const {
    return std::ranges::any_of(jobs_, [&](const auto& job) { return job.first.run == run; });
  }
  size_t jobs() const { return jobs_.size(); }
  size_t committed() const { return ledger.manifest(ledger.epoch()).size(); }
  double seconds() const { return std::chrono::duration<double>(now_ - kStart).count(); }
  size_t failed_attempts() const {
    size_t failed = 0;
    for (size_t place = 0; place < ledger.attempts_ended(); ++place)
      failed += ledger.ended(place).counts;
    return failed;
  }

  LauncherConfig config = {.expected_capacity = 1e6};
  std::function<Fate(JobId)> fate = [](JobId) { return Fate{}; };
  double capacity = 1e6;  // runs a second that the servers commit
  bool down = false;
  bool queued_jobs = false;
  std::optional<uint32_t> memory_for_waiting;  // in jobs; if unset, solvers send no notice
  std::optional<size_t> allocation;            // its slots
  bool loses_next_claim_answer = false;
  std::function<void()> before_next_claim;  // happens while that is on its way
  std::optional<StartRefused> refusal;
  std::optional<StartRefused> refusal_to_prepare;
  std::map<RunId, double> renewed_s_ago;
  size_t room_for_runs = SIZE_MAX;
  size_t enough_runs = SIZE_MAX;  // to meet the tolerances

  protocol::LedgerState own_ledger{1};
  protocol::LedgerState& ledger = own_ledger;
  std::vector<JobId> started;
  std::set<JobId> with_files;  // in the workspace
  std::vector<JobId> nodes_doubted_for;
  std::vector<size_t> judged;  // the run counts
  size_t refused = 0;
  size_t tidyings = 0;
  size_t most_jobs = 0;
  std::vector<double> acknowledgment_waits;
  std::function<bool(JobId)> gets_further = [](JobId) { return true; };

 private:
  static constexpr auto kTick = 100ms;
  static constexpr LauncherClock::time_point kStart{1h};

  struct Solver {
    Fate fate;
    LauncherClock::time_point due;
    bool sealed = false;
  };

  Servers& servers() { return *this; }
  Scheduler& scheduler() { return *this; }
  Workspace& workspace() { return *this; }
  static Token token_of(JobId id) { return Token{id.run} << 32 | id.attempt; }
  void require_servers() const {
    if (down) throw api::ApiError(503, "no leader");
  }

  void advance_jobs() {
    for (auto& [id, status] : jobs_) {
      Solver& solver = solvers_[id];
      if (status.state == JobStatus::State::kEnded || solver.sealed || now_ < solver.due) continue;
      if (solver.fate.kind == Fate::kCrashes) {
        status = {JobStatus::State::kEnded, "exited with code 1"};
        status.wait_status = 1 << 8;
      } else if (solver.fate.kind == Fate::kKillsItsNode) {
        status = {.state = JobStatus::State::kEnded, .blameless = true, .lost_a_node = true};
      } else if (solver.fate.kind != Fate::kHangsBeforeAttaching) {
        solver.sealed = true;
        sealed_.push_back(id);
        const auto attached = static_cast<uint32_t>(solver.fate.after / 1ms);
        if (memory_for_waiting) {
          launcher_->hear({"", id.run, id.attempt, 1, *memory_for_waiting, attached, attached / 10},
                          now_);
        }
      }
    }
  }

  void commit_sealed() {
    credit_ = std::min(credit_, 1.0) + (down ? 0 : capacity * (kTick / 1.0s));
    for (; !down && credit_ >= 1 && !sealed_.empty(); credit_ -= 1, sealed_.pop_front()) {
      const JobId id = sealed_.front();
      submit(protocol::Commit{ledger.epoch() + 1, 1, {token_of(id)}});
      acknowledgment_waits.push_back((now_ - solvers_[id].due) / 1.0s);
      if (solvers_[id].fate.kind == Fate::kFinishes) cancel(id);
    }
  }

  AttemptNews follow(uint64_t cursor) override {
    require_servers();
    AttemptNews news = {.cursor = ledger.attempts_ended(), .settings = ledger.settings()};
    for (size_t index = cursor; index < news.cursor; ++index) {
      news.ended.push_back(ledger.ended(index));
    }
    for (RunId run : ledger.running()) news.open.push_back(ledger.attempts_at(run).back());
    for (RunId run = 0; run < news.settings.run_count; ++run) {
      news.waiting += ledger.state_of(run) == protocol::RunState::kWaiting;
    }
    news.renewed_s_ago = renewed_s_ago;
    news.commit_capacity = committed() > 0 ? capacity : 0;
    return news;
  }
  std::vector<protocol::Attempt> claim(const std::vector<protocol::Claim>& claims) override {
    require_servers();
    if (before_next_claim) std::exchange(before_next_claim, {})();
    std::vector<protocol::Attempt> granted;
    for (const protocol::Claim& claim : claims) {
      submit(claim);
      if (ledger.running().contains(claim.run))
        granted.push_back(ledger.attempts_at(claim.run).back());
    }
    if (std::exchange(loses_next_claim_answer, false)) throw api::ApiError(0, "no answer");
    return granted;
  }
  void fence(const std::vector<protocol::Fence>& fences) override {
    require_servers();
    for (const protocol::Fence& fence : fences) {
      submit(fence);
      if (!fence.counts) submit(protocol::ResetFailures{fence.run, fence.attempt, fence.doubtful});
    }
  }
  void reset_failures(const std::vector<RunId>& runs) override {
    for (RunId run : runs) submit(protocol::ResetFailures{run});
  }

  ToleranceVerdict judge() override {
    require_servers();
    QUORRA_CHECK(ledger.running().empty());
    judged.push_back(committed());
    return {static_cast<uint32_t>(committed()), committed() >= enough_runs};
  }
  void extend(uint32_t run_count) override {
    require_servers();
    if (run_count > room_for_runs) throw api::ApiError(400, "there is no room for so many runs.");
    submit(protocol::Amend{.run_count = run_count});
  }

  size_t room() const override {
    return allocation ? *allocation + waiting_.size() - jobs_.size() : SIZE_MAX;
  }
  std::optional<size_t> slots() const override { return allocation; }
  bool queues() const override { return queued_jobs; }
  bool give_way(JobId id, const study::FinishNotice& notice) override {
    return waiting_.size() < notice.spare_ranks && waiting_.insert(id).second;
  }
  void start(JobId id, const JobSpec&) override {
    refused += refusal.has_value();
    if (refusal) throw *refusal;
    const Fate chosen = fate(id);
    solvers_[id] = {chosen, now_ + chosen.after};
    jobs_[id] = {JobStatus::State::kRunning};
    started.push_back(id);
    most_jobs = std::max(most_jobs, jobs_.size());
    if (chosen.kind != Fate::kHangsBeforeAttaching)
      submit(protocol::Admit{id.run, token_of(id), id.attempt});
  }
  const std::map<JobId, JobStatus>* poll() override { return &jobs_; }
  std::vector<JobId> learn_from(JobId id, bool counted) override {
    if (!counted) nodes_doubted_for.push_back(id);
    return {};
  }
  void cancel(JobId id) override {
    if (jobs_.contains(id)) jobs_[id] = {JobStatus::State::kEnded, "exited with code 0"};
  }
  void forget(JobId id) override {
    jobs_.erase(id);
    waiting_.erase(id);
  }
  bool cancel_all() override {
    jobs_.clear();
    return true;
  }

  JobSpec prepare(JobId id) override {
    with_files.insert(id);
    if (refusal_to_prepare) throw *refusal_to_prepare;
    return {};
  }
  void discard(JobId id) override { with_files.erase(id); }
  bool attaches_late(JobId) const override { return false; }
  bool was_prepared(JobId id) const override {
    return solvers_.contains(id) || with_files.contains(id);
  }
  bool may_continue(JobId id) override { return gets_further(id); }
  void release(JobId id, bool) override { with_files.erase(id); }
  std::string conclude(bool is_last) override {
    tidyings += is_last;
    return {};
  }
  std::string describe_parameters(RunId) override { return {}; }
  std::string quote_log(JobId, size_t) const override { return "\nits last words"; }

  LauncherClock::time_point now_ = kStart;
  std::unique_ptr<Launcher> launcher_;
  std::map<JobId, JobStatus> jobs_;
  std::map<JobId, Solver> solvers_;
  std::deque<JobId> sealed_;
  std::set<JobId> waiting_;
  double credit_ = 0;
};

}  // namespace quorra::launcher
