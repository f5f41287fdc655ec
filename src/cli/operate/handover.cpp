#include "cli/operate/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "api/client/access.h"
#include "cluster/roster/assignment.h"
#include "cluster/roster/gossip.h"
#include "platform/os/os_network.h"
#include "protocol/wire/messages.h"
#include "study/config/study_file.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 100ms;
constexpr Duration kTimeToAnswer = 2s;

// A coordinator answers WhoLeads, and a member manager tells its status to whoever calls.
std::vector<std::string> answering(const study::StudyDirectory& directory,
                                   const std::map<Address, cluster::NodeSpec>& nodes,
                                   const std::set<std::string>& hosts_up) {
  std::vector<std::string> alive;
  if (nodes.empty()) return alive;
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  std::map<Address, std::unique_ptr<Link>> calls;
  for (const auto& [address, spec] : nodes) {
    const auto hang_up = [&, called = address] {
      calls.erase(Address(called));
      if (calls.empty()) loop.stop();
    };
    Link& link = *(calls[address] = network.connect(address));
    link.start({[&alive, hang_up, who = spec.name](ByteView, Buffer) {
                  alive.push_back(who);
                  Task{hang_up}();
                },
                [hang_up](const std::string&) { Task{hang_up}(); }});
    link.send(encode(wire::Message(wire::WhoLeads{})), {});
  }
  loop.after(kTimeToAnswer, [&] { loop.stop(); });
  loop.run();
  for (const auto& [address, unanswered] : calls) {
    const cluster::NodeSpec& spec = nodes.at(address);
    if (hosts_up.contains(spec.host_config.host)) alive.push_back(spec.name);
  }
  return alive;
}

std::optional<std::string> why_not_serving(const study::StudyDirectory& directory,
                                           const cluster::Roster& roster,
                                           const std::vector<cluster::NodeSpec>& wanted_nodes) {
  // From the roster, since a drained host's own list of contacts is no longer kept up.
  std::vector<std::string> urls;
  for (const cluster::NodeSpec& spec : wanted_nodes) {
    const std::string url = roster.node_status(spec.name).url;
    if (spec.role == cluster::Role::kCoordinator && !url.empty()) urls.push_back(url);
  }
  api::ApiAccess access = api::api_access(directory);
  access.urls = [urls] { return urls; };
  try {
    const nlohmann::json status = api::ApiClient(access, 0ms).get("/v1/status");
    if (status.at("serving") != true) return status.at("waiting_for").get<std::string>();
    const std::string leader = status.at("leader").is_string() ? status.at("leader") : "";
    if (std::ranges::count(wanted_nodes, leader, &cluster::NodeSpec::name)) return std::nullopt;
    return "one of the remaining coordinators to lead";
  } catch (const api::ApiError& error) {
    if (!error.temporary()) throw;
    return std::string("a coordinator to answer (") + error.what() + ")";
  }
}

// Those of `leaving` that are down, if the leader asks for them to be replaced, and if that is no
// more than the loss of one host.
std::vector<cluster::NodeSpec> ranks_to_replace(const study::StudyDirectory& directory,
                                                std::vector<cluster::NodeSpec> leaving) try {
  const nlohmann::json status = api::ApiClient(api::api_access(directory), 0ms).get("/v1/status");
  const std::string wanted = status.at("waiting_for");
  std::set<std::string> hosts;  // with any whose ranks were replaced, and have not been enough
  for (const cluster::NodeSpec& spec : leaving) {
    if (spec.role == cluster::Role::kRank && wanted.find(spec.name + " (") != std::string::npos)
      hosts.insert(spec.host_config.host);
  }
  if (study::read_study(directory).server.replicas == 1 || hosts.size() != 1 ||
      wanted.find("--replace") == std::string::npos) {
    return {};
  }
  std::erase_if(leaving, [&](const cluster::NodeSpec& spec) {
    return spec.role != cluster::Role::kRank || !hosts.contains(spec.host_config.host) ||
           std::ranges::none_of(status.at("nodes"), [&](const nlohmann::json& node) {
             return node.at("name") == spec.name && node.at("state") == "down";
           });
  });
  return leaving;
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;
  return {};
}

}  // namespace

void stand_in_for_the_dead(const study::StudyDirectory& directory, cluster::Roster& roster,
                           const std::vector<cluster::NodeSpec>& leaving) {
  const std::set<std::string> up = cluster::gossip_once(directory, roster).answering;
  std::optional<cluster::NodeSpec> heir;
  for (const cluster::NodeSpec& rank : cluster::active(roster, cluster::Role::kRank)) {
    if (up.contains(rank.host_config.host) &&
        std::ranges::count(leaving, rank.name, &cluster::NodeSpec::name) == 0) {
      heir = roster.spec(cluster::supervisor_name(rank.host_config.host));
    }
  }
  if (!heir) return;
  for (cluster::NodeSpec spec : leaving) {
    if (spec.role != cluster::Role::kCoordinator && spec.role != cluster::Role::kEtcd) continue;
    if (up.contains(spec.host_config.host) ||
        roster.spec(spec.name).value().state == cluster::NodeSpec::State::kRetired)
      continue;
    spec.state = cluster::NodeSpec::State::kRetired;
    roster.set(spec);
    fmt::print("Retired {} first, since {} does not answer\n", spec.name, spec.host_config.host);
  }
  for (const cluster::NodeSpec& rank : ranks_to_replace(directory, leaving)) {
    if (roster.spec(rank.name).value().host_config.host == heir->host_config.host) continue;
    cluster::replace_rank(roster, rank.name, heir->host_config);
    fmt::print("Replaced {} on {}, to hand over its vote\n", rank.name, heir->host_config.host);
  }
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
}

RollCall call_the_roll(const study::StudyDirectory& directory, cluster::Roster& roster) {
  RollCall roll;
  const auto is_news = [&](const std::string& host) {
    return roster.absence(host) == cluster::Absence::kNone;
  };
  for (int call = 0; call == 0 || (call == 1 && std::ranges::any_of(roll.silent, is_news));
       ++call) {
    roll.up.merge(cluster::gossip_once(directory, roster).answering);
    roll.silent.clear();
    for (const cluster::NodeSpec& spec : cluster::active(roster, cluster::Role::kSupervisor)) {
      if (!roll.up.contains(spec.host_config.host)) roll.silent.insert(spec.host_config.host);
    }
  }
  return roll.up.empty() ? RollCall() : roll;
}

std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         const std::set<std::string>& hosts_up,
                                         std::chrono::seconds timeout) {
  const study::ServerSpec server = study::read_study(directory).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    std::map<Address, cluster::NodeSpec> leaving;
    for (const cluster::NodeSpec& spec : nodes) {
      if (spec.role != cluster::Role::kCoordinator && spec.role != cluster::Role::kEtcd) continue;
      leaving[roster.node_status(spec.name).address] = spec;
    }
    leaving.erase("");
    // By address, which a node that retired long ago may have passed on.
    for (const cluster::NodeSpec& spec : roster.wanted_nodes(server))
      leaving.erase(roster.node_status(spec.name).address);
    const std::vector<std::string> alive = answering(directory, leaving, hosts_up);
    if (alive.empty() || Clock::now() > deadline) return alive;
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
    roster.refresh();
  }
}

std::optional<std::string> await_service(const study::StudyDirectory& directory,
                                         cluster::Roster& roster, std::chrono::seconds timeout) {
  const study::ServerSpec server = study::read_study(directory).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    const std::optional<std::string> wanted =
        why_not_serving(directory, roster, roster.wanted_nodes(server));
    if (!wanted || Clock::now() > deadline) return wanted;
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
    roster.refresh();
  }
}

}  // namespace quorra::cli
