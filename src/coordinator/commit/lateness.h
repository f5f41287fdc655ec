#pragma once

#include <deque>

#include "coordinator/commit/commit_rule.h"

namespace quorra::coordinator {

// Decides which copies and ranks a finished run should no longer wait for. A wrong verdict costs a
// few handoffs, and never an answer.
//
// A copy is late if its rank is not up, or if it lacks an epoch that is a hedge old. A rank is late
// for a run once the run has waited a hedge for it and few others. While a run waits for many
// ranks, the study is merely busy; the longer runs do so, or queue, the longer the hedge. Being
// busy does not stop a rank's reports, so one that has fallen silent is late for every run at once,
// unless the study is saturated.
//
// Handoffs only move work, so they cannot shorten a backlog that most ranks are working through.
// A rank is then given twice the time that most would need for all the runs that wait, if that is
// more than a hedge (journal/saturation.md).
//
// A late copy that is working through its epochs, but not gaining, gets a hedge from each run. In a
// saturated study it could otherwise never catch up, being no quicker than those that are on time.
class Lateness {
 public:
  // A sealed attempt near the front of the queue.
  struct Run {
    Token token = 0;
    Time sealed_at;
    bool staged = false;  // every rank gives it room, so a primary that lacks it is to blame
    CommitRule::Counted keepers;  // that have been asked for a handoff, and have not synced it
  };

  explicit Lateness(Duration least_hedge) : least_hedge_(least_hedge) {}

  // Call it at least several times a hedge. `runs` must include the proposal's, if there is one.
  // `queued` more wait behind them.
  void step(Time now, const CommitRule& rule, const protocol::Commit* proposal,
            std::span<const Run> runs, size_t queued = 0);

  // No values are arriving, so the runs that now wait say nothing of how busy the ranks are.
  void note_stall() { stalled_at_ = now_; }

  Duration hedge() const { return hedge_; }
  // For how long a run waits for a few ranks: a hedge, or longer behind a backlog.
  Duration patience() const { return patience_; }
  // Most ranks have work for over a second ahead of them, and so no room for another's.
  bool is_saturated() const { return depth_ >= kDeepQueue && patience_ > 2 * least_hedge_; }
  // For how long the first runs have waited for this rank and few others, if they do so now.
  Duration awaited_for(const RankName& rank) const;
  bool is_late(const CommitRule::Copy& copy) const {
    return !copy.rank->up() || copy.epoch < overdue_epoch_;
  }
  // Whether the attempt should do without this copy. For 0, whether one that has just sealed
  // should.
  bool passes_over(Token token, ShardId shard, const CommitRule::Copy& copy) const;
  RankNames late_for(Token token) const;
  // The rank has lately been late for some run, or with most of its copies. Runs then wait only
  // half a hedge for it.
  bool was_late(const RankName& rank) const { return remembered_until_.contains(rank); }
  // No rank that is up has a late copy, or has lately been late.
  bool is_calm() const { return late_copies_.empty() && remembered_until_.empty(); }
  // Some run is waiting for too many ranks for any to be blamed.
  bool waits_for_most() const;
  // The last runs went without the rank, a moment ago. It may still catch up quickly from their
  // handoffs, as it does if only the solvers cannot reach it.
  bool was_passed_over(const RankName& rank) const;

 private:
  static constexpr double kDeepQueue = 2;

  // For a rank, which may itself be waiting for a record from `supplier`.
  struct Wait {
    const RankView* rank = nullptr;
    const RankView* supplier = nullptr;
  };
  // Whose fault some waits are.
  struct Verdict {
    RankNames still_late;  // those that were late already, and are still awaited
    RankNames blamed;      // for the rest
    double rate = 0;       // at which their debts grow; 0 if they are too many to be blamed
  };
  struct Debt {
    Duration waited{};
    double rate = 0;  // at which that grows, until the next step
    Time last_awaited;
    bool late = false;
    bool arrived = false;  // the rank has had the whole run from its solver
  };
  struct Account {
    Time opened_at;
    Duration queued{};  // before that
    std::map<RankName, Debt> debts;
    Duration crowded{};  // for which it has waited for many ranks
    bool in_a_crowd = false;
  };
  struct Progress {
    Epoch epoch = 0;
    Time advanced_at;
    Time compared_at;
    Epoch lag = 0;            // behind the ledger, at that time
    bool needs_time = false;  // it is at work, and has gone a hedge without gaining
  };

  void note_epoch(Epoch epoch);
  void note_late_copies(const CommitRule& rule);
  void note_progress(Progress& progress, Epoch epoch, Epoch lag) const;
  void close_accounts(const CommitRule& rule, std::span<const Run> runs);
  void let_time_pass(Account& account, Duration elapsed);
  std::vector<Wait> waits_of_all(const CommitRule& rule, const protocol::Commit* proposal) const;
  std::vector<Wait> waits_of(const CommitRule& rule, const Run& run) const;
  Verdict judge(const CommitRule& rule, std::vector<Wait> waits, const RankNames& late) const;
  void charge(Account& account, const Verdict& verdict);

  const Duration least_hedge_;
  Duration hedge_ = least_hedge_;
  Duration patience_ = least_hedge_;
  Time now_;
  Time stalled_at_ = Time::min();
  std::deque<std::pair<Time, Epoch>> recent_epochs_;
  Epoch overdue_epoch_ = 0;
  std::map<std::pair<ShardId, RankName>, Progress> late_copies_;  // of ranks that are up
  RankNames mostly_late_;                                         // likewise
  std::deque<Duration> recent_hedges_;  // what would have suited each of the last runs
  std::deque<Duration> recent_crowds_;  // for how long each waited for many ranks
  double depth_ = 1;                    // the runs that wait, for each that is at the front
  std::map<Token, Account> accounts_;
  std::map<RankName, Time> remembered_until_;
  RankNames last_passed_over_;  // by the runs that ended last
  Time last_closed_;
};

}  // namespace quorra::coordinator
