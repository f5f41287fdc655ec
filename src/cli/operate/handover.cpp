#include "cli/operate/handover.h"

#include <algorithm>
#include <thread>

#include "api/client/access.h"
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
                                   const std::map<Address, std::string>& names) {
  std::vector<std::string> alive;
  if (names.empty()) return alive;
  OsLoop loop;
  OsNetwork network(loop, directory.credentials());
  std::map<Address, std::unique_ptr<Link>> calls;
  for (const auto& [address, name] : names) {
    const auto hang_up = [&, called = address] {
      calls.erase(Address(called));
      if (calls.empty()) loop.stop();
    };
    Link& link = *(calls[address] = network.connect(address));
    link.start({[&alive, hang_up, who = name](ByteView, Buffer) {
                  alive.push_back(who);
                  Task{hang_up}();
                },
                [hang_up](const std::string&) { Task{hang_up}(); }});
    link.send(encode(wire::Message(wire::WhoLeads{})), {});
  }
  loop.after(kTimeToAnswer, [&] { loop.stop(); });
  loop.run();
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

}  // namespace

std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         std::chrono::seconds timeout) {
  const study::ServerSpec server = study::read_study(directory).server;
  for (const auto deadline = Clock::now() + timeout;; std::this_thread::sleep_for(kPoll)) {
    std::map<Address, std::string> leaving;
    for (const cluster::NodeSpec& spec : nodes) {
      if (spec.role != cluster::Role::kCoordinator && spec.role != cluster::Role::kEtcd) continue;
      leaving[roster.node_status(spec.name).address] = spec.name;
    }
    leaving.erase("");
    // By address, which a node that retired long ago may have passed on.
    for (const cluster::NodeSpec& spec : roster.wanted_nodes(server))
      leaving.erase(roster.node_status(spec.name).address);
    const std::vector<std::string> alive = answering(directory, leaving);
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
