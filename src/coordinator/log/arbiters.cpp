#include "coordinator/log/arbiters.h"

#include <algorithm>

namespace quorra {
namespace {

constexpr Duration kTimeToMark = 5s;

}  // namespace

void Arbiters::step() {
  if (sequencer_.reshaping()) return;
  if (reign_.now() - checked_at_ >= kTimeToMark) find_laggards();
  const std::set<RankName> chosen = choose();
  if (chosen == reign_.decided().arbiters()) return;
  std::set<RankName> voters = chosen;
  for (const auto& [name, shards] : reign_.decided().loads()) voters.insert(name);
  if (voters_.allows(voters)) sequencer_.submit(Appoint{{chosen.begin(), chosen.end()}});
}

void Arbiters::find_laggards() {
  laggards_.clear();
  for (const auto& [name, rank] : roster_.views()) {
    if (roster_.marked(rank) < index_when_checked_) laggards_.insert(name);
  }
  checked_at_ = reign_.now();
  index_when_checked_ = reign_.ledger.head().index;
}

// A rank that is shunned for its speed or its links to other ranks can still vote.
bool Arbiters::may_sit(const RankName& name) const {
  const RankView& rank = roster_.at(name);
  const LedgerState& ledger = reign_.decided();
  if (ledger.members().at(name).draining || !rank.report.problem.empty()) return false;
  if (ledger.arbiters().contains(name)) return !rank.down() || roster_.follows(rank);
  return roster_.follows(rank) && rank.report.vouched && !rank.quiet;
}

// A host that fails should take as few voters with it as may be.
std::set<RankName> Arbiters::choose_spares(size_t seats) const {
  const LedgerState& ledger = reign_.decided();
  const auto host = [&](const RankName& name) { return ledger.members().at(name).card.host; };
  std::map<std::string, size_t> voters_on;
  std::vector<RankName> spares;
  for (const auto& [name, member] : ledger.members()) {
    if (ledger.loads().contains(name)) {
      ++voters_on[member.card.host];
    } else if (may_sit(name)) {
      spares.push_back(name);
    }
  }
  std::set<RankName> chosen;
  while (chosen.size() < seats && !spares.empty()) {
    const auto best = std::ranges::min_element(spares, {}, [&](const RankName& name) {
      return std::tuple(laggards_.contains(name), voters_on[host(name)],
                        !ledger.arbiters().contains(name));
    });
    ++voters_on[host(*best)];
    chosen.insert(*best);
    spares.erase(best);
  }
  return chosen;
}

// Even a holder that is down leaves no seat for a spare, which would only enlarge the quorum.
std::set<RankName> Arbiters::choose() const {
  const auto& holders = reign_.decided().loads();
  const size_t seats = 2 * reign_.config.replicas - 1;
  std::set<RankName> chosen;
  if (holders.size() < seats) chosen = choose_spares(seats - holders.size());
  for (const auto& [name, shards] : holders) {
    if (chosen.size() < seats && may_sit(name)) chosen.insert(name);
  }
  return chosen;
}

}  // namespace quorra
