#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "cluster/etcd/membership.h"
#include "platform/env/network.h"
#include "platform/os/credentials.h"
#include "platform/os/os_loop.h"

namespace quorra::cluster {

struct ManagerOptions {
  std::string name;
  std::filesystem::path directory;  // this member manager's alone; etcd's log is etcd.log there
  std::string host = "127.0.0.1";   // as others reach it
  Credentials credentials;
  // The members that there should be. It is called on the loop a few times a second, and must not
  // throw. Changing its result is all that it takes to add, move, replace or remove a member. An
  // empty result is ignored. A manager that is not in the list stops its member.
  std::function<EtcdPeers()> peers;
  std::string program = "etcd";  // beside this program, or else in PATH
  std::string listen;            // the address to bind, if that is not `host`
  uint16_t first_port = 0;       // etcd takes it and the next; 0: the kernel chooses
  // Gets the member's pid, which is 0 when there is none; and why it keeps failing to start, which
  // is empty once it has served.
  std::function<void(pid_t, const std::string& problem)> on_change;
};

// Keeps one etcd member running, as a child process that dies with the member manager, and agrees
// with the other member managers on who may vote (docs/internals/protocol.md). It calls listen() on
// `network`, and must be destroyed before the network and the loop. Throws UserError if etcd is not
// installed, or the directory or the host cannot be used.
class MemberManager {
 public:
  MemberManager(OsLoop& loop, Network& network, ManagerOptions options);
  ~MemberManager();

  // For EtcdOptions::endpoints. It is fixed from construction on.
  std::string client_url() const;
  // Whether the member is running and has a leader.
  bool serving() const;
  // 0 while there is no child.
  pid_t member_pid() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace quorra::cluster
