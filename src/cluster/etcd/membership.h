// The rules by which keepers decide who may vote in etcd. They do no I/O.
//
// Two generations never both have a quorum, because a keeper runs one member at a time, and a
// generation always has a seat for every keeper in the roster, or for all but one.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"
#include "platform/env/loop.h"
#include "platform/etcd/gateway_json.h"

namespace quorra {

// Every keeper that the study should have now, running or not: its name, and the address of its
// Network (empty if it is not known yet).
using Roster = std::map<std::string, std::string>;

// One etcd cluster, from its founding to its loss.
struct Generation {
  uint64_t number = 0;
  uint64_t token = 0;
  auto operator<=>(const Generation&) const = default;
  QUORRA_FIELDS(number, token)
};

// Leave for some blank keepers to start their members.
struct Offer {
  Generation generation;
  bool founding = false;
  std::string cluster;  // for etcd's --initial-cluster
  std::vector<uint64_t> incarnations;
  QUORRA_FIELDS(generation, founding, cluster, incarnations)
};

// What each keeper tells the others.
struct KeeperStatus {
  std::string name;
  // New whenever the member is wiped. An offer is thus taken at most once, and no member ever
  // comes back under an identity that has voted.
  uint64_t incarnation = 0;
  std::string peer_url;
  std::optional<Generation> generation;  // nothing: the keeper is blank, and runs no member
  bool serving = false;
  bool alone = false;  // its member is a quorum by itself, and will serve once it has started
  uint64_t newest_generation = 0;  // the highest number that it has heard of
  Offer offer;
  QUORRA_FIELDS(name, incarnation, peer_url, generation, serving, alone, newest_generation, offer)
};

// The one step that brings etcd's members nearer to the roster.
struct MemberChange {
  std::optional<uint64_t> remove;
  std::optional<KeeperStatus> add;
};

// What one keeper knows at one moment.
struct KeeperView {
  // An offer that names this keeper's incarnation.
  std::optional<Offer> offer_to(const KeeperStatus& keeper) const;
  // Whether a new generation is needed, and it falls to this keeper to found it.
  bool should_found() const;
  Offer founding_offer(uint64_t token) const;
  // Whether to wipe this keeper's member, which has had no leader for `leaderless`.
  bool should_give_up(Duration leaderless) const;
  // For the keeper of etcd's leader.
  MemberChange next_change(const std::vector<EtcdMember>& members) const;

  const Roster& roster;
  const KeeperStatus& self;
  std::vector<KeeperStatus> heard;  // of the roster, this keeper included, in order of name
};

// Lets `keeper` start, now that it is among `members`.
Offer joining_offer(Generation generation, const KeeperStatus& keeper,
                    const std::vector<EtcdMember>& members);

}  // namespace quorra
