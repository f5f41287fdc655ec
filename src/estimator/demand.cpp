#include "estimator/demand.h"

#include <algorithm>
#include <cmath>

namespace quorra {

float Demand::below(int rank, int runs) const {
  // Remembers one run count's values, since neighbouring cells ask about the same ranks.
  thread_local std::vector<double> cached_percentiles;
  thread_local std::vector<std::vector<float>> tables(128);
  if (cached_percentiles != percentiles_) {
    cached_percentiles = percentiles_;
    tables.assign(tables.size(), {});
  }
  std::vector<float>& table = tables[runs % tables.size()];
  if (table.size() != size_t(runs) + 1) table.assign(runs + 1, NAN);
  if (!std::isnan(table[rank])) return table[rank];

  double demand = 0.01 * rank / runs;
  for (const double percentile : percentiles_) {
    const double level = percentile / 100;
    const double variance = 4 * level * (1 - level);
    const double spread =
        4 * std::sqrt(variance) * std::sqrt(std::sqrt(runs)) + 30 * variance * variance;
    const double z = (rank - level * runs) / spread;
    demand += 2 / std::sqrt(variance) * z / std::sqrt(std::sqrt(1 + z * z * (1 + z * z)));
  }
  return table[rank] = static_cast<float>(demand);
}

bool Demand::moves_at(int runs) {
  static const std::vector<bool> moves = [] {
    std::vector<bool> at(1 << 16);
    for (size_t n = 1; n < at.size(); n += std::max<size_t>(1, n / 16)) at[n] = true;
    return at;
  }();
  return moves[runs];
}

}  // namespace quorra
