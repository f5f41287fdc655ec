#include "coordinator/placement/observer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "study/timeouts.h"

namespace quorra::coordinator {
namespace {

constexpr Duration kTrendPeriod = 1500ms;
constexpr Duration kBestIntakeFades = 60s;
constexpr size_t kEpochTimesRemembered = 4;
constexpr size_t kMostHeadsRemembered = 4096;
// Entries from before those are taken to have come at this pace, so that a rank which works through
// them is seen to gain.
constexpr Duration kEntryPeriod = 500ms;
// Fewer runs than this may have failed to reach a rank through the fault of their own solvers.
constexpr size_t kFewestRunsMissed = 3;

}  // namespace

Observation Observer::observe(const std::optional<wire::Proposal>& proposal) {
  note_news(proposal);
  Observation seen;
  for (const auto& [name, member] : context_.appended().members()) observe_rank(name, seen);
  for (ShardId shard = 0; shard < context_.appended().shards(); ++shard) {
    observe_copies(shard, seen);
  }
  time_epoch(seen);
  measure_trends(seen);
  observe_values(seen);
  for (auto& [name, rank] : seen.ranks) {
    rank.excused |=
        awaits_checkpoint(name) || trends_[name].gaining || placement_.is_rebuilding(name);
  }
  return seen;
}

void Observer::note_news(const std::optional<wire::Proposal>& proposal) {
  heads_seen_.try_emplace(context_.ledger.head().index, context_.now());
  if (heads_seen_.size() > kMostHeadsRemembered) heads_seen_.erase(heads_seen_.begin());
  itemized_ = proposal && proposal->itemize;
  const ProposalId id = proposal ? proposal->commit.proposal : 0;
  if (std::exchange(proposal_, id) == id || id == 0) return;
  proposed_at_ = context_.now();
  epoch_times_.emplace_back();
  if (epoch_times_.size() > kEpochTimesRemembered) epoch_times_.pop_front();
}

bool Observer::is_folding(const RankView& primary) const {
  return proposal_ != 0 && primary.report.folded != proposal_;
}

// When no disk can keep up with its checkpoints, the ranks take turns to keep the others waiting.
bool Observer::awaits_checkpoint(const RankName& name) {
  std::map<ShardId, Time>& since = trends_[name].overgrown_since;
  for (const wire::Holding& holding : sessions_.at(name).report.holdings) {
    if (holding.overgrown) since.try_emplace(holding.shard, context_.now());
  }
  std::erase_if(since, [&](const auto& shard) {
    const wire::Holding* holding = sessions_.at(name).holding(shard.first);
    return !holding || !holding->overgrown;
  });
  return !since.empty() &&
         context_.now() - std::ranges::min(std::views::values(since)) < CopyWatch::kDeadline;
}

Duration Observer::age_of_entry(uint64_t index) const {
  const auto first = heads_seen_.lower_bound(index);
  QUORRA_CHECK(first != heads_seen_.end());
  const int64_t unseen = first == heads_seen_.begin() ? int64_t(first->first - index) : 0;
  return context_.now() - first->second + unseen * kEntryPeriod;
}

void Observer::observe_rank(const RankName& name, Observation& seen) const {
  const protocol::LedgerState& ledger = context_.appended();
  const RankView& rank = sessions_.at(name);
  const bool holder = ledger.loads().contains(name);
  seen.ranks[name] = {.holder = holder,
                      .up = rank.up(),
                      .down = rank.down(),
                      .heard = sessions_.heard_lately(rank),
                      .draining = ledger.members().at(name).draining};
  if (!rank.up()) return;
  // One that has persisted nothing yet is waiting for its Register to be appended.
  if (const uint64_t persisted = sessions_.persisted(rank);
      holder && 0 < persisted && persisted < context_.ledger.head().index) {
    seen.delays.push_back({.rank = name, .age = age_of_entry(persisted + 1)});
  }
  for (const RankName& peer : rank.report.unreachable) {
    if (!ledger.members().contains(peer)) continue;
    seen.delays.push_back({name, peer, study::kRankSilence, true});
  }
  for (const wire::Copy& copy : placement_.stuck_copies(name)) {
    seen.delays.push_back(
        {name, copy.source == name ? "" : copy.source, study::kRankSilence, true});
  }
}

void Observer::observe_copies(ShardId shard, Observation& seen) const {
  const protocol::LedgerState& ledger = context_.appended();
  const Copies copies(ledger, sessions_.views());
  const RankName& primary = ledger.holders(shard).front();
  const std::optional<Epoch> supplied = copies.stored(sessions_.at(primary), shard);
  const bool folded = sessions_.at(primary).has_prepared(shard, proposal_);
  for (const RankName& name : ledger.holders(shard)) {
    const RankView& rank = sessions_.at(name);
    const RankName source = name == primary ? "" : primary;
    const std::optional<Epoch> stored = copies.stored(rank, shard);
    // Its copy has a gap that no handoff fills, so it depends on another's, if there is one.
    if (name == primary && stored && !copies.sufficient(rank, shard) && sessions_.informed(rank))
      seen.ranks.at(name).excused = true;
    if (!stored || (name == primary && !rank.holding(shard)->loaded)) {
      seen.delays.push_back({.rank = name, .age = kTrendPeriod, .late_shard = shard});
    } else if (*stored < ledger.epoch()) {
      if (name != primary && supplied <= stored) continue;
      seen.delays.push_back(
          {name, source, age_of_entry(ledger.at(*stored + 1).index), false, shard});
    } else if (name == primary ? is_folding(rank)
                               : itemized_ && folded && !rank.has_prepared(shard, proposal_)) {
      seen.delays.push_back({name, source, context_.now() - proposed_at_});
    }
  }
}

// When the network is full, some rank is always the last to get a run's values, however small its
// deficit. So values are owed only by a rank to which they trickle.
void Observer::observe_values(Observation& seen) const {
  const protocol::LedgerState::Primaries primaries = context_.appended().primaries();
  std::map<RankName, size_t> missed;
  for (Token token : attempts_.sealed()) {
    if (!attempts_.in_touch(token)) continue;
    std::vector<RankName> lacking;
    for (const auto& [name, shards] : primaries) {
      if (!sessions_.at(name).has_whole(token)) lacking.push_back(name);
    }
    // A small mesh has too few primaries to compare, so a solver's complaint is set against all.
    const bool complaint =
        attempts_.complaining(token) && 2 * lacking.size() < sessions_.count_up();
    if (!complaint && 2 * lacking.size() >= primaries.size()) continue;
    for (const RankName& name : lacking) missed[name] += complaint ? kFewestRunsMissed : 1;
  }
  for (const auto& [name, runs] : missed) {
    if (runs >= kFewestRunsMissed && trends_.contains(name) &&
        4 * trends_.at(name).intake <= usual_best_intake_) {
      seen.delays.push_back({.rank = name, .age = kTrendPeriod});
    }
  }
}

void Observer::time_epoch(Observation& seen) {
  if (epoch_times_.empty()) return;
  const Duration age = context_.now() - proposed_at_;
  const protocol::LedgerState::Primaries primaries = context_.appended().primaries();
  const size_t folding = std::ranges::count_if(
      primaries, [this](const auto& primary) { return is_folding(sessions_.at(primary.first)); });
  if (folding > 1 && 2 * folding > primaries.size()) epoch_times_.back() = age;
  seen.epoch_time = std::ranges::max(epoch_times_);
}

void Observer::measure_trends(const Observation& seen) {
  const Duration elapsed = context_.now() - measured_at_;
  if (elapsed < kTrendPeriod) return;
  measured_at_ = context_.now();
  std::map<RankName, Duration> behind;
  for (const Delay& delay : seen.delays) {
    if (delay.late_shard) behind[delay.rank] += delay.age;
  }
  for (auto& [name, trend] : trends_) {
    trend.gaining = behind.contains(name) && behind.at(name) < trend.behind;
    trend.behind = behind[name];
  }
  std::vector<double> bests;
  for (const auto& [name, shards] : context_.appended().primaries()) {
    Trend& trend = trends_[name];
    const uint64_t total = sessions_.at(name).report.stats.bytes_received;
    const uint64_t before = std::exchange(trend.bytes_received, total);
    const uint64_t bytes = before == 0 || before > total ? 0 : total - before;
    trend.intake = double(bytes) / seconds(elapsed) / double(shards.size());
    trend.best_intake *= std::exp(-seconds(elapsed) / seconds(kBestIntakeFades));
    bests.push_back(trend.best_intake = std::max(trend.best_intake, trend.intake));
  }
  std::ranges::sort(bests);
  usual_best_intake_ = bests[bests.size() / 2];
}

}  // namespace quorra::coordinator
