#pragma once

#include <functional>
#include <string>

#include "coordinator/commit/epochs.h"
#include "coordinator/log/arbiters.h"
#include "coordinator/log/election.h"
#include "coordinator/log/readers.h"
#include "coordinator/log/takeover.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/stragglers.h"

namespace quorra {

// One spell as leader: a takeover, and then the study's business until the mandate ends.
class Leader {
 public:
  // The leader does nothing more once it has called election.resign().
  Leader(Loop& loop, Visitors& visitors, MetaStore& store, Election& election,
         const CoordinatorConfig& config, std::optional<uint64_t> witness, Ledger preview);

  void receive(VisitorId visitor, wire::Message& message);
  void forget(VisitorId visitor);

  void submit(std::vector<Operation> operations, Coordinator::Reader reader);
  void pin(Epoch epoch, Duration lifetime) { readers_.pin(epoch, lifetime); }
  void describe(Health& health) const;
  uint64_t published_index() const { return reign_.published().index(); }
  std::optional<Head> published_head(uint64_t index) const;

 private:
  bool founded() const { return !reign_.decided().loads().empty(); }
  void resign(const std::string& why, Duration pause = {});
  void tick();
  void request_step();
  void step();
  void govern();
  void enlist_newcomers();
  void record_silent_ranks();
  void direct_ranks(bool always);
  void send_heartbeats();
  void yield_if_isolated();
  std::string waiting_for() const;
  RankHealth health_of(const RankName& name, const RankView& rank) const;

  Election& election_;
  Reign reign_;
  EtcdLedger etcd_;
  Roster roster_{reign_};
  Takeover takeover_;
  Sequencer sequencer_{reign_, roster_, etcd_};
  Readers readers_{reign_, roster_, sequencer_, etcd_};
  Attempts attempts_{reign_, roster_, sequencer_};
  Epochs epochs_{reign_, roster_, sequencer_, attempts_};
  VoterCheck voters_{reign_, roster_, sequencer_};
  Placement placement_{reign_, roster_, sequencer_, voters_};
  Arbiters arbiters_{reign_, roster_, sequencer_, voters_};
  Stragglers stragglers_{reign_, roster_};

  bool resigned_ = false;
  bool founding_ = false;
  uint64_t sequence_ = 0;
  Sequencer::Ticket timers_ticket_ = 0;
  uint64_t ticks_ = 0;
  Time last_tick_;
  Time last_in_company_;
  Deferred step_;
  Ticker ticker_;
};

}  // namespace quorra
