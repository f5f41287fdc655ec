// A study's scenarios, and which runs belong to each. Fixed for the life of a study.
#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::estimator {

// A study without scenarios has one, which has no name. The k-th run of a scenario, by id, has the
// k-th draw of the parameters.
struct Scenarios {
  static constexpr size_t kMost = 256;

  std::vector<std::string> names;
  // Each run's scenario, if a table gives it. Otherwise the scenarios take turns.
  std::vector<uint8_t> assigned;
  QUORRA_FIELDS(names, assigned)

  uint32_t count() const { return std::max<uint32_t>(names.size(), 1); }
  uint32_t of(uint32_t run) const {
    if (assigned.empty()) return run % count();
    QUORRA_CHECK(run < assigned.size());
    return assigned[run];
  }

  // How many of the runs 0 to runs - 1 each scenario has.
  std::vector<uint32_t> shares(uint32_t runs) const {
    std::vector<uint32_t> each(count(), assigned.empty() ? runs / count() : 0);
    const size_t rest = assigned.empty() ? runs % count() : std::min<size_t>(runs, assigned.size());
    for (uint32_t run = 0; run < rest; ++run) ++each[of(run)];
    return each;
  }
  // How many draws those runs need.
  uint32_t draws(uint32_t runs) const { return std::ranges::max(shares(runs)); }
  // The draw that each of them has.
  std::vector<uint32_t> draw_of_each(uint32_t runs) const {
    std::vector<uint32_t> next(count()), each(runs);
    for (uint32_t run = 0; run < runs; ++run) each[run] = next[of(run)]++;
    return each;
  }

  // Those of `runs` that a scenario has, in the same order.
  std::vector<uint32_t> runs_of(uint32_t scenario, std::span<const uint32_t> runs) const {
    std::vector<uint32_t> own;
    std::ranges::copy_if(runs, std::back_inserter(own),
                         [&](uint32_t run) { return of(run) == scenario; });
    return own;
  }
};

}  // namespace quorra::estimator
