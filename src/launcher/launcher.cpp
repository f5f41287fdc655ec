#include "launcher/launcher.h"

#include <fmt/chrono.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>

#include "launcher/node_checks.h"
#include "platform/env/loop.h"
#include "study/timeouts.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;
using State = JobStatus::State;

constexpr auto kShortestPause = 20ms;
constexpr auto kLongestPause = 250ms;
constexpr auto kFollowInterval = 500ms;
constexpr auto kOutageRetryInterval = 200ms;
// The solver's library knows better why it failed, so its report goes first. And when everything
// is being killed, we are killed too before we can blame the solver.
constexpr auto kTimeToReportItself = 500ms;
// A solver that has been fenced is usually busy printing why.
constexpr auto kTimeForLastWords = 2s;
constexpr LauncherClock::duration kShortestBackoff = 1s;
constexpr LauncherClock::duration kLongestBackoff = 2min;
constexpr char kAllocationEnded[] = "its allocation ended";
constexpr uint32_t kDoubtsOfASuspect = protocol::kMostDoubtfulExcuses - 2;
constexpr size_t kRunLengthsKept = 20;
constexpr size_t kLogLinesInReason = 4;
constexpr size_t kLogLinesInEnding = 25;

// A job that reached its time limit, or whose exit code was lost, is taken to have asked too.
bool asks_to_continue(const JobStatus& status, const std::vector<uint64_t>& codes) {
  if (!status.wait_status || status.out_of_time) return !codes.empty();
  const int how = *status.wait_status;
  return WIFEXITED(how) && std::ranges::count(codes, uint64_t(WEXITSTATUS(how))) > 0;
}

}  // namespace

Launcher::Launcher(LauncherConfig config, Servers& servers, Scheduler& scheduler,
                   Workspace& workspace)
    : config_(std::move(config)),
      servers_(servers),
      scheduler_(scheduler),
      workspace_(workspace),
      book_(config_.seed),
      pacer_(config_.expected_capacity),
      core_time_(config_.predecessor.core_time),
      inherited_(config_.predecessor.jobs) {}

std::optional<Ending> Launcher::step(TimePoint now) {
  if (now_ != TimePoint{} && !scheduler_.queues()) {
    core_time_.pass(now - now_, scheduler_.slots().value_or(book_.settings().concurrency));
  }
  now_ = now;
  const Jobs* jobs = scheduler_.poll();
  if (!jobs) {
    const std::optional<StartRefused> obstacle = scheduler_.obstacle();
    return obstacle && obstacle->lasting ? std::optional(refused(*obstacle)) : std::nullopt;
  }
  watch(*jobs);
  if (now_ < resume_at_) return std::nullopt;
  try {
    if (now_ >= next_follow_) follow_the_ledger();
    look_into_ended_jobs();
    release_leftovers();
    start_leftover_claims();
    fence_attempts_without_jobs(*jobs);
    reset_blameless_failures(*jobs);
    excuse_the_departed();
    take_over_lapsed_claims();
    end_jobs_without_attempts(*jobs);
    let_finishing_jobs_give_way();
    start_runs();
    std::optional<Ending> end = ending(*jobs);
    if (!end) return end;
    end->core_time = (CoreTime(core_time_) += peers_.core_time).describe();
    end->remarks = workspace_.conclude(is_first() && book_.open().empty());
    return end;
  } catch (const api::ApiError& error) {
    if (!error.temporary()) throw;
    if (!std::exchange(in_outage_, true)) spdlog::warn("waiting for the servers: {}", error.what());
    next_follow_ = resume_at_ = now_ + kOutageRetryInterval;
    return std::nullopt;
  }
}

void Launcher::hear(const study::FinishNotice& notice, TimePoint now) {
  const auto seen = watched_.find({notice.run, notice.attempt});
  if (seen == watched_.end()) return;
  TimePoint& known = seen->second.known;
  if (seen->second.adopted) known = std::min(known, now - notice.attached_ms * 1ms);
  seen->second.finish = {notice, now - known};
}

Post Launcher::post() const {
  Post post = {.jobs = inherited_, .core_time = core_time_, .notify = config_.notify};
  if (const std::optional<size_t> slots = scheduler_.slots()) {
    post.slots = *slots;
    for (const auto& [id, seen] : watched_) post.jobs.insert(id);
  }
  for (const auto& [id, seen] : watched_) {
    if (!scheduler_.queues())
      post.in_flight_s += seconds(seen.gave_way.value_or(now_) - seen.known);
  }
  std::vector lengths(run_lengths_.begin(), run_lengths_.end());
  std::ranges::sort(lengths);
  if (!lengths.empty()) post.run_length_s = seconds(lengths[lengths.size() / 2]);
  if (config_.end && now_ != TimePoint{})
    post.time_left_s = std::max(0.0, seconds(*config_.end - now_));
  return post;
}

// A step looks at every job, so it is taken no more often than the jobs' lengths call for.
LauncherClock::duration Launcher::pause() const {
  if (next_follow_ <= now_) return kShortestPause;  // another launcher claimed our runs first
  LauncherClock::duration ages{};
  for (const auto& [id, seen] : watched_) ages += now_ - seen.known;
  const auto jobs = std::max<int64_t>(std::ssize(watched_), 1);
  return std::clamp<LauncherClock::duration>(ages / jobs / 250, kShortestPause, kLongestPause);
}

protocol::Fence Launcher::excused(JobId id, std::string reason, Excuse excuse) {
  return {.run = id.run,
          .attempt = id.attempt,
          .reason = std::move(reason),
          .counts = false,
          .doubtful = excuse == Excuse::kDoubtful};
}

bool Launcher::stop(bool doubtful) {
  try {
    book_.follow(servers_);
    std::vector<protocol::Fence> fences;
    for (const auto& [run, attempt] : book_.open()) {
      if (is_first() ? !attempt.owner.starts_with(kFirstOwner) : attempt.owner != config_.owner)
        continue;
      const JobId id = {run, attempt.number};
      const char* const reason = is_first() ? "the study was stopped" : kAllocationEnded;
      fences.push_back(doubtful && watched_.contains(id)
                           ? excused(id, "its launcher was told to end", Excuse::kDoubtful)
                           : excused(id, reason, Excuse::kSure));
    }
    if (!fences.empty()) servers_.fence(fences);
  } catch (const api::ApiError& error) {
    spdlog::warn("open attempts are left for the next launcher to give up: {}", error.what());
  }
  if (!scheduler_.cancel_all()) return false;
  for (const auto& [id, seen] : watched_) {
    if (book_.committed(id)) workspace_.release(id, true);
  }
  return true;
}

std::string Launcher::wait_reason() const {
  if (const auto refusal = refusal_ ? refusal_ : scheduler_.obstacle())
    return fmt::format("no run can start, and will be tried again: {}", refusal->what());
  if (too_late_for(config_.end) || too_late_for(peers_.servers_end)) {
    return fmt::format("no more runs start, because {} allocation would end before they did",
                       too_late_for(config_.end) ? "this" : "the servers'");
  }
  if (scheduler_.slots() == 0 && peers_.slots == 0) {
    return "no allocation has room for a run. Submit a job that runs `quorra launch`";
  }
  if (config_.window != 0 && book_.settings().concurrency > config_.window) {
    return fmt::format("only {} runs go at once, which is the study's window", config_.window);
  }
  if (!others_claims_.empty()) {
    const RunId run = others_claims_.begin()->first.run;
    const auto open = book_.open().find(run);
    if (open != book_.open().end()) {
      return fmt::format(
          "run {} was claimed by \"{}\", and is taken over unless its solver attaches, or the "
          "claim is renewed, within runs.step_timeout",
          run, open->second.owner);
    }
  }
  if (streak_.failing_runs().empty()) return {};
  return fmt::format("{} runs in a row have failed; no others start until one run succeeds",
                     streak_.failing_runs().size());
}

void Launcher::watch(const Jobs& jobs) {
  for (const auto& [id, status] : jobs) {
    Watch& seen = watched_.try_emplace(id, Watch{.known = now_, .adopted = true}).first->second;
    inherited_.erase(id);
    if (status.state == State::kQueued) {
      seen.running.reset();
      seen.outages = {};
    }
    if (status.state == State::kRunning && !seen.running) seen.running = now_;
    if (status.state == State::kEnded && !seen.ended) {
      seen.ended = now_;
      next_follow_ = now_;
      if (book_.committed(id) || !asks_to_continue(status, config_.runs.continue_codes)) continue;
      seen.continues = workspace_.may_continue(id);
    }
  }
}

void Launcher::follow_the_ledger() {
  book_.follow(servers_);
  // Each answer lists every open attempt, so many launchers each ask less often.
  next_follow_ = now_ + kFollowInterval * std::clamp<size_t>(peers_.present / 2, 1, 10);
  if (std::exchange(in_outage_, false)) {
    spdlog::info("the servers are answering");
    last_outage_ = now_;
    others_claims_.clear();  // they could not be renewed
    for (auto& [id, seen] : watched_) {
      if (seen.running) seen.outages += now_ - std::max(last_answer_, *seen.running);
    }
    last_answer_ = now_;
  }
  for (auto& [id, seen] : watched_) {
    const protocol::Attempt* attempt = book_.open_attempt(id);
    if (!attempt) continue;
    if (seen.waited_as != attempt->state) seen.waited_as.reset();
    if (!seen.running || !book_.is_kept_waiting(id.run)) continue;
    seen.waited_as = attempt->state;
    seen.outages += now_ - std::max(last_answer_, *seen.running);
  }
  last_answer_ = now_;
  if (config_.runs.stop_early) streak_.update(book_);
}

void Launcher::look_into_ended_jobs() {
  const bool has_news = workspace_.watch_inputs();
  for (auto& [id, seen] : watched_) {
    const bool is_unexplained = seen.ended && !seen.explained;
    if ((has_news || is_unexplained) && !seen.changed_input && !book_.committed(id))
      seen.changed_input = workspace_.changed_input(id);
    if (is_unexplained) seen.explained = book_.committed(id) || scheduler_.look_into(id);
  }
}

// Of jobs that ended while their launcher was down. Another's may still be at work.
void Launcher::release_leftovers() {
  if (!is_first() || !std::exchange(may_have_leftovers_, peers_.present > 0) || peers_.present > 0)
    return;
  for (const JobId id : workspace_.unreleased()) {
    const bool is_known =
        id.run < book_.settings().run_count && id.attempt <= book_[id.run].attempts;
    if (is_known && !watched_.contains(id) && !book_.open_attempt(id))
      workspace_.release(id, book_.committed(id));
  }
}

// Those whose answer was lost, or whose launcher was killed before it could start them.
void Launcher::start_leftover_claims() {
  std::vector<protocol::Attempt> leftovers;
  for (const auto& [run, attempt] : book_.open()) {
    const JobId id = {run, attempt.number};
    if (attempt.owner == config_.owner && attempt.state == protocol::Attempt::State::kClaimed &&
        !watched_.contains(id) && !workspace_.was_prepared(id)) {
      leftovers.push_back(attempt);
    }
  }
  start(keep_to_places(leftovers));
}

void Launcher::fence_attempts_without_jobs(const Jobs& jobs) {
  std::vector<protocol::Fence> fences;
  for (const auto& [run, attempt] : book_.open()) {
    if (attempt.owner != config_.owner) continue;
    if (std::optional<protocol::Fence> fence = fence_for(attempt, jobs))
      fences.push_back(std::move(*fence));
  }
  if (fences.empty()) return;
  servers_.fence(fences);
  follow_the_ledger();
}

std::optional<protocol::Fence> Launcher::fence_for(const protocol::Attempt& attempt,
                                                   const Jobs& jobs) const {
  const JobId id = {attempt.run, attempt.number};
  const auto job = jobs.find(id);
  if (job == jobs.end()) {
    return excused(id, "its job was lost while Quorra was down", Excuse::kDoubtful);
  }
  const Watch& seen = watched_.at(id);
  const bool attached = attempt.state == protocol::Attempt::State::kLive;
  if (seen.changed_input) return excused(id, *seen.changed_input + ".", Excuse::kSure);
  std::string reason;
  if (seen.ended && !seen.explained) return std::nullopt;
  if (seen.ended && now_ - *seen.ended >= kTimeToReportItself) {
    reason = fmt::format("the solver {} without {}.", job->second.how,
                         attached ? "finishing its run" : "attaching to Quorra");
  } else if (!attached && late_to_attach(seen) && !workspace_.attaches_late(id)) {
    reason = "the solver did not attach within runs.step_timeout.";
  } else {
    return std::nullopt;
  }
  reason += workspace_.quote_log(id, kLogLinesInReason);
  if (const auto excuse = excuse_for(id, job->second)) return excused(id, reason, *excuse);
  if (met_an_outage(seen)) return excused(id, reason, Excuse::kDoubtful);
  return protocol::Fence{id.run, id.attempt, reason};
}

// No solver can attach during an outage, nor in the first moments after one.
bool Launcher::late_to_attach(const Watch& seen) const {
  if (!seen.running || (last_outage_ && now_ - *last_outage_ < study::kTimeToReconnect)) {
    return false;
  }
  return now_ - *seen.running - seen.outages > config_.runs.step_timeout;
}

std::optional<Launcher::Excuse> Launcher::excuse_for(JobId id, const JobStatus& status) const {
  const Watch& seen = watched_.at(id);
  if (seen.changed_input || seen.continues) return Excuse::kSure;
  // It ended while it waited for the servers, or they used up a good part of its time.
  if (seen.waited_as || (status.out_of_time && 10 * seen.outages > status.ran_for))
    return Excuse::kSure;
  if (!status.blameless) return std::nullopt;
  return status.lost_a_node || status.cancelled ? Excuse::kDoubtful : Excuse::kSure;
}

bool Launcher::met_an_outage(const Watch& seen) const {
  return last_outage_ && *last_outage_ > seen.running.value_or(seen.known);
}

// The servers may have fenced an attempt before we learnt why its job had ended.
void Launcher::reset_blameless_failures(const Jobs& jobs) {
  std::vector<protocol::Fence> resets;
  for (const auto& [id, status] : jobs) {
    if (status.state != State::kEnded || !book_.just_failed(id)) continue;
    if (const auto excuse = excuse_for(id, status))
      resets.push_back(excused(id, "the solver " + status.how, *excuse));
  }
  // No launcher may have seen how these ended.
  const bool looks_back = is_first() && !has_looked_back_ && !config_.runs.continue_codes.empty();
  for (RunId run = 0; looks_back && run < book_.settings().run_count; ++run) {
    const JobId id = {run, book_[run].attempts};
    if (id.attempt > 0 && book_.just_failed(id) && !jobs.contains(id) &&
        workspace_.may_continue(id))
      resets.push_back(excused(id, "the solver ended while Quorra was down", Excuse::kSure));
  }
  has_looked_back_ |= resets.empty();
  if (resets.empty()) return;
  servers_.fence(resets);
  book_.reread(servers_);
}

// The jobs of an allocation die with it, and the servers take that for the solvers' failure. An
// attempt that has attached is left to them, in case its launcher only seems to have gone.
void Launcher::excuse_the_departed() {
  std::vector<protocol::Fence> fences;
  const auto excuse = [&](JobId id) {
    fences.push_back(excused(id, kAllocationEnded, Excuse::kDoubtful));
  };
  for (const auto& [run, attempt] : book_.open()) {
    if (attempt.state == protocol::Attempt::State::kClaimed &&
        peers_.departed.contains(attempt.owner))
      excuse({run, attempt.number});
  }
  const auto excuse_failures = [&](const std::set<JobId>& jobs) {
    for (const JobId id : jobs) {
      if (book_.just_failed(id)) excuse(id);
    }
  };
  excuse_failures(inherited_);
  excuse_failures(victims_);  // which have ended, and so keep their own reasons
  for (const auto& [owner, jobs] : peers_.departed) excuse_failures(jobs);
  if (!fences.empty()) {
    servers_.fence(fences);
    book_.reread(servers_);
  }
  inherited_.clear();
  victims_.clear();
}

// Nothing else ends the claim of a launcher that has gone, and such claims may hold every place. If
// its solver does come after all, it is turned away.
void Launcher::take_over_lapsed_claims() {
  std::map<JobId, TimePoint> claims;
  std::vector<protocol::Fence> fences;
  const bool idle = is_first() && watched_.empty();
  for (const auto& [run, attempt] : book_.open()) {
    const bool is_minded = attempt.owner.starts_with(kFirstOwner) && peers_.present > 0;
    if (!idle || is_minded || attempt.state != protocol::Attempt::State::kClaimed ||
        book_.is_kept_waiting(run))
      continue;
    const JobId id = {run, attempt.number};
    TimePoint& since = claims[id] = others_claims_.try_emplace(id, now_).first->second;
    // Kept here too, since the next leader will not know of it.
    if (const auto ago = book_.renewed_s_ago(run); ago && *ago < seconds(last_answer_ - since))
      since = last_answer_ - std::chrono::round<LauncherClock::duration>(std::max(*ago, 0.0) * 1s);
    if (now_ - since > config_.runs.step_timeout)
      fences.push_back({run, attempt.number, "its launcher never started it", false});
  }
  others_claims_ = std::move(claims);
  if (fences.empty()) return;
  servers_.fence(fences);
  follow_the_ledger();
}

void Launcher::end_jobs_without_attempts(const Jobs& jobs) {
  for (auto entry = watched_.begin(); entry != watched_.end();) {
    auto& [id, seen] = *entry;
    if (book_.open_attempt(id) || (seen.ended && !seen.explained)) {
      ++entry;
    } else if (seen.ended) {
      account_for(seen, jobs.at(id), book_.committed(id));
      workspace_.release(id, book_.committed(id));
      if (!book_.committed(id))
        spdlog::info("run {}, attempt {}: the solver {}", id.run, id.attempt, jobs.at(id).how);
      // If its values did not reach the servers, it may be its node that cannot.
      const bool is_unexplained =
          book_.was_doubtful(id) && !jobs.at(id).blameless && !met_an_outage(seen);
      if (book_.committed(id) || book_.just_failed(id) || is_unexplained) {
        for (const JobId victim : scheduler_.learn_from(id, book_.committed(id)))
          victims_.insert(victim);
      }
      scheduler_.forget(id);
      entry = watched_.erase(entry);
    } else {
      if (!seen.attempt_ended) seen.attempt_ended = now_;
      // A solver may let go of its run, and only then write its checkpoint and ask to be continued.
      const bool may_have_work =
          book_.committed(id) || (!config_.runs.continue_codes.empty() && book_.just_failed(id));
      const auto grace = may_have_work ? config_.runs.exit_timeout : kTimeForLastWords;
      if (now_ - *seen.attempt_ended >= grace) {
        if (book_.committed(id) && !std::exchange(seen.timed_out, true))
          workspace_.note_exit_timeout(id);
        scheduler_.cancel(id);
      }
      ++entry;
    }
  }
}

void Launcher::let_finishing_jobs_give_way() {
  if (!config_.runs.overlap) return;
  size_t waiting = std::ranges::count_if(
      watched_, [](const auto& entry) { return entry.second.gave_way.has_value(); });
  for (auto& [id, seen] : watched_) {
    if (seen.gave_way) continue;
    if (scheduler_.queues() ? book_.committed(id)
                            : seen.finish && waiting < book_.settings().concurrency &&
                                  scheduler_.give_way(id, seen.finish->notice)) {
      seen.gave_way = now_;
      ++waiting;
    }
  }
}

// A job holds its place until it gives way, or its last process has gone. Others' attempts hold
// places too. We cannot tell which of those have given way, but only as many as their allocation
// has slots can be computing.
size_t Launcher::free_places() const {
  size_t taken =
      std::ranges::count_if(watched_, [](const auto& job) { return !job.second.gave_way; });
  std::map<std::string_view, size_t> held_by_owner;
  for (const auto& [run, attempt] : book_.open()) {
    if (attempt.owner != config_.owner) ++held_by_owner[attempt.owner];
  }
  for (const auto& [owner, jobs] : peers_.jobs) {
    if (needs_all_jobs())
      held_by_owner[owner] +=
          std::ranges::count_if(jobs, [&](JobId id) { return !book_.open_attempt(id); });
  }
  for (const auto& [owner, held] : held_by_owner) {
    const auto slots = peers_.most_slots.find(std::string(owner));
    taken += slots == peers_.most_slots.end() ? held : std::min(held, slots->second);
  }
  const size_t places = book_.settings().concurrency;
  return places - std::min(places, taken);
}

void Launcher::account_for(const Watch& seen, const JobStatus& status, bool counted) {
  LauncherClock::duration held = seen.gave_way.value_or(now_) - seen.known;
  std::optional<CoreTime::Finish> finish = seen.finish;
  if (scheduler_.queues()) {
    // We know how many whole seconds it had its cores, but not since when, so we count back.
    held = status.ran_for;
    if (finish) {
      const auto finishing = seen.attempt_ended.value_or(now_) - (seen.known + finish->after);
      finish->after =
          std::max<LauncherClock::duration>(held - finishing, finish->notice.attached_ms * 1ms);
      held = std::max(held, finish->after);
    }
    core_time_.pass(held, 1);
  }
  counted ? core_time_.add_counted(held, finish) : core_time_.add_lost(held);
  if (!counted || seen.adopted) return;
  run_lengths_.push_back(seen.finish ? seen.finish->after
                                     : seen.attempt_ended.value_or(now_) - seen.known);
  if (run_lengths_.size() > kRunLengthsKept) run_lengths_.pop_front();
}

// Unless the study file says how long a run may take, we allow a tenth more than the longest of
// late.
LauncherClock::duration Launcher::time_for_a_run() const {
  LauncherClock::duration longest = peers_.run_length;
  for (const auto length : run_lengths_) longest = std::max(longest, length);
  return config_.runs.packed.duration.value_or(longest + longest / 10);
}

bool Launcher::too_late_for(std::optional<TimePoint> end) const {
  return end && now_ != TimePoint{} && now_ + time_for_a_run() > *end;
}

Ending Launcher::out_of_time() const {
  return {Ending::Outcome::kOutOfTime,
          fmt::format("No other run would finish before the allocation ends. Each is allowed "
                      "{:.0f} s, which runs.packed.duration can change.",
                      seconds(time_for_a_run()))};
}

// A run that has failed gives up its place in the window. But if it fell with its node or its
// allocation it will be excused and come back, so it keeps the place until that would be known.
void Launcher::settle_failures() {
  const uint32_t failed = book_.failed_runs();
  if (now_ >= next_settling_) {
    settled_failures_ = std::exchange(settling_failures_, failed);
    next_settling_ = now_ + config_.runs.silence_timeout + 2 * NodeChecks::kPatience;
  }
  settling_failures_ = std::min(settling_failures_, failed);
  settled_failures_ = scheduler_.slots() ? std::min(settled_failures_, failed) : failed;
}

void Launcher::start_runs() {
  if (book_.settings().paused || now_ < next_start_) return;
  if (too_late_for(config_.end) || too_late_for(peers_.servers_end)) return;
  std::vector<protocol::Claim> claims = choose_runs();
  if (!claims.empty() && peers_.present > 0 && last_answer_ != now_) {
    follow_the_ledger();  // another launcher has probably claimed them since we last looked
    claims = choose_runs();
  }
  if (claims.empty()) return;
  const std::vector<protocol::Attempt> granted = servers_.claim(claims);
  for (const protocol::Attempt& attempt : granted) book_.claimed(attempt);
  if (scheduler_.slots() && !granted.empty()) follow_the_ledger();
  if (granted.size() < claims.size()) next_follow_ = now_;
  start(keep_to_places(granted));
}

// Two allocations may claim different runs for one place. So each reads the ledger after its claims
// are in it, and gives back what does not fit. The later to read sees the claims of both.
std::vector<protocol::Attempt> Launcher::keep_to_places(std::vector<protocol::Attempt> granted) {
  if (!scheduler_.slots() || granted.empty()) return granted;
  std::vector<protocol::Fence> fences;
  for (const size_t places = free_places(); granted.size() > places; granted.pop_back()) {
    fences.push_back(excused({granted.back().run, granted.back().number},
                             "it was not started, since its place had been taken", Excuse::kSure));
  }
  if (!fences.empty()) {
    servers_.fence(fences);
    follow_the_ledger();
  }
  return granted;
}

// A run that brings down its node or its launcher takes its neighbours along, and they are all
// tried again together. So those that have few excuses left go one at a time, which shows the
// culprit.
bool Launcher::is_suspect(RunId run) const {
  return book_[run].doubtful_attempts >= kDoubtsOfASuspect;
}

// Every launcher takes the runs in the same order, and an old view of the ledger only shows fewer
// of them as done. So together they keep to the window, with no agreement but the ledger's.
std::vector<protocol::Claim> Launcher::choose_runs() {
  pacer_.spend(book_.claims() - std::min(book_.claims(), paced_claims_.value_or(UINT64_MAX)));
  paced_claims_ = book_.claims();
  settle_failures();
  const size_t wanted =
      std::min({free_places(), scheduler_.room(), workspace_.room(),
                pacer_.allowance(now_, book_.commit_capacity()), refusal_ ? size_t{1} : SIZE_MAX});
  const std::vector<RunId>& failing_runs = streak_.failing_runs();
  std::vector<protocol::Claim> claims;
  uint32_t outstanding = book_.outstanding_runs() + book_.failed_runs() - settled_failures_;
  bool has_suspect = std::ranges::any_of(
      book_.open(), [this](const auto& open) { return is_suspect(open.first); });
  for (const RunBook::Turn& turn : book_.waiting()) {
    if (claims.size() == wanted || (!failing_runs.empty() && turn.untroubled)) break;
    if (!failing_runs.empty() && std::ranges::find(failing_runs, turn.run) == failing_runs.end())
      continue;
    if (turn.unlaunched && config_.window != 0 && outstanding++ >= config_.window) break;
    const JobId last = {turn.run, book_[turn.run].attempts};
    if (watched_.contains(last) || scheduler_.room_for(turn.run) <= claims.size()) continue;
    if (is_suspect(turn.run) && std::exchange(has_suspect, true)) continue;
    claims.push_back({turn.run, last.attempt + 1, config_.owner});
  }
  return claims;
}

void Launcher::start(const std::vector<protocol::Attempt>& granted) {
  for (auto attempt = granted.begin(); attempt != granted.end(); ++attempt) {
    const JobId id = {attempt->run, attempt->number};
    try {
      const uint32_t slot = scheduler_.slot_for(id.run);
      JobSpec spec = workspace_.prepare_in(slot, id);
      spec.slot = slot;
      spec.environment[kSlotVariable] = std::to_string(slot);
      spec.environment[study::kNotifyVariable] = config_.notify;
      scheduler_.start(id, spec);
    } catch (const StartRefused& refusal) {
      refusal_ = refusal;
      backoff_ = std::clamp(2 * backoff_, kShortestBackoff, kLongestBackoff);
      next_start_ = now_ + backoff_;
      spdlog::warn("run {} did not start, so none will for {}: {}", id.run,
                   std::chrono::round<std::chrono::seconds>(backoff_), refusal.what());
      std::vector<protocol::Fence> fences;
      for (; attempt != granted.end(); ++attempt) {
        fences.push_back({attempt->run, attempt->number, refusal.what(), false});
      }
      servers_.fence(fences);
      return follow_the_ledger();
    }
    watched_[id] = {.known = now_};
    if (book_[id.run].failed_attempts == 0) streak_.started(id);
    refusal_.reset();
    backoff_ = {};
  }
}

const char* Launcher::how_it_gives_up() const {
  return is_first() ? "the study was stopped" : "this allocation has left the study";
}

Ending Launcher::refused(const StartRefused& refusal) const {
  return {Ending::Outcome::kBroken, fmt::format("{}, because no run can start: {}.\n  No run has "
                                                "been lost. Mend this, and run the study again.",
                                                how_it_gives_up(), refusal.what())};
}

std::optional<Ending> Launcher::ending(const Jobs& jobs) {
  const auto is_queued = [](const auto& job) { return job.second.state == State::kQueued; };
  if (const auto obstacle = scheduler_.obstacle();
      obstacle && obstacle->lasting && std::ranges::all_of(jobs, is_queued)) {
    if (!jobs.empty()) stop();
    return refused(*obstacle);
  }
  if (!watched_.empty() || !victims_.empty()) return std::nullopt;
  if (refusal_ && refusal_->lasting) return refused(*refusal_);
  const bool leaving = !is_first() && too_late_for(config_.end);
  if (book_.waiting().empty() && !leaving) {
    if (stops_.may_go_on(book_)) return std::nullopt;
    if (!stops_.refusal().empty()) {
      return Ending{Ending::Outcome::kBroken,
                    fmt::format("{}, because {}\n  No run has been lost. Mend this, and run the "
                                "study again.",
                                how_it_gives_up(), stops_.refusal())};
    }
  }
  if (!is_first()) return ending_of_further();
  if (!book_.open().empty()) return std::nullopt;
  const bool finished = book_.waiting().empty();
  // Further launchers leave when no run is waiting, but may first excuse one that has failed.
  if (finished && peers_.present > 0) return std::nullopt;
  const bool none_succeeded = book_.committed_runs() == 0 && !streak_.since_last_success().empty();
  if (config_.runs.stop_early && (finished ? none_succeeded : streak_.is_exhausted(book_))) {
    return give_up_on_the_solver();
  }
  if (!finished && too_late_for(config_.end)) {
    return out_of_time();
  }
  if (!finished) return std::nullopt;
  if (book_.failed_runs() == 0) return Ending{};
  return Ending{Ending::Outcome::kSomeFailed,
                fmt::format("{} of {} runs failed, which may bias the maps.", book_.failed_runs(),
                            book_.settings().run_count)};
}

std::optional<Ending> Launcher::ending_of_further() {
  if (config_.runs.stop_early && streak_.is_exhausted(book_)) return give_up_on_the_solver();
  if (book_.waiting().empty())
    return Ending{.message = "No run is waiting, so this allocation is no longer needed."};
  if (!too_late_for(config_.end)) return std::nullopt;
  return out_of_time();
}

// The fault is the solver's and not the runs', so they keep their attempts for when it is mended.
Ending Launcher::give_up_on_the_solver() {
  const std::vector<RunId>& runs = streak_.since_last_success();
  const RunId example = runs.front();
  const std::string& reason = book_[example].last_reason;
  const std::string message = fmt::format(
      "{}, because the solver fails on every run: {} in a row have used up "
      "their attempts.\n  Run {}{}: {}{}\n  Mend the solver and run the study again: these runs "
      "will be tried afresh.\n  If failures are to be expected, set runs.stop_early = false.",
      how_it_gives_up(),
      std::ranges::count_if(runs, [this](RunId run) { return book_.failed(run); }), example,
      workspace_.describe_parameters(example), reason.substr(0, reason.find('\n')),
      workspace_.quote_log({example, book_[example].attempts}, kLogLinesInEnding));
  servers_.reset_failures(runs);
  return {Ending::Outcome::kBroken, message};
}

}  // namespace quorra::launcher
