#include "cli/operate/restore.h"

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/operate/servers.h"
#include "cluster/roster/assignment.h"

namespace quorra::cli {
namespace {

void say_what_is_next(const study::StudyDirectory& directory, bool joined) {
  const std::string path = directory.path();
  if (joined) return fmt::print("Start this host with: quorra server --dir {}\n", path);
  const cluster::Roster roster(directory);
  std::vector<std::string> others;
  for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
    if (!cluster::uses_this_directory(roster, spec.host_config.host))
      others.push_back(spec.host_config.host);
  }
  fmt::print("It has a new secret, so no earlier job, process or link is let in.\n");
  if (others.empty()) return fmt::print("`quorra run` or `quorra up` resumes it.\n");
  fmt::print(
      "Start this host, and invite the others:\n"
      "  quorra server --dir {0} --no-wait\n  quorra invite invitation --dir {0}\n"
      "Then put back the backup of each of {1}, and give there:\n"
      "  quorra restore --invitation invitation --dir DIRECTORY\n",
      path, fmt::join(others, ", "));
}

int restore_study(const std::string& path, const RestoreOptions& options) {
  const FileLock setup = lock_for_setup(study::StudyDirectory(path).path());
  const study::StudyDirectory backup(path);  // as any command that had the lock has left it
  restore(backup, options);
  fmt::print("{} is restored in {}.\n", backup.identity().name, backup.path().string());
  say_what_is_next(study::StudyDirectory(path), !options.invitation.empty());
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto options = std::make_shared<RestoreOptions>();
  app.add_option("--data-dir", options->data_dir,
                 "Where the copy of the study's --data-dir is, if not at the same path")
      ->check(CLI::ExistingDirectory);
  app.add_option("--invitation", options->invitation,
                 "From the host that was restored first, if each has a directory of its own");
  return [=] { return restore_study(*path, *options); };
}

const Command kRestore("restore", "Make a backup, which is now in --dir, the study", define);

}  // namespace
}  // namespace quorra::cli
