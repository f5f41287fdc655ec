#include "coordinator/log/arbiters.h"

#include <algorithm>

namespace quorra::coordinator {
namespace {

constexpr Duration kTimeToPersist = 5s;

}  // namespace

void Arbiters::step() {
  if (sequencer_.reshaping()) return;
  if (context_.now() - checked_at_ >= kTimeToPersist) find_laggards();
  const std::set<RankName> chosen = choose();
  if (chosen == context_.appended().arbiters()) return;
  std::set<RankName> voters = chosen;
  for (const auto& [name, shards] : context_.appended().loads()) voters.insert(name);
  if (voters_.allows(voters)) sequencer_.submit(protocol::Appoint{{chosen.begin(), chosen.end()}});
}

void Arbiters::find_laggards() {
  laggards_.clear();
  for (const auto& [name, rank] : sessions_.views()) {
    if (sessions_.persisted(rank) < index_when_checked_) laggards_.insert(name);
  }
  checked_at_ = context_.now();
  index_when_checked_ = context_.ledger.head().index;
}

// A rank that is given no shards because of its speed or its links to other ranks can still vote.
bool Arbiters::may_be_arbiter(const RankName& name) const {
  const RankView& rank = sessions_.at(name);
  const protocol::LedgerState& ledger = context_.appended();
  if (ledger.members().at(name).draining || !rank.report.problem.empty()) return false;
  if (ledger.arbiters().contains(name)) return !rank.down() || sessions_.follows(rank);
  return sessions_.follows(rank) && rank.report.caught_up && sessions_.heard_lately(rank);
}

// A host that fails should take as few voters with it as may be.
std::set<RankName> Arbiters::choose_spares(size_t wanted) const {
  const protocol::LedgerState& ledger = context_.appended();
  const auto host = [&](const RankName& name) { return ledger.members().at(name).card.host; };
  std::map<std::string, size_t> voters_on;
  std::vector<RankName> spares;
  for (const auto& [name, member] : ledger.members()) {
    if (ledger.loads().contains(name)) {
      ++voters_on[member.card.host];
    } else if (may_be_arbiter(name)) {
      spares.push_back(name);
    }
  }
  std::set<RankName> chosen;
  while (chosen.size() < wanted && !spares.empty()) {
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

// Spares fill only the places that holders leave. A holder that is down is still a voter, so a
// spare in its place would only enlarge the quorum.
std::set<RankName> Arbiters::choose() const {
  const auto& holders = context_.appended().loads();
  const size_t wanted = 2 * context_.config.replicas - 1;
  std::set<RankName> chosen;
  if (holders.size() < wanted) chosen = choose_spares(wanted - holders.size());
  for (const auto& [name, shards] : holders) {
    if (chosen.size() < wanted && may_be_arbiter(name)) chosen.insert(name);
  }
  return chosen;
}

}  // namespace quorra::coordinator
