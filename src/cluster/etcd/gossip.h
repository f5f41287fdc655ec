#pragma once

#include <list>
#include <map>
#include <memory>

#include "cluster/etcd/membership.h"
#include "platform/env/network.h"

namespace quorra::cluster {

// Hears the statuses of member managers, and tells them nothing.
class ManagerListener {
 public:
  // A manager speaks every second, and is forgotten after `silence`.
  ManagerListener(Loop& loop, Network& network, Duration silence)
      : loop_(loop), network_(network), silence_(silence) {}

  // Call often. Returns the fresh statuses of those in the list, by name.
  std::vector<ManagerStatus> hear(const EtcdPeers& peers);

 private:
  struct Source {
    std::string address;
    std::unique_ptr<Link> link;
    Time dialed;
    std::optional<ManagerStatus> status;
  };

  void keep_dialed(Source& source, const std::string& address);

  Loop& loop_;
  Network& network_;
  const Duration silence_;
  std::map<std::string, Source> sources_;
};

// Keeps each member manager up to date with the others' statuses. Each dials all the others, and
// sends its own status to all who dial it.
class ManagerGossip {
 public:
  ManagerGossip(Loop& loop, Network& network);

  // Call often. Returns `self` and the fresh statuses of the others in the peer list, by name.
  std::vector<ManagerStatus> exchange(const EtcdPeers& peers, const ManagerStatus& self);

 private:
  void tell(const ManagerStatus& self);

  Loop& loop_;
  ManagerListener others_;
  std::list<std::unique_ptr<Link>> audience_;
  Bytes told_;
  Time told_at_;
  Lifetime lifetime_;
};

}  // namespace quorra::cluster
