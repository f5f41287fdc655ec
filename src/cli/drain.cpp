#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/handover.h"
#include "cli/operate/servers.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra {
namespace {

constexpr auto kPoll = 200ms;
constexpr auto kTimeout = 60s;
// For a study that was not serving to begin with, and may need more than this drain.
constexpr auto kShortTimeout = 10s;

// A name is a node's, or a host's, which stands for all of its nodes.
std::vector<NodeSpec> named_nodes(const Roster& roster, const std::vector<std::string>& names) {
  std::vector<NodeSpec> nodes = roster.specs();
  std::erase_if(nodes, [](const NodeSpec& spec) { return spec.role == Role::kLauncher; });
  const auto is_called = [](const NodeSpec& spec, const std::string& name) {
    return spec.host_config.host == name || (spec.name == name && spec.role != Role::kSupervisor);
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(nodes, [&](const NodeSpec& spec) { return is_called(spec, name); }))
      continue;
    throw UserError(fmt::format(
        "the study has no rank, coordinator, etcd member or host called {}.\n  Nothing was "
        "drained. `quorra status` lists them.",
        name));
  }
  std::erase_if(nodes, [&](const NodeSpec& spec) {
    return std::ranges::none_of(names, [&](const auto& name) { return is_called(spec, name); });
  });
  return nodes;
}

void check_enough_remain(const Roster& roster, const ServerSpec& server,
                         const std::vector<NodeSpec>& leaving) {
  const std::map<Role, size_t> least = {
      {Role::kRank, server.replicas}, {Role::kCoordinator, 1}, {Role::kEtcd, server.etcd.empty()}};
  for (const auto& [role, needed] : least) {
    const size_t left = std::ranges::count_if(active(roster, role), [&](const NodeSpec& spec) {
      return std::ranges::count(leaving, spec.name, &NodeSpec::name) == 0;
    });
    if (left >= needed) continue;
    throw UserError(
        fmt::format("that would leave the study {} {} nodes, and it needs {}.\n  Nothing was "
                    "drained. Add another first, with `quorra server`.",
                    left, name_of(role), needed));
  }
}

void set_state(Roster& roster, NodeSpec spec, NodeSpec::State state) {
  spec.state = state;
  roster.set(spec);
}

struct Hold {
  uint32_t shards = 0;
  bool votes = false;
};

// Returns what the ranks still have, between them.
Hold ask_to_leave(ApiClient& api, const std::vector<NodeSpec>& ranks) {
  Hold hold;
  for (const NodeSpec& rank : ranks) {
    try {
      const nlohmann::json answer = api.post("/v1/drain", {{"rank", rank.name}});
      hold.shards += answer.at("shards").get<uint32_t>();
      hold.votes |= answer.at("votes").get<bool>();
    } catch (const ApiError& error) {
      if (error.status != 404) throw;  // otherwise it never joined, and so holds nothing
    }
  }
  return hold;
}

void drain_ranks(const StudyDirectory& directory, Roster& roster, std::vector<NodeSpec> ranks) {
  std::erase_if(ranks, [](const NodeSpec& spec) { return spec.role != Role::kRank; });
  ApiClient api(api_access(directory), kTimeout);
  Hold hold = ask_to_leave(api, ranks);
  for (const NodeSpec& rank : ranks) set_state(roster, rank, NodeSpec::State::kLeaving);
  if (hold.shards > 0) fmt::print("Moving {} shard copies to other ranks\n", hold.shards);
  std::fflush(stdout);
  for (; hold.votes; hold = ask_to_leave(api, ranks)) std::this_thread::sleep_for(kPoll);
  // A takeover asks for their votes until a later entry records that they were given up.
  ask_to_leave(api, ranks);
}

// `nodes` may include some that are still on node spec.
void await_handover(const StudyDirectory& directory, Roster& roster,
                    const std::vector<NodeSpec>& nodes, bool was_serving) {
  if (const auto alive = await_departure(directory, roster, nodes, kTimeout); !alive.empty()) {
    throw UserError(fmt::format(
        "{} should have stopped, and has not.\n  The study may still depend on it, so leave its "
        "machine on. Check that the hosts can reach each other, and give this command again.",
        fmt::join(alive, ", ")));
  }
  if (roster.mode().kind == ServerMode::Kind::kDown) return;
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
void warn_of_launcher(const Roster& roster, const std::vector<NodeSpec>& named) {
  const std::optional<NodeSpec> launcher = roster.spec(kLauncherName);
  const bool launching = roster.mode().kind == ServerMode::Kind::kRun ||
                         FileLock::holder(roster.lock_file(Roster::kRunLock));
  if (!launcher || !launching ||
      !std::ranges::count(named, supervisor_name(launcher->host_config.host), &NodeSpec::name)) {
    return;
  }
  fmt::print(stderr,
             "warning: `quorra run` was started on {}. Once that is off, no more runs are launched "
             "until you give the command on another host.\n",
             launcher->host_config.host);
}

int drain(const std::string& path, const std::vector<std::string>& names) {
  const StudyDirectory directory(path);
  check_owner(path);
  Roster roster(directory);
  gossip_once(directory, roster);
  const std::vector<NodeSpec> named = named_nodes(roster, names);
  std::vector<NodeSpec> leaving = named;
  std::erase_if(leaving,
                [](const NodeSpec& spec) { return spec.state == NodeSpec::State::kRetired; });
  const ServerSpec server = read_study(directory).server;
  check_enough_remain(roster, server, leaving);

  drain_ranks(directory, roster, leaving);
  const bool was_serving = !await_service(directory, roster, 0s);
  // With fewer hosts, nodes that were not named may go off node spec too.
  std::vector<NodeSpec> watched = roster.wanted_nodes(server);
  watched.insert(watched.end(), named.begin(), named.end());
  for (const NodeSpec& spec : leaving) set_state(roster, spec, NodeSpec::State::kRetired);
  gossip_once(directory, roster);
  stop_nodes(roster, leaving);
  await_handover(directory, roster, watched, was_serving);

  for (const NodeSpec& spec : leaving) {
    if (spec.role != Role::kSupervisor) fmt::print("Retired {}\n", spec.name);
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
}  // namespace quorra
