// The process that stands around a job's command, on the job's own machine. It sees what the
// solver's library comes too late for: signals to stop, and the use of dead ends. See
// journal/job-watcher.md.
#pragma once

namespace quorra::launcher {

// Call it in the work directory, before any other thread or change to the process. The command
// inherits everything, and gets each signal once. The watcher ends as the command does.
int watch_job(char** command);

}  // namespace quorra::launcher
