// How a job's watcher is started, and known to the job. See journal/job-watcher.md.
#pragma once

#include "platform/os/descriptor.h"

namespace quorra::study {

constexpr char kWatcherOption[] = "--watch-job";
constexpr char kWatcherVariable[] = "QUORRA_WATCHER";  // its process id

// For the watcher, before it starts the command. It answers each connection with one byte, which
// is the result of the next. Throws std::system_error.
Descriptor listen_to_the_job();
// Waits until the job's watcher on this machine, if any, has recorded all that has happened so far.
// Returns whether it may have recorded anything.
bool wait_for_watcher();

}  // namespace quorra::study
