#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/handover.h"
#include "cli/operate/original.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "cluster/supervisor/processes.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra::cli {
namespace {

constexpr auto kPoll = 200ms;
constexpr auto kTimeout = 60s;
constexpr auto kWaitBeforeStandingIn = 5s;
// For a study that was not serving to begin with, and may need more than this drain.
constexpr auto kShortTimeout = 10s;

// A name is a node's, or a host's, which stands for all of its nodes.
std::vector<cluster::NodeSpec> named_nodes(const cluster::Roster& roster,
                                           const std::vector<std::string>& names) {
  std::vector<cluster::NodeSpec> nodes = roster.specs();
  std::erase_if(
      nodes, [](const cluster::NodeSpec& spec) { return spec.role == cluster::Role::kLauncher; });
  const auto is_called = [](const cluster::NodeSpec& spec, const std::string& name) {
    return spec.host_config.host == name ||
           (spec.name == name && spec.role != cluster::Role::kSupervisor);
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(nodes,
                            [&](const cluster::NodeSpec& spec) { return is_called(spec, name); }))
      continue;
    throw UserError(fmt::format(
        "the study has no rank, coordinator, etcd member or host called {}.\n  Nothing was "
        "drained. `quorra status` lists them.",
        name));
  }
  std::erase_if(nodes, [&](const cluster::NodeSpec& spec) {
    return std::ranges::none_of(names, [&](const auto& name) { return is_called(spec, name); });
  });
  return nodes;
}

void check_enough_remain(const cluster::Roster& roster, const study::ServerSpec& server,
                         const std::vector<cluster::NodeSpec>& leaving) {
  const std::map<cluster::Role, size_t> least = {{cluster::Role::kRank, server.replicas},
                                                 {cluster::Role::kCoordinator, 1},
                                                 {cluster::Role::kEtcd, server.etcd.empty()}};
  for (const auto& [role, needed] : least) {
    const size_t left =
        std::ranges::count_if(cluster::active(roster, role), [&](const cluster::NodeSpec& spec) {
          return std::ranges::count(leaving, spec.name, &cluster::NodeSpec::name) == 0;
        });
    if (left >= needed) continue;
    throw UserError(
        fmt::format("that would leave the study {} {} nodes, and it needs {}.\n  Nothing was "
                    "drained. Add another first, with `quorra server`.",
                    left, cluster::name_of(role), needed));
  }
}

// Or the study would be handed to hosts that are dead.
void check_some_answer(const cluster::Roster& roster, const std::set<std::string>& silent,
                       const std::vector<cluster::NodeSpec>& leaving) {
  for (const cluster::Role role : {cluster::Role::kCoordinator, cluster::Role::kEtcd}) {
    bool one_leaves = false, one_stays = false;
    for (const cluster::NodeSpec& spec : cluster::active(roster, role)) {
      if (silent.contains(spec.host_config.host)) continue;
      (std::ranges::count(leaving, spec.name, &cluster::NodeSpec::name) ? one_leaves : one_stays) =
          true;
    }
    if (!one_leaves || one_stays) continue;
    throw UserError(fmt::format(
        "that would leave the study no {} node on a host that answers.\n  Nothing was drained. "
        "Bring back {}, or add another with `quorra server`.",
        cluster::name_of(role), fmt::join(silent, ", ")));
  }
}

// Throws if, for as long as `patience`, too few of the other ranks are up to take over the shards.
void await_live_ranks(const study::StudyDirectory& directory,
                      const std::vector<cluster::NodeSpec>& leaving, std::chrono::seconds patience,
                      std::string_view consequence) try {
  api::ApiClient api(api::api_access(directory), 0ms);
  for (const auto deadline = std::chrono::steady_clock::now() + patience;;
       std::this_thread::sleep_for(kPoll)) {
    const nlohmann::json status = api.get("/v1/status");
    std::vector<std::string> down;
    size_t up = 0;
    bool any_to_move = false;
    for (const nlohmann::json& node : status.at("nodes")) {
      if (node.at("role") != cluster::name_of(cluster::Role::kRank)) continue;
      const std::string name = node.at("name"), state = node.at("state");
      if (std::ranges::count(leaving, name, &cluster::NodeSpec::name)) {
        any_to_move |= node.at("primaries") != 0 || node.at("backups") != 0;
      } else if (state == "down") {
        down.push_back(name);
      } else if (state != "draining" && state != "retired") {
        ++up;
      }
    }
    const uint32_t replicas = status.at("replicas");
    if (!any_to_move || down.empty() || up >= replicas) return;
    if (std::chrono::steady_clock::now() < deadline) continue;
    throw UserError(
        fmt::format("that would leave the study {} ranks that are up, and it needs {}.\n  {} Bring "
                    "back {}, or add a rank with `quorra server`, and give this command again.",
                    up, replicas, consequence, fmt::join(down, ", ")));
  }
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;  // otherwise the drain's own requests say what is wrong
}

// The roster is about to choose coordinators and etcd members afresh. Returns the hosts that
// answer.
std::set<std::string> pass_over_silent_hosts(const study::StudyDirectory& directory,
                                             cluster::Roster& roster,
                                             const std::vector<cluster::NodeSpec>& leaving) {
  const bool only_ranks = std::ranges::all_of(
      leaving, [](const cluster::NodeSpec& spec) { return spec.role == cluster::Role::kRank; });
  if (only_ranks) return {};
  const RollCall roll = call_the_roll(directory, roster);
  for (const std::string& host : roll.silent) {
    if (roster.absence(host) == cluster::Absence::kNone)
      cluster::set_absent(roster, host, cluster::Absence::kSilent);
  }
  return roll.up;
}

void set_state(cluster::Roster& roster, const std::string& name, cluster::NodeSpec::State state) {
  cluster::NodeSpec spec = roster.spec(name).value();
  spec.state = state;
  roster.set(spec);
}

struct Remaining {
  uint32_t shards = 0;
  bool votes = false;
  bool handoffs = false;
};

// Returns what the ranks still have, between them.
Remaining ask_to_leave(api::ApiClient& api, const std::vector<cluster::NodeSpec>& ranks) {
  Remaining remaining;
  for (const cluster::NodeSpec& rank : ranks) {
    try {
      const nlohmann::json answer = api.post("/v1/drain", {{"rank", rank.name}});
      remaining.shards += answer.at("shards").get<uint32_t>();
      remaining.votes |= answer.at("votes").get<bool>();
      remaining.handoffs |= answer.at("handoffs") != 0;
    } catch (const api::ApiError& error) {
      if (error.status != 404) throw;  // otherwise it never joined, and so holds nothing
    }
  }
  return remaining;
}

// A study that began with one rank may go back to it, and so to one copy. The coordinators restart
// for that, and would refuse the drain until they had.
void go_back_to_one_copy(const study::StudyDirectory& directory, cluster::Roster& roster,
                         std::vector<cluster::NodeSpec> ranks) {
  std::erase_if(ranks,
                [](const cluster::NodeSpec& spec) { return spec.role != cluster::Role::kRank; });
  const auto stays = [&](const cluster::NodeSpec& rank) {
    return std::ranges::count(ranks, rank.name, &cluster::NodeSpec::name) == 0;
  };
  if (ranks.empty() || study::read_study(directory).server.replicas_given ||
      std::ranges::count_if(cluster::active(roster, cluster::Role::kRank), stays) != 1)
    return;
  for (const cluster::NodeSpec& rank : ranks)
    set_state(roster, rank.name, cluster::NodeSpec::State::kLeaving);
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
  api::ApiClient api(api::api_access(directory), kTimeout);
  const auto deadline = std::chrono::steady_clock::now() + kTimeout;
  while (api.get("/v1/status").at("replicas") != 1 && std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(kPoll);
}

void drain_ranks(const study::StudyDirectory& directory, cluster::Roster& roster,
                 const std::vector<cluster::NodeSpec>& leaving) {
  std::vector<cluster::NodeSpec> ranks = leaving;
  std::erase_if(ranks,
                [](const cluster::NodeSpec& spec) { return spec.role != cluster::Role::kRank; });
  api::ApiClient api(api::api_access(directory), kWaitBeforeStandingIn);
  const auto ask = [&] {
    for (const auto deadline = std::chrono::steady_clock::now() + kTimeout;;) {
      try {
        return ask_to_leave(api, ranks);
      } catch (const api::ApiError& error) {
        if (!error.temporary() || std::chrono::steady_clock::now() > deadline) throw;
      }
      pass_over_silent_hosts(directory, roster, leaving);
      stand_in_for_the_dead(directory, roster, leaving);
    }
  };
  Remaining remaining = ask();
  for (const cluster::NodeSpec& rank : ranks)
    set_state(roster, rank.name, cluster::NodeSpec::State::kLeaving);
  if (remaining.shards > 0) fmt::print("Moving {} shard copies to other ranks\n", remaining.shards);
  if (remaining.handoffs) fmt::print("Waiting for late shards to catch up\n");
  std::fflush(stdout);
  while (remaining.shards > 0 || remaining.votes || remaining.handoffs) {
    std::this_thread::sleep_for(kPoll);
    await_live_ranks(directory, ranks, kTimeout, "The drain cannot finish.");
    remaining = ask();
  }
  // A takeover asks for their votes until a later entry records that they were given up.
  ask();
}

// `nodes` may include some that are still wanted.
void await_handover(const study::StudyDirectory& directory, cluster::Roster& roster,
                    const std::vector<cluster::NodeSpec>& nodes,
                    const std::set<std::string>& hosts_up, bool was_serving) {
  if (const auto alive = await_departure(directory, roster, nodes, hosts_up, kTimeout);
      !alive.empty()) {
    throw UserError(fmt::format(
        "{} should have stopped, and has not.\n  The study may still depend on it, so leave its "
        "machine on. Check that the hosts can reach each other, and give this command again.",
        fmt::join(alive, ", ")));
  }
  if (roster.mode().kind == cluster::ServerMode::Kind::kDown) return;
  const auto wanted = await_service(directory, roster, was_serving ? kTimeout : kShortTimeout);
  if (wanted && was_serving) {
    throw UserError(fmt::format(
        "the nodes have retired, but the study does not serve without them yet.\n  It is waiting "
        "for {}\n  Watch it with `quorra status`.",
        *wanted));
  }
  if (wanted) fmt::print(stderr, "warning: the study is still waiting for {}\n", *wanted);
}

// It is the user's own command, so Quorra cannot move it.
void warn_of_launcher(const cluster::Roster& roster, const std::vector<cluster::NodeSpec>& named) {
  const std::optional<cluster::NodeSpec> launcher = roster.spec(cluster::kLauncherName);
  const bool launching = roster.mode().kind == cluster::ServerMode::Kind::kRun ||
                         roster.is_running(cluster::Roster::kRunLock);
  if (!launcher || !launching ||
      !std::ranges::count(named, cluster::supervisor_name(launcher->host_config.host),
                          &cluster::NodeSpec::name)) {
    return;
  }
  fmt::print(stderr,
             "warning: `quorra run` was started on {}. Once that is off, no more runs are launched "
             "until you give the command on another host.\n",
             launcher->host_config.host);
}

int drain(const std::string& path, const std::vector<std::string>& names) {
  const study::StudyDirectory directory = open_original(path);
  study::check_owner(path);
  cluster::Roster roster(directory);
  const std::set<std::string> silent = call_the_roll(directory, roster).silent;
  const std::vector<cluster::NodeSpec> named = named_nodes(roster, names);
  std::vector<cluster::NodeSpec> leaving = named;
  std::erase_if(leaving, [](const cluster::NodeSpec& spec) {
    return spec.state == cluster::NodeSpec::State::kRetired;
  });
  const study::ServerSpec server = study::read_study(directory).server;
  check_enough_remain(roster, server, leaving);
  check_some_answer(roster, silent, leaving);
  await_live_ranks(directory, leaving, kShortTimeout, "Nothing was drained.");

  // With a host away, one copy would be too few to go on from.
  if (silent.empty()) go_back_to_one_copy(directory, roster, leaving);
  drain_ranks(directory, roster, leaving);
  const bool was_serving = !await_service(directory, roster, 0s);
  // With fewer hosts, nodes that were not named may stop being wanted too.
  std::vector<cluster::NodeSpec> watched = roster.wanted_nodes(server);
  watched.insert(watched.end(), named.begin(), named.end());
  const std::set<std::string> hosts_up = pass_over_silent_hosts(directory, roster, leaving);
  for (const cluster::NodeSpec& spec : leaving)
    set_state(roster, spec.name, cluster::NodeSpec::State::kRetired);
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
  cluster::stop_nodes(roster, leaving);
  await_handover(directory, roster, watched, hosts_up, was_serving);

  for (const cluster::NodeSpec& spec : leaving) {
    if (spec.role != cluster::Role::kSupervisor) fmt::print("Retired {}\n", spec.name);
  }
  warn_of_launcher(roster, named);
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto names = std::make_shared<std::vector<std::string>>();
  app.add_option("names", *names, "Nodes, or whole hosts; they need not be alive")->required();
  const auto path = add_directory_option(app);
  return [=] { return drain(*path, *names); };
}

const Command kDrain("drain", "Retire nodes or hosts for good, once the study can do without them",
                     define);

}  // namespace
}  // namespace quorra::cli
