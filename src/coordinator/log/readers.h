#pragma once

#include <map>
#include <optional>

#include "coordinator/log/sequencer.h"
#include "coordinator/log/standstill.h"

namespace quorra::coordinator {

// Shows readers the published ledger, but only once etcd and enough ranks have confirmed that this
// leader still led after the reader asked. So a deposed leader cannot give a stale answer. It also
// keeps the readers' pins.
class Readers {
 public:
  Readers(LeaderContext& context, RankSessions& sessions, const Sequencer& sequencer,
          const Standstill& standstill, EtcdLedger& etcd)
      : context_(context),
        sessions_(sessions),
        sequencer_(sequencer),
        standstill_(standstill),
        etcd_(etcd) {}
  // Turns away the readers that still wait.
  ~Readers();

  bool may_show() const { return context_.serving() || standstill_.is_likely(); }
  // The reader waits until `ticket` is published.
  void add(Coordinator::Reader reader, Sequencer::Ticket ticket);
  // Returns true if a round of confirmation has begun. Every rank must then be sent a directive
  // numbered `sequence`, which its next report echoes.
  bool step(uint64_t sequence);

  // Renews any longer pin too, so that a snapshot in use outranks newer ones that are idle.
  void pin(Epoch epoch, Duration lifetime);
  struct Pins {
    std::vector<Epoch> listed;  // those that would last longest, in that order
    wire::EpochSpan further;    // around all the others
    wire::LastingPins lasting;
  };
  Pins pins();

 private:
  struct Waiting {
    Coordinator::Reader reader;
    Sequencer::Ticket ticket = 0;
    uint64_t round = 0;  // the first that begins after the request
    Time deadline;
  };
  struct Pin {
    Duration lifetime{};
    Time until;
  };
  struct Round {
    uint64_t sequence = 0;
    bool etcd_agrees = false;
  };

  bool enough_echo(uint64_t sequence) const;

  LeaderContext& context_;
  RankSessions& sessions_;
  const Sequencer& sequencer_;
  const Standstill& standstill_;
  EtcdLedger& etcd_;
  std::vector<Waiting> waiting_;
  std::optional<Round> round_;
  uint64_t rounds_done_ = 0;
  std::map<Epoch, Pin> pins_;
  std::map<Time, wire::EpochSpan> unlisted_pins_;  // by when they end
  std::map<Epoch, Pin> displaced_;                 // those again, for a read that renews one
};

}  // namespace quorra::coordinator
