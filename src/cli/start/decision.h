// Whether a host may be started, and what that takes. It does no I/O.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"
#include "platform/base/errors.h"
#include "study/directory/origin.h"

namespace quorra::cli {

// What the user asked for.
struct Request {
  enum class Command : uint8_t {
    kUp,
    kRun,
    kRead,  // `view`, `export` or `runs`, of a study that is not serving
    kServer,
    kBoot,
  };

  Command command = Command::kUp;
  cluster::HostConfig host_config;           // this machine's; see complete_host_config()
  std::string group;                         // to open the directory to
  std::map<cluster::Role, uint32_t> counts;  // of nodes to add
  std::vector<std::string> to_replace;       // ranks to start here, empty
};

// One host of the roster, as this machine sees it.
struct HostState {
  // kElsewhere is another machine, or another directory.
  enum class Supervisor : uint8_t { kNone, kHere, kElsewhere };

  Supervisor supervisor = Supervisor::kNone;
  bool drained = false;
  bool uses_this_directory = false;
  bool holds_a_lock = false;  // one of its nodes does, on any machine
  bool runs_here = false;     // one of its nodes does, on this machine
  bool left_behind = false;   // that was started at a path from which the directory has moved
  bool has_coordinator = false;
  bool launches = false;  // it says that a `quorra run` is at work there
  std::set<std::string> ranks;

  bool running() const { return supervisor != Supervisor::kNone || holds_a_lock; }
};

// All that a decision rests on.
struct Observation {
  std::string path;
  study::Origin origin = study::Origin::kInPlace;
  std::string host;  // the one to start, which need not be among `hosts`
  std::map<std::string, HostState> hosts;
  cluster::ServerMode mode;
  std::optional<int> run_pid;        // of the `quorra run` that has this directory
  bool may_be_stood_in_for = false;  // so that its servers are wanted though it has gone
  uint32_t replicas = 2;
  // This host's ranks, if the study has begun and the folder above theirs is gone; and that folder.
  std::map<std::string, std::string> lost_ranks;
  std::set<std::string> retired_ranks;
};

struct Decision {
  std::string why_idle;       // for kBoot: why nothing is to be started; or empty
  bool was_up = false;        // the servers are running or are meant to be, and outlive the command
  bool are_anothers = false;  // a command on another host started them, and some may be running
  bool has_unseen_hosts = false;  // with directories of their own
  std::set<std::string> to_stop;  // hosts whose nodes on this machine go first
  std::set<std::string> running;  // the others that run, and so keep their nodes
  std::map<cluster::Role, uint32_t> to_add;
};

// The refusal while a `quorra run`, or a command that reads the study, has its servers.
class InUse : public UserError {
  using UserError::UserError;
};

// Throws UserError to refuse.
Decision decide(const Request& request, const Observation& seen);

}  // namespace quorra::cli
