// The part of Launcher that chooses runs, claims them and starts their jobs.
#include <fmt/chrono.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "launcher/launcher.h"
#include "launcher/node_checks.h"
#include "launcher/side_by_side.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

constexpr LauncherClock::duration kShortestBackoff = 1s;
constexpr LauncherClock::duration kLongestBackoff = 2min;
constexpr uint32_t kDoubtsOfASuspect = protocol::kMostDoubtfulExcuses - 2;

}  // namespace

std::string Launcher::wait_reason() const {
  if (const auto refusal = refusal_ ? refusal_ : scheduler_.obstacle())
    return fmt::format("{}{}", kNoRunCanStart, refusal->what());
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

// Those whose answer was lost, or whose launcher was killed before it could start them. Not
// those of an earlier term, whose launcher may only be paused.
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
    if (!is_ours(attempt)) ++held_by_owner[attempt.owner];
  }
  for (const auto& [owner, jobs] : peers_.jobs) {
    if (!config_.runs.overlap)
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
  start(scheduler_.slots() ? keep_to_places(granted) : granted);
}

// Two allocations may claim different runs for one place. So each reads the ledger after its claims
// are in it, and gives back what does not fit. The later to read sees the claims of both. Nor
// may a claim fit that got no answer, and took effect only after its place had been filled.
// A job is posted before it starts, so if the ledger no longer has it, a post that is read later
// does.
std::vector<protocol::Attempt> Launcher::keep_to_places(std::vector<protocol::Attempt> granted) {
  if (granted.empty()) return granted;
  if (!config_.runs.overlap) config_.confer();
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
    // Another allocation's job may have let go of its run, and yet be writing its checkpoint.
    const auto has_it = [&](const auto& peer) { return peer.second.contains(last); };
    if (!config_.runs.continue_codes.empty() && std::ranges::any_of(peers_.jobs, has_it)) continue;
    if (is_suspect(turn.run) && std::exchange(has_suspect, true)) continue;
    claims.push_back({turn.run, last.attempt + 1, config_.owner});
  }
  return claims;
}

void Launcher::start(const std::vector<protocol::Attempt>& granted) {
  std::vector<protocol::Fence> fences;
  for (size_t first = 0; first < granted.size(); first += Scheduler::kStartedTogether) {
    const auto some = std::span(granted).subspan(
        first, std::min(Scheduler::kStartedTogether, granted.size() - first));
    if (fences.empty()) start_together(some);
    for (const protocol::Attempt& attempt : some) {
      if (!watched_.contains({attempt.run, attempt.number}))
        fences.push_back({attempt.run, attempt.number, refusal_.value().what(), false});
    }
  }
  if (fences.empty()) return;
  backoff_ = std::clamp(2 * backoff_, kShortestBackoff, kLongestBackoff);
  next_start_ = now_ + backoff_;
  spdlog::warn("run {} did not start, so none will for {}: {}", fences.front().run,
               std::chrono::round<std::chrono::seconds>(backoff_), fences.front().reason);
  servers_.fence(fences);
  follow_the_ledger();
  // A scheduler may start a job that it seems to refuse, so such a job keeps its inputs until now.
  for (const protocol::Fence& fence : fences) {
    const JobId id = {fence.run, fence.attempt};
    if (workspace_.was_prepared(id) && !book_.open_attempt(id) && !book_.committed(id))
      workspace_.release(id, false);
  }
}

// A slow file system then keeps them all waiting at once. Empty if they must be prepared one by
// one, as the first are, so that a mistake in the study is met before much has been made.
std::vector<std::future<JobSpec>> Launcher::prepare_side_by_side(
    std::span<const protocol::Attempt> attempts) {
  if (watched_.empty() || !workspace_.prepares_side_by_side()) return {};
  return side_by_side(preparers_, attempts, [this](const protocol::Attempt& attempt) {
    return workspace_.prepare({attempt.run, attempt.number});
  });
}

// Those that start are watched, and `refusal_` says why any did not.
void Launcher::start_together(std::span<const protocol::Attempt> attempts) {
  refusal_.reset();
  std::vector<JobId> lined_up;
  size_t offered = 0;  // to the scheduler
  std::vector<std::future<JobSpec>> prepared = prepare_side_by_side(attempts);
  try {
    for (const protocol::Attempt& attempt : attempts) {
      const JobId id = {attempt.run, attempt.number};
      const uint32_t slot = scheduler_.slot_for(id.run);
      JobSpec spec =
          prepared.empty() ? workspace_.prepare_in(slot, id) : prepared[lined_up.size()].get();
      spec.slot = slot;
      spec.keeps_leftovers = true;
      spec.environment[kSlotVariable] = std::to_string(slot);
      spec.environment[study::kNotifyVariable] = config_.notify;
      ++offered;
      scheduler_.line_up(id, spec);
      lined_up.push_back(id);
    }
  } catch (const StartRefused& refusal) {
    refusal_ = refusal;
  }
  config_.confirm_lease();
  const std::map<JobId, StartRefused> refusals = scheduler_.start_lined_up();
  if (!refusals.empty()) refusal_ = refusals.begin()->second;
  for (const JobId id : lined_up) {
    if (refusals.contains(id)) continue;
    watched_[id] = {.known = now_};
    if (book_[id.run].failed_attempts == 0) streak_.started(id);
    backoff_ = {};
  }
  for (const protocol::Attempt& attempt : attempts.subspan(offered))
    workspace_.discard({attempt.run, attempt.number});
}

}  // namespace quorra::launcher
