#include "protocol/ledger/electorate.h"

#include <algorithm>

namespace quorra {

Electorate Electorate::of(const LedgerState& state) {
  Electorate electorate{.from = state.index()};
  for (const auto& [name, shards] : state.loads()) electorate.holders.push_back(name);
  std::ranges::set_union(electorate.holders, state.arbiters(),
                         std::back_inserter(electorate.voters));
  return electorate;
}

size_t Electorate::quorum(uint32_t replicas) const {
  return std::max(voters.size() / 2 + 1, std::min<size_t>(voters.size(), replicas));
}

size_t Electorate::meets_every_quorum(uint32_t replicas) const {
  return voters.size() - quorum(replicas) + 1;
}

bool Electorate::is_decisive(uint32_t replicas, size_t heard, size_t unvouched,
                             size_t blank) const {
  // There are fewer voters than replicas while a study grows from one rank.
  const size_t losable = std::min<size_t>(replicas, voters.size()) - 1;
  const size_t forgetful = std::max(blank, std::min(blank + unvouched, losable));
  return heard >= quorum(replicas) && heard >= forgetful + meets_every_quorum(replicas);
}

}  // namespace quorra
