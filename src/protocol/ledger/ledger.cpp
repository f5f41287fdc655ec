#include "protocol/ledger/ledger.h"

#include <algorithm>

namespace quorra {

Head Ledger::next_head(const Head& previous, const Entry& entry) {
  return {previous.index + 1, entry.term, checksum(encode(entry), previous.hash)};
}

Excerpt Ledger::excerpt_after(const Head& head) const {
  const Head start = extends(head) ? head : Head{};
  return {start, {entries_.begin() + static_cast<ptrdiff_t>(start.index), entries_.end()}};
}

void Ledger::append(Entry entry) {
  heads_.push_back(next_head(head(), entry));
  decided_.apply(entry);
  if (decided_.placement_version() == head().index && !decided_.loads().empty()) {
    Electorate electorate = Electorate::of(decided_);
    if (electorates_.empty() || electorates_.back().voters != electorate.voters ||
        electorates_.back().holders != electorate.holders) {
      electorates_.push_back(std::move(electorate));
    }
  }
  publish_through(std::min(entry.published, head().index - 1));
  entries_.push_back(std::move(entry));
}

std::span<const Electorate> Ledger::electorates() const {
  size_t first = electorates_.size();
  while (first > 0 && electorates_[--first].from > published_.index()) continue;
  return std::span(electorates_).subspan(first);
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
  std::erase_if(electorates_, [&](const Electorate& later) { return later.from > length; });
  decided_ = LedgerState(shards_);
  for (const Entry& kept : entries_) decided_.apply(kept);
}

}  // namespace quorra
