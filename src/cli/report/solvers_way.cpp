#include "cli/report/solvers_way.h"

#include <fmt/format.h>

#include "platform/os/relay_survey.h"
#include "platform/os/socket.h"
#include "study/directory/contacts.h"

namespace quorra::cli {

std::string solvers_of_another_release(const cluster::Roster& roster) {
  for (const cluster::NodeSpec& spec : roster.wanted_nodes(cluster::start_keys(roster).server)) {
    const std::string& host = spec.host_config.host;
    if (!roster.node_status(spec.name).hears_another_release ||
        roster.absence(host) != cluster::Absence::kNone ||
        (roster.is_shared_with(host) && !roster.is_running(spec.name))) {
      continue;
    }
    return fmt::format(
        "callers of this release of Quorra, since {} is refusing those of another, whose runs "
        "cannot "
        "count. Give the solvers, and every host, the library or Python package that came with "
        "this "
        "`quorra` command",
        spec.name);
  }
  return "";
}

std::string missing_relay(const cluster::Roster& roster, const std::string& leader) {
  const study::StudyDirectory& directory = roster.directory();
  std::vector<std::string> problems;
  for (const RelayFinding& relay :
       survey_relays(directory.credentials(), study::FileContacts(directory.path()).relays(),
                     roster.node_status(leader).address, true)) {
    if (relay.problem.empty()) return "";
    // Any other address may be one that only the solvers can reach.
    const std::string named = HostPort::to_dial(relay.address).value_or(HostPort()).host;
    if (!relay.host.empty() || roster.spec(cluster::supervisor_name(named)))
      problems.push_back(fmt::format("{}: {}", relay.address, relay.problem));
  }
  if (problems.empty()) return "";
  return fmt::format(
      "a relay through which solvers can reach the servers ({}). Give `quorra boot` on its host, "
      "free its port or mend its route; or name another host in server.relay_address",
      fmt::join(problems, "; "));
}

}  // namespace quorra::cli
