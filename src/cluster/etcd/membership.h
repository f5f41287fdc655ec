// The rules by which member managers choose etcd's members. They do no I/O.
//
// A generation is one etcd cluster; when it loses its quorum, the managers wipe their members and
// found the next. Two generations never both have a quorum, because a manager runs one member at a
// time, and a generation always has a member slot for every manager in the peer list, or for all
// but one.
//
// Two generations never both have a quorum, because a member manager runs one member at a time, and
// a generation always has a member slot for every member manager in the peer list, or for all but
// one.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"
#include "platform/env/loop.h"
#include "platform/etcd/client_json.h"

namespace quorra::cluster {

// Every member manager that the study should have now, running or not: its name, and the address of
// its Network (empty if it is not known yet).
using EtcdPeers = std::map<std::string, std::string>;

// One etcd cluster, from its founding to its loss.
struct Generation {
  uint64_t number = 0;
  uint64_t token = 0;
  auto operator<=>(const Generation&) const = default;
  QUORRA_FIELDS(number, token)
};

// Permission for some managers, whose members are wiped, to start them in a generation.
struct JoinTicket {
  Generation generation;
  bool founding = false;
  std::string cluster;  // for etcd's --initial-cluster
  std::vector<uint64_t> incarnations;
  QUORRA_FIELDS(generation, founding, cluster, incarnations)
};

// What each member manager tells the others.
struct ManagerStatus {
  std::string name;
  // New whenever the member is wiped. A ticket is thus taken at most once, and no member ever
  // comes back under an identity that has voted.
  uint64_t incarnation = 0;
  std::string peer_url;
  std::optional<Generation> generation;  // nothing: its member is wiped, and not running
  bool serving = false;
  bool alone = false;  // its member is a quorum by itself, and will serve once it has started
  uint64_t newest_generation = 0;  // the highest number that it has heard of
  JoinTicket ticket;
  std::string peer_gate;  // the address to which `peer_url` leads
  QUORRA_FIELDS(name, incarnation, peer_url, generation, serving, alone, newest_generation, ticket,
                peer_gate)
};

// The one step that brings etcd's members nearer to the peer list.
struct MemberChange {
  std::optional<uint64_t> remove;
  std::optional<ManagerStatus> add;
};

// What one member manager knows at one moment.
struct ManagerView {
  // A ticket that names this member manager's incarnation.
  std::optional<JoinTicket> ticket_to(const ManagerStatus& manager) const;
  // Whether a new generation is needed, and it falls to this member manager to found it.
  bool should_found() const;
  JoinTicket founding_ticket(uint64_t token) const;
  // Whether to wipe this member manager's member, which has had no leader for `leaderless`.
  bool should_give_up(Duration leaderless) const;
  // For the member manager of etcd's leader.
  MemberChange next_change(const std::vector<EtcdMember>& members) const;

  const EtcdPeers& peers;
  const ManagerStatus& self;
  std::vector<ManagerStatus> heard;  // the peers that answer, and this one, by name
};

// The ticket that lets `manager` start its member, now that etcd lists it among `members`.
JoinTicket joining_ticket(Generation generation, const ManagerStatus& manager,
                          const std::vector<EtcdMember>& members);

}  // namespace quorra::cluster
