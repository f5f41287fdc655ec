#include "sim/chronicle.h"

#include <fmt/core.h>

#include "sim/checker.h"

namespace quorra::simulated {

void Chronicle::overhear(const protocol::Excerpt& excerpt) {
  protocol::Head head = excerpt.after;
  for (const protocol::Entry& entry : excerpt.entries) {
    head = protocol::Ledger::next_head(head, entry);
    entries_.try_emplace(head.hash, entry);
  }
  if (!excerpt.snapshot || !sound_snapshots_.insert(excerpt.snapshot->digest).second) return;
  protocol::Ledger restored(shards_), replayed(shards_);
  restored.merge(excerpt);
  while (replayed.head().index < excerpt.after.index)
    replayed.append(entry(restored, replayed.head().index + 1));
  replayed.publish_through(excerpt.after.index);
  if (replayed.condensed().snapshot.value().digest != excerpt.snapshot->digest) {
    throw Violation("one ledger", fmt::format("a snapshot is not what its {} entries add up to",
                                              excerpt.after.index));
  }
}

const protocol::Entry& Chronicle::entry(const protocol::Ledger& ledger, uint64_t index) const {
  if (index >= ledger.published().index()) return ledger.entry(index);
  const auto found = entries_.find(ledger.head_at(index).hash);
  if (found != entries_.end()) return found->second;
  throw Violation("one ledger", fmt::format("no rank was sent published entry {}", index));
}

}  // namespace quorra::simulated
