#pragma once

#include <optional>
#include <string>

#include "coordinator/log/etcd_ledger.h"
#include "coordinator/log/rivals.h"
#include "coordinator/log/witness.h"
#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// What a new leader does first. It has the ranks promise to follow its term, adopts the newest
// ledger that etcd or any of them has, and waits until it has heard enough ranks to be sure that
// nothing later was published, although etcd and some ranks may have lost data.
// docs/internals/protocol.md gives the argument.
class Takeover {
 public:
  Takeover(LeaderContext& context, RankSessions& sessions, EtcdLedger& etcd, const Rivals& rivals,
           Witness::Reading witnessed);

  void step();
  void receive(protocol::ChannelId channel_id, const wire::Entries& entries);

  // The leader's ledger is the true one, and etcd has it. If it is empty, the study may be founded.
  bool complete() const { return stage_ == Stage::kComplete; }
  // The study looks new, but only a coordinator on the host that created it may found it.
  bool needs_founder() const;
  // There are signs that more was published than this leader knows to be.
  bool knows_of_more() const;
  const std::string& waiting_for() const { return waiting_for_; }

 private:
  enum class Stage { kLoading, kCollectingPromises, kRewriting, kComplete };

  // Which promises count: all, or only those that the last confirmation round confirmed.
  enum class Promises { kAll, kConfirmed };

  void choose_term_above(Term seen);
  void start_confirmation_round();
  bool is_newer(const protocol::Head& a, const protocol::Head& b) const;
  bool has_promised(const RankView& rank, Promises promises = Promises::kAll) const;
  // Returns whether no rank has a ledger that may yet be adopted.
  bool fetch_newest();
  bool contradicts(const RankView& rank) const;
  // Every voter of the leader's ledger has been emptied.
  bool is_abandoned() const;
  // Each of these returns what is missing, or nothing if all is well.
  std::string what_is_missing(Promises promises) const;
  std::string missing_for_founding() const;
  std::string missing_choice() const;
  std::string missing_from(const protocol::VoterSet& voter_set, Promises promises) const;

  LeaderContext& context_;
  RankSessions& sessions_;
  EtcdLedger& etcd_;
  const Rivals& rivals_;
  const std::optional<uint64_t> high_water_mark_;
  const HighWaterMark::Terms marked_terms_;
  const std::set<RankName> founders_;
  std::vector<protocol::Head> contradicting_;  // ledgers that were fetched, and not adopted
  Stage stage_ = Stage::kLoading;
  protocol::ChannelId fetching_from_ = 0;
  uint64_t confirmation_round_ = 0;
  std::set<protocol::ChannelId> in_round_;  // the ranks that had promised when it began
  std::string waiting_for_ = "etcd to answer";
};

}  // namespace quorra::coordinator
