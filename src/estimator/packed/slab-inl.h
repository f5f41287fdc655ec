// A slab as it is stored, brought up to date with the records of its unfinished block.
//
// A series that had only one value at its last round is *asleep*, and takes no part in a tile. The
// others of each group fill its tiles in order. Settled::keys is the state when the block began,
// and is empty in the warm-up, when all series sleep at 0. It has that run count (4 bytes), then
// the following for each group, and then kOverrun zeros:
//
//   a CellSet of those that are awake, and SomeKeys for those that sleep at anything but 0
//   the number of escapes that wait for a round (4 bytes), the cell of each, and the key of each
//   a TileHeader for each tile, and then the tiles (format-inl.h)
//
// A record has, for each group, a code for each lane of its tiles, and SomeKeys for the values that
// escaped. A code is twice the number of keys below the value, plus 1 for a tie, or 0 for an
// escape. Settled::escapes holds the records of the block so far, each after its size (4 bytes).
#if defined(QUORRA_PACKED_SLAB) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_SLAB
#undef QUORRA_PACKED_SLAB
#else
#define QUORRA_PACKED_SLAB
#endif

#include "estimator/packed/format-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

inline uint32_t block_start(const Settled& settled) {
  return settled.keys.empty() ? 0 : Cursor{settled.keys.view()}.take<uint32_t>();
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

// How many values of each series had each code.
class Hits {
 public:
  void clear(size_t height) {
    last_ = 2 * height;
    if (lines_.size() < last_ + 4) lines_.resize(2 * last_);
    std::memset(lines_.data(), 0, (last_ + 4) * sizeof lines_[0]);
  }
  // One tile's codes, of `code_bytes` each. One that is too large adds to no marker.
  HWY_INLINE void add(const std::byte* codes, size_t code_bytes) {
    Line<uint8_t>* const lines = lines_.data();
    if (code_bytes == 1) {
#pragma GCC unroll 16
      for (size_t lane = 0; lane < kTileCells; ++lane) ++lines[size_t(codes[lane])][lane];
      return;
    }
    for (size_t lane = 0; lane < kTileCells; ++lane)
      ++lines[std::min(code_at(codes, lane, code_bytes), last_)][lane];
  }
  void forget_escapes() { lines_[0] = {}; }
  const Line<uint8_t>* lines() const { return lines_.data(); }

  static HWY_INLINE size_t code_at(const std::byte* codes, size_t index, size_t code_bytes) {
    if (code_bytes == 1) return size_t(codes[index]);
    return code_bytes == 2 ? load<uint16_t>(codes, index) : load<uint32_t>(codes, index);
  }

 private:
  std::vector<Line<uint8_t>> lines_{UINT8_MAX + 1};
  size_t last_ = 0;
};

// Goes through a slab's groups, on one thread. Any call may throw CorruptData.
template <class Real>
class Groups {
 public:
  using Key = KeyOf<Real>;
  static constexpr uint16_t kAsleep = UINT16_MAX;

  // The state and the records outlive it.
  Groups(const Slab& slab, const Settled& settled, std::vector<ByteView> records)
      : slab_cells_(slab.cells),
        stored_(settled.keys.view()),
        records_(std::move(records)),
        runs_(block_start(settled) + records_.size()),
        codes_(records_.size()),
        escaped_(records_.size()) {
    rewind();
  }

  uint32_t runs() const { return runs_; }

  // Makes the calls below be about this group. It is quickest for ascending ones.
  void seek(size_t group) {
    if (group + 1 < next_group_) rewind();
    while (next_group_ <= group) open_next();
  }
  // After the last group.
  void check_end() const {
    require(state_.rest.size() == (stored_.empty() ? 0 : kOverrun));
    for (const Cursor& record : cursors_) require(record.rest.empty());
  }

  size_t cells() const { return cells_; }
  const CellSet& awake() const { return awake_; }
  // A cell's place among those that are awake, or kAsleep.
  uint16_t slot(size_t cell) const { return slots_[cell]; }
  const std::array<Key, kGroupCells>& constants() const { return constants_; }
  size_t tiles() const { return (awake_.size() + kTileCells - 1) / kTileCells; }
  const PackedTile<Real>& tile(size_t index) const { return tiles_[index]; }
  std::span<const uint8_t> cells_of(size_t tile) const {
    return awake_.cells().subspan(tile * kTileCells,
                                  std::min<size_t>(kTileCells, awake_.size() - tile * kTileCells));
  }
  size_t code_bytes() const { return code_bytes_; }

  // All that wait for a round, in the manifest's order.
  struct Escapes {
    std::vector<uint8_t> cells;
    std::vector<Key> keys;
    std::array<uint32_t, kGroupCells> count;  // for each cell
  };
  const Escapes& escapes() {
    if (!std::exchange(has_escapes_, true)) gather_escapes();
    return escapes_;
  }
  std::span<const Key> escapes_of(size_t cell) {
    if (!std::exchange(has_buckets_, true)) sort_escapes();
    return std::span(by_cell_).subspan(bucket_[cell], escapes_.count[cell]);
  }

  void add_records(size_t tile, Hits& hits) const {
    const size_t bytes = code_bytes_, offset = tile * kTileCells * bytes;
    for (const std::byte* codes : codes_) {
      __builtin_prefetch(codes + offset + 2 * kCacheLine);
      hits.add(codes + offset, bytes);
    }
  }

  // A tile's counts, up to date but for the escapes.
  HWY_NOINLINE void count(size_t index, Tile<Key>& out) {
    const PackedTile<Real> packed = tiles_[index];
    hits_.clear(packed.height());
    add_records(index, hits_);
    Line<Key> counted = packed.unpack_counts(out);
    Row<Key>* const rows = out.rows();
    const Line<uint8_t>* const hits = hits_.lines();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      Pack<Key> total = counted.pack(lane) + load_bytes<Key>(&hits[1][lane]);
      rows[0].rise.set(lane, rows[0].rise.pack(lane) + load_bytes<Key>(&hits[1][lane]));
      for (size_t i = 1; i < packed.height(); ++i) {
        const Pack<Key> inside = load_bytes<Key>(&hits[2 * i][lane]);
        const Pack<Key> both = inside + load_bytes<Key>(&hits[2 * i + 1][lane]);
        rows[i].rise.set(lane, rows[i].rise.pack(lane) + both);
        rows[i].width.set(lane, rows[i].width.pack(lane) + inside);
        total = pick(packed.has_marker(i, lane), total + both, total);
      }
      counted.set(lane, total);
    }
    const auto& waiting = escapes().count;
    bool whole = true;
    for (size_t lane = 0; const uint8_t cell : cells_of(index))
      whole &= uint32_t(counted[lane++]) + waiting[cell] == runs_;
    require(whole);
  }

  // The series of at most 16 `cells`, which ascend, up to date but for the escapes.
  void assemble(std::span<const uint8_t> cells, Tile<Key>& out) {
    const size_t first = slots_[cells[0]];
    if (first % kTileCells == 0 && std::ranges::equal(cells, cells_of(first / kTileCells)))
      return count(first / kTileCells, out), tiles_[first / kTileCells].unpack_keys(out);
    out.clear();
    for (size_t lane = 0; lane < cells.size(); ++lane) {
      const size_t cell = cells[lane], index = slots_[cell] / kTileCells;
      if (slots_[cell] != kAsleep) {
        if (std::exchange(source_index_, index) != index)
          count(index, source_), tiles_[index].unpack_keys(source_);
        out.copy_series(lane, source_, slots_[cell] % kTileCells);
      } else if (const Key ties = runs_ - escapes().count[cell]; ties > 0) {
        out.extend(1);
        out.rows()->key[lane] = constants_[cell], out.rows()->rise[lane] = ties;
      }
    }
  }

  // Gives a marker to each escape of the `lanes` of a tile that has these cells.
  void admit(std::span<const uint8_t> cells, uint32_t lanes, Tile<Key>& tile) {
    layers_.clear();
    for (size_t lane = 0; lane < cells.size(); ++lane) {
      if ((lanes >> lane & 1) == 0) continue;
      for (const Key key : escapes_of(cells[lane])) layers_.add(lane, key);
    }
    layers_.count_values();
    tile.insert(layers_.lines());
  }

 private:
  void rewind() {
    next_group_ = 0, state_ = {stored_};
    if (!stored_.empty()) state_.take<uint32_t>();
    cursors_.clear();
    for (const ByteView record : records_) cursors_.push_back({record});
  }

  HWY_NOINLINE void open_next() {
    cells_ = std::min(kGroupCells, slab_cells_ - next_group_++ * kGroupCells);
    has_escapes_ = has_buckets_ = false, source_index_ = SIZE_MAX;
    slots_.fill(kAsleep), constants_.fill(0);
    if (!stored_.empty()) open_stored();
    for (size_t run = 0; run < cursors_.size(); ++run) {
      codes_[run] = cursors_[run].skip(tiles() * kTileCells * code_bytes_);
      escaped_[run] = cursors_[run];
      SomeKeys<Key>::skip(cursors_[run]);
      for (size_t ahead = 0; ahead < kGroupCells + 2 * kCacheLine; ahead += kCacheLine)
        __builtin_prefetch(cursors_[run].rest.data() + ahead, 0, 2);
    }
  }

  void open_stored() {
    awake_.read(state_, cells_);
    for (uint16_t slot = 0; const uint8_t cell : awake_.cells()) slots_[cell] = slot++;
    some_.read(state_, cells_);
    for (size_t i = 0; const uint8_t cell : some_.set.cells()) constants_[cell] = some_.keys[i++];
    old_escapes_ = state_.take<uint32_t>();
    old_cells_ = state_.skip(old_escapes_ * (1 + sizeof(Key)));
    const std::byte* const headers = state_.skip(tiles() * sizeof(TileHeader));
    size_t tallest = 0;
    for (size_t i = 0; i < tiles(); ++i) {
      const auto header = load<TileHeader>(headers, i);
      require(header.rows > 0);
      tiles_[i] = {header, state_.skip(PackedTile<Real>::bytes(header))};
      tallest = std::max<size_t>(tallest, header.rows);
    }
    require(state_.rest.size() >= kOverrun);
    code_bytes_ = tallest <= UINT8_MAX / 2 ? 1 : tallest <= UINT16_MAX / 2 ? 2 : 4;
  }

  HWY_NOINLINE void gather_escapes() {
    auto& [cells, keys, count] = escapes_;
    cells.resize(old_escapes_), keys.resize(old_escapes_);
    if (old_escapes_ > 0) {
      std::memcpy(cells.data(), old_cells_, old_escapes_);
      std::memcpy(keys.data(), old_cells_ + old_escapes_, old_escapes_ * sizeof(Key));
    }
    for (Cursor in : escaped_) {
      some_.read(in, cells_);
      cells.insert(cells.end(), some_.set.cells().begin(), some_.set.cells().end());
      keys.insert(keys.end(), some_.keys.begin(), some_.keys.begin() + some_.set.size());
    }
    count = {};
    for (const uint8_t cell : cells) ++count[cell];
    Key lowest = 0, highest = 0;
    for (const Key key : keys) lowest = std::min(lowest, key), highest = std::max(highest, key);
    require(lowest >= -kLargestKey<Real> && highest <= kLargestKey<Real>);
  }

  HWY_NOINLINE void sort_escapes() {
    const auto& [cells, keys, count] = escapes();
    std::inclusive_scan(count.begin(), count.end(), bucket_.begin());
    by_cell_.resize(keys.size());
    for (size_t i = 0; i < keys.size(); ++i) by_cell_[--bucket_[cells[i]]] = keys[i];
  }

  const size_t slab_cells_;
  const ByteView stored_;
  const std::vector<ByteView> records_;
  const uint32_t runs_;
  size_t next_group_ = 0;
  Cursor state_;
  std::vector<Cursor> cursors_;  // in the records

  size_t cells_ = 0, code_bytes_ = 1;
  CellSet awake_;
  std::array<uint16_t, kGroupCells> slots_;
  std::array<Key, kGroupCells> constants_;
  std::array<PackedTile<Real>, kGroupCells / kTileCells> tiles_;
  std::vector<const std::byte*> codes_;  // for each record
  std::vector<Cursor> escaped_;          // likewise

  size_t old_escapes_ = 0;
  const std::byte* old_cells_ = nullptr;
  std::vector<Key> by_cell_;
  Escapes escapes_;
  std::array<uint32_t, kGroupCells> bucket_;  // where each cell's are in by_cell_
  bool has_escapes_ = false, has_buckets_ = false;

  SomeKeys<Key> some_;
  Hits hits_;
  Layers<Key> layers_;
  Tile<Key> source_;  // the last that series were copied from
  size_t source_index_ = SIZE_MAX;
};

// Lays out Settled::keys, a group at a time. One thread can use one at a time.
template <class Real>
class SlabWriter {
 public:
  using Key = KeyOf<Real>;

  explicit SlabWriter(uint32_t runs) { out_.clear(), out_.put(runs); }

  // Its tiles are to follow.
  void begin_group(const CellSet& awake, const SomeKeys<Key>& constants,
                   std::span<const uint8_t> escaped_cells, std::span<const Key> escaped_keys) {
    awake.write(out_), constants.write(out_);
    out_.put(uint32_t(escaped_cells.size()));
    out_.append(escaped_cells.data(), escaped_cells.size());
    out_.append(escaped_keys.data(), escaped_keys.size_bytes());
    const size_t bytes = (awake.size() + kTileCells - 1) / kTileCells * sizeof(TileHeader);
    next_header_ = out_.size(), out_.room(bytes), out_.advance(bytes);
  }
  void add(const Tile<Key>& tile) { note(PackedTile<Real>::pack(tile, out_)); }
  void add(const Tile<Key>& counts, const PackedTile<Real>& keys) {
    note(keys.repack(counts, out_));
  }

  Buffer finish() {
    out_.put(std::array<std::byte, kOverrun>{});
    return Buffer::copy_of(out_.view());
  }

 private:
  static Writer& scratch() {
    thread_local Writer writer;
    return writer;
  }
  void note(const TileHeader& header) {
    out_.overwrite(std::exchange(next_header_, next_header_ + sizeof header), header);
  }

  Writer& out_ = scratch();
  size_t next_header_ = 0;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
