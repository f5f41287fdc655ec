#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/wire/channel.h"

namespace quorra::protocol {

// Asks the coordinators who leads, on links of its own. A node that has not heard from its leader
// for a while can then keep waiting for it, and look for the next one at the same time.
class LeaderFinder {
 public:
  // `first_hand`: the leader itself said so. Must not destroy the finder.
  using Handler = std::function<void(const Address& leader, bool first_hand)>;

  // `is_patient`: each new link to a coordinator that has not answered gets twice as long.
  LeaderFinder(Network& network, Handler on_named, bool is_patient)
      : network_(network), on_named_(std::move(on_named)), is_patient_(is_patient) {}

  // Opens a link to each of `candidates` that lacks one, since any of them may be the next leader.
  void dial(const std::function<std::vector<Address>()>& candidates, Duration patience);
  // Call it a few times a second. With `complain`, it also tells them when they have long named a
  // leader that this node cannot reach, and for how long no call to it has even been taken.
  void ask(bool complain, Duration untaken, const std::optional<wire::WhoLeads::Vote>& vote);

 private:
  struct Asked {
    std::optional<Channel> channel;
    uint32_t unanswered = 0;
    Address named;
    uint32_t times_named = 0;
  };

  void receive(const Address& from, const wire::Message& message);

  Network& network_;
  Handler on_named_;
  const bool is_patient_;
  std::map<Address, Asked> asked_;
  std::map<Address, uint32_t> doublings_;
  uint64_t rounds_ = 0, next_listing_ = 0;
};

}  // namespace quorra::protocol
