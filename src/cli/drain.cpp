#include <fmt/format.h>

#include <thread>

#include "api/client/access.h"
#include "cli/command.h"
#include "cli/operate/handover.h"
#include "cli/operate/servers.h"
#include "cluster/roster/gossip.h"
#include "cluster/roster/staffing.h"
#include "study/config/study_file.h"
#include "study/directory/trust.h"

namespace quorra {
namespace {

constexpr auto kPoll = 200ms;
constexpr auto kPatience = 60s;
// For a study that was not serving to begin with, and may need more than this drain.
constexpr auto kShortPatience = 10s;

// A name is a node's, or a host's, which stands for all of its nodes.
std::vector<Duty> named_nodes(const StudyRoster& roster, const std::vector<std::string>& names) {
  std::vector<Duty> nodes = roster.duties();
  std::erase_if(nodes, [](const Duty& duty) { return duty.role == Role::kLauncher; });
  const auto is_called = [](const Duty& duty, const std::string& name) {
    return duty.site.host == name || (duty.name == name && duty.role != Role::kSupervisor);
  };
  for (const std::string& name : names) {
    if (std::ranges::any_of(nodes, [&](const Duty& duty) { return is_called(duty, name); }))
      continue;
    throw UserError(fmt::format(
        "the study has no rank, coordinator, etcd member or host called {}.\n  Nothing was "
        "drained. `quorra status` lists them.",
        name));
  }
  std::erase_if(nodes, [&](const Duty& duty) {
    return std::ranges::none_of(names, [&](const auto& name) { return is_called(duty, name); });
  });
  return nodes;
}

void check_enough_remain(const StudyRoster& roster, const ServerSpec& server,
                         const std::vector<Duty>& leaving) {
  const std::map<Role, size_t> least = {
      {Role::kRank, server.replicas}, {Role::kCoordinator, 1}, {Role::kEtcd, server.etcd.empty()}};
  for (const auto& [role, needed] : least) {
    const size_t left = std::ranges::count_if(active(roster, role), [&](const Duty& duty) {
      return std::ranges::count(leaving, duty.name, &Duty::name) == 0;
    });
    if (left >= needed) continue;
    throw UserError(
        fmt::format("that would leave the study {} {} nodes, and it needs {}.\n  Nothing was "
                    "drained. Add another first, with `quorra server`.",
                    left, name_of(role), needed));
  }
}

void set_state(StudyRoster& roster, Duty duty, Duty::State state) {
  duty.state = state;
  roster.set(duty);
}

struct Hold {
  uint32_t shards = 0;
  bool votes = false;
};

// Returns what the ranks still have, between them.
Hold ask_to_leave(ApiClient& api, const std::vector<Duty>& ranks) {
  Hold hold;
  for (const Duty& rank : ranks) {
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

void drain_ranks(const StudyDirectory& directory, StudyRoster& roster, std::vector<Duty> ranks) {
  std::erase_if(ranks, [](const Duty& duty) { return duty.role != Role::kRank; });
  ApiClient api(api_access(directory), kPatience);
  Hold hold = ask_to_leave(api, ranks);
  for (const Duty& rank : ranks) set_state(roster, rank, Duty::State::kLeaving);
  if (hold.shards > 0) fmt::print("Moving {} shard copies to other ranks\n", hold.shards);
  std::fflush(stdout);
  for (; hold.votes; hold = ask_to_leave(api, ranks)) std::this_thread::sleep_for(kPoll);
  // A takeover asks for their votes until a later entry records that they were given up.
  ask_to_leave(api, ranks);
}

// `nodes` may include some that are still on duty.
void await_handover(const StudyDirectory& directory, StudyRoster& roster,
                    const std::vector<Duty>& nodes, bool was_serving) {
  if (const auto alive = await_departure(directory, roster, nodes, kPatience); !alive.empty()) {
    throw UserError(fmt::format(
        "{} should have stopped, and has not.\n  The study may still depend on it, so leave its "
        "machine on. Check that the hosts can reach each other, and give this command again.",
        fmt::join(alive, ", ")));
  }
  if (roster.tenure().kind == Tenure::Kind::kDown) return;
  const auto wanted = await_service(directory, roster, was_serving ? kPatience : kShortPatience);
  if (wanted && was_serving) {
    throw UserError(fmt::format(
        "the nodes have retired, but the study does not serve without them yet.\n  It is waiting "
        "for {}\n  Watch it with `quorra status`.",
        *wanted));
  }
  if (wanted) fmt::print(stderr, "warning: the study is still waiting for {}\n", *wanted);
}

// It is the user's own command, so Quorra cannot move it.
void warn_of_launcher(const StudyRoster& roster, const std::vector<Duty>& named) {
  const std::optional<Duty> launcher = roster.duty(kLauncherName);
  const bool launching = roster.tenure().kind == Tenure::Kind::kRun ||
                         FileLock::holder(roster.lock_file(StudyRoster::kRunLock));
  if (!launcher || !launching ||
      !std::ranges::count(named, supervisor_name(launcher->site.host), &Duty::name)) {
    return;
  }
  fmt::print(stderr,
             "warning: `quorra run` was started on {}. Once that is off, no more runs are launched "
             "until you give the command on another host.\n",
             launcher->site.host);
}

int drain(const std::string& path, const std::vector<std::string>& names) {
  const StudyDirectory directory(path);
  check_owner(path);
  StudyRoster roster(directory);
  gossip_once(directory, roster);
  const std::vector<Duty> named = named_nodes(roster, names);
  std::vector<Duty> leaving = named;
  std::erase_if(leaving, [](const Duty& duty) { return duty.state == Duty::State::kRetired; });
  const ServerSpec server = read_study(directory).server;
  check_enough_remain(roster, server, leaving);

  drain_ranks(directory, roster, leaving);
  const bool was_serving = !await_service(directory, roster, 0s);
  // With fewer hosts, nodes that were not named may go off duty too.
  std::vector<Duty> watched = roster.on_duty(server);
  watched.insert(watched.end(), named.begin(), named.end());
  for (const Duty& duty : leaving) set_state(roster, duty, Duty::State::kRetired);
  gossip_once(directory, roster);
  stop_nodes(roster, leaving);
  await_handover(directory, roster, watched, was_serving);

  for (const Duty& duty : leaving) {
    if (duty.role != Role::kSupervisor) fmt::print("Retired {}\n", duty.name);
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
