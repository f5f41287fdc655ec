#include "protocol/ledger/voter_set.h"

#include <algorithm>

namespace quorra::protocol {

size_t VoterSet::quorum(uint32_t replicas) const {
  return std::max(voters.size() / 2 + 1, std::min<size_t>(voters.size(), replicas));
}

size_t VoterSet::meets_every_quorum(uint32_t replicas) const {
  return voters.size() - quorum(replicas) + 1;
}

bool VoterSet::is_safe_quorum(uint32_t replicas, size_t heard, size_t not_caught_up,
                              size_t empty) const {
  // There are fewer voters than replicas while a study grows from one rank.
  const size_t losable = std::min<size_t>(replicas, voters.size()) - 1;
  const size_t forgetful = std::max(empty, std::min(empty + not_caught_up, losable));
  return heard >= quorum(replicas) && heard >= forgetful + meets_every_quorum(replicas);
}

}  // namespace quorra::protocol
