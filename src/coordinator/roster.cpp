#include "coordinator/roster.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra {
namespace {

constexpr Duration kHeartbeat = 500ms;
// A process that was killed is often back, with its files, within this time.
constexpr Duration kRestartGrace = 1s;
constexpr Duration kRecordingStep = 4s;

}  // namespace

const wire::Holding* RankView::holding(ShardId shard) const {
  const auto found = std::ranges::lower_bound(report.holdings, shard, {}, &wire::Holding::shard);
  return found != report.holdings.end() && found->shard == shard ? &*found : nullptr;
}

RankView* Roster::behind(VisitorId visitor) {
  const auto found = names_.find(visitor);
  return found == names_.end() ? nullptr : &views_.at(found->second);
}

size_t Roster::count_up() const {
  return std::ranges::count_if(views_, [](const auto& view) { return view.second.up(); });
}

void Roster::receive(VisitorId visitor, const wire::Hello& hello) {
  if (behind(visitor)) return;
  const auto [found, is_new] = views_.try_emplace(hello.rank.card.name);
  RankView& rank = found->second;
  const bool same_process = rank.hello.incarnation == hello.rank.incarnation;
  if (rank.visitor != 0 && !same_process && reign_.now() - rank.last_heard < 3 * kHeartbeat) {
    spdlog::warn("turned away a second process named {}", found->first);
    return reign_.visitors.dismiss(visitor);
  }
  if (is_new || rank.visitor != 0) disconnect(rank, kRestartGrace);
  if (!same_process) {
    rank.report = {};
    rank.enlisted = false;
  }
  rank.hello = hello.rank;
  rank.visitor = visitor;
  rank.earlier_silence.reset();
  rank.last_heard = reign_.now();
  rank.ledger_sent.reset();
  rank.directive_sent.clear();
  names_[visitor] = found->first;
  if (reign_.term != 0) reign_.visitors.send(visitor, wire::Lead{reign_.term});
}

void Roster::receive(VisitorId visitor, wire::Report& report) {
  RankView* rank = behind(visitor);
  if (!rank) throw CorruptData("a report without a greeting");
  rank->last_heard = reign_.now();
  rank->report = std::move(report);
  if (!rank->ledger_sent && promised(*rank)) rank->ledger_sent = rank->report.head;
}

void Roster::forget(VisitorId visitor) {
  if (RankView* rank = behind(visitor)) disconnect(*rank, kRestartGrace);
}

void Roster::disconnect(RankView& rank, Duration grace) {
  reign_.visitors.dismiss(rank.visitor);
  names_.erase(std::exchange(rank.visitor, 0));
  rank.ledger_sent.reset();
  rank.give_up_at = reign_.now() + grace;
}

void Roster::forgive_silence() {
  for (auto& [name, rank] : views_) rank.last_heard = reign_.now();
}

void Roster::refresh() {
  const Time now = reign_.now();
  for (const auto& [name, member] : reign_.decided().members()) {
    const auto [found, is_new] = views_.try_emplace(name);
    if (is_new) found->second.hello.card = member.card;
    if (is_new || (found->second.earlier_silence && reign_.ledger.head().term != reign_.term))
      await_first_word(found->second, member);
  }
  for (auto& [name, rank] : views_) {
    if (rank.visitor != 0 && now - rank.last_heard > reign_.config.rank_timeout) {
      disconnect(rank, {});
    }
    const bool faulty = !rank.report.problem.empty() || now < rank.suspected_until;

    const bool just_arrived =
        rank.visitor != 0 && now < rank.give_up_at + reign_.config.rank_timeout;
    RankView::State state = RankView::State::kDown;
    if (!faulty && follows(rank)) {
      state = RankView::State::kUp;
    } else if (!faulty && !rank.down() && (now < rank.give_up_at || just_arrived)) {
      state = RankView::State::kAbsent;
    }
    if (std::exchange(rank.state, state) != state && state != RankView::State::kAbsent) {
      spdlog::info("{} is {}", name, rank.up() ? "up" : "down");
    }
  }
  note_the_quiet();
}

// At least half of its time is taken to have passed in the election, or under earlier leaders.
void Roster::await_first_word(RankView& rank, const Member& member) {
  const Duration timeout = reign_.config.rank_timeout;
  rank.earlier_silence = member.silent_ms * 1ms;
  const Duration left = std::max(kTimeToReconnect, timeout - *rank.earlier_silence);
  rank.give_up_at = since_ + std::min(left, timeout / 2);
}

std::vector<SilenceTimer> Roster::timers_to_record() const {
  std::vector<SilenceTimer> timers;
  for (const auto& [name, member] : reign_.decided().members()) {
    const RankView& rank = at(name);
    if (rank.down()) continue;
    const Time since = rank.earlier_silence ? since_ - *rank.earlier_silence : rank.last_heard;
    const uint32_t silent_ms = (reign_.now() - since) / kRecordingStep * (kRecordingStep / 1ms);
    if (silent_ms != member.silent_ms) timers.push_back({name, silent_ms});
  }
  return timers;
}

void Roster::note_the_quiet() {
  const Duration limit = std::max(3 * kHeartbeat, reign_.config.rank_timeout / 3);
  size_t quiet = 0;
  for (auto& [name, rank] : views_) {
    // It stays quiet while it is absent on its way down, or the work done meanwhile would be lost.
    const bool awaited = rank.up() || (rank.quiet && !rank.down());
    quiet += rank.quiet = awaited && reign_.now() - rank.last_heard > limit;
  }
  if (3 * quiet <= views_.size()) return;
  for (auto& [name, rank] : views_) rank.quiet = false;  // more likely, this process hears badly
}

void Roster::announce_term() {
  for (auto& [name, rank] : views_) {
    rank.ledger_sent.reset();
    reign_.visitors.send(rank.visitor, wire::Lead{reign_.term});
  }
}

void Roster::send_entries() {
  for (auto& [name, rank] : views_) {
    if (!rank.ledger_sent || *rank.ledger_sent == reign_.ledger.head()) continue;
    reign_.visitors.send(
        rank.visitor, wire::Entries{reign_.term, reign_.ledger.excerpt_after(*rank.ledger_sent)});
    rank.ledger_sent = reign_.ledger.head();
  }
}

void Roster::direct(RankView& rank, wire::Directive directive, bool always) {
  if (!rank.ledger_sent) return;
  const uint64_t sequence = std::exchange(directive.sequence, 0);
  Bytes news = encode(directive);
  if (!always && news == rank.directive_sent &&
      reign_.now() - rank.directive_sent_at < kHeartbeat) {
    return;
  }
  rank.directive_sent = std::move(news);
  rank.directive_sent_at = reign_.now();
  directive.sequence = sequence;
  reign_.visitors.send(rank.visitor, std::move(directive));
}

bool Roster::promised(const RankView& rank) const {
  return reign_.term != 0 && rank.report.promised == reign_.term;
}

bool Roster::follows(const RankView& rank) const {
  return rank.ledger_sent && reign_.ledger.extends(rank.report.head);
}

uint64_t Roster::marked(const RankView& rank) const {
  // A new process may have forgotten a promise to a later leader. Enlisting it proves there is
  // none.
  const auto& members = reign_.decided().members();
  const auto member = members.find(rank.hello.card.name);
  const bool enlisted =
      member != members.end() && member->second.incarnation == rank.hello.incarnation;
  return enlisted && promised(rank) && reign_.ledger.extends(rank.report.marked)
             ? rank.report.marked.index
             : 0;
}

bool Roster::informed(const RankView& rank) const {
  const LedgerState& ledger = reign_.decided();
  return rank.report.head.index >=
         std::max(ledger.placement_version(), ledger.at(ledger.epoch()).index);
}

bool Roster::current(const RankView& rank, ShardId shard) const {
  const wire::Holding* holding = rank.holding(shard);
  return rank.up() && holding && holding->stored == reign_.decided().epoch();
}

bool Roster::loaded(const RankView& rank, ShardId shard) const {
  return current(rank, shard) && rank.holding(shard)->loaded == reign_.decided().epoch();
}

std::optional<uint32_t> Roster::staging_slots() const {
  uint64_t slots = UINT32_MAX;
  for (const auto& [name, shards] : reign_.decided().primaries()) {
    uint64_t bytes = 0;
    for (ShardId shard : shards) bytes += reign_.config.layout.run_bytes({shard, shard + 1});
    const uint64_t budget = at(name).report.stats.staging_budget;
    if (budget == 0) return std::nullopt;
    slots = std::min(slots, budget / bytes);
  }
  return std::max<uint32_t>(1, slots);
}

uint64_t Roster::record_room() const {
  uint64_t room = UINT64_MAX;
  for (const auto& [name, shards] : reign_.decided().loads()) {
    room = std::min(room, at(name).report.record_budget / shards);
  }
  return room;
}

}  // namespace quorra
