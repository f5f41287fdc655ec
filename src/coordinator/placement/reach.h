#pragma once

#include <map>
#include <span>
#include <vector>

#include "coordinator/commit/epochs.h"

namespace quorra::coordinator {

// Finds the ranks that answer the leader but not the solvers, from what the solvers say. Only while
// nothing is committed: if other runs get through, or go round, the fault may be one solver's own.
class Reach {
 public:
  Reach(const LeaderContext& context, const RankSessions& sessions, const Epochs& epochs)
      : context_(context), sessions_(sessions), epochs_(epochs) {}

  // From a solver that can get no further without these primaries.
  void hear_complaint(std::span<const Address> unreachable);
  void tick();

  // Those that solvers have tried in vain for longer than going round them should take.
  std::vector<RankName> out_of_reach() const;
  // The same, unless there are complaints about several hosts, however new they are.
  std::vector<RankName> worth_shedding() const;

 private:
  // An unbroken series.
  struct Complaints {
    Time first;
    Time last;
  };

  const LeaderContext& context_;
  const RankSessions& sessions_;
  const Epochs& epochs_;
  Epoch epoch_ = 0;
  std::map<RankName, Complaints> complaints_;
};

}  // namespace quorra::coordinator
