#include <fmt/format.h>

#include "cli/command.h"
#include "cli/operate/invitation.h"
#include "cli/operate/original.h"

namespace quorra::cli {
namespace {

Command::Action define_invite(CLI::App& app) {
  const auto file = std::make_shared<std::string>();
  app.add_option("file", *file,
                 "The file to write. It holds the study's secret, so keep it private")
      ->required();
  const auto path = add_directory_option(app);
  return [=] {
    write_invitation(open_original(*path), *file);
    fmt::print(
        "{0} holds the study's secret: copy it privately. Then, on the other host:\n"
        "  quorra server --invitation {0} --dir DIRECTORY\n",
        *file);
    return 0;
  };
}

const Command kInvite("invite", "Write a file that lets a host join without a shared file system",
                      define_invite);

}  // namespace
}  // namespace quorra::cli
