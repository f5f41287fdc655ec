#include "coordinator/arbiters.h"

namespace quorra {

void Arbiters::step() {
  if (!sequencer_.is_decided(appointment_)) return;
  const std::set<RankName> chosen = choose();
  if (chosen == reign_.decided().arbiters()) return;
  appointment_ = sequencer_.submit(Appoint{{chosen.begin(), chosen.end()}});
}

// A rank that is shunned for its speed or its links to other ranks can still vote.
bool Arbiters::can_vote(const RankName& name) const {
  const RankView& rank = roster_.at(name);
  return !reign_.decided().members().at(name).draining && rank.report.problem.empty() &&
         (!rank.down() || roster_.follows(rank));
}

std::set<RankName> Arbiters::choose() const {
  const LedgerState& ledger = reign_.decided();
  const size_t seats = 2 * reign_.config.replicas - 1;
  std::set<RankName> chosen;
  for (const RankName& name : ledger.arbiters()) {
    if (can_vote(name)) chosen.insert(name);
  }
  const auto offer_seat = [&](const RankName& name) {
    const RankView& rank = roster_.at(name);
    if (chosen.size() < seats && can_vote(name) && roster_.follows(rank) && rank.report.vouched) {
      chosen.insert(name);
    }
  };
  for (const auto& [name, shards] : ledger.loads()) offer_seat(name);
  for (const auto& [name, member] : ledger.members()) offer_seat(name);
  return chosen;
}

}  // namespace quorra
