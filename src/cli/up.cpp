#include <fmt/format.h>

#include "cli/operate/results.h"
#include "cli/report/status.h"
#include "cli/start/started_study.h"
#include "cli/start_options.h"
#include "study/config/resumed_study.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

// The servers are up, whatever becomes of this.
void keep_results_true(const study::StudyDirectory& directory) try {
  if (set_untrue_results_aside(directory))
    write_results(directory, {.file = api::maps_file(directory)});
} catch (const std::runtime_error& error) {
  fmt::print(stderr, "warning: maps.nc was not written again after an edit: {}\n", error.what());
}

int up(const StartOptions& options, bool no_wait) {
  if (no_wait) {  // but only the servers can accept another model
    const study::Study study = study::read_study_to_start(options.study_file, *options.directory);
    no_wait = !ModelCheck(study, *options.directory, true, false).is_a_change();
  }
  StartedStudy started(options.study_file, *options.directory, options.host_options,
                       Request::Command::kUp);
  fmt::print(stderr, "{}", study::warnings_about(started.study(), started.directory().layout()));
  const std::string path = started.directory().path();
  const auto in_charge = take_charge_of_results(started.directory());
  // Servers that are ready need no waiting for, and accept the edit as soon as this returns.
  no_wait = no_wait && !(in_charge &&
                         StatusReader(started.directory()).ask_coordinators()["serving"] == true &&
                         api::maps_file_predates(started.directory(), started.study()));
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

// For a supervisor that has learnt of an edit. `quorra run` and readers write their own results.
const Command kRenew("renew-results", "", [](CLI::App& app) -> Command::Action {
  return [path = add_directory_option(app)] {
    const study::StudyDirectory directory(*path);
    if (cluster::Roster(directory).is_running(cluster::Roster::kRunLock)) {
      set_untrue_results_aside(directory);
    } else {
      keep_results_true(directory);
    }
    return 0;
  };
});

}  // namespace
}  // namespace quorra::cli
