#include <fmt/format.h>

#include "cli/command.h"
#include "cli/operate/definition.h"
#include "cli/operate/original.h"
#include "cli/operate/stopping.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/commission.h"
#include "cluster/roster/host_config.h"
#include "cluster/supervisor/processes.h"
#include "launcher/node.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

// A host that was up for an edit has seen it, so its own next edit must not be refused as stale.
// Its supervisor may not have fetched it yet.
void fetch_last_edit(const study::StudyDirectory& directory) try {
  cluster::Roster roster(directory);
  api::ApiClient api(api::api_access(directory), std::chrono::milliseconds(0), [] { return true; });
  catch_up(api, roster);
} catch (const std::runtime_error&) {
  // Nothing may keep a host from stopping. Such an edit is then refused once.
}

int stop_host(const study::StudyDirectory& directory, const std::string& name) {
  const cluster::Roster roster(directory);
  const std::string host = cluster::complete_host_config(roster, {name}).host;
  if (!roster.spec(cluster::supervisor_name(host))) {
    throw UserError(fmt::format(
        "{} is not a host of the study.\n  Nothing was stopped. `quorra status` shows the hosts.",
        host));
  }
  if (roster.is_kept_by_a_run(host)) {
    throw UserError(fmt::format(
        "a `quorra run` has {} among its hosts, and would start it again.\n  Nothing was stopped. "
        "Drain the host, or stop the whole study with `quorra down`.",
        host));
  }
  if (roster.mode().reading && roster.is_running(cluster::Roster::kRunLock))
    fmt::print(stderr, "warning: the command that is reading the study may start {} again.\n",
               host);
  if (roster.is_running(cluster::supervisor_name(host))) fetch_last_edit(directory);
  stop_here(directory, host);
  if (may_be_running(directory, host)) {
    throw UserError(
        fmt::format("{} may still be running, since --host stops only what runs on this machine "
                    "and from this directory.\n  Give the command there.",
                    host));
  }
  fmt::print("The nodes of {} on this machine are stopped.\n", host);
  return 0;
}

// Other studies may have folders beside these, so a backup must not take the whole --data-dir.
void list_data_folders(const study::StudyDirectory& directory) {
  std::map<std::string, std::set<std::string>> hosts_by_folder;
  const cluster::Roster roster(directory);
  for (const cluster::NodeSpec& spec : roster.specs()) {
    if (spec.role == cluster::Role::kRank && spec.state != cluster::NodeSpec::State::kRetired &&
        !roster.outer_folder(spec).empty()) {
      hosts_by_folder[roster.outer_folder(spec)].insert(spec.host_config.host);
    }
  }
  for (const auto& [folder, hosts] : hosts_by_folder)
    fmt::print("Its results are in {:?}, on {}.\n", folder, fmt::join(hosts, ", "));
}

// Whether the last launcher's host is still in the study, but has no server to hear of a stop.
bool is_launchers_host_deaf(const cluster::Roster& roster) {
  const std::optional<cluster::NodeSpec> launcher = roster.spec(cluster::kLauncherName);
  if (!launcher) return false;
  const std::string& host = launcher->host_config.host;
  return !cluster::active(roster, cluster::Role::kSupervisor, host).empty() &&
         !roster.is_running(cluster::supervisor_name(host));
}

// A drained host with its own directory, if `quorra run` was last known to go on there. Nothing
// listens there, and the servers that it asks for orders stop too soon to pass this one on.
std::string drained_host_with_a_run(const cluster::Roster& roster) {
  const std::optional<cluster::NodeSpec> launcher = roster.spec(cluster::kLauncherName);
  if (!launcher || roster.mode().kind == cluster::ServerMode::Kind::kDown) return {};
  const std::string& host = launcher->host_config.host;
  const bool is_beyond_reach = cluster::active(roster, cluster::Role::kSupervisor, host).empty() &&
                               !roster.is_shared_with(host) && !cluster::is_this_machine(host);
  return is_beyond_reach && roster.runner(host) ? host : "";
}

int down(const std::string& path, const std::string& host) {
  const study::StudyDirectory directory = open_original(path);
  study::check_owner(path);
  if (!host.empty()) return stop_host(directory, host);
  const cluster::Roster before(directory);
  cluster::stop_processes(before, {cluster::Roster::kRunLock,
                                   cluster::stand_in_name(cluster::lease_holder(before).host)});
  const bool is_deaf = is_launchers_host_deaf(cluster::Roster(directory));
  const std::string drained = drained_host_with_a_run(cluster::Roster(directory));
  const auto [left, untold] = bring_down(directory);
  if (!left.empty()) {
    fmt::print(stderr,
               "error: {} may still be running on {}, which did not answer. It is stopped "
               "everywhere else.\n  Unless those machines are off, give this command there too "
               "before you make a backup.\n",
               directory.identity().name, fmt::join(left, ", "));
    return Command::kIncomplete;
  }
  if (!untold.empty()) {
    fmt::print(stderr,
               "error: {} is not running on any host that this one knows of, but {} could not be "
               "told. `quorra boot` would start it there, and hosts that joined meanwhile may be "
               "running.\n  Before you make a backup, give this command there too. To be sure, "
               "boot those hosts, and give it here again.\n",
               directory.identity().name, fmt::join(untold, ", "));
    return Command::kIncomplete;
  }
  if (const std::string machine = launcher::other_machine_with_jobs(directory); !machine.empty()) {
    if (is_deaf) {
      fmt::print(
          stderr,
          "error: solvers may still be running on {}, whose launcher was killed, and where "
          "no server runs to end them.\n  The servers are stopped, so none of their runs can "
          "count. Unless that machine is off, give this command there too.\n",
          machine);
      return Command::kIncomplete;
    }
    launcher::forget_jobs(directory);
  }
  if (!drained.empty()) {
    fmt::print(
        stderr,
        "error: `quorra run` and its solvers may be left on {}, which was drained and cannot "
        "be told.\n  The servers are stopped, so none of their runs can count. Unless that "
        "machine is off, give this command there too.\n",
        drained);
    cluster::Roster(directory).set_runner(drained, std::nullopt);  // or every stop would say so
    return Command::kIncomplete;
  }
  fmt::print("{} is stopped.\n", directory.identity().name);
  list_data_folders(directory);
  return 0;
}

Command::Action define_down(CLI::App& app) {
  const auto path = add_directory_option(app);
  const auto host = std::make_shared<std::string>();
  app.add_option("--host", *host,
                 "Stop only the servers of this host, which must be the machine that you are on");
  return [=] { return down(*path, *host); };
}

const Command kDown("down", "Stop the study's servers, on every host; nothing is lost",
                    define_down);

}  // namespace
}  // namespace quorra::cli
