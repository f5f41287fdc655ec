#include "coordinator/placement/placement.h"

#include <algorithm>

namespace quorra::coordinator {
namespace {

constexpr Epoch kNearlyCurrent = 2;

bool holds_up_commits(const RankView& rank) { return rank.missed() || rank.blocking; }

}  // namespace

void Placement::found() {
  TargetChooser::Candidates ranks;
  for (const auto& [name, rank] : sessions_.views()) {
    if (rank.registered) ranks[name].host = rank.hello.card.host;
  }
  for (protocol::Place& place :
       TargetChooser(context_.appended(), ranks, context_.config.replicas).found()) {
    sequencer_.submit(std::move(place));
  }
}

bool Placement::slow_or_draining(const RankName& rank) const {
  return sessions_.at(rank).slow || context_.appended().members().at(rank).draining;
}

std::string Placement::rank_states() const {
  std::string text;
  for (const auto& [name, member] : context_.appended().members()) {
    const RankView& rank = sessions_.at(name);
    const bool fit = rank.up() && sessions_.persisted(rank) > 0;
    text += rank.missed() || slow_or_draining(name) ? '-' : fit ? '+' : '?';
  }
  return text;
}

TargetChooser::Candidates Placement::candidates() const {
  TargetChooser::Candidates ranks;
  for (const auto& [name, member] : context_.appended().members()) {
    const RankView& rank = sessions_.at(name);
    if (!rank.up() || rank.quiet || slow_or_draining(name) || sessions_.persisted(rank) == 0)
      continue;
    TargetChooser::Candidate& candidate = ranks[name] = {member.card.host};
    for (const wire::Holding& holding : rank.report.holdings) {
      candidate.copies[holding.shard] = holding.stored;
    }
  }
  return ranks;
}

void Placement::choose_targets() {
  const protocol::LedgerState& ledger = context_.appended();
  const std::string now = rank_states();
  if (std::exchange(chosen_for_, now) != now) {
    // Copies already made are preferred, so choosing afresh wastes little.
    balanced_at_version_ = 0;
    std::set<RankName> keep, failed;
    for (const auto& [name, member] : ledger.members()) {
      if (!sessions_.at(name).missed() && !slow_or_draining(name)) keep.insert(name);
      if (sessions_.at(name).missed() || sessions_.at(name).slow) failed.insert(name);
    }
    targets_ = TargetChooser(ledger, candidates(), context_.config.replicas).repair(keep, failed);
    // A rank that is only slow or draining is a better primary than one that is down.
    for (auto& [shard, target] : targets_) {
      std::ranges::stable_partition(target,
                                    [&](const RankName& r) { return !sessions_.at(r).missed(); });
    }
  }
  std::erase_if(targets_,
                [&](const auto& move) { return ledger.holders(move.first) == move.second; });
  if (!targets_.empty() || !short_.empty() ||
      std::exchange(balanced_at_version_, ledger.placement_version()) ==
          ledger.placement_version()) {
    return;
  }
  const TargetChooser::Candidates ranks = candidates();
  const auto is_candidate = [&](const auto& holder) { return ranks.contains(holder.first); };
  if (std::ranges::all_of(ledger.loads(), is_candidate)) {
    targets_ = TargetChooser(ledger, ranks, context_.config.replicas).balance();
  }
}

const RankName* Placement::source_for(ShardId shard) const {
  const RankName* source = nullptr;
  for (const RankName& holder : context_.appended().holders(shard)) {
    if (!sessions_.current(sessions_.at(holder), shard)) continue;
    if (!sessions_.at(holder).slow && !sessions_.at(holder).quiet) return &holder;
    if (!source || !sessions_.at(holder).quiet) source = &holder;
  }
  if (source) return source;
  for (const auto& [name, member] : context_.appended().members()) {
    if (sessions_.current(sessions_.at(name), shard)) return &name;
  }
  return nullptr;
}

const RankName& Placement::other_source(ShardId shard, const RankName& source) const {
  for (const RankName& holder : context_.appended().holders(shard)) {
    const RankView& rank = sessions_.at(holder);
    if (holder != source && sessions_.current(rank, shard) && !rank.slow) return holder;
  }
  return source;
}

Epoch Placement::lag(ShardId shard, const Holders& target) const {
  const protocol::LedgerState& ledger = context_.appended();
  const RankName& primary = ledger.holders(shard).front();
  // There is no pause to save by loading first, if the present primary is not working either.
  const bool must_load =
      target.front() != primary && sessions_.loaded(sessions_.at(primary), shard);
  Epoch lag = 0;
  for (const RankName& name : target) {
    const RankView& rank = sessions_.at(name);
    if (!rank.up() && ledger.holds(name, shard) && name != target.front())
      continue;  // irreplaceable
    const wire::Holding* holding = rank.up() ? rank.holding(shard) : nullptr;
    if (!holding) return UINT32_MAX;
    lag = std::max(lag, ledger.epoch() - holding->stored);
    if (must_load && name == target.front()) {
      lag = std::max(lag, holding->loaded ? ledger.epoch() - *holding->loaded : UINT32_MAX);
    }
  }
  return lag;
}

bool Placement::can_leave_slow_ranks() const {
  const auto is_slow = [this](const RankName& rank) { return sessions_.at(rank).slow; };
  bool any = false;
  for (const auto& [shard, target] : targets_) {
    if (std::ranges::none_of(context_.appended().holders(shard), is_slow)) continue;
    if (lag(shard, target) != 0) return false;
    any = true;
  }
  return any;
}

void Placement::order_copies(ShardId shard, const Holders& target, const RankName& source) {
  const Holders& holders = context_.appended().holders(shard);
  const auto is_current = [&](const RankName& rank) {
    return sessions_.current(sessions_.at(rank), shard);
  };
  const bool urgent = std::ranges::any_of(holders, [&](const RankName& rank) {
    return holds_up_commits(sessions_.at(rank)) || !is_current(rank);
  });
  const auto order = [&](const RankName& rank, bool load) {
    const bool doubted = watch_.doubts_source(rank, shard);
    copies_[rank].push_back({shard, doubted ? other_source(shard, source) : source, load, urgent});
  };
  for (const RankName& rank : holders) {
    if (!is_current(rank) && std::ranges::count(target, rank) == 0) order(rank, false);
  }
  for (const RankName& rank : target) {
    const bool promoted = rank == target.front() && rank != holders.front();
    if (promoted || !context_.appended().holds(rank, shard) || !is_current(rank))
      order(rank, promoted);
  }
}

bool Placement::in_suspense(ShardId shard) const {
  return std::ranges::any_of(context_.appended().holders(shard), [this](const RankName& rank) {
    return sessions_.at(rank).quiet && !slow_or_draining(rank);
  });
}

std::set<RankName> Placement::voters_after_moves() const {
  const protocol::LedgerState& ledger = context_.appended();
  std::map<RankName, uint32_t> loads = ledger.loads();
  for (const auto& [shard, target] : targets_) {
    if (lag(shard, target) != 0 || in_suspense(shard)) continue;
    for (const RankName& rank : target) ++loads[rank];
    for (const RankName& rank : ledger.holders(shard)) --loads[rank];
  }
  std::set<RankName> voters = ledger.arbiters();
  for (const auto& [rank, shards] : loads) {
    if (shards > 0) voters.insert(rank);
  }
  return voters;
}

void Placement::step_shard(ShardId shard, bool may_move, bool& nearly_ready) {
  const protocol::LedgerState& ledger = context_.appended();
  const Holders& holders = ledger.holders(shard);
  const auto is_current = [&](const RankName& rank) {
    return sessions_.current(sessions_.at(rank), shard);
  };
  if (std::ranges::count_if(holders, is_current) < context_.config.replicas)
    short_.push_back(shard);
  const RankName* source = source_for(shard);
  if (!source && !in_suspense(shard)) lost_.push_back(shard);
  if (!source) return;

  const auto planned = targets_.find(shard);
  const Holders& target = planned == targets_.end() ? holders : planned->second;
  order_copies(shard, target, *source);
  if (in_suspense(shard)) return;

  const Epoch behind = planned == targets_.end() ? UINT32_MAX : lag(shard, target);
  const RankView& primary = sessions_.at(holders.front());
  if (behind == 0 && may_move) {
    sequencer_.submit(protocol::Place{shard, target});
  } else if ((primary.down() || (primary.up() && !is_current(holders.front()))) &&
             ledger.holds(*source, shard)) {
    Holders promoted = holders;
    std::iter_swap(promoted.begin(), std::ranges::find(promoted, *source));
    sequencer_.submit(protocol::Place{shard, std::move(promoted)});
  } else if (behind <= kNearlyCurrent) {
    nearly_ready = true;
  }
}

void Placement::step(bool proposal_open) {
  // Reports from before the last epoch or placement would make every copy look old. Only a rank
  // that is being given up is not waited for.
  const auto& views = sessions_.views();
  if (sequencer_.reshaping() || std::ranges::any_of(views, [this](const auto& view) {
        return view.second.up() && !holds_up_commits(view.second) &&
               context_.appended().loads().contains(view.first) && !sessions_.informed(view.second);
      })) {
    return;
  }
  choose_targets();
  const bool was_short = !short_.empty();
  copies_.clear();
  short_.clear();
  lost_.clear();
  // A move undoes the open proposal. That is a saving only if the next need not wait for a slow
  // rank.
  const bool may_move = !targets_.empty() && (!proposal_open || can_leave_slow_ranks()) &&
                        voters_.allows(voters_after_moves());
  bool nearly_ready = false;
  for (ShardId shard = 0; shard < context_.appended().shards(); ++shard) {
    step_shard(shard, may_move, nearly_ready);
  }
  watch_progress();
  settled_ = targets_.empty() && short_.empty() && !was_short;
  if (!nearly_ready || proposal_open) {
    holding_since_.reset();
  } else if (!holding_since_) {
    holding_since_ = context_.now();
  }
}

void Placement::watch_progress() {
  CopyWatch::Work work = copies_;
  for (ShardId shard = 0; shard < context_.appended().shards(); ++shard) {
    const RankName& primary = context_.appended().holders(shard).front();
    const RankView& rank = sessions_.at(primary);
    if (sessions_.current(rank, shard) && !sessions_.loaded(rank, shard)) {
      work[primary].push_back({.shard = shard, .load = true});
    }
  }
  watch_.step(work);
}

std::set<RankName> Placement::arriving() const {
  std::set<RankName> names;
  for (const auto& [shard, target] : targets_) {
    for (const RankName& rank : target) {
      if (!context_.appended().holds(rank, shard)) names.insert(rank);
    }
    if (target.front() != context_.appended().holders(shard).front()) names.insert(target.front());
  }
  return names;
}

std::vector<wire::Copy> Placement::copies_for(const RankName& rank) const {
  const auto found = copies_.find(rank);
  return found == copies_.end() ? std::vector<wire::Copy>{} : found->second;
}

}  // namespace quorra::coordinator
