#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// Finds ranks that answer the leader but hold up the study, by comparison with their peers.
//
// Whatever is slow in a rank, the symptom is the same: all the others are waiting for it. A rank
// that is waited for most of the time is marked slow, and loses its shards. It gets them back when
// it passes speed tests about as quickly as a healthy rank.
class Stragglers {
 public:
  Stragglers(LeaderContext& context, RankSessions& sessions)
      : context_(context), sessions_(sessions), last_step_(context.now()) {}

  // What the study is waiting for at this moment.
  struct Waits {
    bool runs = false;              // any finished run, for its acknowledgment
    std::vector<RankName> busy;     // to finish their part of a commit
    std::vector<RankName> starved;  // for values to reach them
    std::vector<RankName> stuck;    // to go on copying or loading
    std::set<RankName> arriving;    // to take on shards, which is work that their peers do not have
  };

  void step(Waits waits);
  void receive(protocol::ChannelId channel_id, const wire::SpeedTest& speed_test);

 private:
  struct Record {
    double blame = 0;  // the recent share of time for which it has held up all the others
    std::optional<Time> awaited_since;
    Duration held_up{};  // for how long in all, since the last commit
    Duration away{};     // in its present absence
    uint32_t offences = 0;
    uint32_t suspicions = 0;
    uint32_t speed_tests_passed = 0;
    Time cleared_at;
    Time earliest_return;
    std::optional<Duration> speed_test_time;  // in the present round
    uint64_t bytes_received = 0;
    double intake = 0;       // bytes a second for each primary shard, lately
    double best_intake = 0;  // the same at its recent best
  };

  bool on_one_small_host(const std::vector<RankName>& ranks) const;
  void measure_intake();
  bool trickles(const RankName& rank) const;
  // How long the evidence against a rank must last.
  Duration timeout(const RankView& rank) const;
  // The same, when it lets nothing at all be committed.
  Duration timeout_with_standstill(const RankView& rank) const;
  void assign_blame(Duration elapsed, const std::set<RankName>& excused);
  void time_standstill(Duration elapsed, bool runs_wait);
  void shed(const RankName& rank, std::string_view why);
  void isolate_the_unreachable();
  void speed_test();
  void judge_speed_tests();
  void recall_if_needed();
  bool can_spare_one() const;
  void suspect(const RankName& rank, std::string why);

  LeaderContext& context_;
  RankSessions& sessions_;
  std::map<RankName, Record> records_;
  std::vector<RankName> laggards_;
  Time last_step_;
  Time intake_measured_at_;
  Epoch epoch_ = 0;
  uint64_t usual_stored_bytes_ = 0;
  double usual_best_intake_ = 0;
  Duration crowded_for_{};  // for which many ranks have now been busy
  double pace_ = 0;         // the same at its recent longest, in seconds
  RankName disputed_;
  Time disputed_since_;
  uint64_t speed_test_round_ = 0;
  Time speed_tested_at_;
  std::vector<Duration> healthy_speed_test_times_;
};

}  // namespace quorra::coordinator
