#pragma once

#include <map>

#include "protocol/wire/visitors.h"
#include "rank/context.h"
#include "rank/staging.h"

namespace quorra {

// The rank's side of the conversation with solvers: grants them staging, and takes their values.
class Intake {
 public:
  Intake(RankContext& context, Visitors& visitors)
      : context_(context),
        visitors_(visitors),
        staging_(context.config.layout, context.config.staging_bytes) {}

  void receive(VisitorId visitor, const wire::Offer& offer);
  void receive(VisitorId visitor, const wire::Values& values, const Buffer& bulk);
  void forget(VisitorId visitor);
  // `folded`: every primary shard has folded the present proposal.
  void reconcile(bool folded, size_t most_senders);
  void heartbeat();

  const Staging& staging() const { return staging_; }

 private:
  struct Sender {
    wire::Offer offer;
    // What its last Grant was based on.
    uint64_t tenancy = 0;
    uint64_t placement_version = 0;
    std::vector<ShardId> granted;
  };

  void follow_ledger();
  Staging::Demand demand(bool folded) const;
  void shed_senders(size_t most);
  void update_grant(VisitorId visitor, Sender& sender);

  RankContext& context_;
  Visitors& visitors_;
  Staging staging_;
  std::map<VisitorId, Sender> senders_;
  Head followed_;            // the ledger from which these two come
  std::vector<Token> live_;  // sorted
  std::vector<Token> pinned_;
};

}  // namespace quorra
