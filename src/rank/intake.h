#pragma once

#include <map>

#include "protocol/wire/inbound_channels.h"
#include "rank/context.h"
#include "rank/staging.h"

namespace quorra::rank {

// The rank's side of the conversation with solvers: grants them staging, and takes their values.
class Intake {
 public:
  Intake(RankContext& context, protocol::InboundChannels& inbound)
      : context_(context), inbound_(inbound), staging_(context.config.layout, 0) {}

  void receive(protocol::ChannelId channel_id, const wire::OpenStream& opening);
  void receive(protocol::ChannelId channel_id, const wire::Values& values, const Buffer& payload);
  void forget(protocol::ChannelId channel_id);
  // `folded`: every primary shard has folded the present proposal. `loading`: the primary shards,
  // in order, that are not in memory yet.
  void reconcile(bool folded, std::vector<ShardId> loading, size_t most_senders);
  void heartbeat();

  const Staging& staging() const { return staging_; }

 private:
  struct Sender {
    wire::OpenStream opening;
    Time finishes_at;
    // What its last Grant was based on.
    uint64_t slot_id = 0;
    std::pair<uint64_t, uint64_t> versions;  // of the placement, and of the lists of shards
    std::vector<ShardId> granted;
  };

  // All that decides the slots and the grants, apart from the senders themselves.
  struct Basis {
    protocol::Head head;
    ProposalId proposal;
    bool folded;
    std::vector<Token> sealed;
    uint64_t loading_version, most_senders, budget, buffered_budget, largest_run;
    bool operator==(const Basis&) const = default;
  };

  void follow_ledger();
  Staging::Demand demand(bool folded) const;
  void shed_senders(size_t most);
  void update_grant(protocol::ChannelId channel_id, Sender& sender);

  RankContext& context_;
  protocol::InboundChannels& inbound_;
  Staging staging_;
  std::map<protocol::ChannelId, Sender> senders_;
  protocol::Head followed_;  // the ledger from which these two come
  std::vector<Token> live_;  // sorted
  std::vector<Token> unbuffered_;
  std::vector<ShardId> loading_;
  std::vector<ShardId> without_memory_;
  uint64_t loading_version_ = 0;
  bool is_anyone_waiting_ = false;  // for a slot
  std::optional<Basis> basis_;      // of the last reconcile(), unless a sender has had news since
};

}  // namespace quorra::rank
