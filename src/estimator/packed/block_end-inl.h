// Adds the records of a finished block to a slab, and holds the rounds that are due.
#if defined(QUORRA_PACKED_BLOCK_END) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_BLOCK_END
#undef QUORRA_PACKED_BLOCK_END
#else
#define QUORRA_PACKED_BLOCK_END
#endif

#include "estimator/packed/round-inl.h"
#include "estimator/packed/slab_writer-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

template <class Real>
class BlockEnd {
 public:
  using Key = KeyOf<Real>;

  BlockEnd(const Model& model, std::span<const Key> thresholds, Groups<Real>& groups, bool for_all)
      : groups_(groups),
        due_from_(for_all ? 0 : model.most_escapes),
        round_(model.moment(groups.runs()), thresholds, !for_all),
        out_(model, groups.runs()) {}

  Settled finish(const Slab& slab, const Buffer& old_keys) {
    for (size_t group = 0; group < groups_in(slab.cells); ++group) {
      groups_.seek(group);
      begin_group();
      for (size_t first = 0; first < awake_.size(); first += kTileCells) add_tile(first);
    }
    groups_.check_end();
    return out_.finish(old_keys);
  }

 private:
  const KeyGroups<Real>& old() const { return groups_.keys(); }

  bool is_due(size_t cell) const { return groups_.escapes().of(cell).size() >= due_from_; }

  void begin_group() {
    groups_.escapes().write(due_from_, out_.escapes());
    awake_ = old().awake(), constants_.set.clear();
    if (groups_.escapes().most() < due_from_) return out_.keep_keys(old());
    if (old().has_sleepers()) wake();
    out_.begin_keys(awake_, constants_);
  }

  void wake() {
    awake_.clear();
    for (size_t cell = 0; cell < old().cells(); ++cell) {
      Key constant = old().constants()[cell];
      bool awake = groups_.slot(cell) != Groups<Real>::kAsleep;
      if (const auto own = groups_.escapes().of(cell); !awake && !own.empty() && is_due(cell)) {
        constant = own[0];
        awake = size_t(std::ranges::count(own, constant)) != groups_.runs();
      }
      if (awake) {
        awake_.add(cell);
      } else if (constant != 0) {
        constants_.add(cell, constant);
      }
    }
  }

  void add_tile(size_t first) {
    const std::span cells =
        awake_.cells().subspan(first, std::min<size_t>(kTileCells, awake_.size() - first));
    uint32_t due = 0;
    for (size_t lane = 0; lane < cells.size() && groups_.escapes().most() >= due_from_; ++lane)
      due |= is_due(cells[lane]) << lane;
    if (const size_t index = first / kTileCells; due == 0 && awake_.size() == old().awake().size())
      return out_.add(old().tile(index), groups_.counts(index), groups_.hits(index));
    groups_.assemble(cells, tile_);
    if (due != 0) groups_.admit(cells, due, tile_), round_.hold(tile_, due);
    out_.add(tile_);
  }

  Groups<Real>& groups_;
  const uint32_t due_from_;  // so many escapes give a series a round
  Round<Real> round_;
  SlabWriter<Real> out_;
  CellSet awake_;
  SomeKeys<Key> constants_;
  Tile<Key> tile_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
