// Each subcommand of the `quorra` program is one file in this folder:
//
//   const Command kGreet("greet", "Say hello", [](CLI::App& app) -> Command::Action {
//     const auto dir = add_directory_option(app);
//     return [=] { ...; return 0; };
//   });
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace quorra::cli {

class Command {
 public:
  // Returns the exit code. A UserError is printed, and the exit code is then kRefused.
  using Action = std::function<int()>;
  // Declares the options, and returns what to do once they are parsed.
  using Definition = std::function<Action(CLI::App& app)>;

  static constexpr int kIncomplete = 1;  // it ran, but did not achieve all that was asked
  static constexpr int kRefused = 2;
  static constexpr int kOutsideStatedError = 3;  // the maps were written, but some cells miss it
  static constexpr int kInterrupted = 130;

  // Registers the subcommand. An empty summary hides it from --help.
  Command(const std::string& name, std::string summary, Definition define);

  static int main(int argc, char** argv);

 private:
  static std::map<std::string, const Command*>& all();

  std::string summary_;
  Definition define_;
};

// Adds --dir, which defaults to $QUORRA_DIR. The value is there once the options are parsed.
std::shared_ptr<const std::string> add_directory_option(CLI::App& app);

}  // namespace quorra::cli
