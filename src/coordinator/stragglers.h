#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/roster.h"

namespace quorra {

// Finds ranks that answer the leader but hold up the study, by comparison with their peers.
//
// Whatever is slow in a rank, the symptom is the same: all the others are waiting for it. A rank
// that is waited for most of the time is marked slow, and loses its shards. It gets them back when
// it passes probes about as quickly as a healthy rank.
class Stragglers {
 public:
  Stragglers(Reign& reign, Roster& roster)
      : reign_(reign), roster_(roster), last_step_(reign.now()) {}

  // The study is waiting at this moment for the `busy` ranks to finish their work, and for values
  // to reach the `starved` ones.
  void step(std::vector<RankName> busy, std::vector<RankName> starved);
  void receive(VisitorId visitor, const wire::Probe& probe);

 private:
  struct Record {
    double blame = 0;  // the recent share of time for which it has held up all the others
    std::optional<Time> awaited_since;
    uint32_t offences = 0;
    uint32_t suspicions = 0;
    uint32_t probes_passed = 0;
    Time cleared_at;
    Time earliest_return;
    std::optional<Duration> probe_time;  // in the present round
  };

  void assign_blame(Duration elapsed);
  void isolate_the_unreachable();
  void probe();
  void judge_probes();
  void recall_if_needed();
  bool can_spare_one() const;
  void suspect(const RankName& rank, std::string why);

  Reign& reign_;
  Roster& roster_;
  std::map<RankName, Record> records_;
  std::vector<RankName> laggards_;
  Time last_step_;
  std::optional<Time> disputed_since_;
  uint64_t probe_round_ = 0;
  Time probed_at_;
  std::vector<Duration> healthy_probe_times_;
};

}  // namespace quorra
