#pragma once

#include <optional>
#include <vector>

#include "protocol/wire/channel.h"

namespace quorra::protocol {

// Asks the coordinators who leads, on a link of its own, so that a node which has heard from no
// leader for a while need not choose between waiting for one and looking for the next.
class LeaderFinder {
 public:
  // `first_hand`: the leader itself said so. Must not destroy the finder.
  using Handler = std::function<void(const Address& leader, bool first_hand)>;

  LeaderFinder(Network& network, Handler on_named)
      : network_(network), on_named_(std::move(on_named)) {}

  // Call a few times a second. It stays with a coordinator that answers, and otherwise takes the
  // next of `candidates`. If `complain`, it says when the one that they name stays unheard.
  void ask(const std::function<std::vector<Address>()>& candidates, bool complain);

 private:
  void receive(const wire::Message& message);

  Network& network_;
  Handler on_named_;
  std::optional<Channel> channel_;
  Address asked_;
  uint64_t turn_ = 0;
  uint32_t unanswered_ = 0;
  Address named_;
  uint32_t times_named_ = 0;
};

}  // namespace quorra::protocol
