#pragma once

#include "client/transport/attempt_link.h"
#include "client/transport/sender.h"
#include "client/transport/slab_coder.h"
#include "sim/checker.h"

namespace quorra::simulated {

// One attempt at a run, on machines of its own, speaking through the shipping client.
class Solver {
 public:
  struct Options {
    uint32_t claim = 0;
    bool unbuffered = false;     // keeps only about one slab
    bool spills = false;         // likewise, and the others on `disk`, unless it is unbuffered
    std::optional<MeshId> mesh;  // if it gives a fingerprint
    uint32_t senders = 2;
    bool spread =
        false;  // each sender has a machine to itself, and only the first hears the leader
    Duration step_time = 10ms;
    bool steady = false;  // or else each step's time is drawn, and a few are very long
    uint32_t stop_after_steps = UINT32_MAX;  // then it waits for go_on()
    uint64_t most_kept_code_bytes = study::kMostKeptCodeBytes;
  };

  Solver(Cluster& cluster, Checker& checker, RunId run, Options options);

  // For so many more steps; by default, to the end.
  void go_on(std::optional<uint32_t> steps = {});
  void kill();
  void abandon();

  RunId run() const { return run_; }
  Token token() const { return token_; }
  uint32_t claim() const { return options_.claim; }
  bool unbuffered() const { return options_.unbuffered; }
  Node& node() const { return node_; }
  // That one, and once it is admitted those of its other senders.
  const std::vector<Node*>& machines() const { return machines_; }
  bool sealed() const { return steps_sent_ == cluster_.shape.steps; }
  bool admitted() const { return !senders_.empty(); }
  // It is at work on a step, which will end whatever the servers do.
  bool computing() const { return computing_ && node_.running() && !node_.paused(); }
  uint32_t steps_sent() const { return steps_sent_; }
  const std::optional<wire::Outcome>& outcome() const { return outcome_; }
  bool counted() const { return outcome_ && outcome_->counted; }
  bool spill_failed() const { return spill_failed_; }

  SimulatedDisk disk;  // with a file for each sender, under its number

 private:
  void begin(const wire::Admitted& admitted);
  void hear(const client::Directions& directions);
  void pass_directions_on();
  void tell_sender(uint32_t part, std::function<void(client::Sender&)> task);
  void schedule_step();
  void send_step();
  void end(const wire::Outcome& outcome);

  Cluster& cluster_;
  Checker& checker_;
  const RunId run_;
  Options options_;
  Node& node_;
  std::vector<Node*> machines_{&node_};
  const Token token_;
  std::optional<client::AttemptLink> link_;
  std::deque<client::Sender> senders_;
  std::deque<client::SlabCoder> coders_;          // one for each sender
  std::optional<client::Directions> directions_;  // that the senders have yet to be told
  uint32_t steps_sent_ = 0;
  uint32_t slabs_sent_ = 0;
  bool computing_ = false;
  bool spill_failed_ = false;
  std::optional<wire::Outcome> outcome_;
};

}  // namespace quorra::simulated
