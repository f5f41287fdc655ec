#pragma once

#include <deque>
#include <map>

#include "coordinator/commit/epochs.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/shedder.h"

namespace quorra::coordinator {

// Reads from the ranks' reports what each of them owes, and for how long it has. A rank owes only
// what it could have by now: a backup owes no record that its primary has not made.
class Observer {
 public:
  Observer(const LeaderContext& context, const RankSessions& sessions, const Epochs& epochs,
           const Placement& placement)
      : context_(context), sessions_(sessions), epochs_(epochs), placement_(placement) {}

  // Call it at each tick. Ages count from the tick at which a thing was first seen.
  Observation observe();

 private:
  // What is followed over time, for one rank.
  struct Trend {
    Duration behind{};  // the ages of its late copies, added up
    bool gaining = false;
    Duration oldest{};  // of the committed epochs that it lacks, or has yet to supply
    bool keeps_pace = false;
    Time had_room_at;  // in all its logs
    Time lacked_room_at;
  };

  void note_news(const std::optional<wire::Proposal>& proposal);
  bool is_folding(const RankView& primary) const;
  void excuse_checkpoints(Observation& seen);
  void excuse_returns(Observation& seen) const;
  Duration age_of_entry(uint64_t index) const;
  void observe_copies(ShardId shard, Observation& seen) const;
  void observe_rank(const RankName& name, Observation& seen) const;
  void time_epoch(Observation& seen);
  void measure_trends(const Observation& seen);

  const LeaderContext& context_;
  const RankSessions& sessions_;
  const Epochs& epochs_;
  const Placement& placement_;
  // Read once for each observation, or of two equal ages the one that is listed later would be
  // older.
  Time now_;
  std::map<uint64_t, Time> heads_seen_;  // by the ledger's length
  ProposalId proposal_ = 0;
  Time proposed_at_;
  std::deque<Duration> epoch_times_;  // the last few
  std::map<RankName, Trend> trends_;
  Time measured_at_;
};

}  // namespace quorra::coordinator
