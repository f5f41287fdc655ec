// The launchers' processes: see peers.h for the two kinds.
#pragma once

#include <atomic>
#include <functional>

#include "launcher/allocation.h"
#include "launcher/ending.h"
#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::launcher {

// Where a launcher runs.
struct Site {
  std::string host;       // as solvers reach this machine; if empty, they send no notices
  std::string listen;     // the address to bind, if that is not `host`
  Allocation allocation;  // what it may pack runs into
  // Whether the signal to stop may have come from a job.
  std::function<bool()> stop_is_doubtful = [] { return false; };
  uint64_t term = 0;  // of the first launcher's lease; 0 for one that only ends jobs
  // Nothing until this host has heard of a later term; then whether its holder is on this machine.
  std::function<std::optional<bool>()> successor = [] { return std::nullopt; };
  // Whether another host may go on after a stop, and adopt the jobs that are in a queue.
  std::function<bool()> may_be_succeeded = [] { return false; };
};

// The first launcher, of which a study may have only one at a time. Returns when the study has
// ended, having written how (see ending.h); or within 15 s of `stop`, having ended every job. A
// stop should come while the servers still run. If the process is killed instead, its jobs go on,
// and the next launcher adopts them. If it loses its lease, it ends only those that cannot be.
void run_launcher(const study::StudyDirectory& directory, const study::Study& study,
                  const Site& site, const std::atomic<bool>& stop);

// The same, for a further launcher, of which an allocation may have only one at a time. Its ending
// is only that of its own part. There is none if it was stopped, or if the first launcher has left,
// or has been silent for `patience`. Nor is there if the servers have another definition than
// `study`. Its jobs then go on, for the next call to adopt.
std::optional<Ending> run_further_launcher(const study::StudyDirectory& directory,
                                           const study::Study& study, const Site& site,
                                           std::chrono::seconds patience,
                                           const std::atomic<bool>& stop);

// For a stop that comes when the first launcher has been killed: does what it would have done. Call
// it once that is not running. It does nothing if the last one ended in good order.
void end_orphaned_jobs(const study::StudyDirectory& directory, const study::Study& study);
// The same, on each host, for a stop that was given on another, which cannot see its processes.
void end_jobs_left_here(const study::StudyDirectory& directory, const study::Study& study);
// The name of another machine that has yet to do so; or else empty.
std::string other_machine_with_jobs(const study::StudyDirectory& directory);
// For jobs that have ended, or that no stop will ever reach.
void forget_jobs(const study::StudyDirectory& directory);

}  // namespace quorra::launcher
