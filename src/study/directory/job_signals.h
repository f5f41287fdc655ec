// How a job's watcher is started, and known to the job. See journal/job-watcher.md.
#pragma once

namespace quorra::study {

constexpr char kWatcherOption[] = "--watch-job";
constexpr char kWatcherVariable[] = "QUORRA_WATCHER";  // its process id

}  // namespace quorra::study
