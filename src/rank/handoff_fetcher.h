#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/wire/channel.h"
#include "rank/context.h"
#include "rank/staged_run.h"

namespace quorra::rank {

// Fetches from their keepers the handoffs that this rank's late primaries must fold next, and holds
// them in memory for as long as the leader's directive lists them.
class HandoffFetcher {
 public:
  // `channel_to` returns null for a rank that cannot be called just now.
  HandoffFetcher(RankContext& context,
                 std::function<protocol::Channel*(const RankName&)> channel_to)
      : context_(context), channel_to_(std::move(channel_to)) {}

  void reconcile();
  void receive(const RankName& keeper, const wire::Handoff& handoff, const Buffer& segment);
  // The channel to this rank has closed.
  void forget(const RankName& keeper);

  // Whether the directive names this rank as a keeper.
  bool needs(const RankName& keeper) const;
  std::optional<RunValues> fetched(wire::HandoffId id) const;

 private:
  struct Fetch {
    std::set<RankName> asked;  // and yet to answer
    size_t turn = 0;           // which of the keepers to ask next
    Time next_ask_at;
    bool arrived = false;
    std::shared_ptr<StagedRun> run;  // once it has also been checked
    Lifetime lifetime;
  };

  void ask(const wire::FetchHandoff& order, Fetch& fetch);

  RankContext& context_;
  const std::function<protocol::Channel*(const RankName&)> channel_to_;
  std::map<wire::HandoffId, Fetch> fetches_;
  // About the largest of those that came lately. Codes and dry cells take far less than values.
  uint64_t usual_bytes_ = 0;
};

}  // namespace quorra::rank
