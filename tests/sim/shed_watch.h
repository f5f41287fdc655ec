#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Notes each rank that the leader sheds from now on.
class ShedWatch {
 public:
  explicit ShedWatch(SimulatedStudy& study)
      : ticker_(study.add_node("shed-watch"), 200ms, [this, &study] {
          const CoordinatorMachine* leader = study.leader();
          if (!leader) return;
          for (const coordinator::RankHealth& rank : leader->health().ranks) {
            if (rank.state != coordinator::RankHealth::State::kSlow) continue;
            first_shed_at.try_emplace(rank.card.name, study.world.now());
          }
        }) {}

  std::map<RankName, Time> first_shed_at;

 private:
  Ticker ticker_;
};

}  // namespace quorra::simulated
