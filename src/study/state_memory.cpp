#include "study/state_memory.h"

namespace quorra::study {

EpochCap::EpochCap(const Layout& layout) : layout_(layout) {
  for (const Field& field : layout.fields) {
    estimators_.push_back(estimator::make_estimator(layout.estimator, field.precision));
  }
}

size_t EpochCap::most_runs_after(uint32_t runs) const {
  if (runs == last_answer_.first) return last_answer_.second;
  const double shards = double(layout_.shards()) / std::max(layout_.home_ranks, 1u);
  std::vector<std::pair<uint32_t, double>> rounds;  // of a rank's slabs: when, and of what size
  double state = 0;
  for (const auto& estimator : estimators_) {
    const double bytes = shards * double(estimator->state_bytes(layout_.slab(0, 0), runs + 1));
    for (uint32_t step = 0; step < layout_.steps; ++step, state += bytes) {
      rounds.emplace_back(estimator->next_round(step, runs), bytes);
    }
  }
  std::ranges::sort(rounds);
  // A round after an epoch's last run doubles nothing, since it waits for the publication.
  last_answer_ = {runs, SIZE_MAX};
  if (most_doubled(state) == state) return SIZE_MAX;
  for (double doubled = 0; const auto& [round, bytes] : rounds) {
    if ((doubled += bytes) > most_doubled(state)) return last_answer_.second = round - runs;
  }
  return SIZE_MAX;
}

}  // namespace quorra::study
