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
    uint64_t bytes_received = 0;
    double intake = 0;       // bytes a second, lately
    double best_intake = 0;  // the same at its recent best
  };

  void measure_intake();
  bool trickles(const RankName& rank) const;
  // How long the evidence against a rank must last.
  Duration patience(const RankView& rank) const;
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
  Time intake_measured_at_;
  double usual_best_intake_ = 0;
  Duration crowded_for_{};  // for which many ranks have now been busy
  double pace_ = 0;         // the same at its recent longest, in seconds
  RankName disputed_;
  Time disputed_since_;
  uint64_t probe_round_ = 0;
  Time probed_at_;
  std::vector<Duration> healthy_probe_times_;
};

}  // namespace quorra
