#pragma once

#include <deque>
#include <map>

#include "coordinator/log/etcd_ledger.h"
#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// Takes operations through the ledger's three stages. They are appended to etcd in entries, then
// persisted by the ranks, and published once a safe quorum has done so.
class Sequencer {
 public:
  // An operation's number, in order of submission.
  using Ticket = uint64_t;

  Sequencer(LeaderContext& context, RankSessions& sessions, EtcdLedger& etcd)
      : context_(context), sessions_(sessions), etcd_(etcd) {}

  Ticket submit(protocol::Operation operation);
  // Call these two only after the takeover.
  void append_if_due();
  // With empty entries, if need be.
  void lengthen_to(uint64_t length) { least_length_ = std::max(least_length_, length); }
  void publish_if_persisted();

  bool is_appended(Ticket ticket) const { return ticket <= appended_; }
  bool is_published(Ticket ticket) const { return ticket <= published_; }
  // Whether the epoch, the placement or the set of voters is about to change.
  bool reshaping() const { return !is_appended(last_reshaping_); }
  // Voters that are down, and without which nothing more can be published.
  std::vector<RankName> missing_voters() const;

 private:
  bool append_due();
  uint64_t persisted_by_safe_quorum(const protocol::VoterSet& voter_set) const;
  bool newest_epoch_is_rebuildable() const;

  LeaderContext& context_;
  RankSessions& sessions_;
  EtcdLedger& etcd_;
  std::deque<protocol::Operation> queue_;
  Ticket appended_ = 0;
  Ticket submitted_ = 0;
  Ticket published_ = 0;
  Ticket last_reshaping_ = 0;
  std::map<uint64_t, Ticket> last_ticket_of_entry_;
  uint64_t least_length_ = 0;
  bool appending_ = false;
  Time last_append_;
  Deferred wake_{context_.loop, [this] { context_.changed(); }};
};

}  // namespace quorra::coordinator
