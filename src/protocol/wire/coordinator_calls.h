#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/wire/channel.h"

namespace quorra::protocol {

// One caller's links to the coordinators. It has at most one to each, which keeps its place in
// line, and serves both to ask who leads and to speak to the leader. So no line grows longer than
// the crowd is large (journal/crowds.md).
class CoordinatorCalls {
 public:
  // Either may destroy this object.
  struct Handlers {
    std::function<void(const Address& from, wire::Message& message)> on_message;
    std::function<void(const Address& from, const std::string& reason)> on_closed;
  };

  // `is_patient`: each new link to a coordinator that has not answered gets twice as long.
  CoordinatorCalls(Loop& loop, Network& network, Handlers handlers, bool is_patient)
      : loop_(loop), network_(network), handlers_(std::move(handlers)), is_patient_(is_patient) {}

  // The link that its machine has taken, or else a new one. It is valid until it closes, or is hung
  // up on.
  Channel& call(const Address& address);
  void hang_up(const Address& address) { calls_.at(address).channel.reset(); }
  // The leader has spoken, so the search is over.
  void keep_only(const Address& leader);

  // These are about the last link to a coordinator that has been called.
  bool was_greeted(const Address& address) const { return calls_.at(address).was_greeted(); }
  bool owes_answer(const Address& address) const { return calls_.at(address).unanswered > 0; }

  // Opens a link to each of `candidates` that lacks one, since any of them may be the next leader.
  // It leaves the link to `in_use` as it is.
  void call_all(const std::function<std::vector<Address>()>& candidates, const Address& in_use);
  // Call it a few times a second. With `complain`, it also tells them when they have long named a
  // leader that this node cannot reach, and for how long no call to it has even been taken.
  void ask_all_but(const Address& skipped, bool complain, Duration untaken,
                   const std::optional<wire::WhoLeads::Vote>& vote);

 private:
  struct Call {
    std::optional<Channel> channel;
    Time dialled_at;
    bool has_closed = false;
    uint32_t unanswered = 0;
    uint32_t doublings = 0;
    Address named;
    uint32_t times_named = 0;

    bool is_live() const { return channel && !has_closed; }
    bool was_greeted() const { return channel && channel->last_heard() > dialled_at; }
  };

  void dial(const Address& address, Call& call);
  void receive(const Address& from, wire::Message& message);

  Loop& loop_;
  Network& network_;
  const Handlers handlers_;
  const bool is_patient_;
  std::map<Address, Call> calls_;
  uint32_t rounds_ = 0;
  uint32_t next_listing_ = 0;
};

}  // namespace quorra::protocol
