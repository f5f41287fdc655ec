#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/placement/observer.h"
#include "coordinator/placement/reach.h"

namespace quorra::coordinator {

// Shows the Shedder what the ranks report, and marks the ranks that it sheds. Such a rank has no
// more work to be late with, so it is sent speed tests. It is forgiven when it passes them about as
// quickly as a healthy rank.
class Stragglers {
 public:
  Stragglers(LeaderContext& context, RankSessions& sessions, const Epochs& epochs,
             const Placement& placement)
      : context_(context),
        sessions_(sessions),
        observer_(context, sessions, epochs, placement),
        shedder_(context.replicas()) {}

  void tick(const Reach& reach);
  void receive(protocol::ChannelId channel_id, const wire::SpeedTest& speed_test);

  // Leaves out those that have been late for only a moment.
  std::vector<LateShards> late_shards() const;

 private:
  struct Trial {
    bool awaited = false;        // in the present round
    std::deque<Duration> times;  // of its last few tests, since it last left one unanswered
  };

  void note_late_shards(std::span<const Delay> delays, std::span<const RankName> causes);
  void send_speed_tests();
  void judge_speed_tests();
  bool passes(const Trial& trial) const;

  LeaderContext& context_;
  RankSessions& sessions_;
  Observer observer_;
  Shedder shedder_;
  Time ticked_at_ = context_.now();
  std::map<RankName, LateShards> late_;
  std::map<RankName, Trial> trials_;  // of the shed ranks
  uint64_t speed_test_round_ = 0;
  Time round_began_;
  Time speed_tested_at_;  // or when there was last nobody to test
  std::deque<Duration> healthy_speed_test_times_;
};

}  // namespace quorra::coordinator
