#include "launcher/schedulers.h"

#include <fmt/format.h>

#include "launcher/packed_scheduler.h"
#include "launcher/slurm_scheduler.h"

namespace quorra::launcher {

std::unique_ptr<Scheduler> make_scheduler(const study::StudyDirectory& directory,
                                          const study::RunsSpec& runs, const Allocation& allocation,
                                          const WorkDirs& work_dirs, bool is_further) {
  const std::string timeline = directory.timeline();
  switch (runs.scheduler) {
    case study::SchedulerKind::kLocal:
      return std::make_unique<LocalScheduler>(timeline, own_environment(),
                                              Gpus(runs, own_environment()));
    case study::SchedulerKind::kSlurm: {
      study::SlurmSpec slurm = runs.slurm;
      if (runs.gpus_per_run > 0)  // first, so that the user's own option wins
        slurm.options.insert(slurm.options.begin(), fmt::format("--gpus={}", runs.gpus_per_run));
      return std::make_unique<SlurmScheduler>(timeline, slurm);
    }
    case study::SchedulerKind::kPacked:
      // Two allocations may share a machine, and must not adopt each other's jobs.
      return std::make_unique<PackedScheduler>(PackedScheduler::Config{
          is_further ? timeline + "-" + allocation.name : timeline, runs.packed, allocation,
          [&work_dirs](JobId id) { return work_dirs.work_dir(id); },
          directory.path() / study::Entry::kLauncher / "checks" / allocation.name,
          work_dirs.are_guarded(), Gpus(runs, own_environment())});
  }
  QUORRA_CHECK(false);
}

}  // namespace quorra::launcher
