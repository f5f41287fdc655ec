#include "coordinator/commit/lost_copies.h"

#include <algorithm>

namespace quorra::coordinator {

void LostCopies::step() {
  const Epoch published = context_.published().epoch();
  // An earlier leader may have left the solvers of its last epoch unanswered.
  for (Epoch epoch = judged_ ? *judged_ + 1 : std::max(published, 1U); epoch <= published; ++epoch)
    short_.insert(epoch);
  judged_ = published;
  std::erase_if(short_, [this](Epoch epoch) { return !lacks_a_copy(epoch); });

  std::vector<bool> up;
  for (const auto& [name, rank] : ranks_) up.push_back(rank.up());
  if (std::exchange(up_, up) != up) find_last_copies();
}

bool LostCopies::lacks_a_copy(Epoch epoch) const {
  const protocol::LedgerState& ledger = context_.appended();
  if (ledger.replicas_changed_at() > ledger.at(epoch).index) return false;  // it needed fewer
  const uint32_t wanted = context_.copies_to_commit();
  for (const ShardId shard : Copies(ledger, ranks_).troubled(wanted)) {
    for (const RunId run : ledger.runs_between(epoch - 1, epoch)) {
      uint32_t copies = 0;
      for (auto rank = ranks_.begin(); rank != ranks_.end() && copies < wanted; ++rank)
        copies += may_have(rank->second, shard, epoch, ledger.counted_token(run));
      if (copies < wanted) return true;
    }
  }
  return false;
}

// Silence is no news of a loss. Otherwise the solvers would wait for a rank that has just died.
bool LostCopies::may_have(const RankView& rank, ShardId shard, Epoch epoch, Token token) const {
  const protocol::LedgerState& ledger = context_.appended();
  if (!rank.up() && (!rank.down() || ledger.holds(rank.name(), shard))) return true;
  const wire::Holding* holding = rank.holding(shard);
  if (holding && holding->stored + ledger.appended(holding->stored + 1, holding->prepared) >= epoch)
    return true;
  return std::ranges::binary_search(rank.report.handoffs, wire::HandoffId{token, shard});
}

void LostCopies::find_last_copies() {
  last_copies_.clear();
  const protocol::LedgerState& ledger = context_.appended();
  const Copies copies(ledger, ranks_);
  for (const ShardId shard : copies.troubled(context_.copies_wanted())) {
    Epoch furthest = 0;
    for (const auto& [name, rank] : ranks_)
      furthest = std::max(furthest, copies.stored(rank, shard).value_or(0));
    for (const RunId run : ledger.runs_between(furthest, ledger.epoch())) {
      const auto keepers = ranks_.keepers(ledger.counted_token(run), shard);
      if (keepers.size() == 1) last_copies_[keepers.front()->name()].insert(shard);
    }
  }
}

std::vector<ShardId> LostCopies::last_copies_on(const RankName& rank) const {
  const auto found = last_copies_.find(rank);
  if (found == last_copies_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

}  // namespace quorra::coordinator
