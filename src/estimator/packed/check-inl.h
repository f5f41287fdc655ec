// What a state from a checkpoint must satisfy, to be safe to settle and to read.
#if defined(QUORRA_PACKED_CHECK) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_CHECK
#undef QUORRA_PACKED_CHECK
#else
#define QUORRA_PACKED_CHECK
#endif

#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// `counted` is the number of values that each series should have, or 0 where there is none.
template <class Real, class Key = KeyOf<Real>>
void check_markers(const Tile<Key>& tile, const Line<Key>& counted) {
  using Keys = Pack<Key>;
  for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
    const Keys all = counted.pack(lane);
    auto bad = tile.rows()->below.pack(lane) != 0;
    Bounds<Keys> a{-kLargestKey<Real> - 1, 0, 0};
    for (const Row<Key>& row : std::span(tile.rows(), tile.height() + 1)) {
      const Bounds<Keys> b = row.marker(lane);
      const auto held = b.key != kNoKey<Key>;
      const auto misplaced =
          (b.key <= a.key) | (b.key > kLargestKey<Real>) | (a.up_to == all) | (b.up_to == 0);
      bad = bad | (held & misplaced) | (~held & (a.up_to != all)) |
            (min(b.up_to, b.below) < a.up_to) | (max(b.up_to, b.below) > all);
      a = b;
    }
    require(!bad.any());
  }
}

// Throws CorruptData unless the group that `groups` is at is sound. `tile` is for its own use.
template <class Real, class Key = KeyOf<Real>>
void check_group(const Model& model, Groups<Real>& groups, Tile<Key>& tile) {
  const KeyGroups<Real>& keys = groups.keys();
  for (const Key constant : keys.constants())
    require(constant >= -kLargestKey<Real> && constant <= kLargestKey<Real>);
  for (size_t index = 0; index < keys.tiles(); ++index) {
    require(keys.tile(index).is_sound() && counts_codec<Key>(model).is_sound(groups.counts(index)));
    Line<Key> counted{};
    for (size_t lane = 0; const uint8_t cell : keys.cells_of(index))
      require((counted[lane++] = groups.runs() - groups.escapes().of(cell).size()) > 0);
    groups.assemble(keys.cells_of(index), tile);
    check_markers<Real>(tile, counted);
  }
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
