#include "cli/operate/restore.h"

#include <fmt/format.h>

#include "cli/command.h"
#include "cli/operate/invitation.h"
#include "cli/operate/turn.h"
#include "cli/start/one_host.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/host_config.h"

namespace quorra::cli {
namespace {

// The supervisors of the hosts that this is the directory of, or of the others.
std::vector<cluster::NodeSpec> hosts_of(const cluster::Roster& roster, bool this_directory) {
  std::vector<cluster::NodeSpec> hosts = cluster::active(roster, cluster::Role::kSupervisor);
  std::erase_if(hosts, [&](const cluster::NodeSpec& spec) {
    return roster.is_shared_with(spec.host_config.host) != this_directory;
  });
  return hosts;
}

// Nothing if the whole study is in this directory, so that an ordinary start can place its nodes.
std::optional<cluster::HostConfig> host_to_start(const cluster::Roster& roster,
                                                 const std::string& name) {
  if (hosts_of(roster, true).empty() || hosts_of(roster, false).empty()) return std::nullopt;
  const cluster::HostConfig here = cluster::local_host_config(roster, {name});
  for (const cluster::NodeSpec& other : hosts_of(roster, false)) {
    if (other.host_config.host != here.host) continue;
    throw UserError(
        fmt::format("this is the backup of {}, but {} is another host of the study.\n  "
                    "Nothing was changed. Put that host's own backup here.",
                    hosts_of(roster, true).front().host_config.host, here.host));
  }
  return here;
}

// On a machine with another name, the host keeps its nodes, its ports and its data folder.
void rename_host(cluster::Roster roster, const std::string& name) {
  // If nothing has been added since, a restore that was killed may have added it.
  if (!cluster::active(roster, cluster::Role::kSupervisor, name).empty() &&
      roster.specs().back().name != cluster::supervisor_name(name)) {
    return;
  }
  cluster::HostConfig renamed = hosts_of(roster, true).front().host_config;
  renamed.host = name;
  if (renamed.listen != "0.0.0.0") renamed.listen.clear();
  roster.share_with(name);  // first, or it could be taken for a host with another directory
  cluster::configure_host(roster, renamed);
  cluster::adopt_abandoned_nodes(roster, {renamed}, {});
  for (const cluster::NodeSpec& spec : roster.specs()) {  // other hosts' backups may be later
    if (spec.host_config.host == name && spec.role != cluster::Role::kSupervisor)
      roster.set_anew(spec);
  }
}

// The invitation may be that of an earlier restore, whose study has gone on. Under a new name, this
// host would take that study's ranks back to the backup's data. A restore forgets where each node
// was last seen, so one that has been seen has run since.
void check_ranks_are_awaited(const study::StudyDirectory& backup, const std::string& invitation,
                             const std::string& name) {
  const cluster::Roster own(backup, cluster::Roster::Changes::kInMemory);
  if (!cluster::active(own, cluster::Role::kSupervisor, name).empty()) return;
  const std::vector<cluster::MapItem> invited = newest_roster_of(invitation, backup.path());
  for (const cluster::NodeSpec& rank : own.specs()) {
    if (rank.role != cluster::Role::kRank || rank.state == cluster::NodeSpec::State::kRetired ||
        !own.is_shared_with(rank.host_config.host))
      continue;
    const Address address = cluster::Roster::status_in(invited, rank.name).address;
    if (address.empty() || address.starts_with(name + ":")) continue;
    throw UserError(fmt::format(
        "{0} has run at {1} in the study that {2} invites to, and would be set back.\n  Nothing "
        "was changed. Use the invitation that `quorra restore` wrote on the first host. If that "
        "machine is gone, join from an empty --dir, with `quorra server --replace {0}`.",
        rank.name, address, invitation));
  }
}

void invite_the_others(const study::StudyDirectory& restored) {
  const std::filesystem::path invitation = restored.path() / study::Entry::kInvitation;
  write_invitation(restored, invitation);
  fmt::print(
      "Copy {} privately to each other host, put that host's backup in place, and give there:\n"
      "  quorra restore --invitation invitation --dir DIRECTORY --host NAME\n",
      invitation.string());
}

int restore_study(const std::string& path, const RestoreOptions& options, const std::string& name) {
  std::optional<cluster::HostConfig> here;
  take_turn(study::StudyDirectory(path).path(), [&] {
    const study::StudyDirectory backup(path);  // as any command before this one has left it
    here = options.gathered ? std::nullopt : host_to_start(cluster::Roster(backup), name);
    if (has_unfinished_restore(backup)) {
      fmt::print("Finishing a restore that was cut short.\n");
    } else {
      if (here && !options.invitation.empty())
        check_ranks_are_awaited(backup, options.invitation, here->host);
      restore(backup, options);
    }
    const study::StudyDirectory restored(path);
    here ? rename_host(cluster::Roster(restored), here->host) : finish_restore(restored);
  });
  const study::StudyDirectory restored(path);
  fmt::print("{} is restored in {}. No earlier job, process or link is let in.\n",
             restored.identity().name, restored.path().string());
  if (!here) {
    fmt::print("`quorra run` or `quorra up` resumes it.\n");
    return 0;
  }
  start_host(path, options.invitation, {Request::Command::kServer, {here->host}},
             Wait::kUntilListening);
  fmt::print("{} is started.\n", here->host);
  if (options.invitation.empty()) invite_the_others(restored);
  finish_restore(restored);
  return 0;
}

Command::Action define_restore(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto options = std::make_shared<RestoreOptions>();
  const auto host = std::make_shared<std::string>();
  CLI::Option* const separately[] = {
      app.add_option(
             "--data-dir", options->data_dir,
             "Where you have put the backup of the study's --data-dir, if its path has changed")
          ->check(CLI::ExistingDirectory),
      app.add_option(
          "--invitation", options->invitation,
          "If each host has its own directory: the invitation from the host restored first"),
      app.add_option("--host", *host, "If each host has its own directory: this machine's name")};
  // Restores several hosts' ranks from one directory; there is no gain to measure. Off because
  // stale folders in nodes/ would be taken for the data, which once dropped a run. Turn it on when
  // you have copied every rank's folder there. See journal/guesses.md.
  CLI::Option* const gathered = app.add_flag(
      "--gathered", options->gathered,
      "Restore on this machine alone, from server ranks' folders that you copied into nodes/");
  for (CLI::Option* option : separately) gathered->excludes(option);
  app.add_flag(
      "--force", options->force,
      "Go on even if the study may be running elsewhere, or the backup's parts differ in age");
  return [=] { return restore_study(*path, *options, *host); };
}

const Command kRestore("restore",
                       "Make a study usable again from a backup that you have copied to --dir",
                       define_restore);

}  // namespace
}  // namespace quorra::cli
