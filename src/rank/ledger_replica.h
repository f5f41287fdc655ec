#pragma once

#include "rank/context.h"
#include "rank/store/ledger_file.h"

namespace quorra::rank {

// The rank's part as a voter. It keeps a copy of the ledger, and its promise to follow no term
// below a given one. Both change in memory at once, and are synced to the LedgerFile soon after.
class LedgerReplica {
 public:
  // Recovers the context's ledger from the disk.
  explicit LedgerReplica(RankContext& context);

  // Whether the rank may act on the word of this term's leader.
  bool follows(Term term) const { return term == promised_; }
  void promise(Term term);
  void receive(const protocol::Excerpt& excerpt);
  // Checks, in the background, that the ledger file is still there and undamaged.
  void check_disk();

  Term synced_promise() const { return synced_promise_; }
  // All that it has synced, as long as its ledger is empty; and none afterwards.
  std::vector<Term> promises_while_empty() const {
    return context_.ledger.head().index == 0 ? early_promises_ : std::vector<Term>();
  }
  const protocol::Head& persisted() const { return persisted_; }
  // Whether there was no room for the last write, even without the spare file.
  bool refused() const { return refusals_ > 1; }

 private:
  void write_if_behind();

  RankContext& context_;
  LedgerFile file_;
  Term promised_;
  Term synced_promise_;
  std::vector<Term> early_promises_;
  protocol::Head persisted_;
  bool busy_ = false;
  uint64_t refusals_ = 0;  // in a row
  Time retry_at_;
  uint64_t checks_ = 0;
};

}  // namespace quorra::rank
