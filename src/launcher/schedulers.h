#pragma once

#include "launcher/allocation.h"
#include "launcher/files/work_dirs.h"
#include "study/directory/directory.h"

namespace quorra::launcher {

// The one that `runs` asks for. Only "packed" needs an allocation. `work_dirs` outlives it.
std::unique_ptr<Scheduler> make_scheduler(const study::StudyDirectory& directory,
                                          const study::RunsSpec& runs, const Allocation& allocation,
                                          const WorkDirs& work_dirs, bool is_further = false);

}  // namespace quorra::launcher
