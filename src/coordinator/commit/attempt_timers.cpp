// The part of Attempts that tells the dead from the slow: silences, rests and lack of progress.
#include <fmt/core.h>

#include <algorithm>

#include "coordinator/commit/attempts.h"
#include "study/staged_runs.h"
#include "study/timeouts.h"

namespace quorra::coordinator {
namespace {

constexpr Duration kTimerPeriod = 1s;
constexpr size_t kMostQueuedForRest = 4 << 10;  // or its solver is not reading
// A solver's pace drifts, so it is timed over once or twice this span.
constexpr Duration kPaceMemory = 10s;

}  // namespace

// A crowd may be held up at its own end, or in the network, where the backlog does not show it. So
// while solvers keep coming back from long silences, the others' silence is no sign of death. One
// solver cannot come back often enough to hide the dead by itself.
void Attempts::hear(Watch& watch, protocol::ChannelId channel_id) {
  const Time now = context_.now();
  const Duration timeout = context_.config.silence_timeout;
  if (now - watch.silent_since > timeout / 2) stragglers_until_ = now + timeout / 4;
  if (watch.channel_id != channel_id) attend_to(std::exchange(watch.channel_id, channel_id));
  watch.last_heard = watch.silent_since = now;
}

// A run is wide awake long before it needs the leader, and before any timeout could fence it.
Duration Attempts::rest_for(Token token, const Watch& watch) const {
  const CoordinatorConfig& config = context_.config;
  const auto [began, first] = watch.timed_from.value();
  if (watches_.size() <= study::kRunsDue || watch.slabs_sent <= first ||
      watch.slabs_sent >= config.layout.sends() || watch.sealed_at || watch.fencing ||
      !heartbeat_ || context_.appended().find(token)->unbuffered) {
    return {};
  }
  const Time now = context_.now();
  const Duration to_last_slab = (watch.last_progress - began) / (watch.slabs_sent - first) *
                                (config.layout.sends() - watch.slabs_sent - 1);
  const Duration to_timeout =
      std::min(config.silence_timeout, config.step_timeout - (now - watch.last_progress));
  const Duration longest = std::min(study::kLongestRest, std::min(to_last_slab, to_timeout) / 4);
  // Rests end on whole seconds, so that this process wakes once for many solvers.
  return std::chrono::floor<std::chrono::seconds>(now + longest) - now;
}

void Attempts::offer_rest(Token token, Watch& watch) {
  if (!watch.timed_from)
    watch.timed_from = watch.next_timed_from = {context_.now(), watch.slabs_sent};
  const Milestone latest{watch.last_progress, watch.slabs_sent};
  if (latest.at - watch.next_timed_from.at >= kPaceMemory &&
      latest.slabs_sent > watch.next_timed_from.slabs_sent) {
    watch.timed_from = std::exchange(watch.next_timed_from, latest);
  }
  if (std::exchange(watch.resting_until, {})) context_.inbound.send(watch.channel_id, *heartbeat_);
  const Duration rest = rest_for(token, watch);
  if (rest <= study::kSolverHeartbeat ||
      context_.inbound.queued_bytes(watch.channel_id) > kMostQueuedForRest)
    return;
  send_step_timer(watch);
  context_.inbound.send(watch.channel_id, wire::Rest{whole_milliseconds(rest)});
  watch.resting_until = context_.now() + rest;
  watch.silent_since = *watch.resting_until - study::kSolverHeartbeat;
}

void Attempts::hear_complaint(Token token) {
  Watch& watch = watches_.at(token);
  if (!is_cut_off(watch))
    watch.complaints = {.first = context_.now(), .epoch = context_.appended().epoch()};
  watch.complaints->last = context_.now();
}

bool Attempts::is_cut_off(const Watch& watch) const {
  return watch.complaints && context_.now() - watch.complaints->last < study::kRankRedialAfter;
}

// Others are cut off too, and no run gets through, so the fault is not this one's.
bool Attempts::shares_a_cut(const Watch& watch) const {
  return is_cut_off(watch) && watch.complaints->epoch == context_.appended().epoch() &&
         std::ranges::any_of(watches_, [&](const auto& other) {
           return &other.second != &watch && is_cut_off(other.second);
         });
}

bool Attempts::in_touch(Token token) const {
  const auto found = watches_.find(token);
  return found != watches_.end() && callers_.contains(found->second.channel_id) &&
         found->second.last_heard > context_.now() - study::kSolverSilence;
}

void Attempts::fence_the_dead() {
  follow_ledger();
  fit_unbuffered_to_staging();
  if (context_.now() >= next_look_) look_for_the_overdue();
  if (context_.now() - timers_saved_at_ >= kTimerPeriod) {
    timers_saved_at_ = context_.now();
    for (const auto& [token, watch] : watches_) {
      if (!watch.resting_until && context_.inbound.queued_bytes(watch.channel_id) == 0)
        send_step_timer(watch);
    }
    record_silences();
  }
  std::ranges::stable_partition(sealed_, [this](Token token) { return in_touch(token); });
}

// This walks every attempt, so it is done only once a second, or when a timeout is due sooner.
void Attempts::look_for_the_overdue() {
  const CoordinatorConfig& config = context_.config;
  hang_up_on_silent_callers();
  if (!has_heard_in_order_for(std::min(study::kTimeToReconnect, config.silence_timeout))) return;
  next_look_ = context_.now() +
               std::min({kTimerPeriod, config.silence_timeout / 2, config.step_timeout / 2});
  for (const auto& [token, watch] : watches_) {
    next_look_ = std::min(next_look_, fence_if_overdue(token, watch));
  }
}

Time Attempts::fence_if_overdue(Token token, const Watch& watch) {
  const CoordinatorConfig& config = context_.config;
  // A sealed attempt is waiting on the servers, so it gets longer.
  const Duration stall =
      std::max(config.step_timeout, watch.sealed_at ? 10 * config.silence_timeout : Duration{});
  const bool stalled = context_.now() - watch.last_progress > stall;
  const Duration grace = context_.now() < stragglers_until_ ? study::kStragglersAwaited : 0s;
  if (silence_of(watch) > config.silence_timeout + grace) {
    fence_for_silence(token, watch);
  } else if (watch.sealed_at && stalled) {
    fence(token, {.reason = fmt::format(
                      "it had finished, but its values did not reach the servers in {:g} s",
                      seconds(stall)),
                  .counts = false,
                  .doubtful = !shares_a_cut(watch)});
  } else if (is_cut_off(watch) && (stalled || context_.now() - watch.complaints->first >
                                                  std::max(stall, 10 * config.silence_timeout))) {
    fence(token, {.reason = fmt::format(
                      "its solver could not reach the server ranks, after {} of {} sends",
                      watch.slabs_sent, config.layout.sends()),
                  .counts = false,
                  .doubtful = !shares_a_cut(watch)});
  } else if (watch.last_heard && *watch.last_heard - watch.last_progress > stall) {
    // One that has not been heard since then may have died with its host, which its silence tells.
    fence(token, {.reason = fmt::format(
                      "its solver made no progress for {:g} s, after {} of {} sends. If steps "
                      "take that long, raise the step timeout",
                      seconds(stall), watch.slabs_sent, config.layout.sends())});
  }
  const Time silent_enough = watch.silent_since + config.silence_timeout + sessions_.backlog() / 2;
  return std::min(std::max(silent_enough, stragglers_until_), watch.last_progress + stall);
}

void Attempts::hear_local_launcher(const std::string& process) {
  if (std::exchange(launcher_process_, process) != process && launcher_heard_)
    launcher_replaced_ = context_.now();
  launcher_heard_ = context_.now();
}

// A solver may have died of the outage that brought this leader to power, or with its launcher's
// machine. A later launcher could not tell that from the ledger.
void Attempts::fence_for_silence(Token token, const Watch& watch) {
  const CoordinatorConfig& config = context_.config;
  const auto without_term = [](std::string_view owner) {
    return owner.substr(0, owner.find(" #"));
  };
  bool doubtful = !watch.last_heard;
  if (!doubtful && !watch.outlived_its_seal() && !config.local_launcher.empty() &&
      without_term(context_.appended().find(token)->owner) == config.local_launcher) {
    const Duration away = context_.now() - launcher_heard_.value_or(watch.began);
    doubtful = !launcher_heard_ || away > config.silence_timeout / 2;
    if (doubtful && away < study::kLauncherSilence) return;        // it may only be slow
    doubtful = doubtful || launcher_replaced_ > watch.last_heard;  // it fell silent under another
  }
  fence(token, {.reason = fmt::format("its solver was silent for {:g} s, after {} of {} sends",
                                      seconds(config.silence_timeout), watch.slabs_sent,
                                      config.layout.sends()),
                .counts = !doubtful && !watch.outlived_its_seal(),
                .doubtful = doubtful});
}

// Only a live solver can be fenced for its lack of progress, so it can keep that timer itself.
void Attempts::send_step_timer(const Watch& watch) {
  const Duration idle = context_.now() - watch.last_progress;
  if (watch.sealed_at || idle < kTimerPeriod) return;
  context_.inbound.send(watch.channel_id,
                        wire::StepTimer{watch.slabs_sent, whole_milliseconds(idle)});
}

// A silence is recorded when the ledger's figure is off by a quarter of this leader's age, or by a
// thirtieth of the timeout. So little of the count is lost when a leader fails, and a leader that
// lasts seldom writes.
void Attempts::record_silences() {
  if (!sequencer_.is_appended(timers_ticket_)) return;
  const Time now = context_.now();
  const Duration tolerance = std::max(
      kTimerPeriod / 2, std::min((now - began_) / 4, context_.config.silence_timeout / 30));
  const Duration spread = 2 * study::spread_of_crowd(live());  // a crowd takes that long to call
  for (const auto& [token, watch] : watches_) {
    const Duration silence = silence_of(watch);
    const uint32_t actual =
        silence < study::kSolverSilence + spread ? 0 : whole_milliseconds(silence);
    const uint32_t recorded = context_.appended().timer_of(token).silent_ms;
    if (std::abs(int64_t{actual} - recorded) * 1ms >= tolerance) {
      timers_ticket_ = sequencer_.submit(protocol::AttemptTimer{token, watch.slabs_sent, actual});
    }
  }
}

void Attempts::exclude_outage(Duration outage) {
  if (in_order_for(kTimerPeriod)) out_of_order_since_ = context_.now();
  in_order_since_ = context_.now();
  exclude_pause(outage);
}

void Attempts::exclude_pause(Duration pause) {
  const Time now = context_.now();
  in_order_since_ = std::min(now, in_order_since_ + pause);
  for (auto& [token, watch] : watches_) {
    if (watch.silent_since < now) watch.silent_since = std::min(now, watch.silent_since + pause);
    watch.complaints.reset();
    excuse_progress(watch, pause);
  }
}

void Attempts::exclude_lateness(Duration lateness) {
  for (const Token token : unbuffered_) {
    if (const auto watch = watches_.find(token); watch != watches_.end())
      excuse_progress(watch->second, lateness);
  }
}

void Attempts::exclude_hold_up(Duration span) {
  exclude_lateness(span);
  for (auto& [token, watch] : watches_) watch.complaints.reset();
  for (const Token token : sealed_) excuse_progress(watches_.at(token), span);
}

void Attempts::excuse_progress(Watch& watch, Duration span) const {
  const Time now = context_.now();
  // A sealed attempt has done its part, and the fault may have undone the servers' work on it.
  watch.last_progress = watch.sealed_at ? now : std::min(now, watch.last_progress + span);
}

std::set<RunId> Attempts::kept_waiting() const {
  std::set<RunId> runs;
  for (const auto& [run, when] : turned_away_) runs.insert(run);
  for (const Token token : sealed_) {
    if (watches_.at(token).outlived_its_seal()) runs.insert(context_.appended().find(token)->run);
  }
  // These cannot compute on while the servers take nothing, and their jobs' time runs out.
  for (const Token token : unbuffered_) {
    if (context_.now() - in_order_since_ < kTimerPeriod &&
        in_order_since_ - out_of_order_since_ > study::kTimeToReconnect)
      runs.insert(context_.appended().find(token)->run);
  }
  return runs;
}

}  // namespace quorra::coordinator
