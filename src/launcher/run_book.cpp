#include "launcher/run_book.h"

#include <algorithm>
#include <utility>

#include "study/sampling/design.h"

namespace quorra::launcher {
namespace {

void require(bool condition, std::string_view fault) {
  if (!condition) throw api::ApiError::bad_answer("/v1/attempts", fault);
}

}  // namespace

void RunBook::follow(Servers& servers) {
  const AttemptNews news = servers.follow(cursor_);
  check(news);
  apply(news);
  if (waiting_.size() != news.waiting) reread(servers);  // someone has reset failures
}

void RunBook::reread(Servers& servers) {
  const AttemptNews everything = servers.follow(0);
  check_size(everything);
  RunBook fresh(seed_, scenarios_);
  fresh.check(everything);
  fresh.apply(everything);
  *this = std::move(fresh);
}

void RunBook::claimed(const protocol::Attempt& attempt) {
  note_attempt(attempt);
  open_[attempt.run] = attempt;
}

std::optional<double> RunBook::renewed_s_ago(RunId run) const {
  return renewed_s_ago_.contains(run) ? std::optional(renewed_s_ago_.at(run)) : std::nullopt;
}

const protocol::Attempt* RunBook::open_attempt(JobId id) const {
  const auto found = open_.find(id.run);
  return found != open_.end() && found->second.number == id.attempt ? &found->second : nullptr;
}

bool RunBook::committed(JobId id) const {
  return id.run < runs_.size() && runs_[id.run].committed && runs_[id.run].attempts == id.attempt;
}

bool RunBook::just_failed(JobId id) const {
  return id.run < runs_.size() && runs_[id.run].last_failed_attempt == id.attempt &&
         !runs_[id.run].given_up;
}

bool RunBook::was_doubtful(JobId id) const {
  return id.run < runs_.size() && runs_[id.run].last_doubtful_attempt == id.attempt;
}

bool RunBook::failed(RunId run) const {
  return !runs_[run].committed && !open_.contains(run) &&
         (runs_[run].given_up || runs_[run].failed_attempts >= settings_.max_attempts);
}

uint32_t RunBook::failed_runs() const {
  return static_cast<uint32_t>(runs_.size() - committed_ - open_.size() - waiting_.size());
}

void RunBook::check_size(const AttemptNews& news) const {
  require(news.settings.run_count >= runs_.size(), "the study has shrunk");
}

void RunBook::check(const AttemptNews& news) const {
  check_size(news);
  std::set<RunId> newly_committed;
  const auto check_attempt = [&](const protocol::Attempt& attempt, bool is_open) {
    const RunId run = attempt.run;
    require(run < news.settings.run_count, "it names a run that the study does not have");
    require(attempt.open() == is_open, "it lists an attempt in the wrong state");
    require(!newly_committed.contains(run) && !(run < runs_.size() && runs_[run].committed),
            "it has an attempt at a run that was committed already");
    if (attempt.state == protocol::Attempt::State::kCommitted) newly_committed.insert(run);
  };
  for (const protocol::Attempt& attempt : news.ended) check_attempt(attempt, false);
  for (const protocol::Attempt& attempt : news.open) check_attempt(attempt, true);
}

void RunBook::apply(const AttemptNews& news) {
  cursor_ = news.cursor;
  commit_capacity_ = news.commit_capacity;
  kept_waiting_ = news.kept_waiting;
  renewed_s_ago_ = news.renewed_s_ago;
  change_settings(news.settings);
  for (const protocol::Attempt& attempt : news.ended) record_end(attempt);
  for (const protocol::Attempt& attempt : news.open) claimed(attempt);
}

void RunBook::change_settings(const protocol::Settings& settings) {
  const bool changes_the_queue =
      settings.run_count != settings_.run_count || settings.max_attempts != settings_.max_attempts;
  settings_ = settings;
  if (!changes_the_queue) return;
  runs_.resize(settings.run_count);
  waiting_.clear();
  uint32_t position = 0;
  for (RunId run : study::launch_order(seed_, settings.run_count, scenarios_)) {
    runs_[run].position = position++;
    enqueue_if_waiting(run);
  }
}

void RunBook::record_end(const protocol::Attempt& attempt) {
  note_attempt(attempt);
  open_.erase(attempt.run);
  Run& run = runs_[attempt.run];
  run.doubtful_attempts += attempt.doubtful;
  if (attempt.doubtful) run.last_doubtful_attempt = attempt.number;
  if (attempt.state == protocol::Attempt::State::kCommitted) {
    run.committed = true;
    ++committed_;
    most_failed_attempts_survived_ = std::max(most_failed_attempts_survived_, run.failed_attempts);
  } else if (attempt.counts) {
    ++run.failed_attempts;
    if (!attempt.doubtful) run.last_failed_attempt = attempt.number;
    run.last_reason = attempt.reason;
  }
  enqueue_if_waiting(attempt.run);
}

void RunBook::note_attempt(const protocol::Attempt& attempt) {
  waiting_.erase(turn_of(attempt.run));
  runs_[attempt.run].given_up = attempt.final;
  runs_[attempt.run].cancelled = protocol::is_cancelled(attempt);
  claims_ += !attempt.owner.empty() && attempt.number > runs_[attempt.run].attempts;
  launched_ += std::exchange(runs_[attempt.run].attempts, attempt.number) == 0;
}

RunBook::Turn RunBook::turn_of(RunId run) const {
  return {runs_[run].failed_attempts == 0, runs_[run].attempts == 0, runs_[run].position, run};
}

void RunBook::enqueue_if_waiting(RunId run) {
  if (runs_[run].committed || open_.contains(run) || failed(run)) return;
  waiting_.insert(waiting_.end(), turn_of(run));  // where most go when the queue is made
}

}  // namespace quorra::launcher
