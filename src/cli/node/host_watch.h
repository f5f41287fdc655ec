#pragma once

#include "cli/node/node.h"
#include "cluster/etcd/gossip.h"
#include "coordinator/coordinator.h"

namespace quorra::cli {

// Adds to a coordinator's health what only the roster and etcd's member managers know: whether the
// study could lose a host. Use it on the coordinator's loop.
class HostWatch {
 public:
  HostWatch(Loop& loop, Network& network, const Node& node);

  void amend(coordinator::Health& health);

 private:
  // The hosts of the members that are serving, in the newest generation.
  std::multiset<std::string> hear_members(const cluster::HostPlan& plan);

  const Node& node_;
  cluster::ManagerListener managers_;
  Ticker ticker_;
};

}  // namespace quorra::cli
