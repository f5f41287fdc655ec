#pragma once

#include <optional>
#include <vector>

#include "protocol/ledger/state.h"
#include "protocol/ledger/voter_set.h"

namespace quorra::protocol {

// The ledger in memory: a hash-chained list of entries, and two states. `appended()` includes every
// entry. `published()` includes only those that enough ranks have persisted to survive any change
// of leader (Raft would call them committed). Entries beyond that prefix may yet be replaced, by a
// leader that never saw them.
class Ledger {
 public:
  explicit Ledger(uint32_t shards) : shards_(shards), appended_(shards), published_(shards) {}

  const Head& head() const { return heads_.back(); }
  const Head& head_at(uint64_t index) const { return heads_.at(index); }
  // `index` counts from 1.
  const Entry& entry(uint64_t index) const { return entries_.at(index - 1); }
  // Whether the ledger named by `head` is a prefix of this one.
  bool extends(const Head& head) const {
    return head.index < heads_.size() && heads_[head.index] == head;
  }
  // What a ledger that ends at `head` lacks: everything, unless it is a prefix of this one.
  Excerpt excerpt_after(const Head& head) const;

  const LedgerState& appended() const { return appended_; }
  const LedgerState& published() const { return published_; }

  // The ranks that the last published entry, and each later one, want as voters; oldest first.
  std::span<const VoterSet> nominations() const;
  // The ranks that do vote on those entries. A nomination takes effect with the first entry that
  // records it as published, so that no takeover waits for voters that only etcd has heard of. The
  // study's first takes effect at once.
  std::span<const VoterSet> voter_sets() const;

  History history() const;
  // Whether, if the two disagree, the other is that of a host which went back to when it was alone,
  // and has counted no run since. It can then be dropped.
  bool supersedes(const History& other) const;

  static Head next_head(const Head& previous, const Entry& entry);
  // Also publishes as far as the entry says was published.
  void append(Entry entry);
  // Takes in the excerpt, replacing any entries that disagree with it. Returns the number of old
  // entries kept; or nothing, unchanged, if it does not attach or would replace published ones.
  std::optional<uint64_t> merge(const Excerpt& excerpt);
  void publish_through(uint64_t index);

 private:
  void truncate(uint64_t length);

  uint32_t shards_;
  std::vector<Entry> entries_;
  std::vector<Head> heads_{1};
  std::vector<VoterSet> nominations_;
  std::vector<VoterSet> voter_sets_;
  LedgerState appended_;
  LedgerState published_;
};

}  // namespace quorra::protocol
