// Turns values into codes. Whether a value finds its gap full depends on the runs before it in the
// manifest, which are not known when it is classified ahead. So each gap has a byte of room, which
// every value that is classified uses up. Only a gap that runs out is *tight*, and checked exactly.
#if defined(QUORRA_STATED_CLASSIFIER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_CLASSIFIER
#undef QUORRA_STATED_CLASSIFIER
#else
#define QUORRA_STATED_CLASSIFIER
#endif

#include "estimator/stated/series.h"
#include "estimator/stated/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Its notes are a Header, then a byte for each gap of each series, then the tight gaps by cell.
template <class Real, class Word>
class Classifier {
 public:
  using Key = KeyOf<Real>;
  using Code = CodeOf<Word>;

  Classifier(const Promise& promise, const SketchState& state, Bytes& notes)
      : promise_(promise), state_(state), stored_(state.slab.cells, state.settled), notes_(notes) {}

  void classify(std::span<const std::byte* const> values, std::span<Bytes> out) {
    if (notes_.empty() && !stored_.is_warming_up()) measure_room();
    std::vector<CodeWriter<Real, Code>> writers;
    for (Bytes& bytes : out) writers.emplace_back(bytes, stored_.cells);
    // The padding keeps the runs' codes for one cell in different sets of the cache.
    struct Row {
      BlockCodes<Code> codes;
      std::byte padding[kCacheLine];
    };
    thread_local std::array<Row, kMostClassified> all_rows;
    const std::span rows = std::span(all_rows).first(values.size());
    size_t marker = 0;
    for (size_t block = 0; block < blocks_in(stored_.cells); ++block) {
      const size_t first = block * kBlockCells, cells = cells_in_block(block, stored_.cells);
      for (size_t tile = 0; tile < cells; tile += kTileCells) {
        const size_t count = std::min<size_t>(kTileCells, cells - tile);
        std::array<std::array<Key, kTileCells>, kMostClassified> keys;
        for (size_t run = 0; run < rows.size(); ++run)
          load_tile(values[run] + (first + tile) * sizeof(Real), count, keys[run]);
        for (size_t lane = 0; lane < count; ++lane) {
          const size_t cell = first + tile + lane;
          classify_series(
              cell, marker, rows.size(), [&](size_t run) { return keys[run][lane]; },
              [&](size_t run, Code code) { rows[run].codes[tile + lane] = code; });
          marker += stored_.size(cell);
        }
      }
      for (size_t run = 0; run < rows.size(); ++run)
        writers[run].add(rows[run].codes, cells, values[run] + first * sizeof(Real));
    }
    if (found_.empty()) return;
    const ByteView found = std::as_bytes(std::span(found_));
    notes_.insert(notes_.end(), found.begin(), found.end());
    std::ranges::sort(tight_gaps(), {}, &TightGap::cell);
  }

  bool confirm(ByteView coded, const std::function<const std::byte*()>& values, Bytes& amended) {
    if (stored_.is_warming_up()) return false;
    const std::vector<uint32_t> full = full_cells(coded);
    if (full.empty()) return false;
    const std::byte* const all_values = values();
    CodeWriter<Real, Code> writer(amended, stored_.cells);
    auto next = full.begin();
    for (size_t block = 0; block < blocks_in(stored_.cells); ++block) {
      const CodedBlock<Real, Code> old(coded, block, stored_.cells);
      if (next == full.end() || *next / kBlockCells > block) {
        writer.copy(old.bytes());
        continue;
      }
      BlockCodes<Code> codes;
      old.decode(codes);
      for (; next != full.end() && *next / kBlockCells == block; ++next)
        codes[*next % kBlockCells] = 0;
      writer.add(codes, cells_in_block(block, stored_.cells),
                 all_values + block * kBlockCells * sizeof(Real));
    }
    return true;
  }

 private:
  static constexpr uint8_t kMostRoom = 253, kTight = 254, kWatched = 255;

  struct Header {
    uint32_t measured;   // the run count at which the room was
    uint32_t confirmed;  // the run count after the last confirm()
  };
  struct TightGap {
    uint64_t first_marker;  // of its series
    uint32_t cell, gap;
    uint32_t room;  // it can take at least so many of the next runs' values
  };

  Header& header() const { return *reinterpret_cast<Header*>(notes_.data()); }
  uint8_t* room(size_t cell, size_t first_marker) const {
    return reinterpret_cast<uint8_t*>(&notes_[sizeof(Header) + first_marker + cell]);
  }
  // The bytes of room may be written a block at a time.
  size_t tight_start() const {
    return (sizeof(Header) + stored_.keys.size() + stored_.cells) / kCacheLine * kCacheLine +
           kCacheLine;
  }
  std::span<TightGap> tight_gaps() const {
    return {reinterpret_cast<TightGap*>(notes_.data() + tight_start()),
            (notes_.size() - tight_start()) / sizeof(TightGap)};
  }

  std::vector<Corridor> widest_corridors() const {
    return promise_.widest_corridors(state_.runs(),
                                     promise_.next_round(state_.slab.step, state_.runs()));
  }

  // How many more values a gap can take before the round, with no chance of finding it full. Counts
  // only grow, so a gap that is outside a corridor at its widest cannot enter it.
  static void room_in(std::span<const Corridor> widest, const Word* words, int gaps,
                      int32_t counted, int32_t* __restrict room) {
    std::fill_n(room, gaps, INT32_MAX);
    for (const Corridor& corridor : widest) {
      const int32_t limit = corridor.limit, under = corridor.under, over = corridor.over;
      for (int i = 0; i < gaps; ++i) {
        const int32_t up_to = Counts<Word>::up_to(words[i]),
                      below = Counts<Word>::below(words[i + 1]);
        const int32_t left = limit - (below - up_to);
        const bool guarded = (left >= 0) & (up_to < under) & (counted - below < over);
        room[i] = std::min(room[i], guarded ? left : INT32_MAX);
      }
    }
  }

  void measure_room() {
    notes_.resize(tight_start());
    header() = {state_.runs(), state_.runs()};
    const std::vector<Corridor> widest = widest_corridors();
    BlockTally<Real, Word> tally(state_);
    std::vector<Word> words;
    std::vector<int32_t> left;
    for (size_t cell = 0, marker = 0; cell < stored_.cells; marker += stored_.size(cell++)) {
      tally.seek(cell);
      const std::span<const Key> keys = tally.keys(cell);
      const size_t padded = (keys.size() + 14) / 16 * 16;  // whole vectors are quicker
      if (words.size() <= padded) words.resize(padded + 1), left.resize(padded);
      tally.count(cell, words.data());
      room_in(widest, words.data(), padded, Counts<Word>::up_to(words[keys.size() - 1]),
              left.data());
      uint8_t* __restrict const bytes = room(cell, marker);
      for (size_t gap = 1; gap < keys.size(); ++gap)
        bytes[gap] = std::min<int32_t>(left[gap - 1], kMostRoom);
      for (size_t gap = 2; gap < keys.size(); ++gap)
        bytes[gap] |= is_watched(keys, gap) ? kWatched : 0;
      bytes[0] = bytes[keys.size()] = kWatched;
    }
  }

  static void load_tile(const std::byte* values, size_t count, std::array<Key, kTileCells>& keys) {
    hwy::Prefetch(values + 4 * kTileCells * sizeof(Real));
    std::array<Real, kTileCells> tile{};
    count == kTileCells ? std::memcpy(&tile, values, sizeof tile)
                        : std::memcpy(&tile, values, count * sizeof(Real));
    for (size_t lane = 0; lane < kTileCells; ++lane) keys[lane] = to_key(tile[lane]);
  }

  void classify_series(size_t cell, size_t first_marker, size_t runs, const auto& key_of,
                       const auto& put) {
    if (stored_.is_warming_up()) {
      for (size_t run = 0; run < runs; ++run) put(run, key_of(run) == 0);
      return;
    }
    const Key* const keys = &stored_.keys[first_marker];
    const size_t size = stored_.sizes[cell];
    uint8_t* const left = room(cell, first_marker);
    const auto classify_each = [&](const auto& count_below) HWY_ATTR {
      for (size_t run = 0; run < runs; ++run) {
        const Key key = key_of(run);
        const size_t gap = count_below(key);
        const bool tie = keys[std::min(gap, size - 1)] == key;
        const uint8_t before = left[gap];
        if (uint8_t(before - 1) < kMostRoom) [[likely]] {
          left[gap] = before - !tie;
        } else if (before == 0 && !tie) {
          left[gap] = kTight;
          found_.push_back({first_marker, uint32_t(cell), uint32_t(gap), 0});
        }
        put(run, before == kWatched && !tie ? 0 : 2 * gap + tie);
      }
    };
    // Comparing with all keys at once beats a search, as long as they fit in a few registers.
    if (size <= 32) return classify_each(Ruler<32>(keys, size));
    if (size <= 64) return classify_each(Ruler<64>(keys, size));
    classify_each([&](Key key) {
      size_t first = 0;
      for (size_t span = size; span > 1; span -= span / 2)
        first += keys[first + span / 2] < key ? span / 2 : 0;
      return first + (keys[first] < key);
    });
  }

  // Counts how many of a series' keys are below a value.
  template <size_t kKeys>
  class Ruler {
   public:
    HWY_INLINE Ruler(const Key* keys, size_t size) {
      std::array<Key, kKeys> padded;
      if (size < kKeys) {
        padded.fill(std::numeric_limits<Key>::max());
        keys = std::copy_n(keys, size, padded.data()) - size;
      }
      for (size_t i = 0; i < std::size(parts_); ++i)
        parts_[i] = hn::LoadU(Tag(), keys + i * hn::Lanes(Tag()));
    }
    HWY_INLINE size_t operator()(Key key) const {
      size_t count = 0;
#pragma GCC unroll 16
      for (const auto& part : parts_)
        count += hn::CountTrue(Tag(), hn::Lt(part, hn::Set(Tag(), key)));
      return count;
    }

   private:
    using Tag = hn::CappedTag<Key, 16>;
    hn::Vec<Tag> parts_[kKeys / hn::MaxLanes(Tag())];
  };

  // The cells whose value in the next run finds its gap full.
  std::vector<uint32_t> full_cells(ByteView coded) {
    QUORRA_CHECK(state_.runs() >= header().measured);
    // What was learned from runs that have been undone no longer holds.
    const bool undone = std::exchange(header().confirmed, state_.runs() + 1) != state_.runs();
    std::vector<uint32_t> full;
    std::vector<ByteView> backlog;
    std::vector<Corridor> widest;
    BlockCodes<Code> codes;
    size_t block = SIZE_MAX;
    for (TightGap& tight : tight_gaps()) {
      if (undone) tight.room = 0;
      if (std::exchange(block, tight.cell / kBlockCells) != tight.cell / kBlockCells) {
        CodedBlock<Real, Code>(coded, block, stored_.cells).decode(codes);
      }
      if (codes[tight.cell % kBlockCells] != 2 * tight.gap) continue;
      if (tight.room > 0) {
        --tight.room;
        continue;
      }
      if (backlog.empty()) backlog = state_.backlog(), widest = widest_corridors();
      if (check_exactly(tight, backlog, widest)) full.push_back(tight.cell);
    }
    return full;
  }

  // Whether the gap is full. If not, it takes the value, and learns how much room is left.
  bool check_exactly(TightGap& tight, std::span<const ByteView> backlog,
                     std::span<const Corridor> widest) const {
    const std::span words = stored_.words.subspan(tight.first_marker, stored_.sizes[tight.cell]);
    std::array ends = {words[tight.gap - 1], words[tight.gap]};
    int32_t counted = Counts<Word>::up_to(words.back());
    for (const ByteView run : backlog) {
      const Code code = CodedBlock<Real, Code>(run, tight.cell / kBlockCells, stored_.cells)
                            .at(tight.cell % kBlockCells);
      counted += code != 0;
      ends[0] += code != 0 && code < 2 * tight.gap ? Counts<Word>::kUpTo : 0;
      ends[1] += code != 0 && code <= 2 * tight.gap ? Counts<Word>::kBelow : 0;
    }
    if (is_full(promise_.corridors(state_.runs()), Counts<Word>::up_to(ends[0]),
                Counts<Word>::below(ends[1]), counted)) {
      return true;
    }
    ends[1] += Counts<Word>::kBelow;
    int32_t left = 0;
    room_in(widest, ends.data(), 1, counted + 1, &left);
    tight.room = left;
    return false;
  }

  const Promise& promise_;
  const SketchState& state_;
  const StoredSlab<Real, Word> stored_;
  Bytes& notes_;
  std::vector<TightGap> found_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
