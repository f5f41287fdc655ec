#include "coordinator/placement/copy_watch.h"

#include <algorithm>
#include <ranges>

namespace quorra::coordinator {
namespace {

constexpr Duration kDoubtSourceAfter = 15s;
// Of a longer time between two steps, this process may have been paused for the rest.
constexpr Duration kLongestStep = 1s;
constexpr Duration kRecordingStep = 3s;
constexpr Epoch kNotBegun = UINT32_MAX;
// Copies that move, but do not gain, usually become current once their rank has time to spare.
constexpr Duration kLongestPacing = 2min;
constexpr Duration kLongestDeadline = 8 * CopyWatch::kDeadline;
constexpr Duration kGivingUpForgotten = 5min;

}  // namespace

void CopyWatch::step(const Work& work) {
  const Duration elapsed =
      std::min(kLongestStep, context_.now() - std::exchange(last_step_, context_.now()));
  if (work.empty() && context_.now() - given_up_at_ > kGivingUpForgotten) deadline_ = kDeadline;
  std::map<RankName, Worker> before = std::exchange(workers_, {});
  for (const auto& [name, copies] : work) {
    const RankView& rank = sessions_.at(name);
    if (!rank.up()) continue;
    if (!before.contains(name)) before[name] = resume(name, copies);
    workers_[name] = follow(std::move(before[name]), rank, copies, elapsed);
  }
  if (sequencer_) record_timers();
}

protocol::CopyTimer CopyWatch::recorded_timer(const RankName& name) const {
  return sequencer_ ? context_.appended().members().at(name).copying : protocol::CopyTimer{name};
}

CopyWatch::Worker CopyWatch::resume(const RankName& name,
                                    const std::vector<wire::Copy>& copies) const {
  const protocol::CopyTimer recorded = recorded_timer(name);
  Worker worker{.idle = recorded.idle_ms * 1ms,
                .goal = context_.appended().epoch(),
                .first_deadline = deadline_};
  for (const wire::Copy& copy : copies) {
    Furthest& best = worker.copies[copy.shard] = measure(sessions_.at(name), copy);
    best.doubts_source = recorded.doubts_source;
    // A download may begin again under a new leader, and to repeat it is no progress.
    best.downloaded = std::max(best.downloaded, recorded.downloaded);
  }
  return worker;
}

void CopyWatch::record_timers() {
  if (!context_.serving() || !sequencer_->is_appended(timers_ticket_)) return;
  for (const auto& [name, member] : context_.appended().members()) {
    // A shed rank has no work. Its timer stands, so that the next leader soon sheds it too.
    if (!sessions_.at(name).up() || sessions_.at(name).shed) continue;
    // Nor has any rank, until a new leader has heard from all and has chosen its targets.
    if (!workers_.contains(name) && context_.now() - began_ < study::kTimeToReconnect) continue;
    protocol::CopyTimer timer{name};
    if (const auto worker = workers_.find(name); worker != workers_.end()) {
      const auto& [copies, idle, goal, paced, first_deadline] = worker->second;
      timer.idle_ms = std::min(idle, kDeadline) / kRecordingStep * (kRecordingStep / 1ms);
      timer.doubts_source =
          std::ranges::any_of(std::views::values(copies), &Furthest::doubts_source);
      for (const auto& [shard, best] : copies) {
        if (timer.idle_ms > 0) timer.downloaded = std::max(timer.downloaded, best.downloaded);
      }
    }
    if (timer != member.copying) timers_ticket_ = sequencer_->submit(std::move(timer));
  }
}

CopyWatch::Furthest CopyWatch::measure(const RankView& rank, const wire::Copy& copy) const {
  const wire::Holding* holding = rank.holding(copy.shard);
  if (!holding) return {.stored_lag = kNotBegun, .loaded_lag = kNotBegun};
  const Epoch epoch = context_.appended().epoch();
  const Epoch loaded_lag = holding->loaded ? epoch - *holding->loaded : kNotBegun;
  return {holding->downloaded,        holding->rebuilt,    epoch - holding->stored,
          copy.load ? loaded_lag : 0, holding->downloaded, holding->stored};
}

CopyWatch::Worker CopyWatch::follow(Worker before, const RankView& rank,
                                    const std::vector<wire::Copy>& copies, Duration elapsed) const {
  const Epoch epoch = context_.appended().epoch();
  Worker after{.goal = epoch, .first_deadline = deadline_};
  bool unfinished = false;
  bool advanced = false;
  bool keeps_pace = true;
  bool moves = false;
  for (const wire::Copy& copy : copies) {
    const Furthest now = measure(rank, copy);
    Furthest best = before.copies.try_emplace(copy.shard, now).first->second;
    unfinished |= now.stored_lag != 0 || now.loaded_lag != 0;
    advanced |= now.downloaded > best.downloaded || now.rebuilt > best.rebuilt ||
                now.stored_lag < best.stored_lag || now.loaded_lag < best.loaded_lag;
    keeps_pace &= std::max(now.stored_lag, now.loaded_lag) <= epoch - before.goal;
    // A download begins again whenever its source replaces the checkpoint. And to take a shard from
    // a holder that is behind would have another rank begin from nothing.
    moves |=
        now.downloaded > best.last_downloaded ||
        (now.last_stored > best.last_stored && context_.appended().holds(rank.name(), copy.shard));
    best = {std::max(best.downloaded, now.downloaded),
            std::max(best.rebuilt, now.rebuilt),
            std::min(best.stored_lag, now.stored_lag),
            std::min(best.loaded_lag, now.loaded_lag),
            now.last_downloaded,
            now.last_stored,
            best.doubts_source};
    if (before.idle > kDoubtSourceAfter && now.stored_lag != 0 &&
        !std::exchange(best.doubts_source, true)) {
      best.downloaded = 0;  // from another source, it begins again
    }
    after.copies[copy.shard] = best;
  }
  // A shard that has loaded is no longer among the copies, and may never have been seen half done.
  for (const auto& [shard, best] : before.copies) {
    const wire::Holding* holding = rank.holding(shard);
    advanced |= best.loaded_lag == kNotBegun && holding && holding->loaded;
  }
  if (!unfinished || advanced) return after;
  after.paced = before.paced + elapsed;
  if ((keeps_pace || moves) && after.paced < kLongestPacing) return after;
  after.idle = before.idle + elapsed;
  after.goal = before.goal;
  after.first_deadline = before.first_deadline;
  return after;
}

bool CopyWatch::doubts_source(const RankName& rank, ShardId shard) const {
  const auto worker = workers_.find(rank);
  if (worker == workers_.end()) return recorded_timer(rank).doubts_source;
  const auto copy = worker->second.copies.find(shard);
  return copy != worker->second.copies.end() && copy->second.doubts_source;
}

bool CopyWatch::is_stuck(const RankName& rank) const {
  const auto worker = workers_.find(rank);
  return worker != workers_.end() && worker->second.idle > deadline_;
}

// Ranks that were stuck together, as on one host, double it only once.
void CopyWatch::note_given_up(const RankName& rank) {
  deadline_ = std::clamp(2 * workers_.at(rank).first_deadline, deadline_, kLongestDeadline);
  given_up_at_ = context_.now();
}

}  // namespace quorra::coordinator
