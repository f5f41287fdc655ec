#include "coordinator/log/rivals.h"

namespace quorra::coordinator {

void Rivals::note(const RankView& rank, const protocol::Ledger& ledger) {
  if (ledger.extends(rank.report.history.published)) {
    rivals_.erase(rank.name());
  } else {
    rivals_[rank.name()] = {rank.hello.card, rank.report.history, rank.report.head.index};
  }
}

std::map<RankName, Rivals::Rival> Rivals::of(const LeaderContext& context) const {
  std::map<RankName, Rival> found = rivals_;
  std::erase_if(found, [&](const auto& rival) {
    const protocol::History& history = rival.second.history;
    return context.ledger.extends(history.published) || context.ledger.supersedes(history) ||
           history.published.term / protocol::kTermsPerTimeline < context.config.earlier_timelines;
  });
  return found;
}

bool Rivals::is_behind_a_solver(const protocol::Ledger& ledger) const {
  return !ledger.extends(seen_by_a_solver_) && !ledger.history().spans_hosts;
}

uint64_t Rivals::longest_superseded_by(const protocol::Ledger& ledger) const {
  uint64_t longest = 0;
  for (const auto& [name, rival] : rivals_) {
    if (!ledger.extends(rival.history.published) && ledger.supersedes(rival.history))
      longest = std::max(longest, rival.length);
  }
  return longest;
}

}  // namespace quorra::coordinator
