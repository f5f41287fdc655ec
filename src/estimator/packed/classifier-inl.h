// One *pass* over a slab's keys, which makes a draft for each of the runs that are foreseen. A
// block's first pass works out the room of every gap, so that the others need no counts. A run
// that has a draft from one of those keeps its codes, and only its claims are found again.
#if defined(QUORRA_PACKED_CLASSIFIER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_CLASSIFIER
#undef QUORRA_PACKED_CLASSIFIER
#else
#define QUORRA_PACKED_CLASSIFIER
#endif

#include "estimator/packed/draft-inl.h"
#include "estimator/packed/search-inl.h"
#include "estimator/packed/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

template <class Real>
class Classifier {
 public:
  using Key = KeyOf<Real>;

  Classifier(const Model& model, const SketchState& state, std::span<const std::byte* const> values,
             std::span<const ByteView> voided)
      : model_(model),
        state_(state),
        groups_(state.slab, state.settled.keys.view()),
        records_(records_of(state.settled, state.backlog())),
        drafts_(scratch().drafts.data(), values.size()) {
    QUORRA_CHECK(values.size() <= kMostClassified);
    for (size_t run = 0; Draft & draft : drafts_) {
      draft.values = values[run];
      draft.known = voided[run].empty() ? ByteView() : record_in(voided[run]);
      if (draft.known.empty()) new_[new_drafts_++] = &draft;
      ++run;
    }
  }

  // Appends a draft for each run. `room` is that of the last pass.
  Pass classify(std::span<Bytes> out, Buffer room) {
    if (room.empty()) room = measure_room();
    room_ = reinterpret_cast<const RoomLine*>(room.data());
    for (size_t run = 0; Draft & draft : drafts_) begin(draft, out[run++]);
    for (size_t group = 0; group < groups_in(state_.slab.cells); ++group) {
      groups_.open_next();
      if (groups_.awake().size() < kGroupCells) sort_out_sleepers();
      if (groups_.tiles() > 0) {
        with_code_type(groups_.code_bytes(), [&]<class Code>(Code) HWY_ATTR {
          search_group<Code>(), claim_in_group<Code>();
        });
      }
      for (Draft& draft : drafts_) draft.searched = draft.values += groups_.cells() * sizeof(Real);
    }
    for (size_t run = 0; run < drafts_.size(); ++run) end(run, out[run]);
    const bool is_last =
        state_.runs() + drafts_.size() >= model_.block_end(state_.slab.step, state_.runs());
    return {.runs = state_.runs(), .room = is_last ? Buffer() : room};
  }

 private:
  using Keys = Pack<Key>;
  static constexpr size_t kGroupTiles = tiles_for(kGroupCells);

  struct Draft {
    const std::byte* values;    // from the current group's first cell
    const std::byte* searched;  // the same, or `awake`
    std::byte* codes;           // of the whole slab
    Writer woken, claims;       // likewise
    ByteView known;             // its record, if an earlier pass has made that
    alignas(kCacheLine) std::array<std::byte, kGroupCells * sizeof(uint32_t)> room;  // a Code each
    std::array<Real, kGroupCells + kTileCells> awake;
  };
  struct Scratch {
    std::vector<Draft> drafts{kMostClassified};
    Tile<Key> tile;
  };
  static Scratch& scratch() {
    thread_local Scratch all;
    return all;
  }

  HWY_NOINLINE Buffer measure_room() const {
    std::vector<PackedCounts> tiles;
    KeyGroups<Real> keys = groups_;
    CountGroups<Real> counts(model_, state_.settled);
    size_t lines = 0;
    for (size_t group = 0; group < groups_in(state_.slab.cells); ++group) {
      keys.open_next(), counts.open_next(keys);
      for (size_t i = 0; i < keys.tiles(); ++i)
        tiles.push_back(counts.tile(i)), lines += room_lines(tiles.back().height);
    }
    const Buffer room = Buffer::allocate(lines * sizeof(RoomLine));
    const Moment first_run = model_.moment(block_start(state_.settled) + 1);
    counts_codec<Key>(model_).measure_room(tiles, first_run,
                                           reinterpret_cast<RoomLine*>(room.data()));
    return room;
  }

  void begin(Draft& draft, Bytes& out) const {
    const size_t start = out.size();
    out.insert(out.end(), draft.known.begin(), draft.known.end());
    if (draft.known.empty()) out.resize(start + groups_.all_code_bytes());
    draft.codes = out.data() + start, draft.searched = draft.values;
    draft.woken.clear(), draft.claims.clear();
  }

  void end(size_t run, Bytes& out) const {
    const auto append = [&out](ByteView more) { out.insert(out.end(), more.begin(), more.end()); };
    Draft& draft = drafts_[run];
    uint32_t record_bytes = draft.known.size();
    if (draft.known.empty()) {
      const uint32_t woken = draft.woken.size();
      record_bytes = groups_.all_code_bytes() + sizeof woken + woken;
      append(std::as_bytes(std::span(&woken, 1))), append(draft.woken.view());
    }
    draft.claims.put(DraftTrailer{record_bytes, uint32_t(run)});
    append(draft.claims.view());
  }

  // There are more streams of values than the processor can follow.
  static HWY_INLINE void fetch_next_group(const std::byte* values, size_t cell) {
    for (size_t byte = 0; byte < sizeof(Line<Real>); byte += kCacheLine)
      __builtin_prefetch(values + (kGroupCells + cell) * sizeof(Real) + byte);
  }

  // Lines up the values of the series that are awake. A sleeper's escapes unless it is its
  // constant.
  HWY_NOINLINE void sort_out_sleepers() {
    const CellSet::Bits awake = groups_.awake().bits();
    const size_t cells = groups_.cells();
    std::array<Real, kGroupCells> padded;
    std::array<Key, kGroupCells + kTileCells> escapes;
    for (size_t run = 0; run < new_drafts_; ++run) {
      Draft& draft = *new_[run];
      const void* values = draft.values;
      if (cells % kTileCells != 0)
        padded.fill(0), values = std::memcpy(&padded, values, cells * sizeof(Real));
      CellSet::Bits woken{};
      Real* next_value = draft.awake.data();
      Key* next_escape = escapes.data();
      for (size_t cell = 0; cell < cells; cell += kLanes<Key>) {
        if (cell % kTileCells == 0) fetch_next_group(draft.values, cell);
        const Keys bits = Keys::load(static_cast<const Real*>(values) + cell);
        const Keys keys = to_key(reinterpret<Real>(bits));
        const auto is_awake = Flags<Key>::from_bits(awake[cell / 64] >> cell % 64);
        const auto differs = ~is_awake & (keys != Keys::load(&groups_.constants()[cell]));
        if (is_awake.any()) next_value += compress(is_awake, bits, next_value);
        if (!differs.any()) continue;
        next_escape += compress(differs, keys, next_escape);
        woken[cell / 64] |= uint64_t{differs.bits()} << cell % 64;
      }
      std::fill_n(next_value, kTileCells, 0);
      draft.searched = reinterpret_cast<const std::byte*>(draft.awake.data());
      if (!groups_.has_sleepers()) continue;
      CellSet::write(woken, cells, draft.woken);
      draft.woken.append(std::as_bytes(std::span(escapes.data(), next_escape)));
    }
  }

  template <class Code>
  HWY_NOINLINE void search_group() {
    constexpr size_t kAtOnce = HWY_TARGET <= HWY_AVX3 ? 2 : 1;  // as the registers allow
    for (size_t index = 0; index < groups_.tiles(); ++index) {
      const std::span room(room_, room_lines(groups_.tile(index).height()));
      groups_.tile(index).unpack(tile_);
      for (size_t i = index % 4; i < records_.size(); i += 4)
        __builtin_prefetch(records_[i].data() + groups_.codes_of(index) + kGroupCells);
      for (const RoomLine& line : room) fetch_ahead(&line);
      size_t run = 0;
      for (; run + kAtOnce <= new_drafts_; run += kAtOnce) search<Code, kAtOnce>(index, room, run);
      if (run < new_drafts_) search<Code, 1>(index, room, run);
      if (new_drafts_ < drafts_.size()) recall<Code>(index, room);
      room_ += room.size();
    }
  }

  // The next group is fetched run by run, and not tile by tile. The same cells of all runs tend to
  // share a set of the cache, and requests for those wait for each other.
  HWY_INLINE void fetch_in_turn(size_t index, size_t turn_in_tile) const {
    const size_t turn = index * drafts_.size() + turn_in_tile;
    fetch_next_group(drafts_[turn / kGroupTiles].values, turn % kGroupTiles * kTileCells);
  }

  // For the drafts whose codes are known. Their values are needed too, by the claimants.
  template <class Code>
  HWY_INLINE void recall(size_t index, std::span<const RoomLine> room) const {
    for (size_t turn = new_drafts_; Draft & draft : drafts_) {
      if (draft.known.empty()) continue;
      fetch_in_turn(index, turn++);
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
        const size_t slot = index * kTileCells + lane;
        Search<Real>::recall(codes<Code>(draft) + slot, room, lane, rooms<Code>(draft) + slot);
      }
    }
  }

  template <class Code, size_t kRuns>
  HWY_INLINE void search(size_t index, std::span<const RoomLine> room, size_t run) const {
    for (size_t i = 0; i < kRuns; ++i) fetch_in_turn(index, run + i);
    Draft* const* const drafts = &new_[run];
#pragma GCC unroll 2
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
      const size_t slot = index * kTileCells + lane;
      const Row<Key>* rows = tile_.rows();
      const auto start = [&](const Draft& draft) HWY_ATTR {
        return Search<Real>(to_key(Pack<Real>::load(draft.searched + slot * sizeof(Real))), rows,
                            room[0], lane);
      };
      Search<Real> first = start(*drafts[0]), last = start(*drafts[kRuns - 1]);
      for (const RoomLine& line : room.subspan(1))
        rows += kSpareRows, Search<Real>::go_on(rows, line, lane, first, last);
      first.finish(codes<Code>(*drafts[0]) + slot, rooms<Code>(*drafts[0]) + slot);
      if (kRuns > 1) last.finish(codes<Code>(*drafts[1]) + slot, rooms<Code>(*drafts[1]) + slot);
    }
  }

  // Of the current group.
  template <class Code>
  Code* codes(const Draft& draft) const {
    return reinterpret_cast<Code*>(draft.codes + groups_.codes_of(0));
  }
  template <class Code>
  static Code* rooms(Draft& draft) {
    return reinterpret_cast<Code*>(draft.room.data());
  }

  template <class Code>
  HWY_NOINLINE void claim_in_group() {
    constexpr hn::ScalableTag<Code> kWidest;
    constexpr size_t kMostBytes = sizeof(ClaimsHeader) + kGroupCells * sizeof(Claimant<Key>);
    std::array<std::byte*, kMostClassified> starts;
    for (size_t run = 0; run < drafts_.size(); ++run) {
      starts[run] = drafts_[run].claims.room(kMostBytes);
      next_claimant_[run] = starts[run] + sizeof(ClaimsHeader);
    }
    const size_t slots = groups_.tiles() * kTileCells;
    size_t slot = 0;
    for (; slot + hn::Lanes(kWidest) <= slots; slot += hn::Lanes(kWidest))
      find_claimants(kWidest, slot);
    for (; slot < slots; slot += kLanes<Code>) find_claimants(kTag<Code>, slot);
    for (size_t run = 0; run < drafts_.size(); ++run) {
      const size_t bytes = next_claimant_[run] - starts[run];
      const ClaimsHeader header{uint16_t(bytes / sizeof(Claimant<Key>)), uint8_t(groups_.tiles()),
                                sizeof(Code)};
      std::memcpy(starts[run], &header, sizeof header), drafts_[run].claims.advance(bytes);
    }
  }

  // Values share a gap if their codes are equal. So comparing a draft's codes with those of the
  // block's records and of the other drafts, a vector of series at a time, takes no table of gaps.
  template <class Tag, class Code = hn::TFromD<Tag>>
  HWY_INLINE void find_claimants(Tag tag, size_t slot) {
    using Vector = hn::Vec<Tag>;
    constexpr size_t kAtOnce = 4, kSize = hn::MaxLanes(Tag());
    alignas(kCacheLine) Code all[kMostClassified][kSize], left[kSize];
    const size_t runs = drafts_.size(), offset = groups_.codes_of(0) + slot * sizeof(Code);
    for (size_t run = 0; run < (runs + 7) / 8 * 8; ++run)
      hn::Store(run < runs ? hn::LoadU(tag, codes<Code>(drafts_[run]) + slot) : hn::Zero(tag), tag,
                all[run]);
    for (size_t first = 0; first < runs; first += kAtOnce) {
      Vector own[kAtOnce], equal[kAtOnce], earlier[kAtOnce];
      const auto each = [](auto work) HWY_ATTR { work(0), work(1), work(2), work(3); };
      const auto compare = [&](const void* codes) HWY_ATTR {
        const Vector other = hn::LoadU(tag, static_cast<const Code*>(codes));
        each([&](size_t i) HWY_ATTR { equal[i] = plus_one(tag, equal[i], hn::Eq(own[i], other)); });
      };
      each([&](size_t i)
               HWY_ATTR { own[i] = hn::Load(tag, all[first + i]), equal[i] = hn::Zero(tag); });
      for (const ByteView record : records_) compare(record.data() + offset);
      each([&](size_t i) HWY_ATTR { earlier[i] = equal[i]; });
      for (size_t run = 0; run < runs; ++run) compare(all[run]);
#pragma GCC unroll 4
      for (size_t i = 0; i < kAtOnce; ++i) {
        const size_t run = first + i;
        if (run == runs) break;
        const Vector ample = hn::Set(tag, kAmple), one = hn::Set(tag, 1);
        const Vector room = hn::And(hn::LoadU(tag, rooms<Code>(drafts_[run]) + slot), ample);
        const auto is_free = hn::Or(hn::Eq(room, ample), hn::TestBit(own[i], one));
        const uint64_t lanes = bits_of(tag, hn::AndNot(is_free, hn::Lt(room, equal[i])));
        if (lanes == 0) continue;
        hn::Store(hn::Sub(hn::Max(room, earlier[i]), earlier[i]), tag, left);
        add_claimants(tag, run, slot, lanes, all, left);
      }
    }
  }

  template <class Tag, class Code, size_t kSize>
  HWY_NOINLINE void add_claimants(Tag tag, size_t run, size_t first_slot, uint64_t lanes,
                                  const Code (*codes)[kSize], const Code* left) {
    alignas(kCacheLine) Code bytes[kMostClassified / 8][kSize];  // of each series' rivals
    const auto own = hn::Load(tag, codes[run]);
    for (size_t first = 0; first < kMostClassified; first += 8) {
      auto bits = hn::Zero(tag);
      if (first < drafts_.size()) {
#pragma GCC unroll 8
        for (size_t i = 1; i <= 8; ++i)
          bits =
              plus_one(tag, hn::Add(bits, bits), hn::Eq(own, hn::Load(tag, codes[first + 8 - i])));
      }
      hn::Store(bits, tag, bytes[first / 8]);
    }
    const std::span<const uint8_t> cells = groups_.awake().cells();
    const std::byte* const values = drafts_[run].values;
    std::byte* next = next_claimant_[run];
    for (; lanes != 0; lanes &= lanes - 1) {
      const size_t lane = std::countr_zero(lanes), slot = first_slot + lane;
      if (slot >= cells.size()) break;
      const auto byte = [&](size_t i) { return uint32_t{bytes[i][lane]} << 8 * i; };
      const uint32_t rivals = byte(0) | byte(1) | byte(2) | byte(3);
      new (next) Claimant<Key>{to_key(load<Real>(values, cells[slot])), rivals, uint8_t(left[lane]),
                               uint8_t(slot)};
      next += sizeof(Claimant<Key>);
    }
    next_claimant_[run] = next;
  }

  const Model& model_;
  const SketchState& state_;
  KeyGroups<Real> groups_;
  const std::vector<ByteView> records_;  // of the block so far
  const std::span<Draft> drafts_;
  std::array<Draft*, kMostClassified> new_;  // those that are not known
  size_t new_drafts_ = 0;
  Tile<Key>& tile_ = scratch().tile;
  const RoomLine* room_ = nullptr;  // of the next tile
  std::array<std::byte*, kMostClassified> next_claimant_;
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
