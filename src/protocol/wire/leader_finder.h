#pragma once

#include <optional>
#include <vector>

#include "protocol/wire/channel.h"

namespace quorra::protocol {

// Asks the coordinators who leads, on a link of its own. A node that has not heard from its leader
// for a while can then keep waiting for it, and look for the next one at the same time.
class LeaderFinder {
 public:
  // `first_hand`: the leader itself said so. Must not destroy the finder.
  using Handler = std::function<void(const Address& leader, bool first_hand)>;

  LeaderFinder(Network& network, Handler on_named)
      : network_(network), on_named_(std::move(on_named)) {}

  // Call it a few times a second. It keeps asking a coordinator that answers, and otherwise tries
  // the next of `candidates`. With `complain`, it also tells them when they have long named a
  // leader that this node cannot reach.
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
