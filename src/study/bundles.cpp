#include "study/bundles.h"

#include <map>

#include "estimator/binned/shape.h"
#include "study/dry_value.h"

namespace quorra::study {
namespace {

// Wider ones would save little, and a read of one layer adds up its neighbours' codes too.
constexpr uint32_t kBundleCells = 512;

// The same for fields that can share an estimator.
Bytes likeness(const Layout& layout, Field field) {
  const uint64_t period = layout.sampling_period(field);
  std::optional<double> mark;
  if (layout.ranks_dry_marks()) mark = Absence(layout, field).stored_mark;
  field.name.clear();
  field.steps = field.first_slab = 0;
  field.derived.reset(), field.never.reset(), field.tolerance.reset();
  field.keep_values &= mark.has_value();
  Bytes bytes = encode(field);
  Encoder(bytes).put(period);
  Encoder(bytes).put(mark);
  return bytes;
}

// One chain, unless the shards are so narrow that a strip of it would be too small to store apart.
uint32_t binned_layers(const Place& place) {
  constexpr uint32_t kFewestCells = 512;  // part of the format
  return estimator::binned::kChainSteps * std::max(kFewestCells / place.shard_cells, 1u);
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
    const Place& place = places_[field.place];
    auto& alike = with_room[std::string(text_of(likeness(layout, field)))];
    for (uint32_t step = 0; step < field.steps; ++step) {
      if (field.error) {
        if (step % binned_layers(place) == 0) bundles_.push_back({index, field.place, step});
        add(size() - 1, field, step);
        continue;
      }
      const uint32_t phase = step % layout.bundling.phases;
      const auto [open, is_new] = alike.try_emplace(phase, size());
      if (is_new) bundles_.push_back({index, field.place, phase});
      add(open->second, field, step);
      if (slabs(open->second).size() >= layout.bundling.layers(place)) alike.erase(open);
    }
    ++index;
  }
  for (Bundle& bundle : bundles_) {
    bundle.first_section = checkpoint_sections_++;
    if (!layout.fields[bundle.field].error) continue;
    checkpoint_sections_ += estimator::binned::strips_in(places_[bundle.place].shard_cells) *
                            layout.scenarios.count() * uint32_t(bundle.slabs.size());
  }
}

void Bundles::add(BundleIndex index, const Field& field, uint32_t step) {
  Bundle& bundle = bundles_[index];
  positions_.push_back({index, static_cast<uint32_t>(bundle.slabs.size())});
  bundle.slabs.push_back(field.first_slab + step);
  bundle.steps.push_back(step);
}

estimator::Slab Bundles::joined(ShardId shard, BundleIndex index) const {
  const Bundle& bundle = bundles_[index];
  const Place& place = places_[bundle.place];
  return estimator::Slab{uint64_t{shard} * place.shard_cells,
                         static_cast<uint32_t>(place.cells_in({shard, shard + 1})), bundle.phase}
      .layered(bundle.steps);
}

}  // namespace quorra::study
