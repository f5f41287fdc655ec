#pragma once

#include <memory>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// A supervisor's relay for solvers, while the study has a server.relay_port. It runs on a thread of
// its own, so that the supervisor's waits for files hold up no link.
class HostRelay {
 public:
  HostRelay();
  ~HostRelay();

  // Call it whenever the roster has changed. It also tells solvers which relays to call, in the
  // study's directory. Throws UserError if it cannot. A port that is taken is only logged, and is
  // tried again every second.
  void follow(const Roster& roster, const study::ServerSpec& server, const std::string& host,
              const std::vector<NodeSpec>& wanted_nodes);

 private:
  class Thread;
  std::unique_ptr<Thread> thread_;
};

}  // namespace quorra::cluster
