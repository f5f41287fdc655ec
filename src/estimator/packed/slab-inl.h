// A slab as it is stored, brought up to date with the records of its unfinished block.
// Settled::keys and Settled::counts are the state when the block began, and Settled::escapes holds
// the block's records so far. docs/internals/packed-tiles.md has the formats.
#if defined(QUORRA_PACKED_SLAB) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SLAB
#undef QUORRA_PACKED_SLAB
#else
#define QUORRA_PACKED_SLAB
#endif

#include "estimator/packed/counts-inl.h"
#include "estimator/packed/key_groups-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

inline uint32_t block_start(const Settled& settled) {
  return settled.counts.empty() ? 0 : Cursor{settled.counts.view()}.take<uint32_t>();
}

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

// Goes through Settled::counts, beside a KeyGroups.
template <class Real>
class CountGroups {
 public:
  explicit CountGroups(const Settled& settled) : in_{settled.counts.view()} {
    if (!in_.rest.empty()) in_.take<uint32_t>();
  }

  HWY_NOINLINE void open_next(const KeyGroups<Real>& keys) {
    if (keys.stored().empty()) return;
    waiting_cells = in_.view(in_.take<uint32_t>());
    waiting_keys = in_.view(waiting_cells.size() * sizeof(Real));
    const std::byte* const headers = in_.skip(keys.tiles() * sizeof(CountsHeader));
    for (size_t i = 0; i < keys.tiles(); ++i) {
      const auto [inside, ties, doubt] = load<CountsHeader>(headers, i);
      tiles_[i] = {keys.tile(i).height(), in_.view(inside), in_.view(ties), in_.view(doubt)};
    }
    require(in_.rest.size() >= kOverrun);
  }
  bool is_at_end() const { return in_.rest.size() <= kOverrun; }

  const PackedCounts& tile(size_t index) const { return tiles_[index]; }

  ByteView waiting_cells, waiting_keys;  // of the escapes of earlier blocks

 private:
  Cursor in_;
  std::array<PackedCounts, tiles_for(kGroupCells)> tiles_;
};

// Goes through a slab's groups, on one thread. Any call may throw CorruptData.
template <class Real>
class Groups {
 public:
  using Key = KeyOf<Real>;
  static constexpr uint16_t kAsleep = kGroupCells + 1;

  // The state and the records outlive it.
  Groups(const Model& model, const Slab& slab, const Settled& settled,
         std::vector<ByteView> records)
      : slab_(slab),
        settled_(settled),
        records_(std::move(records)),
        runs_(block_start(settled) + records_.size()),
        codec_(counts_codec<Key>(model)),
        keys_(slab, settled.keys.view()),
        counts_(settled) {
    rewind_records();
  }

  uint32_t runs() const { return runs_; }

  // Makes the calls below be about this group. It is quickest for ascending ones.
  void seek(size_t group) {
    if (group + 1 < next_group_) {
      next_group_ = 0, keys_ = {slab_, settled_.keys.view()}, counts_ = CountGroups<Real>(settled_);
      rewind_records();
    }
    while (next_group_ <= group) open_next(next_group_++ == group);
  }
  // After the last group.
  void check_end() const {
    require(counts_.is_at_end());
    for (const auto& [woken, escaped] : cursors_)
      require(woken.rest.empty() && escaped.rest.empty());
  }

  const KeyGroups<Real>& keys() const { return keys_; }
  const PackedCounts& counts(size_t tile) const { return counts_.tile(tile); }
  // A cell's place among those that are awake, or kAsleep.
  uint16_t slot(size_t cell) const { return slots_[cell]; }

  // All that wait for a round, in the manifest's order.
  struct Escapes {
    std::span<const uint8_t> cells;
    std::span<const Key> keys;
    std::array<uint32_t, kGroupCells> count;  // for each cell
    uint32_t most;                            // of those
  };
  const Escapes& escapes() const { return escapes_; }
  std::span<const Key> escapes_of(size_t cell) {
    if (!std::exchange(has_buckets_, true)) sort_escapes();
    return std::span(by_cell_).subspan(bucket_[cell], escapes_.count[cell]);
  }

  // They last until the next call.
  const Hits& hits(size_t tile) {
    if (tile + 1 < keys_.tiles()) keys_.tile(tile + 1).fetch_last_rows();
    hits_.count(records_, keys_.codes_of(tile), keys_.code_bytes(), keys_.tile(tile));
    require(std::equal(&fresh_[tile * kTileCells],
                       &fresh_[tile * kTileCells + keys_.cells_of(tile).size()],
                       hits_.escapes().data()));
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
      } else if (const Key ties = runs_ - escapes_.count[cell]; ties > 0) {
        out.set_series(lane, {{{constants()[cell], ties, 0}}});
      }
    }
  }

  // Gives a marker to each escape of the `lanes` of a tile that has these cells.
  void admit(std::span<const uint8_t> cells, uint32_t lanes, Tile<Key>& tile) {
    layers_.clear();
    for (size_t lane = 0; lane < cells.size(); ++lane) {
      if ((lanes >> lane & 1) != 0) layers_.add(lane, escapes_of(cells[lane]));
    }
    layers_.count_values();
    tile.insert(layers_.lines());
  }

 private:
  // Where a record has the escapes of the next group's sleepers, and of its other series.
  struct RecordCursor {
    Cursor woken, escaped;
  };

  const std::array<Key, kGroupCells>& constants() const { return keys_.constants(); }

  void rewind_records() {
    cursors_.clear();
    for (const ByteView record : records_) {
      Cursor in{record};
      in.skip(keys_.all_code_bytes());
      cursors_.push_back({{in.view(in.take<uint32_t>())}, in});
    }
  }

  void unpack(size_t index, Tile<Key>& out) {
    keys_.tile(index).unpack(out), codec_.unpack(counts(index), hits(index), out);
  }

  HWY_NOINLINE void open_next(bool is_wanted) {
    keys_.open_next(), counts_.open_next(keys_);
    escaped_cells_.clear(), escaped_cells_.append(counts_.waiting_cells);
    escaped_keys_.clear(), escaped_keys_.append(counts_.waiting_keys);
    CellSet set;
    const auto take = [&](Cursor& in) {
      const ByteView cells = CellSet::take(in, set);
      escaped_cells_.append(cells), escaped_keys_.append(in.view(cells.size() * sizeof(Key)));
    };
    for (auto& [woken, escaped] : cursors_) {
      if (keys_.has_sleepers()) take(woken), __builtin_prefetch(woken.rest.data());
      if (keys_.tiles() > 0) take(escaped), __builtin_prefetch(escaped.rest.data() + kCacheLine);
    }
    if (is_wanted) index_cells();
  }

  void index_cells() {
    has_buckets_ = false, source_index_ = SIZE_MAX;
    slots_.fill(kAsleep);
    for (uint16_t slot = 0; const uint8_t cell : keys_.awake().cells()) slots_[cell] = slot++;
    auto& [cells, keys, count, most] = escapes_;
    cells = escaped_cells_.as<uint8_t>(), keys = escaped_keys_.as<Key>(), count = {}, fresh_ = {};
    const size_t earlier = counts_.waiting_cells.size();
    for (const uint8_t cell : cells.first(earlier)) ++count[cell];
    for (const uint8_t cell : cells.subspan(earlier)) ++count[cell], ++fresh_[slots_[cell]];
    most = std::accumulate(count.begin(), count.end(), 0u,
                           [](uint32_t a, uint32_t b) { return std::max(a, b); });
    require(most <= runs_ && std::reduce(count.begin() + keys_.cells(), count.end()) == 0);
    Key lowest = 0, highest = 0;
    for (const Key key : keys) lowest = std::min(lowest, key), highest = std::max(highest, key);
    require(lowest >= -kLargestKey<Real> && highest <= kLargestKey<Real>);
  }

  HWY_NOINLINE void sort_escapes() {
    const auto& [cells, keys, count, most] = escapes_;
    std::inclusive_scan(count.begin(), count.end(), bucket_.begin());
    by_cell_.resize(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) by_cell_[--bucket_[cells[i]]] = keys[i];
  }

  const Slab slab_;
  const Settled& settled_;
  const std::vector<ByteView> records_;
  const uint32_t runs_;
  CountsCodec<Key>& codec_;
  size_t next_group_ = 0;
  KeyGroups<Real> keys_;
  CountGroups<Real> counts_;
  std::vector<RecordCursor> cursors_;
  std::array<uint16_t, kGroupCells> slots_;

  Writer escaped_cells_, escaped_keys_;
  Escapes escapes_;
  std::array<uint8_t, kAsleep + 1> fresh_;  // those of this block, for each slot
  std::vector<Key> by_cell_;
  std::array<uint32_t, kGroupCells> bucket_;  // where each cell's are in by_cell_
  bool has_buckets_ = false;

  Hits hits_;
  Layers<Key> layers_;
  Tile<Key> source_;  // the last that series were copied from
  size_t source_index_ = SIZE_MAX;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
