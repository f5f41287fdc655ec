#include "launcher/replay.h"

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/operate/results.h"
#include "cluster/supervisor/processes.h"
#include "launcher/files/model_guard.h"
#include "launcher/files/run_logs.h"

namespace quorra::cli {
namespace {

struct ReplayOptions {
  RunId run = 0;
  std::filesystem::path into;
  bool as_edited = false;
};

// Nothing if no run is known to have counted.
std::unique_ptr<launcher::ModelFiles> files_of_the_runs(const study::StudyDirectory& directory,
                                                        const study::Study& study) try {
  std::optional<nlohmann::json> recorded = newest_model(directory);
  if (!recorded) recorded = launcher::noted_model(directory.path());
  if (!recorded) {
    fmt::print(stderr,
               "warning: this directory has no record of the runs' files, so any edit of them goes "
               "unnoticed.\n");
    return nullptr;
  }
  auto files = std::make_unique<launcher::ModelFiles>(study, directory.path());
  const std::string objection =
      files->objection_to(*recorded, launcher::ModelFiles::Purpose::kReplay);
  if (!objection.empty()) throw UserError(objection + ".");
  return files;
} catch (const std::filesystem::filesystem_error& error) {
  throw UserError(fmt::format("the runs' files cannot be read: {}.\n  Put them back in {}.",
                              error.what(), study.home.string()));
}

int replay_run(const std::string& path, const ReplayOptions& options) {
  const study::StudyDirectory directory(path);
  const study::Study study = newest_study(directory);
  if (study.runs.command.empty()) {
    throw UserError(
        "the study has no runs.command, so Quorra cannot start its runs.\n  `quorra runs` lists "
        "each run's parameters.");
  }
  if (const uint32_t count = newest_run_count(directory); options.run >= count)
    throw UserError(
        fmt::format("the study has no run {}. Its runs are 0 to {}.", options.run, count - 1));
  const auto files = options.as_edited ? nullptr : files_of_the_runs(directory, study);
  const auto say = [](const std::string& news) {
    fmt::print("{}\n", news);
    std::fflush(stdout);
  };
  const launcher::Replayed done = launcher::replay(
      directory, study, files.get(), options.run, options.into, cluster::catch_stop_signals(), say);
  say(fmt::format(
      "The solver {}, {}. Nothing was sent to the study.\nIts files are in {}, with its log, {}.",
      done.how, done.has_finished ? "and its run was complete" : "before its run was complete",
      options.into.string(), launcher::kLogName));
  return done.has_succeeded ? 0 : Command::kIncomplete;
}

Command::Action define_replay(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto options = std::make_shared<ReplayOptions>();
  app.add_option("run", options->run, "The run's id")->required();
  app.add_option("--into", options->into, "A new folder, for the run's files")->required();
  // Lifts a refusal, and has no gain to measure. Off because the result may then differ from the
  // run in the maps. Turn it on to try a mend, or to write more output. See
  // journal/from-a-map-to-a-run.md.
  app.add_flag("--as-edited", options->as_edited,
               "Use the solver and inputs as they are now, even if they have changed");
  return [=] { return replay_run(*path, *options); };
}

const Command kReplay("replay", "Run one run again by itself, without sending it to the study",
                      define_replay);

}  // namespace
}  // namespace quorra::cli
