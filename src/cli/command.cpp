#include "cli/command.h"

#include <fmt/format.h>
#include <quorra/quorra.h>

#include "platform/base/errors.h"
#include "platform/os/held_folder.h"
#include "study/directory/names.h"
#include "study/directory/trust.h"

namespace quorra::cli {

Command::Command(const std::string& name, std::string summary, Definition define)
    : summary_(std::move(summary)), define_(std::move(define)) {
  all()[name] = this;
}

std::map<std::string, const Command*>& Command::all() {
  static std::map<std::string, const Command*> commands;
  return commands;
}

int Command::main(int argc, char** argv) {
  hold_folders_until_exit();
  CLI::App app("Percentile maps from thousands of simulation runs, without storing the runs.",
               "quorra");
  app.set_version_flag("--version", QUORRA_VERSION);
  app.require_subcommand(0, 1);
  std::map<const CLI::App*, Action> actions;
  for (const auto& [name, command] : all()) {
    CLI::App* subcommand = app.add_subcommand(name, command->summary_);
    if (command->summary_.empty()) subcommand->group("");
    actions[subcommand] = command->define_(*subcommand);
  }
  try {
    app.parse(argc, argv);
    if (!app.get_subcommands().empty()) return actions.at(app.get_subcommands().front())();
    fmt::print(stderr, "{}", app.help());
  } catch (const CLI::ParseError& error) {
    if (app.exit(error) == 0) return 0;
  } catch (const std::exception& error) {
    std::fflush(stdout);
    std::fprintf(stderr, "error: %s\n",
                 with_ordinary_paths(error.what()).c_str());  // fmt would throw on a full disk
  }
  return kRefused;
}

std::shared_ptr<const std::string> add_directory_option(CLI::App& app) {
  auto directory = std::make_shared<std::string>();
  app.add_option("--dir", *directory, "The study's directory, where Quorra keeps its data")
      ->envname("QUORRA_DIR")
      ->required()
      ->each(study::check_name)
      ->each(study::set_umask_for);
  return directory;
}

}  // namespace quorra::cli
