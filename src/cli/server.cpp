#include <fmt/format.h>

#include <thread>

#include "cli/operate/invitation.h"
#include "cli/operate/servers.h"
#include "cli/start_options.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/site.h"
#include "cluster/roster/staffing.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra {
namespace {

struct Options {
  std::shared_ptr<const std::string> directory;
  std::string invitation;
  Site site;
  std::string group;
  std::map<Role, uint32_t> counts;
  std::vector<std::string> to_replace;
  bool no_wait = false;
  bool foreground = false;
};

void check_reachable(const StudyRoster& roster, const Site& site) {
  const auto same_side = [&](const Duty& duty) {
    return is_loopback(duty.site.host) == is_loopback(site.host);
  };
  const std::vector<Duty> coordinators = active(roster, Role::kCoordinator);
  if (std::ranges::any_of(coordinators, same_side) || coordinators.empty()) return;
  throw UserError(
      fmt::format("the study listens on {}, and this host on {}, so they cannot reach each other."
                  "\n  Nothing was started. Start both with --host auto, or with their names.",
                  coordinators.front().site.host, site.host));
}

// A new host brings one node of each role, unless counts say otherwise. A serving host grows only
// by a count. A stopped one just gets its own nodes back, so that it may join and boot by the same
// command.
std::map<Role, uint32_t> additions(const StudyRoster& roster, const Site& site,
                                   const Options& options) {
  std::map<Role, uint32_t> to_add = options.counts;
  if (active(roster, Role::kSupervisor, site.host).empty()) {
    to_add.try_emplace(Role::kRank, options.to_replace.empty());
    to_add.try_emplace(Role::kCoordinator, 1);
    to_add.try_emplace(Role::kEtcd, 1);
  } else if (!local_pid(roster, supervisor_name(site.host))) {
    to_add.clear();
  }
  return to_add;
}

Site join(const StudyDirectory& directory, StudyRoster& roster, const Options& options) {
  std::set<std::string> answering = gossip_once(directory, roster);
  const Site site = local_site(roster, options.site);
  check_reachable(roster, site);
  check_not_another_machine(roster, site.host, options.to_replace);
  take_charge_of(directory, roster, site.host, answering);
  std::map<Role, uint32_t> to_add = additions(roster, site, options);
  if (to_add.empty() && !options.counts.empty()) {
    fmt::print("Starting the nodes that {} had. To add more, repeat this once it is serving.\n",
               site.host);
  }
  const size_t arriving = std::ranges::count_if(options.to_replace, [&](const std::string& name) {
    return roster.duty(name).value_or(Duty{}).site.host != site.host;
  });
  check_room(directory, roster, read_study(directory), site, to_add[Role::kRank] + arriving);
  for (const std::string& name : options.to_replace) check_replaceable(roster, name);
  prepare_data_dir(directory, site);
  if (!options.group.empty()) open_to_group(directory.path(), options.group);

  settle(roster, site);
  for (const std::string& name : options.to_replace) {
    replace_rank(roster, name, site);
    fmt::print("Replaced {}\n", name);
  }
  for (const auto& [role, count] : to_add) {
    for (uint32_t i = 0; i < count; ++i) {
      fmt::print("Added {}\n", add_node(roster, role, site, true));
    }
  }
  if (roster.tenure().kind == Tenure::Kind::kDown) roster.set(Tenure{Tenure::Kind::kUp});
  return site;
}

void keep_until_stopped(const StudyDirectory& directory, StudyRoster& roster, const Site& site) {
  const std::atomic<bool>& stop_requested = catch_stop_signals();
  Supervisors(directory, roster, {site}, {}).wait_until_listening();
  std::fflush(stdout);
  Restarter restarter(directory, roster);
  for (; !stop_requested && roster.wants(site.host) && !directory.is_replaced(); roster.refresh()) {
    restarter.reap();
    restarter.keep(*roster.duty(supervisor_name(site.host)));
    std::this_thread::sleep_for(200ms);
  }
}

// For a batch job, which ends when its command does.
void stay(const StudyDirectory& directory, StudyRoster& roster, const Site& site) try {
  keep_until_stopped(directory, roster, site);
  stop_here(directory, site.host);
} catch (const UserError&) {
  stop_here(directory, site.host);
  throw;
}

int serve(const Options& options) {
  if (!options.invitation.empty()) accept_invitation(options.invitation, *options.directory);
  const StudyDirectory directory(*options.directory);
  directory.require_original();
  std::optional<FileLock> setup = lock_for_setup(directory.path());
  catch_stop_signals();  // a host that is half added, or half started, is of no use
  StudyRoster roster(directory);
  const Site site = join(directory, roster, options);
  setup.reset();

  if (options.foreground) {
    stay(directory, roster, site);
    return 0;
  }
  Supervisors supervisors(directory, roster, {site}, {});
  supervisors.wait_until_listening();
  if (options.no_wait) return 0;
  if (!supervisors.wait_until_ready(std::nullopt)) return Command::kInterrupted;
  fmt::print("{} is serving {}.\n", site.host, directory.identity().name);
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  options->directory = add_directory_option(app);
  app.add_option("--invitation", options->invitation,
                 "From `quorra invite`, if --dir is not the study's own, shared directory");
  add_site_options(app, options->site);
  add_group_option(app, options->group);
  const auto add_count = [&](const std::string& name, Role role, const std::string& what) {
    app.add_option_function<uint32_t>(
           name, [=](uint32_t count) { options->counts[role] = count; }, "Add so many " + what)
        ->check(CLI::Range(0, 1024));
  };
  add_count("--ranks", Role::kRank, "ranks; 1 on a new host");
  add_count("--coordinators", Role::kCoordinator, "coordinators; 1 on a new host");
  add_count("--etcd", Role::kEtcd, "etcd members; 1 on a new host");
  app.add_option("--replace", options->to_replace,
                 "Ranks whose machines are gone for good: start them here, empty");
  app.add_flag("--no-wait", options->no_wait, "Return before the nodes are ready");
  app.add_flag("--foreground", options->foreground, "Stay until stopped, and then stop this host");
  return [=] { return serve(*options); };
}

const Command kServer("server", "Join a study from this machine, or start its nodes again", define);

}  // namespace
}  // namespace quorra
