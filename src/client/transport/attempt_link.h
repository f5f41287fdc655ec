#pragma once

#include <optional>

#include "client/transport/directions.h"
#include "protocol/wire/leader_link.h"

namespace quorra::client {

// The conversation about one attempt between a run's first MPI rank and whichever coordinator
// leads. It survives any number of changes of leader. It may be destroyed from inside its handlers.
class AttemptLink {
 public:
  struct Handlers {
    // Called at most once.
    std::function<void(const wire::Admitted&)> on_admitted;
    // Called whenever the leader gives new ones after that, for every Sender of the run.
    std::function<void(const Directions&)> on_directions;
    // The last call, with or without an admission before it.
    std::function<void(const wire::Outcome&)> on_outcome;
  };

  AttemptLink(Loop& loop, Network& network, Contacts& contacts, wire::Attach attach,
              Handlers handlers);

  // Every rank of the run has handed over this many slabs.
  void advance(uint32_t slabs_sent);
  void set_share(float share) { progress_.share = share; }
  // Every rank has handed over every slab: the attempt may be committed.
  void seal(std::vector<uint32_t> rounded_fields = {},
            std::vector<protocol::PlaceMesh> places = {});
  // Asks for the attempt to be fenced, even before admission. Only on_outcome tells whether it was.
  void abandon(std::string reason, bool counts = true, bool bad_input = false,
               bool doubtful = false);

  // Why no leader is answering; empty while one is.
  std::string trouble() const { return leader_ ? leader_->trouble() : std::string(); }

 private:
  void call();
  void wait(const wire::RetryLater& retry);
  void introduce();
  void receive(wire::Message& message);
  void report();
  void end_rest();

  Loop& loop_;
  Network& network_;
  Contacts& contacts_;
  const wire::Attach attach_;
  const Handlers handlers_;
  bool admitted_ = false;
  wire::Progress progress_;
  Directions directions_;
  std::optional<wire::Abandon> abandon_;
  uint64_t introductions_ = 0;
  std::optional<protocol::LeaderLink> leader_;  // until the outcome, unless it was told to hang up
  Ticker heartbeat_;
  Lifetime lifetime_;
};

}  // namespace quorra::client
