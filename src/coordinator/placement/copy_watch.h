#pragma once

#include <map>
#include <vector>

#include "coordinator/log/sequencer.h"

namespace quorra::coordinator {

// Gives the copying and loading of shards a deadline that depends on progress, not on size.
// Progress means that some copy has come further than ever before. For a while after that, less
// will do: to keep pace with the commits, to download anything, or to add to a copy that the rank
// already holds. A rank with unfinished work and no progress until the deadline is stuck.
class CopyWatch {
 public:
  static constexpr Duration kDeadline = 26s;

  using Work = std::map<RankName, std::vector<wire::Copy>>;

  // With a `sequencer` the timers are kept in the ledger, so a change of leader does not restart
  // them. The ledger has room for those of one watch.
  CopyWatch(const LeaderContext& context, const RankSessions& sessions, Sequencer* sequencer)
      : context_(context), sessions_(sessions), sequencer_(sequencer), last_step_(context.now()) {}

  // `work` is all that ranks should be copying or loading now.
  void step(const Work& work);

  // True from about halfway: the fault may be the source's, so another should be tried.
  bool doubts_source(const RankName& rank, ShardId shard) const;
  bool is_stuck(const RankName& rank) const;
  // The stuck rank's work has been taken from it. It may only have been slow, and the next try may
  // be no quicker, so the deadline of every rank is doubled for a while.
  void note_given_up(const RankName& rank);

 private:
  // The furthest that one copy has come, by each measure.
  struct Furthest {
    uint64_t downloaded = 0;
    uint32_t rebuilt = 0;
    Epoch stored_lag = 0;
    Epoch loaded_lag = 0;
    uint64_t last_downloaded = 0;  // these two are as of the last step
    Epoch last_stored = 0;
    bool doubts_source = false;
  };
  struct Worker {
    std::map<ShardId, Furthest> copies;
    Duration idle{};
    Epoch goal = 0;             // the study's epoch when `idle` began. To reach it is to keep pace
    Duration paced{};           // since it last came further than ever before
    Duration first_deadline{};  // when `idle` began
  };

  protocol::CopyTimer recorded_timer(const RankName& name) const;
  Furthest measure(const RankView& rank, const wire::Copy& copy) const;
  // Takes up a rank's timer where the ledger left it.
  Worker resume(const RankName& name, const std::vector<wire::Copy>& copies) const;
  Worker follow(Worker before, const RankView& rank, const std::vector<wire::Copy>& copies,
                Duration elapsed) const;
  void record_timers();

  const LeaderContext& context_;
  const RankSessions& sessions_;
  Sequencer* const sequencer_;
  Sequencer::Ticket timers_ticket_ = 0;
  std::map<RankName, Worker> workers_;
  const Time began_ = context_.now();
  Time last_step_;
  Duration deadline_ = kDeadline;
  Time given_up_at_;
};

}  // namespace quorra::coordinator
