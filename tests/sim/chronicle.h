#pragma once

#include <map>
#include <set>

#include "protocol/ledger/ledger.h"

namespace quorra::simulated {

// Every entry that has been sent to a rank, which the servers themselves do not keep.
class Chronicle {
 public:
  explicit Chronicle(uint32_t shards) : shards_(shards) {}

  // Throws Violation if it has a snapshot that is not what its entries add up to.
  void overhear(const protocol::Excerpt& excerpt);
  // Even one that the ledger has dropped.
  const protocol::Entry& entry(const protocol::Ledger& ledger, uint64_t index) const;

 private:
  uint32_t shards_;
  std::map<uint64_t, protocol::Entry> entries_;  // by the hash of their head
  std::set<uint64_t> sound_snapshots_;           // digests
};

}  // namespace quorra::simulated
