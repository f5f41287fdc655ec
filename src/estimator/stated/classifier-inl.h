// Turns values into codes. Whether a value finds its gap full depends on the runs before it in the
// manifest, which are not known when it is classified ahead. So each gap has a byte of room, which
// every value that is classified uses up. Only a gap that runs out is *tight*, and checked exactly.
#if defined(QUORRA_STATED_CLASSIFIER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_CLASSIFIER
#undef QUORRA_STATED_CLASSIFIER
#else
#define QUORRA_STATED_CLASSIFIER
#endif

#include "estimator/kernel/classify-inl.h"
#include "estimator/stated/search-inl.h"
#include "estimator/stated/tight_gaps-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// `Code` can hold the slab's every code.
template <class Real, class Word, class Code>
class Classifier {
 public:
  using Key = KeyOf<Real>;

  Classifier(const Promise& promise, const SketchState& state)
      : promise_(promise), state_(state), stored_(state.slab.cells, state.settled) {}

  void classify(std::span<const std::byte* const> values, std::span<Bytes> out, std::any& notes) {
    const bool measures = !notes.has_value() && !stored_.is_warming_up();
    if (measures) notes = measure_room();
    notes_ = std::any_cast<Notes<Word>>(&notes);
    std::vector<CodeWriter<Real, Code>> writers;
    writers.reserve(out.size());
    for (Bytes& bytes : out) writers.emplace_back(bytes, stored_.cells);
    thread_local std::array<RunCodes<Code>, kMostClassified> all_codes;
    const std::span codes = std::span(all_codes).first(values.size());
    Code* next_room = notes_ ? room_of(*notes_) : nullptr;
    for (size_t block = 0; block < blocks_in(stored_.cells); ++block) {
      const size_t first = block * kBlockCells, cells = cells_in_block(block, stored_.cells);
      for (size_t run = 0; run < codes.size() && cells < kBlockCells; ++run) codes[run] = {};
      for (size_t group = first; group < first + cells; group += kGroupCells) {
        const size_t marker = next_marker_;
        size_t tallest = 0;
        for (size_t cell = group; cell < std::min(group + kGroupCells, first + cells);
             cell += kTileCells) {
          const std::span keys = stored_.keys.subspan(next_marker_);
          tallest = std::max(tallest, classify_tile(values, cell, codes));
          if (measures)  // now that the keys are in the cache
            deny_room_to_watched_gaps(stored_.tile(cell), keys, next_room + (cell - group));
        }
        if (tallest == 0) continue;
        use_room(codes, group, marker, tallest, next_room);
        next_room += (tallest - 1) * kGroupCells;
      }
      for (size_t run = 0; run < codes.size(); ++run) {
        const std::byte* const own = values[run] + first * sizeof(Real);
        writers[run].add(codes[run], cells, [own](size_t cell) { return load<Real>(own, cell); });
      }
    }
  }

 private:
  // Room that is no longer used up, since its gap is tight.
  static constexpr Code kIgnored = std::numeric_limits<Code>::max();
  static constexpr int32_t kMostRoom = 254;  // more than the runs between two rounds
  static constexpr size_t kLineBytes = kTileCells * sizeof(Real);
  static constexpr size_t kStrip = 16;                           // tiles
  static constexpr size_t kKeysPerRow = size_t{2} * kTileCells;  // that are fetched

  static Code* room_of(const Notes<Word>& notes) {
    return reinterpret_cast<Code*>(notes.room.data());
  }

  // How many more values each gap can take before the round, with no chance of finding it full.
  // Its limit can only grow meanwhile.
  HWY_NOINLINE Notes<Word> measure_room() {
    Notes<Word> notes{.measured = state_.runs(), .confirmed = state_.runs()};
    size_t gaps = 0;
    for (size_t group = 0; group < stored_.cells; group += kGroupCells) {
      const uint32_t tallest = stored_.tallest(group);
      notes.tallest = std::max(notes.tallest, tallest), gaps += (tallest - 1) * kGroupCells;
    }
    notes.room = Buffer::allocate(gaps * sizeof(Code));
    std::fill_n(room_of(notes), gaps, 0);
    QUORRA_CHECK(stored_.keys.size() <= UINT32_MAX);
    std::optional<BlockTally<Real, Word>> tally;
    if (state_.runs() != state_.settled.runs) tally.emplace(state_);
    std::span<const Word> words = stored_.words;
    Code* next_room = room_of(notes);
    for (size_t cell = 0; cell < stored_.cells; cell += kTileCells) {
      if (tally && cell % kBlockCells == 0) tally->seek(cell), words = tally->words();
      if (cell > 0 && cell % kGroupCells == 0)
        next_room += (stored_.tallest(cell - kGroupCells) - 1) * kGroupCells;
      const TileSeries tile = stored_.tile(cell);
      measure_room(tile, words, next_room + cell % kGroupCells);
      words = words.subspan(tile.items());
    }
    return notes;
  }

  HWY_INLINE void measure_room(const TileSeries& tile, std::span<const Word> words, Code* room) {
    // No series has counted fewer values, and taking too few only lowers the limits.
    int32_t counted = INT32_MAX;
    for (size_t i = 0; i < kTileCells && tile.size(i) > 0; ++i)
      counted = std::min(counted, Counts<Word>::up_to(words[tile.start[i + 1] - 1]));
    to_lines(tile, words, words_);
    for (size_t gap = 1; gap < tile.tallest; ++gap, room += kGroupCells) {
      prefetch(words, 2 * tile.items() + (gap - 1) * kTileCells, kTileCells);
      Line<float> all_up_to, all_below;
      for (size_t i = 0; i < kTileCells; ++i) {
        all_up_to[i] = Counts<Word>::up_to(words_[gap - 1][i]);
        all_below[i] = Counts<Word>::below(words_[gap][i]);
      }
      for (size_t lane = 0; lane < kTileCells; lane += kLanes<float>) {
        const Pack<float> left = room_in(promise_.claims(), all_up_to.pack(lane),
                                         all_below.pack(lane), counted, state_.runs());
        store_narrowed(convert<int32_t>(clamp(left, 0, kMostRoom)), room + lane);
      }
    }
  }

  // So use_room() notices their values.
  HWY_INLINE void deny_room_to_watched_gaps(const TileSeries& tile, std::span<const Key> keys,
                                            Code* room) const {
    for_each_copy(keys, tile, [&](size_t series, size_t marker) {
      if (marker + 1 < tile.size(series)) room[marker * kGroupCells + series] = 0;
    });
  }

  // Returns the most markers that one of its series has. There are more streams of values than the
  // processor can follow, so they are fetched as in kernel/classify-inl.h.
  HWY_NOINLINE size_t classify_tile(std::span<const std::byte* const> values, size_t first,
                                    std::span<RunCodes<Code>> codes) {
    const size_t count = std::min<size_t>(kTileCells, stored_.cells - first), runs = values.size();
    const size_t in_strip = first / kTileCells % kStrip;
    const size_t next_strip = first * sizeof(Real) + (kStrip - in_strip) * kLineBytes;
    const std::byte* const* rows = values.data();
    size_t offset = first * sizeof(Real);
    std::array<Line<Real>, kMostClassified> padded;
    std::array<const std::byte*, kMostClassified> padded_rows;
    if (count < kTileCells) {
      for (size_t run = 0; run < runs; ++run) {
        padded[run] = {};
        std::memcpy(&padded[run], values[run] + offset, count * sizeof(Real));
        padded_rows[run] = reinterpret_cast<const std::byte*>(&padded[run]);
      }
      rows = padded_rows.data(), offset = 0;
    }
    const Key* next_keys = nullptr;  // the warm-up has none
    const auto classify_runs = [&](const auto& find) HWY_ATTR {
      for (size_t run = 0, ahead = in_strip * runs; run < runs; ++run, ++ahead) {
        Code* const to = &codes[run][first % kBlockCells];
        const std::byte* const later =
            values[ahead / kStrip] + next_strip + ahead % kStrip * kLineBytes;
        for (size_t byte = 0; byte < kLineBytes; byte += kCacheLine)
          __builtin_prefetch(later + byte, 0, 2);
        if (next_keys) {
#pragma GCC unroll 4
          for (size_t i = 0; i < kKeysPerRow; i += kCacheLine / sizeof(Key))
            __builtin_prefetch(next_keys + kKeysPerRow * run + i, 0, 2);
        }
#pragma GCC unroll 2
        for (size_t lane = 0; lane < kTileCells; lane += kLanes<Key>) {
          const Pack<Key> x = estimator::HWY_NAMESPACE::keys_of<Real>(rows[run] + offset, lane);
          store_narrowed(find(x, lane), to + lane);
        }
      }
    };
    if (stored_.is_warming_up()) {
      classify_runs([count](Pack<Key> x, size_t lane) HWY_ATTR {
        return plus(Pack<Key>(0), (x == 0) & (Pack<Key>(hn::Iota(kTag<Key>, lane)) < count));
      });
      return 0;
    }
    const TileSeries tile = stored_.tile(first);
    // The keys are fetched with the rows too, as far as there are rows.
    const size_t fetched = runs * kKeysPerRow;
    next_keys = stored_.keys.data() + next_marker_ + 3 * tile.items();
    prefetch(stored_.keys, next_marker_ + 3 * tile.items() + fetched,
             tile.items() - std::min<size_t>(fetched, tile.items()));
    search_.load(tile, stored_.keys.subspan(next_marker_));
    next_marker_ += tile.items();
    search_.template with_finder<sizeof(Code) == 1>(classify_runs);
    return tile.tallest;
  }

  // Takes a group's hits from its room, and sees to the gaps that had too little.
  HWY_NOINLINE void use_room(std::span<RunCodes<Code>> codes, size_t first_cell,
                             size_t first_marker, size_t tallest, Code* room) {
    constexpr auto kTag = kCodes<Code>;
    short_.clear();
    for (size_t lane = 0; lane < kGroupCells; lane += hn::Lanes(kTag)) {
      const auto take = [&](size_t code, auto hits) HWY_ATTR {
        Code* const left = room + (code / 2 - 1) * kGroupCells + lane;
        __builtin_prefetch(left + tallest * kGroupCells, 1, 2);
        const auto before = hn::LoadU(kTag, left);
        const auto ignored = hn::Eq(before, hn::Set(kTag, kIgnored));
        hn::StoreU(hn::Sub(before, hn::IfThenZeroElse(ignored, hits)), kTag, left);
        uint64_t bits = 0;
        hn::StoreMaskBits(kTag, hn::Lt(before, hits), reinterpret_cast<uint8_t*>(&bits));
        if (bits != 0) short_.emplace_back(code / 2, bits << lane);
      };
      count_codes<Code>(codes, first_cell % kBlockCells + lane, 2, 2 * tallest, take, [] {});
    }
    if (short_.empty()) return;
    std::array<size_t, kGroupCells> start;
    const auto sizes = stored_.sizes.subspan(first_cell);
    std::exclusive_scan(sizes.begin(), sizes.begin() + std::min(kGroupCells, sizes.size()),
                        start.begin(), first_marker);
    for (auto [gap, lanes] : short_) {
      for (; lanes != 0; lanes &= lanes - 1) {
        const size_t lane = std::countr_zero(lanes), cell = first_cell + lane;
        const bool watched = is_watched(stored_.keys.subspan(start[lane], sizes[lane]), gap);
        room[(gap - 1) * kGroupCells + lane] = watched ? 0 : kIgnored;
        if (!watched) {
          notes_->tight.push_back({uint32_t(cell), uint32_t(gap), uint32_t(start[lane])});
          hwy::Prefetch(&stored_.words[start[lane] + gap]);
          continue;
        }
        for (RunCodes<Code>& run : codes) {
          Code& code = run[cell % kBlockCells];
          code = code == 2 * gap ? 0 : code;
        }
      }
    }
  }

  const Promise& promise_;
  const SketchState& state_;
  const StoredSlab<Real, Word> stored_;
  Notes<Word>* notes_ = nullptr;                    // null in the warm-up
  std::vector<std::pair<size_t, uint64_t>> short_;  // a gap, and the cells in which it ran out
  size_t next_marker_ = 0;
  TileSearch<Key> search_;
  Lines<Word> words_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
