#include "cli/operate/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <thread>

#include "api/client/access.h"
#include "cli/operate/turn.h"
#include "cluster/roster/gossip.h"
#include "platform/os/os_network.h"
#include "protocol/wire/messages.h"

namespace quorra::cli {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPoll = 100ms;
constexpr Duration kTimeToAnswer = 2s;
// How the status's `waiting_for` begins while some shard has no copy on a rank that is up.
constexpr std::string_view kMissingShards = "a current copy of shards";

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
    const std::string wanted = status.at("waiting_for");
    if (status.at("serving") != true || wanted.starts_with(kMissingShards)) return wanted;
    const std::string leader = status.at("leader").is_string() ? status.at("leader") : "";
    if (is_among(leader, wanted_nodes)) return std::nullopt;
    return "one of the remaining coordinators to lead";
  } catch (const api::ApiError& error) {
    if (!error.temporary()) throw;
    return std::string("a coordinator to answer (") + error.what() + ")";
  }
}

std::vector<cluster::MissingVote> missing_votes(const study::StudyDirectory& directory,
                                                const cluster::Roster& roster,
                                                Decided decided) try {
  const nlohmann::json status = api::ApiClient(api::api_access(directory), 0ms).get("/v1/status");
  std::vector<cluster::MissingVote> missing;
  for (const nlohmann::json& vote : status.value("missing_votes", nlohmann::json::array())) {
    if (const auto rank = roster.spec(vote.at("rank")))
      missing.push_back(
          {*rank, vote.at(decided == Decided::kByAPerson ? "replaceable" : "certain")});
  }
  return missing;
} catch (const api::ApiError& error) {
  if (!error.temporary()) throw;
  return {};
}

}  // namespace

void stand_in_for_the_dead(const study::StudyDirectory& directory, cluster::Roster& roster,
                           const std::vector<cluster::NodeSpec>& leaving,
                           const std::set<std::string>& up, Decided decided) {
  std::optional<cluster::HostConfig> heir;
  // Two hosts that are cut apart, but share the directory, may each be draining the other. The
  // first to retire the other's coordinators wins.
  take_turn(directory.path(), [&] {
    roster.refresh();
    heir = cluster::claim_inheritance(roster, leaving, up);
  });
  if (!heir) return;
  cluster::supply_votes(roster, missing_votes(directory, roster, decided), *heir, leaving, up);
  std::fflush(stdout);
  cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
}

std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         const std::set<std::string>& hosts_up,
                                         std::chrono::seconds timeout) {
  const study::ServerSpec server = cluster::start_keys(roster).server;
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
  const study::ServerSpec server = cluster::start_keys(roster).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    const std::optional<std::string> wanted =
        why_not_serving(directory, roster, roster.wanted_nodes(server));
    if (!wanted || Clock::now() > deadline) return wanted;
    cluster::gossip_once(directory, roster, cluster::Tell::kNodeSpecs);
    roster.refresh();
  }
}

}  // namespace quorra::cli
