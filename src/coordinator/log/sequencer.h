#pragma once

#include <deque>
#include <map>

#include "coordinator/log/etcd_ledger.h"
#include "coordinator/roster.h"

namespace quorra {

// Takes operations through the ledger's stages: decided in etcd, marked by the ranks, published.
class Sequencer {
 public:
  // Counts the operations submitted.
  using Ticket = uint64_t;

  Sequencer(Reign& reign, const Roster& roster, EtcdLedger& etcd)
      : reign_(reign), roster_(roster), etcd_(etcd) {}

  Ticket submit(Operation operation);
  // Both only after the takeover.
  void append_if_due();
  void publish_if_marked();

  bool is_decided(Ticket ticket) const { return ticket <= decided_; }
  bool is_published(Ticket ticket) const { return ticket <= published_; }
  // Whether the epoch, the placement or the set of arbiters is about to change.
  bool reshaping() const { return !is_decided(last_reshaping_); }
  // The holders that have yet to mark the head.
  std::vector<RankName> unmarked() const;
  // Voters that are down, and without which nothing more can be published.
  std::vector<RankName> missing_voters() const;

 private:
  bool append_due();
  uint64_t marked_by_all(const std::vector<RankName>& ranks) const;
  uint64_t marked_decisively(const Electorate& electorate) const;
  bool newest_epoch_is_replicated() const;

  Reign& reign_;
  const Roster& roster_;
  EtcdLedger& etcd_;
  std::deque<Operation> queue_;
  Ticket decided_ = 0;
  Ticket submitted_ = 0;
  Ticket published_ = 0;
  Ticket last_reshaping_ = 0;
  std::map<uint64_t, Ticket> last_ticket_of_entry_;
  bool appending_ = false;
  Time last_append_;
  Deferred wake_{reign_.loop, [this] { reign_.changed(); }, 10ms};
};

}  // namespace quorra
