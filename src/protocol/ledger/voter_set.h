#pragma once

#include <vector>

#include "protocol/ledger/state.h"

namespace quorra::protocol {

// The ranks that vote on the entries from index `from` until the next voter set's.
// docs/internals/protocol.md argues for these rules.
struct VoterSet {
  uint64_t from = 0;
  std::vector<RankName> voters;  // sorted

  // The size of a quorum: a majority, and also more ranks than may lose their disks at once.
  size_t quorum(uint32_t replicas) const;
  // The fewest voters among which there is sure to be a member of every quorum.
  size_t meets_every_quorum(uint32_t replicas) const;
  // Whether the `heard` voters are a safe quorum: a quorum that overlaps every other in a voter who
  // still remembers what it persisted and promised. Of those heard, `empty` have certainly lost
  // their disks, and `not_caught_up` others may have.
  bool is_safe_quorum(uint32_t replicas, size_t heard, size_t not_caught_up,
                      size_t empty = 0) const;
};

}  // namespace quorra::protocol
