// Whether a study that has made all its copies can lose a host. It does no I/O.
#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// Where the roster wants the servers.
struct HostPlan {
  HostPlan() = default;
  HostPlan(const Roster& roster, const study::ServerSpec& server);

  std::multiset<std::string> coordinators;     // their hosts
  std::map<std::string, std::string> members;  // the host of each of etcd's, by name
  std::set<std::string> spare_hosts;           // they run no server, and are not known to be absent
  std::set<std::string> leaving;               // ranks, by name
};

// The hosts of the servers that are working, once for each.
struct WorkingServers {
  std::multiset<std::string> ranks;
  std::multiset<std::string> coordinators;
  std::multiset<std::string> members;
};

struct Weakness {
  std::string text;      // why the loss of one host could stop the study, and the remedy; or empty
  bool passing = false;  // it ends when the servers that are wanted are all working
};

// There is none on fewer than three hosts that are up, since nothing is promised of those.
Weakness find_weakness(const HostPlan& plan, const WorkingServers& working, uint32_t replicas);

}  // namespace quorra::cluster
