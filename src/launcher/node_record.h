#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "launcher/scheduler.h"

namespace quorra::launcher {

// Tells a sick node from a run that fails, by where runs have failed. A node may start programs and
// yet kill every solver, as with a dead interconnect. Its cores are then always the free ones.
//
// A run that has failed is tried elsewhere. A node is sick if, since its last success, several runs
// have failed there and nowhere else. It then rests, and those failures are excused.
class NodeRecord {
 public:
  using Names = std::set<std::string>;
  // Whether a run could ever be placed without these nodes.
  using CanDoWithout = std::function<bool(const Names&)>;

  void succeeded(RunId run, const Names& nodes);
  // Returns the jobs to excuse. No run is excused twice, so one that is at fault still ends.
  std::vector<JobId> failed(JobId id, const Names& nodes, LauncherClock::time_point now,
                            const CanDoWithout& can_do_without);

  // Each is empty if the allocation could not do without it.
  Names resting(LauncherClock::time_point now, const CanDoWithout& can_do_without) const;
  Names to_avoid(RunId run, LauncherClock::time_point now,
                 const CanDoWithout& can_do_without) const;

 private:
  struct Suspect {
    std::map<RunId, JobId> victims;
    LauncherClock::time_point rests_until;
    LauncherClock::duration rest{};
  };

  std::map<std::string, Suspect> suspects_;
  std::map<RunId, std::vector<Names>> failures_;  // oldest first, of the runs not yet counted
};

}  // namespace quorra::launcher
