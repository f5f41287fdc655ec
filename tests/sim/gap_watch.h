#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// The longest time for which no run was acknowledged.
class GapWatch {
 public:
  explicit GapWatch(SimulatedStudy& study)
      : last_(study.world.now()), ticker_(study.add_node("gaps"), 100ms, [this, &study] {
          const auto counted = std::ranges::count_if(study.solvers, &Solver::counted);
          if (std::exchange(counted_, counted) != counted || counted == std::ssize(study.solvers))
            last_ = study.world.now();
          longest = std::max(longest, study.world.now() - last_);
        }) {}

  Duration longest{};

 private:
  Time last_;
  ptrdiff_t counted_ = 0;
  Ticker ticker_;
};

}  // namespace quorra::simulated
