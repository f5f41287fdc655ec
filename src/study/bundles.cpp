#include "study/bundles.h"

#include <map>

#include "study/dry_value.h"

namespace quorra::study {
namespace {

// Wider ones would save little, and a read of one layer adds up its neighbours' codes too.
constexpr uint32_t kBundleCells = 512;

// The same for fields that can share an estimator.
Bytes likeness(const Layout& layout, Field field) {
  const uint64_t period = layout.sampling_period(field);
  const auto mark = layout.dry_ends.empty() ? std::nullopt : Absence(layout, field).stored_mark;
  field.name.clear();
  field.steps = field.first_slab = 0;
  field.derived.reset(), field.never.reset(), field.tolerance.reset();
  field.keep_values &= mark.has_value();
  Bytes bytes = encode(field);
  Encoder(bytes).put(period);
  Encoder(bytes).put(mark);
  return bytes;
}

}  // namespace

// The estimators' rounds repeat after so many steps anyway, so no percentile changes by a bit.
Bundling fresh_bundling(const estimator::EstimatorSpec& spec) {
  return {spec.kind == estimator::EstimatorKind::kStated ? 16u : 128u, kBundleCells};
}

Bundles::Bundles(const Layout& layout) : places_(layout.places) {
  QUORRA_CHECK(layout.bundling.phases > 0);
  std::map<std::string, std::map<uint32_t, BundleIndex>> with_room;  // by likeness and phase
  for (uint32_t index = 0; const Field& field : layout.fields) {
    auto& alike = with_room[std::string(text_of(likeness(layout, field)))];
    for (uint32_t step = 0; step < field.steps; ++step) {
      const uint32_t phase = step % layout.bundling.phases;
      const auto [open, is_new] = alike.try_emplace(phase, size());
      if (is_new) bundles_.push_back({index, field.place, phase});
      Bundle& bundle = bundles_[open->second];
      positions_.push_back({open->second, static_cast<uint32_t>(bundle.slabs.size())});
      bundle.slabs.push_back(field.first_slab + step);
      bundle.steps.push_back(step);
      if (bundle.slabs.size() >= layout.bundling.layers(places_[field.place])) alike.erase(open);
    }
    ++index;
  }
}

estimator::Slab Bundles::joined(ShardId shard, BundleIndex index) const {
  const Bundle& bundle = bundles_[index];
  const Place& place = places_[bundle.place];
  return estimator::Slab{uint64_t{shard} * place.shard_cells,
                         static_cast<uint32_t>(place.cells_in({shard, shard + 1})), bundle.phase}
      .layered(bundle.steps);
}

}  // namespace quorra::study
