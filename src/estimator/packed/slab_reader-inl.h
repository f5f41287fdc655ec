// Reads any cells of a slab, with the records of its unfinished block.
#if defined(QUORRA_PACKED_SLAB_READER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SLAB_READER
#undef QUORRA_PACKED_SLAB_READER
#else
#define QUORRA_PACKED_SLAB_READER
#endif

#include <optional>
#include "estimator/packed/read-inl.h"
#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

template <class Real>
class SlabReader final : public SketchReader<Real> {
 public:
  using Key = KeyOf<Real>;

  SlabReader(const Model& model, std::span<const Key> thresholds, const SketchState& state)
      : groups_(model, state.slab, state.settled, records_of(state.settled, state.backlog())),
        reader_(model, thresholds, state.runs()) {}

  void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) override {
    groups_.seek(first / kGroupCells);
    const size_t cell = first % kGroupCells;
    if (stride == 1 && cell + count <= kGroupCells && groups_.keys().has_sleepers())
      return read_scattered(first / kGroupCells, cell, count, plans, readings);
    read_tile(admitted(first, stride, count), count, plans, readings);
  }

  // The series of those cells, with a marker at each escape. It lasts until the next call.
  const Tile<Key>& admitted(size_t first, size_t stride, size_t count) {
    for (size_t done = 0, taken; done < count; done += taken) {
      const size_t group = (first + done * stride) / kGroupCells;
      std::array<uint8_t, kTileCells> cells;
      for (taken = 0; done + taken < count; ++taken) {
        const size_t cell = first + (done + taken) * stride;
        if (cell / kGroupCells != group) break;
        cells[taken] = cell % kGroupCells;
      }
      Tile<Key>& to = done == 0 ? tile_ : part_;
      groups_.seek(group);
      groups_.assemble({cells.data(), taken}, to);
      groups_.admit({cells.data(), taken}, UINT32_MAX, to);
      for (size_t i = 0; done > 0 && i < taken; ++i) tile_.copy_series(done + i, part_, i);
    }
    return tile_;
  }

 private:
  using Plans = std::span<const StatisticPlan<Real>>;

  // The readings of one stored tile, or of one constant.
  struct Known {
    std::optional<int64_t> which;
    std::vector<TileReading<Real>> readings;
  };

  void read_tile(const Tile<Key>& tile, size_t count, Plans plans, TileReading<Real>* readings) {
    for (size_t lane = 0; lane < count; lane += kLanes<Key>)
      reader_.read(tile, lane, plans, readings);
  }
  void read_cells(std::span<const uint8_t> cells, Plans plans, Known& out) {
    groups_.assemble(cells, tile_), groups_.admit(cells, UINT32_MAX, tile_);
    out.readings.resize(plans.size());
    read_tile(tile_, cells.size(), plans, out.readings.data());
  }

  // Among sleepers, a tile's series lie far apart. So it is read once, for all the calls that it
  // serves, and so is a constant.
  HWY_NOINLINE void read_scattered(size_t group, size_t first, size_t count, Plans plans,
                                   TileReading<Real>* readings) {
    if (const ByteView asked = std::as_bytes(plans); !std::ranges::equal(asked, plans_))
      plans_.assign(asked.begin(), asked.end()), awake_.which = constant_.which = std::nullopt;
    const auto copy = [&](const Known& from, size_t lane, size_t cell) {
      for (size_t i = 0; i < plans.size(); ++i) {
        for (size_t plane = 0; plane < kPlanes; ++plane)
          readings[i][plane][cell - first] = from.readings[i][plane][lane];
      }
    };
    CellSet stirring;
    for (size_t cell = first; cell < first + count; ++cell) {
      if (const size_t slot = groups_.slot(cell); slot != Groups<Real>::kAsleep) {
        const int64_t tile = (group * kGroupCells + slot) / kTileCells;
        if (std::exchange(awake_.which, tile) != tile)
          read_cells(groups_.keys().cells_of(slot / kTileCells), plans, awake_);
        copy(awake_, slot % kTileCells, cell);
      } else if (groups_.escapes().of(cell).empty()) {
        const int64_t constant = groups_.keys().constants()[cell];
        if (std::exchange(constant_.which, constant) != constant)
          read_cells({{uint8_t(cell)}}, plans, constant_);
        copy(constant_, 0, cell);
      } else {
        stirring.add(cell);
      }
    }
    if (stirring.size() > 0) read_cells(stirring.cells(), plans, stirring_);
    for (size_t lane = 0; const uint8_t cell : stirring.cells()) copy(stirring_, lane++, cell);
  }

  Groups<Real> groups_;
  MarkerReader<Real> reader_;
  Tile<Key> tile_, part_;
  Known awake_, constant_, stirring_;
  Bytes plans_;  // that those were read for
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
