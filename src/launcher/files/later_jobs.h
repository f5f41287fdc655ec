// What passes from one job of a continued run to the next. See journal/continued-inputs.md.
#pragma once

#include "launcher/files/collector.h"
#include "launcher/files/hints.h"
#include "study/directory/left_inputs.h"
#include "study/study.h"

namespace quorra::launcher {

// A job is named by its runs/RUN/ATTEMPT. All of a study's launchers share the notes. Calls throw
// FileError or filesystem_error.

// What a job has done to its inputs.
struct JobEnd {
  study::LeftInputs altered;
  std::string unlike;  // one that is not as earlier jobs left it
  QUORRA_FIELDS(altered, unlike)
};

// The last of the run's attempts before this one whose job started; or 0.
uint32_t last_job_before(const std::filesystem::path& work_dir);

// When the first of the jobs that this one continues was prepared, by the file system's clock; or
// 0.
int64_t beginning_of_run(const std::filesystem::path& work_dir);

// For a job that has ended. The first call must come while it still has its unchanged inputs.
// Nothing if that is not known, as of a job that an older release started.
std::optional<JobEnd> end_of_job(const std::filesystem::path& work_dir);

struct LastJob {
  std::filesystem::path work_dir;
  JobEnd end;
  bool has_saved = false;  // if not, it may have been killed before it had prepared its inputs
};

// Call it once the job's tree, whose top is `tree`, has its fresh inputs. If it continues its run,
// it gets the results of the `last` job, and under "kept" all that this made, changed or removed.
void begin_job(const std::filesystem::path& work_dir, const std::filesystem::path& tree,
               const std::vector<Placed>& placed, const std::optional<LastJob>& last,
               study::ContinuedInputs rule, const Hints& hints);

}  // namespace quorra::launcher
