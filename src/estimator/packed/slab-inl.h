// A slab as it is stored, brought up to date with the records of its unfinished block.
// Settled::keys and Settled::counts are the state when the block began, and Settled::escapes holds
// the block's records so far. docs/internals/packed-tiles.md has the formats.
#if defined(QUORRA_PACKED_SLAB) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SLAB
#undef QUORRA_PACKED_SLAB
#else
#define QUORRA_PACKED_SLAB
#endif

#include "estimator/packed/count_groups-inl.h"
#include "estimator/packed/escapes-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// Those that have been settled, and then `backlog`.
inline std::vector<ByteView> records_of(const Settled& settled, std::span<const ByteView> backlog) {
  std::vector<ByteView> records;
  for (Cursor in{settled.escapes.view()}; !in.rest.empty();) {
    const auto size = in.take<uint32_t>();
    records.emplace_back(in.skip(size), size);
  }
  records.insert(records.end(), backlog.begin(), backlog.end());
  return records;
}

// Goes through a slab's groups, on one thread. Any call may throw CorruptData.
template <class Real>
class Groups {
 public:
  using Key = KeyOf<Real>;
  static constexpr uint16_t kAsleep = UINT16_MAX;

  // The state and the records outlive it.
  Groups(const Model& model, const Slab& slab, const Settled& settled,
         std::vector<ByteView> records)
      : records_(std::move(records)),
        runs_(block_start(settled) + records_.size()),
        codec_(counts_codec<Key>(model)),
        keys_(slab, settled.keys.view()),
        counts_(model, settled),
        start_(keys_, counts_) {
    escapes_.rewind(records_, keys_);
  }

  uint32_t runs() const { return runs_; }

  // Makes the calls below be about this group. It is quickest for ascending ones.
  HWY_NOINLINE void seek(size_t group) {
    if (group + 1 == next_group_) return;
    if (group < next_group_)
      next_group_ = 0, std::tie(keys_, counts_) = start_, escapes_.rewind(records_, keys_);
    for (; next_group_ <= group; ++next_group_) {
      keys_.open_next(), counts_.open_next(keys_);
      next_group_ < group ? escapes_.skip(keys_) : escapes_.gather(keys_, counts_.waiting());
    }
    require(escapes_.most() <= runs_);
    source_index_ = SIZE_MAX, slots_.fill(kAsleep);
    for (uint16_t slot = 0; const uint8_t cell : keys_.awake().cells()) slots_[cell] = slot++;
  }
  // After the last group.
  void check_end() const { require(counts_.is_at_end() && escapes_.is_at_end()); }

  const KeyGroups<Real>& keys() const { return keys_; }
  const PackedCounts& counts(size_t tile) const { return counts_.tile(tile); }
  // A cell's place among those that are awake, or kAsleep.
  uint16_t slot(size_t cell) const { return slots_[cell]; }

  const Escapes<Real>& escapes() const { return escapes_; }

  // They last until the next call.
  const Hits& hits(size_t tile) {
    if (tile + 1 < keys_.tiles()) keys_.tile(tile + 1).fetch_last_rows();
    hits_.count(records_, keys_.codes_of(tile), keys_.code_bytes(), keys_.tile(tile));
    return hits_;
  }

  // The series of at most 16 `cells`, which ascend, up to date but for the escapes.
  void assemble(std::span<const uint8_t> cells, Tile<Key>& out) {
    const size_t first = slots_[cells[0]];
    if (first % kTileCells == 0 && std::ranges::equal(cells, keys_.cells_of(first / kTileCells)))
      return unpack(first / kTileCells, out);
    out.clear();
    for (size_t lane = 0; lane < cells.size(); ++lane) {
      const size_t cell = cells[lane], index = slots_[cell] / kTileCells;
      if (slots_[cell] != kAsleep) {
        if (std::exchange(source_index_, index) != index) unpack(index, source_);
        out.copy_series(lane, source_, slots_[cell] % kTileCells);
      } else if (const Key ties = runs_ - escapes_.of(cell).size(); ties > 0) {
        out.set_series(lane, {{{keys_.constants()[cell], ties, 0}}});
      }
    }
  }

  // Gives a marker to each escape of the `lanes` of a tile that has these cells.
  void admit(std::span<const uint8_t> cells, uint32_t lanes, Tile<Key>& tile) {
    layers_.clear();
    for (size_t lane = 0; lane < cells.size(); ++lane) {
      if ((lanes >> lane & 1) != 0) layers_.add(lane, escapes_.of(cells[lane]));
    }
    layers_.count_values();
    tile.insert(layers_.lines());
  }

 private:
  void unpack(size_t index, Tile<Key>& out) {
    keys_.tile(index).unpack(out), codec_.unpack(counts(index), hits(index), out);
  }

  const std::vector<ByteView> records_;
  const uint32_t runs_;
  CountsCodec<Key>& codec_;
  size_t next_group_ = 0;
  KeyGroups<Real> keys_;
  CountGroups<Real> counts_;
  const std::pair<KeyGroups<Real>, CountGroups<Real>> start_;
  Escapes<Real> escapes_;
  std::array<uint16_t, kGroupCells> slots_;

  Hits hits_;
  Layers<Key> layers_;
  Tile<Key> source_;  // the last that series were copied from
  size_t source_index_ = SIZE_MAX;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
