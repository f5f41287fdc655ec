#pragma once

#include <map>
#include <vector>

#include "coordinator/log/sequencer.h"

namespace quorra::coordinator {

// Gives copying and loading a deadline that depends on progress, not on size. A rank is stuck when
// it has unfinished work and none of it has come further than ever before, for half a minute. So
// work that starts over and over, or never catches up with the commits, is stuck too. The
// time is kept in the ledger, so that a change of leader does not start it again.
class CopyWatch {
 public:
  using Work = std::map<RankName, std::vector<wire::Copy>>;

  CopyWatch(const LeaderContext& context, const RankSessions& sessions, Sequencer& sequencer)
      : context_(context), sessions_(sessions), sequencer_(sequencer), last_step_(context.now()) {}

  // `work` is all that ranks should be copying or loading now.
  void step(const Work& work);

  // Halfway to the deadline: the fault may be the source's, so another should be tried.
  bool doubts_source(const RankName& rank, ShardId shard) const;
  std::vector<RankName> stuck() const;

 private:
  // The furthest that one copy has come, by each measure.
  struct Furthest {
    uint64_t downloaded = 0;
    uint32_t rebuilt = 0;
    Epoch stored_lag = 0;
    Epoch loaded_lag = 0;
    bool doubts_source = false;
  };
  struct Worker {
    std::map<ShardId, Furthest> copies;
    Duration idle{};
  };

  Furthest measure(const RankView& rank, const wire::Copy& copy) const;
  // From what the ledger says of it.
  Worker resume(const RankName& name, const std::vector<wire::Copy>& copies) const;
  Worker follow(Worker before, const RankView& rank, const std::vector<wire::Copy>& copies,
                Duration elapsed) const;
  void record_timers();

  const LeaderContext& context_;
  const RankSessions& sessions_;
  Sequencer& sequencer_;
  Sequencer::Ticket timers_ticket_ = 0;
  std::map<RankName, Worker> workers_;
  Time last_step_;
};

}  // namespace quorra::coordinator
