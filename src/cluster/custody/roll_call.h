// Which hosts are gone, and what may be taken from them.
#pragma once

#include <set>
#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// Whose supervisors answer, and whose do not, though called again. Neither has a host if none
// answers, since the study is then stopped, or it is this machine that is cut off.
struct RollCall {
  std::set<std::string> up;
  std::set<std::string> silent;
};
RollCall call_the_roll(const study::StudyDirectory& directory, Roster& roster);

// The silent hosts whose nodes all keep their locks in this directory without a heartbeat. A host
// that is only cut off from the network still has one.
std::set<std::string> suspended_hosts(const Roster& roster, const RollCall& roll);
// Lets others take the nodes of such a host, with their data, as if it had died. That is safe for
// the same reason as where locks are local: whoever opens a rank's folder fences its last user.
void void_locks_of(const Roster& roster, const std::string& host);

// Gives the coordinators and etcd members of silent hosts to spares, which those hosts undo by
// answering again.
void pass_over_silent_hosts(Roster& roster, const RollCall& roll);

}  // namespace quorra::cluster
