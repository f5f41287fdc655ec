#pragma once

#include "rank/context.h"
#include "rank/store/ledger_file.h"

namespace quorra::rank {

// The rank's part as a voter. It keeps a copy of the ledger, and its promise to follow no term
// below a given one. Both change in memory at once, and are synced to the LedgerFile soon after.
//
// A disk cannot show that it is not an old one, but memory can. So what has been synced is noted in
// the rank's keepsake before anyone is told, and the next process compares its disk with that.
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
  // Whenever this turns true, the file is reread, since it may be about to be the only one.
  void set_relied_on(bool relied_on);
  bool is_reread() const { return rereadings_done_ == rereadings_asked_; }

  // The rank is sure that it has forgotten no promise and no entry that it ever reported: this
  // process has caught up, or has found on its disk all that the last one had, which was sure too.
  bool remembers() const { return remembers_; }
  void note_caught_up();

  Term synced_promise() const { return synced_promise_; }
  // All that it has synced, as long as its ledger is empty; and none afterwards.
  std::vector<Term> promises_while_empty() const {
    return context_.ledger.head().index == 0 ? early_promises_ : std::vector<Term>();
  }
  const protocol::Head& persisted() const { return persisted_; }
  // Whether there was no room for the last write, even without the spare file.
  bool refused() const { return refusals_ > 1; }
  // Whether the present write or check has outlasted several calls of check_disk().
  bool hangs() const;

 private:
  void write_if_behind();
  bool has_all_in_keepsake(bool of_a_sure_process) const;
  void update_keepsake() const;

  RankContext& context_;
  LedgerFile file_;
  Term promised_;
  Term synced_promise_;
  std::vector<Term> early_promises_;
  protocol::Head persisted_;
  bool remembers_ = has_all_in_keepsake(true);
  bool busy_ = false;
  uint64_t refusals_ = 0;  // in a row
  Time retry_at_;
  bool relied_on_ = false;
  uint64_t rereadings_asked_ = 0;
  uint64_t rereadings_done_ = 0;
  uint64_t checks_ = 0;
  uint64_t checks_missed_ = 0;  // counted and not timed, since the process itself may be paused
};

}  // namespace quorra::rank
