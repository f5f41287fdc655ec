#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "protocol/ledger/state.h"
#include "protocol/ledger/voter_set.h"

namespace quorra::protocol {

// The ledger in memory: a hash-chained list of entries, and two states. `appended()` includes every
// entry. `published()` includes only those that enough ranks have persisted to survive any change
// of leader (Raft would call them committed). Entries beyond that prefix may yet be replaced, by a
// leader that never saw them.
//
// Old published entries are dropped, and a snapshot stands for them. Their heads are kept, so every
// question of who has the same ledger is answered as if they were still there.
class Ledger {
 public:
  // It keeps between half and all of `log_bytes` of published entries, for those who are behind.
  explicit Ledger(uint32_t shards, uint64_t log_bytes = kUsualLogBytes)
      : log_bytes_(log_bytes), appended_(shards), published_(shards) {}
  Ledger empty_like() const { return Ledger(appended_.shards(), log_bytes_); }

  const Head& head() const { return head_; }
  Head head_at(uint64_t index) const;
  // `index` counts from 1. It must not be before the last published entry's.
  const Entry& entry(uint64_t index) const { return kept(index).entry; }
  // Whether the ledger named by `head` is a prefix of this one.
  bool extends(const Head& head) const {
    return head.index <= head_.index && head_at(head.index) == head;
  }
  // What a ledger that ends at `head` lacks: everything, unless it is a prefix of this one. It has
  // a snapshot if some of that has been dropped.
  Excerpt excerpt_after(const Head& head) const;
  // Everything, with a snapshot for all that is published. Something must be.
  Excerpt condensed() const;
  // Whether a stored copy should be replaced by condensed(), if it has a snapshot and entries of
  // these sizes.
  bool is_worth_condensing(uint64_t snapshot_bytes, uint64_t entry_bytes) const;
  uint64_t log_bytes() const { return log_bytes_; }
  // Of all the published entries, dropped or not.
  uint64_t published_bytes() const;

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
  // and has confirmed no run, edit or order since. It can then be dropped.
  bool supersedes(const History& other) const;

  static Head next_head(const Head& previous, const Entry& entry);
  // Also publishes as far as the entry says was published.
  void append(Entry entry);
  // Takes in the excerpt, replacing any entries that disagree with it. Returns the number of old
  // entries kept; or nothing, unchanged, if it does not attach or would replace published ones.
  // Throws CorruptData if it needs the snapshot, and that is not sound.
  std::optional<uint64_t> merge(const Excerpt& excerpt);
  void publish_through(uint64_t index);

 private:
  struct Kept {
    Entry entry;
    uint64_t hash = 0;
    uint64_t bytes_through = 0;  // its own and all earlier entries'
  };

  uint64_t dropped() const { return head_.index - kept_.size(); }
  const Kept& kept(uint64_t index) const { return kept_.at(index - dropped() - 1); }
  std::vector<Entry> entries_after(uint64_t index) const;
  Ledger restored_from(const Excerpt& excerpt) const;
  std::optional<uint64_t> replace_with(const Excerpt& excerpt);
  void follow(const Entry& entry);
  void truncate(uint64_t length);
  void drop_old_entries();
  void reapply_the_unpublished();

  uint64_t log_bytes_;
  Head head_;
  uint64_t steered_at_ = 0;  // no later entry has a user's order, such as a pause
  std::deque<Kept> kept_;
  // These two are of the published entries.
  SharedList<uint64_t> hashes_;
  std::map<uint64_t, Term> terms_;  // by the first index of each
  std::vector<VoterSet> nominations_;
  std::vector<VoterSet> voter_sets_;
  LedgerState appended_;
  LedgerState published_;
};

}  // namespace quorra::protocol
