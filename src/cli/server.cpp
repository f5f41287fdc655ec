#include <fmt/format.h>

#include <thread>

#include "cli/operate/invitation.h"
#include "cli/operate/servers.h"
#include "cli/start_options.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/host_config.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

struct Options {
  std::shared_ptr<const std::string> directory;
  std::string invitation;
  cluster::HostConfig host_config;
  std::string group;
  std::map<cluster::Role, uint32_t> counts;
  std::vector<std::string> to_replace;
  bool no_wait = false;
  bool foreground = false;
};

void check_reachable(const cluster::Roster& roster, const cluster::HostConfig& host_config) {
  const auto same_side = [&](const cluster::NodeSpec& spec) {
    return cluster::is_loopback(spec.host_config.host) == cluster::is_loopback(host_config.host);
  };
  const std::vector<cluster::NodeSpec> coordinators =
      cluster::active(roster, cluster::Role::kCoordinator);
  if (std::ranges::any_of(coordinators, same_side) || coordinators.empty()) return;
  throw UserError(
      fmt::format("the study listens on {}, and this host on {}, so they cannot reach each other."
                  "\n  Nothing was started. Start both with --host auto, or with their names.",
                  coordinators.front().host_config.host, host_config.host));
}

// A new host brings one node of each role, unless counts say otherwise. A serving host grows only
// by a count. A stopped one just gets its own nodes back, so that it may join and boot by the same
// command.
std::map<cluster::Role, uint32_t> additions(const cluster::Roster& roster,
                                            const cluster::HostConfig& host_config,
                                            const Options& options) {
  std::map<cluster::Role, uint32_t> to_add = options.counts;
  if (cluster::active(roster, cluster::Role::kSupervisor, host_config.host).empty()) {
    to_add.try_emplace(cluster::Role::kRank, options.to_replace.empty());
    to_add.try_emplace(cluster::Role::kCoordinator, 1);
    to_add.try_emplace(cluster::Role::kEtcd, 1);
  } else if (!cluster::local_pid(roster, cluster::supervisor_name(host_config.host))) {
    to_add.clear();
  }
  return to_add;
}

void join(const study::StudyDirectory& directory, cluster::Roster& roster,
          const cluster::HostConfig& host_config, std::set<std::string> answering,
          const Options& options) {
  check_reachable(roster, host_config);
  cluster::check_not_another_machine(roster, host_config.host, options.to_replace);
  take_charge_of(directory, roster, host_config.host, answering);
  std::map<cluster::Role, uint32_t> to_add = additions(roster, host_config, options);
  if (to_add.empty() && !options.counts.empty()) {
    fmt::print("Starting the nodes that {} had. To add more, repeat this once it is serving.\n",
               host_config.host);
  }
  const size_t arriving = std::ranges::count_if(options.to_replace, [&](const std::string& name) {
    return roster.spec(name).value_or(cluster::NodeSpec{}).host_config.host != host_config.host;
  });
  check_room(directory, roster, study::read_study(directory), host_config,
             to_add[cluster::Role::kRank] + arriving);
  for (const std::string& name : options.to_replace) cluster::check_replaceable(roster, name);
  prepare_data_dir(directory, host_config);
  if (!options.group.empty()) study::open_to_group(directory.path(), options.group);

  cluster::configure_host(roster, host_config);
  for (const std::string& name : options.to_replace) {
    cluster::replace_rank(roster, name, host_config);
    fmt::print("Replaced {}\n", name);
  }
  for (const auto& [role, count] : to_add) {
    for (uint32_t i = 0; i < count; ++i) {
      fmt::print("Added {}\n", cluster::add_node(roster, role, host_config, true));
    }
  }
  if (roster.mode().kind == cluster::ServerMode::Kind::kDown)
    roster.set(cluster::ServerMode{cluster::ServerMode::Kind::kUp});
}

void keep_until_stopped(const study::StudyDirectory& directory, cluster::Roster& roster,
                        const cluster::HostConfig& host_config) {
  const std::atomic<bool>& stop_requested = cluster::catch_stop_signals();
  Supervisors(directory, roster, {host_config}, {}).wait_until_listening();
  std::fflush(stdout);
  cluster::Restarter restarter(directory, roster);
  for (; !stop_requested && roster.wants(host_config.host) && !directory.is_replaced();
       roster.refresh()) {
    restarter.reap();
    restarter.keep(*roster.spec(cluster::supervisor_name(host_config.host)));
    std::this_thread::sleep_for(200ms);
  }
}

// For a batch job, which ends when its command does.
void stay(const study::StudyDirectory& directory, cluster::Roster& roster,
          const cluster::HostConfig& host_config) try {
  keep_until_stopped(directory, roster, host_config);
  stop_here(directory, host_config.host);
} catch (const UserError&) {
  stop_here(directory, host_config.host);
  throw;
}

int serve(const Options& options) {
  if (!options.invitation.empty()) accept_invitation(options.invitation, *options.directory);
  const study::StudyDirectory directory(*options.directory);
  directory.require_original();
  std::optional<FileLock> setup = lock_for_setup(directory.path());
  cluster::catch_stop_signals();  // a host that is half added, or half started, is of no use
  cluster::Roster roster(directory);
  const std::set<std::string> answering = cluster::gossip_once(directory, roster).answering;
  const cluster::HostConfig host_config = cluster::local_host_config(roster, options.host_config);
  NewHostGuard new_host(directory, roster, host_config.host);
  join(directory, roster, host_config, answering, options);
  setup.reset();

  if (options.foreground) {
    stay(directory, roster, host_config);
    new_host.dismiss();
    return 0;
  }
  Supervisors supervisors(directory, roster, {host_config}, {});
  supervisors.wait_until_listening();
  new_host.dismiss();
  if (options.no_wait) return 0;
  if (!supervisors.wait_until_ready(std::nullopt)) return Command::kInterrupted;
  fmt::print("{} is serving {}.\n", host_config.host, directory.identity().name);
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->directory = add_directory_option(app);
  app.add_option("--invitation", options->invitation,
                 "From `quorra invite`, if --dir is not the study's own, shared directory");
  add_host_options(app, options->host_config);
  add_group_option(app, options->group);
  const auto add_count = [&](const std::string& name, cluster::Role role, const std::string& what) {
    app.add_option_function<uint32_t>(
           name, [=](uint32_t count) { options->counts[role] = count; }, "Add so many " + what)
        ->check(CLI::Range(0, 1024));
  };
  add_count("--ranks", cluster::Role::kRank, "ranks; 1 on a new host");
  add_count("--coordinators", cluster::Role::kCoordinator, "coordinators; 1 on a new host");
  add_count("--etcd", cluster::Role::kEtcd, "etcd members; 1 on a new host");
  app.add_option("--replace", options->to_replace,
                 "Ranks whose machines are gone for good: start them here, empty");
  app.add_flag("--no-wait", options->no_wait, "Return before the nodes are ready");
  app.add_flag("--foreground", options->foreground, "Stay until stopped, and then stop this host");
  return [=] { return serve(*options); };
}

const Command kServer("server", "Join a study from this machine, or start its nodes again", define);

}  // namespace
}  // namespace quorra::cli
