#include <fmt/format.h>

#include <thread>

#include "cli/command.h"
#include "config/study_file.h"
#include "directory/trust.h"
#include "http/access.h"
#include "operate/servers.h"
#include "roster/gossip.h"
#include "roster/staffing.h"

namespace quorra {
namespace {

constexpr auto kPoll = 200ms;
constexpr auto kPatience = 60s;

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
    return duty.state == Duty::State::kRetired ||
           std::ranges::none_of(names, [&](const auto& name) { return is_called(duty, name); });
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

// Returns how many shards the ranks still hold.
uint32_t ask_to_leave(ApiClient& api, const std::vector<Duty>& ranks) {
  uint32_t shards = 0;
  for (const Duty& rank : ranks) {
    try {
      shards += api.post("/v1/drain", {{"rank", rank.name}})["shards"].get<uint32_t>();
    } catch (const ApiError& error) {
      if (error.status != 404) throw;  // otherwise it never joined, and so holds nothing
    }
  }
  return shards;
}

int drain(const std::string& path, const std::vector<std::string>& names) {
  const StudyDirectory directory(path);
  check_owner(path);
  StudyRoster roster(directory);
  gossip_once(directory, roster);
  const std::vector<Duty> leaving = named_nodes(roster, names);
  check_enough_remain(roster, read_study(directory).server, leaving);

  std::vector<Duty> ranks = leaving;
  std::erase_if(ranks, [](const Duty& duty) { return duty.role != Role::kRank; });
  ApiClient api(api_access(directory), kPatience);
  uint32_t shards = ask_to_leave(api, ranks);
  for (const Duty& rank : ranks) set_state(roster, rank, Duty::State::kLeaving);
  if (shards > 0) fmt::print("Moving {} shard copies to other ranks\n", shards);
  std::fflush(stdout);
  for (; shards > 0; shards = ask_to_leave(api, ranks)) std::this_thread::sleep_for(kPoll);

  for (const Duty& duty : leaving) {
    set_state(roster, duty, Duty::State::kRetired);
    if (duty.role != Role::kSupervisor) fmt::print("Retired {}\n", duty.name);
  }
  gossip_once(directory, roster);
  stop_nodes(roster, leaving);
  return 0;
}

Command::Action define(CLI::App& app) {
  const auto names = std::make_shared<std::vector<std::string>>();
  app.add_option("names", *names, "Nodes, or whole hosts; they need not be alive")->required();
  const auto path = add_directory_option(app);
  return [=] { return drain(*path, *names); };
}

const Command kDrain("drain", "Retire nodes or hosts for good, after moving their shards", define);

}  // namespace
}  // namespace quorra
