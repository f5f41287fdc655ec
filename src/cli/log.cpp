#include <fmt/format.h>

#include <iostream>

#include "cli/command.h"
#include "cli/operate/original.h"
#include "launcher/files/run_logs.h"

namespace quorra::cli {
namespace {

Command::Action define_log(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto id = std::make_shared<launcher::JobId>();
  app.add_option("run", id->run, "The run's id")->required();
  app.add_option("--attempt", id->attempt, "Which attempt at the run (default: the last)")
      ->check(CLI::PositiveNumber);
  return [=] {
    if (!launcher::print_log(open_original(*path).path(), *id, std::cout)) {
      throw UserError(fmt::format(
          "run {} has no log{}. It may not have started, or its work directory was removed.\n  "
          "`quorra runs --json` lists each run's attempts.",
          id->run, id->attempt ? fmt::format(" of attempt {}", id->attempt) : ""));
    }
    return std::cout.flush() ? 0 : Command::kIncomplete;
  };
}

const Command kLogCommand("log", "Print what one run's solver has printed", define_log);

}  // namespace
}  // namespace quorra::cli
