#pragma once

#include <optional>
#include <vector>

#include "platform/env/contacts.h"
#include "protocol/wire/coordinator_calls.h"

namespace quorra::protocol {

// Keeps a channel to whichever coordinator leads: follows redirects, and moves on from one that
// closes or goes silent. It never gives up. It may be destroyed from inside its handlers.
class LeaderLink {
 public:
  struct Handlers {
    // A new channel is open, and nothing sent earlier is known to have arrived: say it all again.
    Task on_connected;
    std::function<void(wire::Message& message)> on_message;
    // Optional: what a rank tells the standbys once no leader has spoken for kVoteAfter.
    std::function<std::optional<wire::WhoLeads::Vote>()> vote;
  };

  enum class Caller {
    kRank,     // it never calls less often, since the study waits for it
    kAttempt,  // it asks the standbys to replace a leader that cannot be reached from here
    kRequest,  // every process of every solver may have one, so it calls least
  };

  LeaderLink(Loop& loop, Network& network, Contacts& contacts, Handlers handlers, Caller caller);

  // For so long from now it dials again almost at once, since the whole study may be starting.
  void hurry_for(Duration time) { hurries_until_ = loop_.now() + time; }
  // Dropped if there is no channel at the moment. It ends any rest.
  void send(const wire::Message& message);
  // Whether the leader has sent a Rest since the last send(). Its silence is not held against it
  // meanwhile, so the owner must end the rest in time.
  bool resting() const { return resting_; }
  // Why the last channel ended; empty once a leader has spoken on the present one.
  const std::string& trouble() const { return trouble_; }
  // The latest entry that any leader has said is published.
  const Head& seen() const { return seen_; }

 private:
  void watch();
  Duration silence() const;
  void search();
  void hear_of(const Address& leader, bool first_hand);
  void note(const Head& published);
  Duration courtesy();
  void dial();
  void receive(const Address& from, wire::Message& message);
  void hear_leader(wire::Message& message);
  // Both turn to another coordinator, but the first keeps its place with this one.
  void move_on(const std::string& reason);
  void hang_up(const std::string& reason);

  Loop& loop_;
  Contacts& contacts_;
  Handlers handlers_;
  const Caller caller_;
  CoordinatorCalls calls_;
  Channel* channel_ = nullptr;  // the one of those on which the owner speaks
  Address address_;
  Time turned_at_;           // to that address
  Duration spread_{};        // over which the solvers of this study spread their calls
  Duration search_delay_{};  // this one's place in that
  Address suggested_;
  bool resting_ = false;
  Time excused_until_;  // the leader's silence, by a rest or by a delay here
  Time last_tick_ = loop_.now();
  uint32_t ticks_without_leader_ = 0;
  uint32_t ticks_untaken_ = 0;  // since then, or since a call was last seen to wait its turn
  uint32_t mute_links_ = 0;     // since then: they opened, and had no answer in time
  Time search_may_dial_at_;
  Time hurries_until_;
  std::vector<Address> learnt_;
  Head seen_;
  uint64_t turn_ = 0;
  uint32_t failures_ = 0;
  std::string trouble_ = "no coordinator has answered yet";
  Ticker watchdog_;
  Lifetime lifetime_;
};

}  // namespace quorra::protocol
