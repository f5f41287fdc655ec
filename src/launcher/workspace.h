#pragma once

#include <string>

#include "launcher/scheduler.h"

namespace quorra::launcher {

// What each job is given, and what it leaves behind.
class Workspace {
 public:
  virtual ~Workspace() = default;

  // Makes the attempt's work directory. Throws StartRefused.
  virtual JobSpec prepare(JobId id) = 0;
  // If not, the job has surely never been started, by this launcher or by an earlier one.
  virtual bool was_prepared(JobId id) const = 0;
  // Whether the job has said that it will attach only once its solver has written something.
  virtual bool attaches_late(JobId id) const = 0;
  // The job's run has been counted, and its last process has gone.
  virtual void release(JobId id) = 0;
  // The run's parameters, in brackets after a space; or nothing if it has none.
  virtual std::string describe_parameters(RunId run) = 0;
  // A paragraph that names the job's log and quotes its last lines, starting with a newline.
  virtual std::string quote_log(JobId id, size_t lines) const = 0;
};

}  // namespace quorra::launcher
