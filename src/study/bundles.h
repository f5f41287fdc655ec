// Small slabs are folded and stored together, so that many steps and fields cost no more than few.
// Only a rank's states, records and checkpoints know of it. See journal/many-steps.md.
#pragma once

#include <span>
#include <vector>

#include "study/layout.h"

namespace quorra::study {

// For a study that begins now.
Bundling fresh_bundling(const estimator::EstimatorSpec& spec);

// A bundle's layers are slabs of one shard that have the same estimator, and their rounds at the
// same run counts. Those of a binned field are consecutive steps of that field alone, in whole
// chains. Every shard has the same bundles. Which slab goes where is part of the format.
class Bundles {
 public:
  struct Position {
    BundleIndex bundle;
    uint32_t layer;
  };

  explicit Bundles(const Layout& layout);

  uint32_t size() const { return static_cast<uint32_t>(bundles_.size()); }
  Position position_of(SlabIndex slab) const { return positions_[slab]; }
  // By layer.
  std::span<const SlabIndex> slabs(BundleIndex index) const { return bundles_[index].slabs; }
  // One whose estimator serves all of the layers.
  uint32_t field_of(BundleIndex index) const { return bundles_[index].field; }
  // As that estimator is given it. It must not outlive this object.
  estimator::Slab joined(ShardId shard, BundleIndex index) const;

  // In a checkpoint, a bundle has one section. But that of a binned field has one for the runs of
  // each scenario, and then one for each summary, as [strip][scenario][layer].
  uint32_t first_in_checkpoint(BundleIndex index) const { return bundles_[index].first_section; }
  uint32_t checkpoint_sections() const { return checkpoint_sections_; }

 private:
  struct Bundle {
    uint32_t field, place;
    uint32_t phase;  // the step whose rounds it has
    std::vector<SlabIndex> slabs;
    std::vector<uint32_t> steps;
    uint32_t first_section = 0;
  };

  void add(BundleIndex index, const Field& field, uint32_t step);

  std::vector<Place> places_;
  std::vector<Bundle> bundles_;
  std::vector<Position> positions_;
  uint32_t checkpoint_sections_ = 0;
};

}  // namespace quorra::study
