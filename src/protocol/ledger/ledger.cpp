#include "protocol/ledger/ledger.h"

#include <algorithm>

namespace quorra::protocol {

Head Ledger::next_head(const Head& previous, const Entry& entry) {
  return {previous.index + 1, entry.term, checksum(encode(entry), previous.hash)};
}

Excerpt Ledger::excerpt_after(const Head& head) const {
  const Head start = extends(head) ? head : Head{};
  return {start, {entries_.begin() + static_cast<ptrdiff_t>(start.index), entries_.end()}};
}

void Ledger::append(Entry entry) {
  heads_.push_back(next_head(head(), entry));
  appended_.apply(entry);
  if (appended_.placement_version() == head().index && !appended_.loads().empty()) {
    VoterSet voter_set = VoterSet::of(appended_);
    if (voter_sets_.empty() || voter_sets_.back().voters != voter_set.voters) {
      voter_sets_.push_back(std::move(voter_set));
    }
  }
  publish_through(std::min(entry.published, head().index - 1));
  entries_.push_back(std::move(entry));
}

std::span<const VoterSet> Ledger::voter_sets() const {
  size_t first = voter_sets_.size();
  while (first > 0 && voter_sets_[--first].from > published_.index()) continue;
  return std::span(voter_sets_).subspan(first);
}

std::optional<uint64_t> Ledger::merge(const Excerpt& excerpt) {
  if (!extends(excerpt.after)) return std::nullopt;
  Head shared = excerpt.after;
  auto entry = excerpt.entries.begin();
  for (; entry != excerpt.entries.end(); ++entry) {
    const Head next = next_head(shared, *entry);
    if (!extends(next)) break;
    shared = next;
  }
  if (entry == excerpt.entries.end()) return head().index;
  if (shared.index < published_.index()) return std::nullopt;
  if (shared.index < head().index) truncate(shared.index);
  for (; entry != excerpt.entries.end(); ++entry) append(*entry);
  return shared.index;
}

void Ledger::publish_through(uint64_t index) {
  while (published_.index() < index) published_.apply(entry(published_.index() + 1));
}

void Ledger::truncate(uint64_t length) {
  entries_.resize(length);
  heads_.resize(length + 1);
  std::erase_if(voter_sets_, [&](const VoterSet& later) { return later.from > length; });
  appended_ = LedgerState(shards_);
  for (const Entry& kept : entries_) appended_.apply(kept);
}

}  // namespace quorra::protocol
