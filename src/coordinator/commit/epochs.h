#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "coordinator/commit/attempts.h"

namespace quorra::coordinator {

// Turns sealed attempts into epochs, one proposal at a time. It proposes a batch of attempts that
// every primary has staged, waits until every holder has synced the result, and submits the Commit.
class Epochs {
 public:
  Epochs(LeaderContext& context, const RankSessions& sessions, Sequencer& sequencer,
         Attempts& attempts)
      : context_(context), sessions_(sessions), sequencer_(sequencer), attempts_(attempts) {}

  // Commits the proposal if every holder has prepared it, or gives it up if one never will.
  void commit_or_give_up();
  void propose_if_ready();

  const std::optional<wire::Proposal>& proposal() const { return proposal_; }
  // Every rank has prepared an epoch, and has nothing to fold until it is published.
  bool ranks_are_waiting() const;
  // How many runs a second recent commits could sustain; 0 until known.
  double capacity() const;

 private:
  bool every_copy_is_ready() const;
  bool every_holder_has_prepared() const;
  // For each sealed attempt, how many of the primaries hold it whole.
  std::map<Token, size_t> count_whole(const protocol::LedgerState::Primaries& primaries) const;
  uint64_t most_record_bytes() const;
  size_t runs_in_a_record() const;
  size_t batch_limit() const;
  size_t awaited_batch() const;
  bool worth_waiting(size_t ready);
  void note_stall();
  void give_up(const std::string& why);

  LeaderContext& context_;
  const RankSessions& sessions_;
  Sequencer& sequencer_;
  Attempts& attempts_;
  std::optional<wire::Proposal> proposal_;
  Sequencer::Ticket commit_ticket_ = 0;  // once the proposal has been submitted
  Time proposed_at_;
  std::optional<Time> ready_since_;
  std::optional<Time> stalled_since_;
  uint32_t stalls_ = 0;    // since the last epoch
  uint32_t timeouts_ = 0;  // likewise
  std::deque<std::pair<Time, uint64_t>> seal_counts_;
  std::deque<double> recent_rates_;
  Deferred wake_{context_.loop, [this] { context_.changed(); }, 20ms};
};

}  // namespace quorra::coordinator
