#pragma once

#include <functional>
#include <string>

#include "coordinator/commit/epochs.h"
#include "coordinator/commit/lost_copies.h"
#include "coordinator/log/election.h"
#include "coordinator/log/readers.h"
#include "coordinator/log/takeover.h"
#include "coordinator/log/voter_chooser.h"
#include "coordinator/placement/placement.h"
#include "coordinator/placement/reach.h"
#include "coordinator/placement/stragglers.h"

namespace quorra::coordinator {

// One term as leader. It begins with a takeover, and then admits, commits and places until the
// leadership ends. Each of those jobs is one of the parts below, and step() calls them in turn.
class Leader {
 public:
  // The leader does nothing more once it has called election.resign().
  Leader(Loop& loop, protocol::InboundChannels& inbound, MetaStore& store, Election& election,
         const CoordinatorConfig& config, Witness& witness, Witness::Reading witnessed,
         Rivals& rivals, protocol::Ledger preview);

  void receive(protocol::ChannelId channel_id, wire::Message& message);
  void forget(protocol::ChannelId channel_id);
  void request_step();

  void submit(std::vector<protocol::Operation> operations, Coordinator::Reader reader);
  void pin(Epoch epoch, Duration lifetime) { readers_.pin(epoch, lifetime); }
  void note_unreadable(const std::vector<Address>& holders, Time since);
  void hear_local_launcher(const std::string& process) { attempts_.hear_local_launcher(process); }
  void describe(Health& health) const;
  uint64_t published_index() const { return context_.published().index(); }
  std::optional<protocol::Head> published_head(uint64_t index) const;

 private:
  bool founded() const { return !context_.appended().loads().empty(); }
  bool may_publish(uint64_t index);
  void resign(const std::string& why, Duration pause = {});
  void give_parameters(protocol::ChannelId channel_id, RunId run);
  void tick();
  bool is_calm() const;
  Duration until_next_tick() const;
  void step();
  void step_after_takeover();
  void register_newcomers();
  void record_silent_ranks();
  void direct_ranks(bool always);
  void send_heartbeats();
  void yield_if_isolated();
  void yield_if_without_quorum();

  // These, and describe(), are in leader_status.cpp.
  // The ranks whose hung disks hold up the takeover, or every entry.
  std::vector<protocol::NodeCard> awaited_disks() const;
  std::string waiting_for() const;
  std::string missing_link() const;
  std::string held_unbuffered_runs() const;
  std::string held_large_runs() const;
  RankHealth health_of(const RankName& name, const RankView& rank) const;

  Election& election_;
  Witness& witness_;
  Rivals& rivals_;
  LeaderContext context_;
  EtcdLedger etcd_;
  RankSessions sessions_{context_};
  Takeover takeover_;
  Sequencer sequencer_{context_, sessions_, etcd_};
  Standstill standstill_{context_, sessions_, takeover_};
  Readers readers_{context_, sessions_, sequencer_, standstill_, etcd_};
  Attempts attempts_{context_, sessions_, sequencer_};
  Epochs epochs_{context_, sessions_, sequencer_, attempts_};
  LostCopies lost_copies_{context_, sessions_.views()};
  Placement placement_{context_, sessions_, sequencer_};
  VoterCheck voter_check_{context_, sessions_, sequencer_};
  VoterChooser voters_{context_, sessions_, sequencer_, voter_check_};
  Reach reach_{context_, sessions_, epochs_};
  Stragglers stragglers_{context_, sessions_, epochs_, placement_};

  bool resigned_ = false;
  bool founding_ = false;
  uint64_t sequence_ = 0;
  std::map<RankName, Sequencer::Ticket> registrations_;  // the last of each
  Sequencer::Ticket timers_ticket_ = 0;
  Time last_heartbeat_ = context_.now();
  Time last_tick_;
  Time last_in_company_;
  Time last_with_quorum_ = context_.now();
  uint64_t head_with_quorum_ = 0;     // the ledger's length then
  std::vector<RankName> unreadable_;  // those of the last note_unreadable() that were up
  Deferred step_;
  Deferred tick_{context_.loop, [this] { tick(); }};
  Lifetime lifetime_;
};

}  // namespace quorra::coordinator
