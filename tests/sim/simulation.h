#pragma once

#include <map>
#include <string>

#include "env/loop.h"

namespace quorra::simulated {

struct Verdict {
  std::string violation;  // empty if every promise was kept
  uint64_t fingerprint = 0;
  Duration elapsed{};
  std::map<std::string, uint32_t> tally;  // of faults, and of how the study went
};

// One whole study, whose shape, load and faults all come from the seed.
Verdict simulate(uint64_t seed, bool trace);

}  // namespace quorra::simulated
