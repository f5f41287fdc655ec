#include "cli/node/departures.h"

namespace quorra::cli {
namespace {

constexpr Duration kPeriod = 250ms;

}  // namespace

Departures::Departures(Loop& loop, coordinator::Coordinator& coordinator, const Node& node)
    : coordinator_(coordinator), node_(node), ticker_(loop, kPeriod, [this] {
        if (busy_ || waiting().empty() || !coordinator_.health().serving) return;
        busy_ = true;
        coordinator_.read(lifetime_.guard(std::bind_front(&Departures::begin_next, this)));
      }) {}

std::set<RankName> Departures::waiting() const {
  std::set<RankName> ranks = node_.host_plan().leaving;
  std::erase_if(ranks, [this](const RankName& rank) { return begun_.contains(rank); });
  return ranks;
}

// One at a time, since each leaves fewer heirs for the next.
void Departures::begin_next(const protocol::LedgerState* ledger) {
  busy_ = false;
  if (!ledger) return;
  const coordinator::Health health = coordinator_.health();
  const auto [copies, may_keep_one_copy] = ledger->replicas_asked();
  for (const RankName& rank : waiting()) {
    if (!ledger->members().contains(rank)) continue;
    if (ledger->members().at(rank).draining) {
      begun_.insert(rank);
    } else if (coordinator::count_heirs(*ledger, health, rank) >=
               (may_keep_one_copy ? 1 : copies)) {
      busy_ = true;
      return coordinator_.submit({protocol::Drain{rank, true}},
                                 lifetime_.guard(std::bind_front(&Departures::begin_next, this)));
    }
  }
}

}  // namespace quorra::cli
