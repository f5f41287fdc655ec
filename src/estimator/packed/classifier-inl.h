// Turns values into records, for runs whose place in the manifest is not yet known.
//
// A value escapes if earlier runs of its block have used up the room of its gap. So one pass counts
// all the foreseen runs against that room. Nearly every gap could take them all, and then neither
// their order nor which of them count can matter. Any other gap is *contested*, and only its room
// is remembered. A run gets a *draft* of its record, with its values in such gaps. When its turn
// comes, confirm() gives each of them room or lets it escape, without looking at a tile. A block
// that needs several passes keeps each gap's room in four bits, so only its first unpacks counts.
#if defined(QUORRA_PACKED_CLASSIFIER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_CLASSIFIER
#undef QUORRA_PACKED_CLASSIFIER
#else
#define QUORRA_PACKED_CLASSIFIER
#endif

#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// What is remembered of a block's last pass. The drafts of an earlier one are void.
struct Contests {
  static constexpr uint32_t kAsleep = 0, kFull = 1;  // these two never have room

  uint32_t runs = 0;                   // that have been confirmed
  std::vector<uint8_t> room = {0, 0};  // that each has left
  // What all gaps had when the block began, if another pass is expected. Each tile has a Line for
  // each two gaps, from the lowest: the first of them is in the low halves of its bytes.
  Buffer all_room;
};

// A draft has, for each group: this, the codes, and the claimants by ascending cell.
struct DraftHeader {
  uint16_t tiles, code_bytes, claimants;
};
template <class Key>
struct [[gnu::packed]] Claimant {
  Key key;
  uint32_t contest;
  uint8_t cell, slot;
};

// Appends the record of the run that is next in the manifest.
template <class Key>
void confirm(ByteView draft, Contests& contests, Bytes& record) {
  thread_local Writer out;
  out.clear();
  SomeKeys<Key> escapes;
  for (Cursor in{draft}; !in.rest.empty();) {
    const auto [tiles, code_bytes, claimants] = in.take<DraftHeader>();
    const size_t bytes = size_t{tiles} * kTileCells * code_bytes;
    std::byte* const codes = out.room(bytes);
    out.append(in.skip(bytes), bytes);
    escapes.set.clear();
    for (size_t i = 0; i < claimants; ++i) {
      const auto claimant = in.take<Claimant<Key>>();
      if (uint8_t& room = contests.room[claimant.contest]; room > 0) {
        --room;
        continue;
      }
      escapes.add(claimant.cell, claimant.key);
      if (claimant.contest == Contests::kAsleep) continue;
      std::fill_n(codes + size_t{claimant.slot} * code_bytes, code_bytes, std::byte{0});
    }
    escapes.write(out);
  }
  record.insert(record.end(), out.view().begin(), out.view().end());
  ++contests.runs;
}

template <class Real>
class Classifier {
 public:
  using Key = KeyOf<Real>;

  Classifier(const Model& model, const SketchState& state, std::span<const std::byte* const> values)
      : groups_(state.slab, state.settled, records_of(state.settled, state.backlog())),
        first_run_(model.moment(block_start(state.settled) + 1)),
        block_end_(model.block_end(state.slab.step, state.runs())),
        slab_cells_(state.slab.cells),
        runs_(values.size()),
        drafts_(scratch().data()) {
    QUORRA_CHECK(runs_ <= kMostClassified);
    for (size_t run = 0; run < runs_; ++run) drafts_[run].values = values[run];
  }

  // Appends a draft for each run. `all_room` is that of the last pass.
  Contests classify(std::span<Bytes> out, const Buffer& all_room) {
    contests_.runs = groups_.runs();
    const bool keeps_room = groups_.runs() + runs_ < block_end_;
    thread_local Writer measured;
    measured.clear();
    const std::byte* next_room = all_room.data();
    for (size_t group = 0; group < groups_in(slab_cells_); ++group) {
      groups_.seek(group);
      for (Draft& draft : std::span(drafts_, runs_)) draft.claims = {};
      if (groups_.awake().size() < groups_.cells()) check_sleepers();
      for (size_t index = 0; index < groups_.tiles(); ++index) {
        const PackedTile<Real>& packed = groups_.tile(index);
        load_values(index);
        packed.unpack_keys(tile_);
        const size_t bytes = (packed.height() / 2 + 1) * kTileCells;
        if (all_room.empty()) {
          next_room = measure_room(packed, measured.room(bytes));
          if (keeps_room) measured.advance(bytes);
        }
        search(index), count(index), find_contests(index, next_room);
        next_room += bytes;
      }
      for (size_t run = 0; run < runs_; ++run) write(drafts_[run], out[run]);
    }
    contests_.all_room = all_room.empty() ? Buffer::copy_of(measured.view()) : all_room;
    return std::move(contests_);
  }

 private:
  using Keys = Pack<Key>;

  static constexpr int kAmple = 15;  // stands for room that no block can use up
  static_assert(tuning::kMostRoom < kAmple);

  // One run in the current group.
  struct Draft {
    Line<Key> keys;           // of the current tile
    const std::byte* values;  // from the group's first cell
    std::array<uint64_t, kGroupCells / 64> claims;
    std::array<std::byte, kGroupCells * sizeof(uint32_t)> codes;
    std::array<uint32_t, kGroupCells> contest;  // of the cells that claim, and are awake
  };
  static std::vector<Draft>& scratch() {
    thread_local std::vector<Draft> drafts(kMostClassified);
    return drafts;
  }

  static HWY_INLINE Keys keys_at(const std::byte* values, size_t cell) {
    return to_key(Pack<Real>::load(values + cell * sizeof(Real)));
  }
  // There are more streams of values than the processor can follow.
  static HWY_INLINE void fetch_next_group(const std::byte* values, size_t cell) {
    for (size_t byte = 0; byte < sizeof(Line<Real>); byte += kCacheLine)
      __builtin_prefetch(values + (kGroupCells + cell) * sizeof(Real) + byte, 0, 2);
  }

  HWY_NOINLINE void check_sleepers() {
    std::array<uint64_t, kGroupCells / 64> awake{};
    for (const uint8_t cell : groups_.awake().cells()) awake[cell / 64] |= uint64_t{1} << cell % 64;
    const Key* const constants = groups_.constants().data();
    const size_t cells = groups_.cells(), whole = cells / kTileCells * kTileCells;
    for (Draft& draft : std::span(drafts_, runs_)) {
      const auto note = [&](size_t cell, uint64_t differ) {
        draft.claims[cell / 64] |= differ << cell % 64 & ~awake[cell / 64];
      };
      for (size_t cell = 0; cell < whole; cell += kLanes<Key>) {
        if (cell % kTileCells == 0) fetch_next_group(draft.values, cell);
        note(cell, (keys_at(draft.values, cell) != Keys::load(constants + cell)).bits());
      }
      for (size_t cell = whole; cell < cells; ++cell)
        note(cell, to_key(load<Real>(draft.values, cell)) != constants[cell]);
    }
  }

  HWY_NOINLINE void load_values(size_t index) {
    const std::span<const uint8_t> cells = groups_.cells_of(index);
    const size_t first = cells.front();
    const bool in_a_row = cells.size() == kTileCells && cells.back() == first + kTileCells - 1;
    for (Draft& draft : std::span(drafts_, runs_)) {
      if (in_a_row) {
        fetch_next_group(draft.values, first);
        for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>)
          draft.keys.set(lane, keys_at(draft.values, first + lane));
      } else {
        draft.keys = {};
        for (size_t lane = 0; lane < cells.size(); ++lane)
          draft.keys[lane] = to_key(load<Real>(draft.values, cells[lane]));
      }
    }
  }

  // Picks each series' eight rows, and then halves those.
  static HWY_INLINE Keys code_of(Keys x, const Row<Key>* rows, const Row<Key>* last, size_t lane) {
    static_assert(kSpareRows == 8);
    const auto key = [&](int row) HWY_ATTR { return rows[row].key.pack(lane); };
    Keys code = 0, a = key(0), b = key(1), c = key(2), d = key(3), e = key(4), f = key(5),
         g = key(6), h = key(7);
    for (rows += 8; rows <= last; rows += 8) {
      const auto beyond = x > key(-1);
      code = pick(beyond, code + 16, code);
      a = pick(beyond, key(0), a), b = pick(beyond, key(1), b), c = pick(beyond, key(2), c);
      d = pick(beyond, key(3), d), e = pick(beyond, key(4), e), f = pick(beyond, key(5), f);
      g = pick(beyond, key(6), g), h = pick(beyond, key(7), h);
    }
    auto beyond = x > d;
    code = pick(beyond, code + 8, code), a = pick(beyond, e, a), b = pick(beyond, f, b);
    c = pick(beyond, g, c), d = pick(beyond, h, d);
    beyond = x > b;
    code = pick(beyond, code + 4, code), a = pick(beyond, c, a), b = pick(beyond, d, b);
    beyond = x > a;
    return plus(pick(beyond, code + 2, code), x == pick(beyond, b, a));
  }

  HWY_NOINLINE void search(size_t index) {
    const Row<Key>*const rows = tile_.rows(), *const last = rows + tile_.height();
    const size_t code_bytes = groups_.code_bytes();
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const size_t offset = (index * kTileCells + lane) * code_bytes;
      for (Draft& draft : std::span(drafts_, runs_))
        store_codes(code_of(draft.keys.pack(lane), rows, last, lane), code_bytes,
                    &draft.codes[offset]);
    }
  }

  static HWY_INLINE void store_codes(Keys codes, size_t code_bytes, std::byte* to) {
    if (code_bytes == 1) [[likely]]
      return store_bytes(codes, reinterpret_cast<uint8_t*>(to));
    Line<Key> line;
    line.set(0, codes);
    for (size_t i = 0; i < kLanes<Key> * code_bytes; ++i)
      to[i] = std::byte(line[i >> code_bytes / 2] >> 8 * (i & (code_bytes - 1)));
  }

  HWY_NOINLINE void count(size_t index) {
    const size_t code_bytes = groups_.code_bytes();
    hits_.clear(tile_.height());
    groups_.add_records(index, hits_), hits_.forget_escapes();
    for (const Draft& draft : std::span(drafts_, runs_))
      hits_.add(&draft.codes[index * kTileCells * code_bytes], code_bytes);
  }

  // Returns `to`.
  HWY_NOINLINE const std::byte* measure_room(const PackedTile<Real>& packed, std::byte* to) {
    const Line<Key> counted = packed.unpack_counts(tile_);
    const Row<Key>* const rows = tile_.rows();
    for (size_t lane = 0, height = tile_.height(); lane < kTileCells; lane += kLanes<Key>) {
      Bounds<Keys> a = after({0, 0, 0}, rows[0], lane);
      const Keys total = counted.pack(lane);
      const auto room_below = [&](const Row<Key>& row) HWY_ATTR {
        const Bounds<Keys> b = after(a, row, lane);
        const typename Rules<Real, Keys>::Gap gap(std::exchange(a, b), b, total, first_run_);
        return pick(b.key == kNoKey<Key>, Keys(0), min(gap.room(), kAmple));
      };
      for (size_t gap = 0; gap <= height; gap += 2) {
        const Keys even = gap == 0 ? 0 : room_below(rows[gap]);
        store_bytes(room_below(rows[gap + 1]) << 4 | even,
                    reinterpret_cast<uint8_t*>(to) + gap / 2 * kTileCells + lane);
      }
    }
    return to;
  }

  HWY_NOINLINE void find_contests(size_t index, const std::byte* all_room) {
    constexpr auto kBytes = kTag<uint8_t>;
    const Line<uint8_t>* const hits = hits_.lines();
    const auto* const room = reinterpret_cast<const uint8_t*>(all_room);
    const uint32_t live = (1 << groups_.cells_of(index).size()) - 1;
    const size_t pairs = tile_.height() / 2 + 1;
    if (short_.size() <= pairs) short_.resize(2 * pairs);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<uint8_t>) {
      Short* next = short_.data();
      for (size_t pair = 0; pair < pairs; ++pair) {
        __builtin_prefetch(room + (pair + 2 * pairs) * kTileCells);
        const auto lacking = [&](size_t gap, auto own) HWY_ATTR {
          const auto too_many = hn::Lt(own, hn::LoadU(kBytes, &hits[2 * gap][lane]));
          uint64_t lanes = 0;
          hn::StoreMaskBits(kBytes, hn::And(too_many, hn::Lt(own, hn::Set(kBytes, kAmple))),
                            reinterpret_cast<uint8_t*>(&lanes));
          return uint32_t(lanes) << lane & live;
        };
        const auto both = hn::LoadU(kBytes, room + pair * kTileCells + lane);
        const uint32_t lanes = lacking(2 * pair, hn::And(both, hn::Set(kBytes, kAmple))) |
                               lacking(2 * pair + 1, hn::ShiftRight<4>(both)) << kTileCells;
        *next = {uint32_t(pair), lanes}, next += lanes != 0;
      }
      for (auto [pair, lanes] : std::span(short_.data(), next)) {
        for (; lanes != 0; lanes &= lanes - 1) {
          const size_t bit = std::countr_zero(lanes), own = bit % kTileCells,
                       odd = bit / kTileCells;
          const size_t gap = 2 * size_t{pair} + odd;
          const int had = room[pair * kTileCells + own] >> 4 * odd & kAmple;
          contest(index * kTileCells + own, gap, hits[2 * gap][own] - had);
        }
      }
    }
  }

  // The records and the drafts together have `excess` more values in this gap than it had room for.
  HWY_INLINE void contest(size_t slot, size_t gap, Key excess) {
    const size_t code_bytes = groups_.code_bytes(), cell = groups_.awake().cells()[slot];
    uint32_t runs = 0;
    if (code_bytes == 1) [[likely]] {
      const uint8_t code = 2 * gap;
#pragma GCC unroll 4
      for (const Draft* draft = drafts_ + runs_; draft != drafts_; --draft)
        runs += runs + (uint8_t(draft[-1].codes[slot]) == code);
    } else {
      for (size_t run = runs_; run-- > 0;)
        runs += runs + (Hits::code_at(drafts_[run].codes.data(), slot, code_bytes) == 2 * gap);
    }
    const Key room = std::popcount(runs) - excess;
    const uint32_t which = room > 0 ? contests_.room.size() : Contests::kFull;
    if (room > 0) contests_.room.push_back(room);
    for (; runs != 0; runs &= runs - 1) {
      Draft& draft = drafts_[std::countr_zero(runs)];
      draft.claims[cell / 64] |= uint64_t{1} << cell % 64, draft.contest[cell] = which;
    }
  }

  HWY_NOINLINE void write(Draft& draft, Bytes& out) {
    std::array<Claimant<Key>, kGroupCells> claimants;
    DraftHeader header{uint16_t(groups_.tiles()), uint16_t(groups_.code_bytes()), 0};
    for (size_t word = 0; word < draft.claims.size(); ++word) {
      for (uint64_t bits = draft.claims[word]; bits != 0; bits &= bits - 1) {
        const size_t cell = 64 * word + std::countr_zero(bits), slot = groups_.slot(cell);
        claimants[header.claimants++] = {
            to_key(load<Real>(draft.values, cell)),
            slot == Groups<Real>::kAsleep ? Contests::kAsleep : draft.contest[cell], uint8_t(cell),
            uint8_t(slot)};
      }
    }
    const auto append = [&out](ByteView bytes) {
      out.insert(out.end(), bytes.begin(), bytes.end());
    };
    append(std::as_bytes(std::span(&header, 1)));
    append(std::span(draft.codes).first(groups_.tiles() * kTileCells * header.code_bytes));
    append(std::as_bytes(std::span(claimants).first(header.claimants)));
    draft.values += groups_.cells() * sizeof(Real);
  }

  // Two gaps, and for each in turn a bit for every series in which it has too little room.
  struct Short {
    uint32_t pair, lanes;
  };

  Groups<Real> groups_;
  const Moment first_run_;  // of the block
  const size_t block_end_, slab_cells_, runs_;
  Draft* const drafts_;
  Contests contests_;
  Tile<Key> tile_;
  Hits hits_;
  std::vector<Short> short_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
