#include "coordinator/commit/lateness.h"

#include <algorithm>

namespace quorra::coordinator {
namespace {

constexpr int kHedgesRemembered = 5;
constexpr size_t kRunsRemembered = 8;
// Ranks that are more than a few, but no more than half, are late after four hedges.
constexpr double kRateForSeveral = 0.25;
// A deeper one earns no more patience. A rank that is so much slower than most is not just busy.
constexpr double kDeepestQueue = 4;
// Any more between two steps is a pause of the leader's own.
constexpr Duration kLongestStep = 250ms;

Duration scaled(Duration time, double factor) {
  return std::chrono::duration_cast<Duration>(time * factor);
}

void remember(std::deque<Duration>& times, Duration time) {
  times.push_back(time);
  if (times.size() > kRunsRemembered) times.pop_front();
}

Duration median(std::deque<Duration> times) {
  std::ranges::sort(times);
  return times.empty() ? 0s : times[(times.size() - 1) / 2];
}

size_t count_up(const RankViews& ranks, const std::function<bool(const RankView&)>& which) {
  return std::ranges::count_if(
      ranks, [&](const auto& rank) { return rank.second.up() && which(rank.second); });
}

bool is_current(const CommitRule& rule, const RankName& name) {
  return std::ranges::all_of(rule.ledger().held_shards(name), [&](ShardId shard) {
    return std::ranges::find(rule.copies(shard), &rule.ranks().at(name), &CommitRule::Copy::rank)
        ->current;
  });
}

}  // namespace

void Lateness::step(Time now, const CommitRule& rule, const protocol::Commit* proposal,
                    std::span<const Run> runs, size_t queued) {
  depth_ = std::min(1 + double(queued) / double(std::max<size_t>(runs.size(), 1)), kDeepestQueue);
  const Duration elapsed = std::min(now - std::exchange(now_, now), kLongestStep);
  note_epoch(rule.ledger().epoch());
  note_late_copies(rule);
  close_accounts(rule, runs);
  hedge_ = std::max(least_hedge_, median(recent_hedges_));
  patience_ = std::max(hedge_, scaled(median(recent_crowds_), 2 * (depth_ - 1)));
  std::erase_if(remembered_until_, [now](const auto& rank) { return rank.second < now; });
  if (runs.empty()) return;
  RankNames silent;
  for (const auto& [name, rank] : rule.ranks()) {
    if (rank.fell_silent && !is_saturated()) silent.insert(name);
  }
  const std::vector<Wait> shared = waits_of_all(rule, proposal);
  std::map<RankNames, Verdict> verdicts;  // on those, by the ranks that are late already
  for (const Run& run : runs) {
    Account& account =
        accounts_.try_emplace(run.token, Account{now, now - run.sealed_at}).first->second;
    let_time_pass(account, elapsed);
    for (const RankName& name : silent) {
      account.debts[name].late = true;
      account.debts[name].last_awaited = now;
    }
    // A rank also calls a run whole if it needs none of it, or has folded it from handoffs.
    if (!proposal || std::ranges::count(proposal->tokens, run.token) == 0) {
      for (auto& [name, debt] : account.debts) {
        debt.arrived |= rule.ranks().at(name).has_whole(run.token) && is_current(rule, name);
      }
    }
    const RankNames late = late_for(run.token);
    if (!verdicts.contains(late)) verdicts[late] = judge(rule, shared, late);
    charge(account, verdicts.at(late));
    // Behind a proposal that waits for many ranks, the run would be no sooner for arriving sooner.
    if (account.in_a_crowd) continue;
    // Judged apart, since it is arriving at every rank while one rank holds up the proposal.
    charge(account, judge(rule, waits_of(rule, run), late));
  }
}

void Lateness::note_epoch(Epoch epoch) {
  if (recent_epochs_.empty()) recent_epochs_.emplace_back(now_ - hedge_, epoch);
  if (recent_epochs_.back().second != epoch) recent_epochs_.emplace_back(now_, epoch);
  while (recent_epochs_.size() > 1 && now_ - recent_epochs_[1].first >= hedge_)
    recent_epochs_.pop_front();
  overdue_epoch_ = recent_epochs_.front().second;
}

void Lateness::note_late_copies(const CommitRule& rule) {
  const auto before = std::exchange(late_copies_, {});
  std::map<RankName, uint32_t> counts;
  for (ShardId shard = 0; shard < rule.ledger().shards(); ++shard) {
    for (const CommitRule::Copy& copy : rule.copies(shard)) {
      if (!copy.rank->up() || !is_late(copy)) continue;
      const std::pair key(shard, copy.rank->name());
      const auto known = before.find(key);
      Progress& progress = late_copies_[key] =
          known == before.end() ? Progress{copy.epoch, now_ - hedge_} : known->second;
      note_progress(progress, copy.epoch, rule.ledger().epoch() - copy.epoch);
      ++counts[key.second];
    }
  }
  mostly_late_.clear();
  for (const auto& [name, count] : counts) {
    if (2 * count <= rule.ledger().loads().at(name)) continue;
    mostly_late_.insert(name);
    // Or a run might wait one hedge for it to catch up, and another for it to fold.
    remembered_until_[name] = now_ + kHedgesRemembered * hedge_;
  }
}

void Lateness::note_progress(Progress& progress, Epoch epoch, Epoch lag) const {
  if (epoch > std::exchange(progress.epoch, epoch)) progress.advanced_at = now_;
  const bool at_work = now_ - progress.advanced_at < hedge_;
  if (at_work && now_ - progress.compared_at < hedge_) return;
  progress.needs_time = at_work && (progress.needs_time || lag >= progress.lag);
  progress.lag = lag;
  progress.compared_at = now_;
}

bool Lateness::passes_over(Token token, ShardId shard, const CommitRule::Copy& copy) const {
  if (!copy.rank->up()) return true;
  const auto account = accounts_.find(token);
  const bool has_waited =
      account != accounts_.end() && now_ - account->second.opened_at >= patience_;
  // Its other copies would only cost the run a second hedge.
  if (has_waited && mostly_late_.contains(copy.rank->name())) return true;
  return is_late(copy) && (has_waited || !late_copies_.at({shard, copy.rank->name()}).needs_time);
}

void Lateness::close_accounts(const CommitRule& rule, std::span<const Run> runs) {
  RankNames passed_over;
  const size_t closed = std::erase_if(accounts_, [&](const auto& entry) {
    const auto& [token, account] = entry;
    if (std::ranges::find(runs, token, &Run::token) != runs.end()) return false;
    // A verdict outlasts a short pause, though the rank may do its part for the run after all.
    for (const auto& [name, debt] : account.debts) {
      if (debt.late && !(debt.arrived && is_current(rule, name))) passed_over.insert(name);
    }
    if (account.opened_at - account.queued <= stalled_at_) return true;
    // Waits that a fault has caused must not count, or each hedge would lengthen the next. But
    // behind a deep queue some rank is always late, and waiting for most is no rank's fault.
    if (is_calm()) remember(recent_hedges_, std::max(2 * account.crowded, account.queued / 2));
    if (is_calm() || depth_ >= kDeepQueue) remember(recent_crowds_, account.crowded);
    return true;
  });
  if (closed == 0) return;
  last_passed_over_ = std::move(passed_over);
  last_closed_ = now_;
}

bool Lateness::waits_for_most() const {
  return std::ranges::any_of(accounts_, [](const auto& run) { return run.second.in_a_crowd; });
}

Duration Lateness::awaited_for(const RankName& rank) const {
  Duration longest{};
  for (const auto& [token, account] : accounts_) {
    const auto debt = account.debts.find(rank);
    if (debt != account.debts.end() && debt->second.rate > 0)
      longest = std::max(longest, debt->second.waited);
  }
  return longest;
}

bool Lateness::was_passed_over(const RankName& rank) const {
  return last_passed_over_.contains(rank) && now_ - last_closed_ < 2 * hedge_;
}

void Lateness::let_time_pass(Account& account, Duration elapsed) {
  if (std::exchange(account.in_a_crowd, false)) account.crowded += elapsed;
  std::erase_if(account.debts, [this](const auto& debt) {
    return now_ - debt.second.last_awaited > kHedgesRemembered * hedge_;
  });
  for (auto& [name, debt] : account.debts) {
    debt.waited += scaled(elapsed, std::exchange(debt.rate, 0));
    // The study's first runs have no earlier ones to be judged by. Later, the proposal's runs have
    // waited the longest, and doubling that too would hold up those that have been handed off.
    const double factor = recent_crowds_.size() < kRunsRemembered ? 2 * depth_ - 1 : depth_;
    debt.late = debt.late || debt.waited >= std::max(patience_, scaled(account.crowded, factor));
  }
}

// For the proposal to be prepared, or without one for every copy to reach the last epoch.
std::vector<Lateness::Wait> Lateness::waits_of_all(const CommitRule& rule,
                                                   const protocol::Commit* proposal) const {
  std::vector<Wait> waits;
  for (ShardId shard = 0; shard < rule.ledger().shards(); ++shard) {
    const auto done = [&](const CommitRule::Copy& copy) {
      return proposal ? rule.has_prepared(copy, shard, proposal->proposal) : copy.current;
    };
    const CommitRule::Copy& primary = rule.copies(shard).front();
    if (is_late(primary)) continue;
    if (!done(primary)) {
      waits.push_back({primary.rank, primary.rank});
      continue;
    }
    for (const CommitRule::Copy& backup : rule.copies(shard).subspan(1)) {
      if (!is_late(backup) && !done(backup)) waits.push_back({backup.rank, primary.rank});
    }
  }
  return waits;
}

// For its own values to arrive.
std::vector<Lateness::Wait> Lateness::waits_of(const CommitRule& rule, const Run& run) const {
  std::vector<Wait> waits;
  for (const RankView* keeper : run.keepers) waits.push_back({keeper, keeper});
  if (!run.staged) return waits;
  for (const RankView* primary : rule.lacking({&run.token, 1})) {
    if (primary->up()) waits.push_back({primary, primary});
  }
  return waits;
}

// Finds the fewest ranks that explain the waits. One rank explains its own, and those of the
// backups that it has yet to supply.
Lateness::Verdict Lateness::judge(const CommitRule& rule, std::vector<Wait> waits,
                                  const RankNames& late) const {
  Verdict verdict;
  std::erase_if(waits, [&](const Wait& wait) {
    const RankView* cause = late.contains(wait.rank->name()) ? wait.rank : wait.supplier;
    if (late.contains(cause->name())) verdict.still_late.insert(cause->name());
    return late.contains(cause->name());
  });
  if (waits.empty()) return verdict;

  RankNames& blamed = verdict.blamed;
  const auto explains = [&](const std::function<bool(const RankView&)>& suspect) {
    blamed.clear();
    return std::ranges::all_of(waits, [&](const Wait& wait) {
      const RankView* cause = suspect(*wait.rank) ? wait.rank : wait.supplier;
      if (suspect(*cause)) blamed.insert(cause->name());
      return suspect(*cause);
    });
  };
  const auto anyone = [](const RankView&) { return true; };
  const size_t up = count_up(rule.ranks(), anyone);
  const auto one_rank = [&](const RankView* one) {
    return explains([one](const RankView& rank) { return &rank == one; });
  };
  const auto one_host = [&](const RankView* one) {
    const auto is_there = [one](const RankView& rank) { return rank.host() == one->host(); };
    return 2 * count_up(rule.ranks(), is_there) <= up && explains(is_there);
  };
  const bool one_cause = one_rank(waits[0].rank) || one_rank(waits[0].supplier) ||
                         one_host(waits[0].rank) || one_host(waits[0].supplier);
  if (!one_cause) explains(anyone);
  // Those that are late already count too, or a busy study would give up its ranks one by one.
  RankNames troubled = mostly_late_;
  troubled.insert(blamed.begin(), blamed.end());
  troubled.insert(verdict.still_late.begin(), verdict.still_late.end());
  const bool few = 4 * troubled.size() <= up || (one_cause && troubled == blamed);
  if (2 * troubled.size() <= up) verdict.rate = few ? 1 : kRateForSeveral;
  return verdict;
}

void Lateness::charge(Account& account, const Verdict& verdict) {
  if (!verdict.blamed.empty() && verdict.rate == 0) {
    account.in_a_crowd = true;
    return;
  }
  for (const RankName& name : verdict.blamed) {
    Debt& debt = account.debts[name];
    debt.rate = std::max(debt.rate, was_late(name) ? 2 * verdict.rate : verdict.rate);
    debt.last_awaited = now_;
  }
  for (const RankName& name : verdict.still_late) {
    account.debts.at(name).last_awaited = now_;
    remembered_until_[name] = now_ + kHedgesRemembered * hedge_;
  }
}

RankNames Lateness::late_for(Token token) const {
  RankNames names;
  if (const auto account = accounts_.find(token); account != accounts_.end()) {
    for (const auto& [name, debt] : account->second.debts) {
      if (debt.late) names.insert(name);
    }
  }
  return names;
}

}  // namespace quorra::coordinator
