#pragma once

#include <map>
#include <set>
#include <vector>

#include "coordinator/commit/epochs.h"

namespace quorra::coordinator {

// Finds the ranks that answer the leader but not the solvers, from what the solvers say. Only while
// nothing is committed: if other runs get through, or go round, the fault may be one solver's own.
class Reach {
 public:
  Reach(const LeaderContext& context, const RankSessions& sessions, const Epochs& epochs)
      : context_(context), sessions_(sessions), epochs_(epochs) {}

  // From a solver that can get no further without the primaries that it names.
  void hear_complaint(const wire::GetRoutes& complaint);
  void tick();

  // Those that solvers have tried in vain for longer than going round them should take.
  std::vector<RankName> out_of_reach() const;
  // The same, if there are complaints about only one host, however new they are; or if
  // reaches_some(). Busy ranks and stalled solvers look the same, and shedding makes every heir
  // busy. So the more hosts are complained of or loading, the longer the complaints must last
  // (journal/shedding-storm.md).
  std::vector<RankName> worth_shedding() const;
  // Whether a solver that complains is answered by a host of which nobody does. Its own network is
  // then not all that is at fault, and there is somewhere for the shards to go.
  bool reaches_some() const;

 private:
  // An unbroken series.
  struct Complaints {
    Time first;
    Time last;
    int64_t lead = 0;  // over the times that it was said to answer
  };

  // It has yet to read some shard of which it is the primary, and so is slow to answer.
  bool is_loading(const RankName& name) const;
  std::set<std::string_view> hosts_complained_of() const;

  const LeaderContext& context_;
  const RankSessions& sessions_;
  const Epochs& epochs_;
  Epoch epoch_ = 0;
  std::map<RankName, Complaints> complaints_;
  std::map<RankName, Time> reached_;  // when a solver that complained last said so
};

}  // namespace quorra::coordinator
