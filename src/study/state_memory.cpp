#include "study/state_memory.h"

#include "estimator/moments/levels.h"
#include "estimator/moments/moments.h"
#include "estimator/stated/promise.h"

namespace quorra::study {

size_t marker_bytes(const estimator::SlabState& state) {
  size_t bytes = 0;
  for (const estimator::SlabState& one : state.scenarios()) {
    const estimator::Settled& settled = one.settled();
    bytes +=
        settled.keys.size() + settled.counts.size() + settled.escapes.size() + one.backlog_bytes();
  }
  return bytes;
}

static double of_all_series(const Layout& layout, const Field& field, uint32_t runs, auto bytes) {
  if (layout.estimator.kind != estimator::EstimatorKind::kStated) return 0;
  const estimator::stated::Promise promise(layout.spec_of(field));
  return double(layout.places[field.place].cells) * field.steps * layout.scenarios.count() *
         double((promise.*bytes)(estimator::value_bytes(field.precision),
                                 layout.scenarios.draws(runs)));
}

double planned_markers(const Layout& layout, const Field& field, uint32_t runs) {
  return of_all_series(layout, field, runs, &estimator::stated::Promise::peak_bytes);
}

BeyondSlots beyond_slots(const Layout& layout, const Field& field, uint32_t runs) {
  return {planned_markers(layout, field, runs) - planned_markers(layout, field, 0),
          of_all_series(layout, field, runs, &estimator::stated::Promise::retry_bytes)};
}

BeyondSlots beyond_slots(const Layout& layout, uint32_t runs) {
  BeyondSlots beyond;
  for (const Field& field : layout.fields) {
    const auto [growth, overflow] = beyond_slots(layout, field, runs);
    beyond.growth += growth, beyond.overflow += overflow;
  }
  return beyond;
}

EpochCap::EpochCap(const Layout& layout) : layout_(layout) {
  for (const Field& field : layout.fields) {
    estimators_.push_back(
        estimator::make_estimator(layout.spec_of_scenario(field), field.precision));
  }
}

size_t EpochCap::most_runs_after(std::span<const RunId> manifest) const {
  if (const auto runs = static_cast<uint32_t>(manifest.size()); runs != last_answer_.first) {
    const uint32_t known = runs > last_answer_.first ? last_answer_.first : 0;
    if (known == 0) counted_.assign(layout_.scenarios.count(), 0);
    for (const RunId run : manifest.subspan(known)) ++counted_[layout_.scenarios.of(run)];
    const double run = double(layout_.run_bytes({0, layout_.shards()})) / layout_.home_ranks;
    const auto most = static_cast<size_t>(std::max(1.0, kMostEpochBytes / run));
    last_answer_ = {runs, std::min(most, runs_until_too_much_doubles())};
  }
  return last_answer_.second;
}

// Any scenario may have all of the epoch's runs.
size_t EpochCap::runs_until_too_much_doubles() const {
  const double shards = double(layout_.shards()) / layout_.home_ranks;
  std::vector<std::pair<uint32_t, double>> rounds;  // of a rank's slabs: how soon, and of what size
  double state = 0;
  for (const uint32_t runs : counted_) {
    for (uint32_t field = 0; field < estimators_.size(); ++field) {
      const auto& estimator = estimators_[field];
      const estimator::Slab slab = layout_.slab(0, layout_.slab_index(field, 0));
      const double bytes = shards * double(estimator->state_bytes(slab, runs + 1));
      const Field& own = layout_.fields[field];
      // The sums of its moments are replaced at times of their own.
      const size_t each = estimator::moments::bytes_per_series(own.precision, own.inputs.size());
      const double sums = own.moments ? shards * slab.cells * double(each) : 0;
      const uint32_t phases = std::min(own.steps, layout_.bundling.phases);
      for (uint32_t step = 0; step < phases; ++step) {
        const uint32_t alike = (own.steps - step + phases - 1) / phases;
        rounds.emplace_back(estimator->next_round(step, runs) - runs, alike * (bytes - sums));
        if (own.moments)
          rounds.emplace_back(estimator::moments::next_settling(step, runs) - runs, alike * sums);
      }
      state += own.steps * bytes;
    }
  }
  std::ranges::sort(rounds);
  // A round after an epoch's last run doubles nothing, since it waits for the publication.
  if (most_doubled(state) == state) return SIZE_MAX;
  for (double doubled = 0; const auto& [round, bytes] : rounds) {
    if ((doubled += bytes) > most_doubled(state)) return round;
  }
  return SIZE_MAX;
}

}  // namespace quorra::study
