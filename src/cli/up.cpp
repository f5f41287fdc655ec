#include <fmt/format.h>

#include "cli/operate/results.h"
#include "cli/report/status.h"
#include "cli/start/started_study.h"
#include "cli/start_options.h"
#include "platform/os/files.h"
#include "study/config/resumed_study.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

// The servers are up, whatever becomes of this.
void keep_results_true(const study::StudyDirectory& directory) try {
  if (is_there(api::maps_file(directory)) &&
      api::maps_file_predates(directory, newest_study(directory)))
    write_results(directory, {.file = api::maps_file(directory)});
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "warning: maps.nc may lack an edit of the study: {}\n", error.what());
}

int up(const StartOptions& options, bool no_wait) {
  if (no_wait) {  // but only the servers can accept another model
    const study::Study study = study::read_study_to_start(options.study_file, *options.directory);
    no_wait = !ModelCheck(study, *options.directory, true, false).is_a_change();
  }
  StartedStudy started(options.study_file, *options.directory, options.host_options,
                       Request::Command::kUp);
  fmt::print(stderr, "{}", study::warnings_about(started.study()));
  const std::string path = started.directory().path();
  if (no_wait) {
    started.supervisors().wait_until_listening();
    fmt::print("{} is starting in {}.\n", started.study().name, path);
  } else {
    if (!started.wait_until_ready(std::chrono::seconds(options.timeout_s))) {
      return Command::kInterrupted;
    }
    fmt::print(
        "{0} is up. Start solvers with QUORRA_DIR={1}\nWatch it at {2}\n"
        "Stop it with: quorra down --dir {1}\n",
        started.study().name, path, StatusReader(started.directory()).page());
  }
  started.leave_up();
  if (!no_wait) keep_results_true(started.directory());
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto options = add_start_options(app);
  const auto no_wait = std::make_shared<bool>();
  app.add_flag("--no-wait", *no_wait, "Return before the servers are ready");
  return [=] { return up(*options, *no_wait); };
}

const Command kUp("up", "Start the servers alone, for runs that are started elsewhere", define);

}  // namespace
}  // namespace quorra::cli
