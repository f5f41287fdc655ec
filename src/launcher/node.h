#pragma once

#include <atomic>

#include "api/client/api_client.h"
#include "study/directory/directory.h"
#include "study/study.h"

namespace quorra::launcher {

// The launcher's process, of which a study may have only one at a time. Returns when the study has
// ended, having written how (see ending.h); or within 15 s of `stop`, having ended every job. A
// stop should come while the servers still run. If the process is killed instead, its jobs go on,
// and the next launcher adopts them.
//
// Solvers reach this machine as `host`, which is bound as `listen` if that is not empty.
void run_launcher(const study::StudyDirectory& directory, const study::Study& study,
                  api::ApiAccess access, const std::string& host, const std::string& listen,
                  const std::atomic<bool>& stop);

// For a stop that comes when the launcher has been killed: does what it would have done. Call it
// once no launcher is running. It does nothing if the last one ended in good order.
void end_orphaned_jobs(const study::StudyDirectory& directory, const study::Study& study);

}  // namespace quorra::launcher
