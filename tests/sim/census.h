#pragma once

#include "sim/workload.h"

namespace quorra::simulated {

using Tally = std::map<std::string, uint32_t>;

// Notes which situations one study really gets into, since a sweep proves nothing about those that
// its seeds never reach. It only watches.
class Census {
 public:
  Census(SimulatedStudy& study, Workload& workload);

  void note_lost_host() { seen_.host_lost = true; }
  // Every situation, with 1 if it arose and 0 if not.
  Tally tally() const;

 private:
  struct Seen {
    bool handoff_fetched = false, handoff_from_several_machines = false;
    bool sparse_part = false, sparse_handoff = false;
    bool rest = false, new_leader_with_rests = false, new_leader_with_handoffs = false;
    bool shed = false, primary_woke = false, unbuffered_waited = false, host_lost = false;
    bool kept_disk_spent = false;
    bool budget_full = false, record_refused = false, overflow = false, overflow_spent = false;
    bool snapshot_to_a_rank = false, snapshot_to_a_leader = false, snapshot_in_etcd = false;
  };
  // A rank as it was when the leader last called it up.
  struct LastUp {
    std::pair<const Node*, uint64_t> process;
    uint32_t primaries = 0;
    bool silent_since = false;
  };

  void overhear(const Node& from, const Address& to, const wire::Message& message, size_t payload);
  void look();
  void look_at(const coordinator::RankHealth& rank, bool handoffs);
  bool has_a_round_inside_an_epoch() const;

  SimulatedStudy& study_;
  Workload& workload_;
  Seen seen_;
  Term term_ = 0;
  Time resting_until_;
  std::set<std::pair<Address, Address>> handing_off_;  // from a sender to a keeper
  std::map<RankName, LastUp> last_up_;
  Ticker ticker_;
};

}  // namespace quorra::simulated
