#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "cluster/etcd/socket_folder.h"
#include "platform/env/network.h"
#include "platform/os/listener.h"
#include "platform/os/tls.h"

namespace quorra::cluster {

// The steps of handshakes that await their turn. In a flood the oldest are lost anyway, so the
// newest goes first; but only every other time, or a few busy callers could starve all the rest.
class StepQueue {
 public:
  bool empty() const { return steps_.empty(); }
  // Forgets the oldest, if there are too many.
  void push(Task step);
  Task pop();

 private:
  std::deque<Task> steps_;
  bool took_newest_ = false;
};

// Carries connections between a Unix socket of etcd's and the network, where they are TLS. No byte
// passes either way until the far end has shown a certificate from the study. etcd cannot be left
// to check that itself: a stranger's certificate can crash it, and silent callers can shut its
// port.
class Gate {
 public:
  struct Way {
    const SocketFolder& folder;  // must outlive the gate
    std::string socket;          // in that folder
    MutualTls tls;
    std::optional<Duration> silence_limit;  // after which a connection is closed
  };
  // Another member's gate, and the name in its certificate.
  struct Destination {
    Address address;
    std::string name;
  };

  // Inwards: from a TCP port to the Unix socket, where etcd listens. Throws NetworkError.
  Gate(OsLoop& loop, Way way, BoundPort port);
  // Outwards: from the Unix socket, which it makes and removes. Throws DiskError.
  Gate(OsLoop& loop, Way way, Destination destination);
  // Closes all its connections.
  ~Gate();

 private:
  class Passage;
  void open();
  // For the steps of callers' handshakes. Anyone can ask for those, and each may take milliseconds,
  // so they are spaced out, or they would hold up the connections that are open.
  void take_in_turn(Task step);
  void take_next_step();

  OsLoop& loop_;
  const Way way_;
  const std::optional<Destination> destination_;
  Listener listener_;  // which holds each passage until its far end has proved itself
  std::map<Passage*, std::shared_ptr<Passage>> passages_;
  StepQueue steps_;
  bool stepping_ = false;
  Lifetime lifetime_;
};

}  // namespace quorra::cluster
