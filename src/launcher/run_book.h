#pragma once

#include <map>
#include <set>
#include <vector>
#include "launcher/scheduler.h"
#include "launcher/servers.h"
#include "study/sampling/design.h"

namespace quorra::launcher {

// The launcher's copy of what the ledger says about each run. It is all read from the servers.
class RunBook {
 public:
  struct Run {
    uint32_t attempts = 0;
    uint32_t failed_attempts = 0;    // attempts that count against max_attempts
    uint32_t doubtful_attempts = 0;  // see protocol::Fence
    uint32_t last_doubtful_attempt = 0;
    bool committed = false;
    bool given_up = false;             // its last attempt was final
    bool cancelled = false;            // and that was the user's wish
    uint32_t last_failed_attempt = 0;  // the last that counts, and could yet be excused
    std::string last_reason;           // why the last that counts was lost
    uint32_t position = 0;             // in the launch order
  };
  // A waiting run's place in the queue. Runs that have lost an attempt come first, so that a
  // hopeless one is known early, and then others that hold a place in the window. The rest follow
  // in launch order.
  struct Turn {
    bool untroubled;
    bool unlaunched;
    uint32_t position;
    RunId run;
    auto operator<=>(const Turn&) const = default;
  };

  explicit RunBook(uint64_t seed, estimator::Scenarios scenarios = {})
      : seed_(seed), scenarios_(std::move(scenarios)) {}

  // Brings the book up to date. Throws ApiError, and believes none of the news, if it cannot be
  // true.
  void follow(Servers& servers);
  // The same, but reads everything again. A reset of failures changes attempts that have been read
  // already.
  void reread(Servers& servers);
  void claimed(const protocol::Attempt& attempt);

  const protocol::Settings& settings() const { return settings_; }
  double commit_capacity() const { return commit_capacity_; }
  const Run& operator[](RunId run) const { return runs_.at(run); }
  const std::set<Turn>& waiting() const { return waiting_; }
  const std::map<RunId, protocol::Attempt>& open() const { return open_; }
  bool is_kept_waiting(RunId run) const { return kept_waiting_.contains(run); }
  // How long before its last answer the leader heard from the owner of the run's claim, if it has.
  std::optional<double> renewed_s_ago(RunId run) const;
  // The job's attempt if it is open, or null.
  const protocol::Attempt* open_attempt(JobId id) const;
  bool committed(JobId id) const;
  // Whether the job's attempt has just been counted against its run, and could yet be excused.
  bool just_failed(JobId id) const;
  bool was_doubtful(JobId id) const;
  bool failed(RunId run) const;
  uint32_t committed_runs() const { return committed_; }
  uint32_t failed_runs() const;
  // How many attempts have been claimed, by any launcher.
  uint64_t claims() const { return claims_; }
  // Those that have been launched, and have neither been committed nor failed for good.
  uint32_t outstanding_runs() const { return launched_ - committed_ - failed_runs(); }
  // The most failed attempts that any run has had, and yet been committed.
  uint32_t most_failed_attempts_survived() const { return most_failed_attempts_survived_; }

 private:
  void check_size(const AttemptNews& news) const;
  void check(const AttemptNews& news) const;
  void apply(const AttemptNews& news);
  void change_settings(const protocol::Settings& settings);
  void record_end(const protocol::Attempt& attempt);
  void note_attempt(const protocol::Attempt& attempt);
  Turn turn_of(RunId run) const;
  void enqueue_if_waiting(RunId run);

  uint64_t seed_;
  estimator::Scenarios scenarios_;
  uint64_t cursor_ = 0;
  protocol::Settings settings_;
  double commit_capacity_ = 0;
  std::vector<Run> runs_;
  std::set<Turn> waiting_;
  std::map<RunId, protocol::Attempt> open_;
  std::set<RunId> kept_waiting_;
  std::map<RunId, double> renewed_s_ago_;
  uint64_t claims_ = 0;
  uint32_t launched_ = 0;
  uint32_t committed_ = 0;
  uint32_t most_failed_attempts_survived_ = 0;
};

}  // namespace quorra::launcher
