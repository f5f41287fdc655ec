// Turns values into codes. Whether a value finds its gap full depends on the runs before it in the
// manifest, which are not known when it is classified ahead. So each gap has a byte of room, which
// every value that is classified uses up. Only a gap that runs out is *tight*, and checked exactly.
#if defined(QUORRA_STATED_CLASSIFIER) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_CLASSIFIER
#undef QUORRA_STATED_CLASSIFIER
#else
#define QUORRA_STATED_CLASSIFIER
#endif

#include "estimator/stated/search-inl.h"
#include "estimator/stated/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// Its notes are a Header, then a byte for the gap below each marker, then the tight gaps by cell.
template <class Real, class Word>
class Classifier {
 public:
  using Key = KeyOf<Real>;
  using Code = CodeOf<Word>;

  Classifier(const Promise& promise, const SketchState& state, Bytes& notes)
      : promise_(promise), state_(state), stored_(state.slab.cells, state.settled), notes_(notes) {}

  void classify(std::span<const std::byte* const> values, std::span<Bytes> out) {
    squares_ = {};
    if (notes_.empty() && !stored_.is_warming_up()) measure_room();
    std::vector<CodeWriter<Real, Code>> writers;
    for (Bytes& bytes : out) writers.emplace_back(bytes, stored_.cells);
    thread_local std::array<BlockCodes<Code>, kMostClassified> all_codes;
    const std::span codes = std::span(all_codes).first(values.size());
    for (size_t block = 0, marker = 0; block < blocks_in(stored_.cells); ++block) {
      const size_t first = block * kBlockCells, cells = cells_in_block(block, stored_.cells);
      hits_.reset(stored_.sizes_in(block), cells);
      for (size_t tile = 0; tile < cells; tile += kTileCells) {
        const size_t own = marker + hits_.first_marker(tile);
        prefetch(stored_.keys, own + size_t{2} * kTileCells * promise_.slots(),
                 kTileCells * promise_.slots());
        classify_tile(values, first + tile, own, codes);
      }
      for (size_t run = 0; run < codes.size(); ++run) {
        writers[run].add(codes[run], cells, values[run] + first * sizeof(Real));
        hits_.add(codes[run]);
      }
      if (!stored_.is_warming_up()) use_room(first, marker);
      marker += hits_.markers();
    }
    if (found_.empty()) return;
    const ByteView found = std::as_bytes(std::span(found_));
    notes_.insert(notes_.end(), found.begin(), found.end());
    std::ranges::inplace_merge(tight_gaps(), tight_gaps().end() - found_.size(), {},
                               &TightGap::cell);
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
  // A byte of room that is no longer used up, since its gap is tight or is not a gap.
  static constexpr uint8_t kIgnored = 255;

  struct Header {
    uint32_t measured;   // the run count at which the room was
    uint32_t confirmed;  // the run count after the last confirm()
  };
  struct TightGap {
    uint64_t first_marker;  // of its series
    uint32_t cell, gap;
    // Exact, from the first value that falls in the gap. Until then, `counted` is 0.
    uint32_t up_to = 0, below = 0, counted = 0;

    void count(Code code) {
      if (code == 0) return;
      ++counted, up_to += code < 2 * gap, below += code <= 2 * gap;
    }
  };

  Header& header() const { return *reinterpret_cast<Header*>(notes_.data()); }
  uint8_t* room(size_t marker) const {
    return reinterpret_cast<uint8_t*>(&notes_[sizeof(Header) + marker]);
  }
  // The bytes of room may be read or written a cache line at a time.
  size_t tight_start() const {
    return ((sizeof(Header) + stored_.keys.size()) / kCacheLine + 2) * kCacheLine;
  }
  std::span<TightGap> tight_gaps() const {
    return {reinterpret_cast<TightGap*>(notes_.data() + tight_start()),
            (notes_.size() - tight_start()) / sizeof(TightGap)};
  }

  // How many more values each gap can take before the round, with no chance of finding it full.
  // Counts only grow, so a gap that is outside a corridor at its widest cannot enter it.
  void measure_room() {
    notes_.resize(tight_start());
    header() = {state_.runs(), state_.runs()};
    const std::vector<Corridor> widest = promise_.widest_corridors(
        state_.runs(), promise_.next_round(state_.slab.step, state_.runs()));
    if (state_.runs() == state_.settled.runs)
      return measure_room(widest, stored_.words, stored_.sizes, room(0));
    BlockTally<Real, Word> tally(state_);
    for (size_t block = 0, marker = 0; block < blocks_in(stored_.cells); ++block) {
      tally.seek(block * kBlockCells);
      measure_room(widest, tally.words(), stored_.sizes_in(block), room(marker));
      marker += tally.words().size();
    }
  }

  // Takes all the series' markers as one list, and then ignores the gaps between two series.
  void measure_room(std::span<const Corridor> widest, std::span<const Word> words,
                    std::span<const Code> sizes, uint8_t* room) const {
    constexpr size_t kAtOnce = 1024;
    // No series has counted fewer values, and taking too few only widens the corridors.
    int32_t counted = INT32_MAX;
    for (size_t end = 0; const Code size : sizes)
      counted = std::min(counted, Counts<Word>::up_to(words[(end += size) - 1]));
    for (size_t first = 1; first < words.size(); first += kAtOnce) {
      const size_t count = std::min(kAtOnce, words.size() - first);
      std::array<int32_t, kAtOnce> up_to, below, left;
      for (size_t i = 0; i < count; ++i) {
        up_to[i] = Counts<Word>::up_to(words[first + i - 1]),
        below[i] = Counts<Word>::below(words[first + i]);
        left[i] = kIgnored - 1;
      }
      for (const Corridor& corridor : widest) {
        const int32_t limit = corridor.limit, under = corridor.under,
                      least_below = counted - int32_t(corridor.over);
        for (size_t i = 0; i < count; ++i) {
          const uint32_t spare = limit - (below[i] - up_to[i]);  // huge, if the gap has been let go
          const bool inside = int{up_to[i] < under} & int{below[i] > least_below};
          left[i] = std::min<uint32_t>(left[i], inside ? spare : UINT32_MAX);
        }
      }
      std::copy_n(left.begin(), count, room + first);
    }
    for (size_t first = 0; const Code size : sizes)
      room[std::exchange(first, first + size)] = kIgnored;
  }

  void classify_tile(std::span<const std::byte* const> values, size_t first, size_t first_marker,
                     std::span<BlockCodes<Code>> codes) {
    const size_t count = std::min<size_t>(kTileCells, stored_.cells - first);
    const auto row = [&](size_t run) -> auto& {
      return squares_[run / kTileCells].at[run % kTileCells];
    };
    for (size_t run = 0; run < values.size(); ++run) {
      const std::byte* from = values[run] + first * sizeof(Real);
      hwy::Prefetch(from + sizeof(Real) * kTileCells * 4);
      std::array<Real, kTileCells> padded;
      if (count < kTileCells) {
        padded.fill(0);
        from = static_cast<const std::byte*>(std::memcpy(&padded, from, count * sizeof(Real)));
      }
      Key* __restrict const keys = row(run);
      for (size_t i = 0; i < kTileCells; ++i) keys[i] = to_key(load<Real>(from, i));
    }
    if (stored_.is_warming_up()) {
      for (size_t run = 0; run < values.size(); ++run) {
        for (Key& key : row(run)) key = key == 0;
      }
    } else {
      search_tile(
          &stored_.keys[first_marker], stored_.sizes.subspan(first, count), values.size(),
          std::span<Square<Key>>(squares_).first((values.size() + kTileCells - 1) / kTileCells));
    }
    for (size_t run = 0; run < values.size(); ++run) {
      Code* __restrict const to = &codes[run][first % kBlockCells];
      for (size_t i = 0; i < kTileCells; ++i) to[i] = row(run)[i];
    }
  }

  // Takes the block's hits from its room, and notes the gaps that had too little.
  void use_room(size_t first_cell, size_t first_marker) {
    for (size_t first = 0; first < hits_.markers(); first += kGroupCells) {
      uint8_t* __restrict const left = room(first_marker + first);
      const auto* const counts = reinterpret_cast<const std::byte*>(hits_.counts() + 2 * first);
      std::array<uint8_t, kGroupCells> spent;
      for (size_t i = 0; i < kGroupCells; ++i) {
        const uint8_t before = left[i], hits = load<uint16_t>(counts, i);  // without the ties
        spent[i] = hits > before;
        left[i] = (hits > before || before == kIgnored) ? kIgnored : before - hits;
      }
      for (uint64_t bits = ~zeros_of(spent.data()); bits != 0; bits &= bits - 1) {
        const size_t i = std::countr_zero(bits);
        const size_t series = hits_.series_of(first + i), own = hits_.first_marker(series);
        found_.push_back(
            {first_marker + own, uint32_t(first_cell + series), uint32_t(first + i - own)});
      }
    }
  }

  // The cells whose value in the next run finds its gap full.
  std::vector<uint32_t> full_cells(ByteView coded) {
    QUORRA_CHECK(state_.runs() >= header().measured);
    // What was counted from runs that have been undone no longer holds.
    const bool undone = std::exchange(header().confirmed, state_.runs() + 1) != state_.runs();
    const std::span<TightGap> gaps = tight_gaps();
    if (undone) {
      for (TightGap& tight : gaps) tight.counted = 0;
    }
    const std::span<const Corridor> corridors = promise_.corridors(state_.runs());
    std::vector<uint32_t> full;
    std::vector<ByteView> backlog;
    for (auto first = gaps.begin(), end = first; first != gaps.end(); first = end) {
      const size_t block = first->cell / kBlockCells;
      BlockCodes<Code> codes;
      CodedBlock<Real, Code>(coded, block, stored_.cells).decode(codes);
      for (; end != gaps.end() && end->cell / kBlockCells == block; ++end) {
        Code& code = codes[end->cell % kBlockCells];
        if (code != 2 * end->gap) continue;
        if (end->counted == 0) {
          if (backlog.empty()) backlog = state_.backlog();
          count_exactly({first, std::partition_point(end, gaps.end(),
                                                     [&](const TightGap& tight) {
                                                       return tight.cell / kBlockCells == block;
                                                     })},
                        backlog);
        }
        if (is_full(corridors, end->up_to, end->below, end->counted))
          full.push_back(end->cell), code = 0;
      }
      for (TightGap& tight : std::span(first, end)) {
        if (tight.counted > 0) tight.count(codes[tight.cell % kBlockCells]);
      }
    }
    return full;
  }

  // Going through the backlog costs a cache miss for each run, so it serves all of a block's gaps.
  void count_exactly(std::span<TightGap> gaps, std::span<const ByteView> backlog) const {
    std::vector<TightGap*> fresh;
    for (TightGap& tight : gaps) {
      if (tight.counted > 0) continue;
      const std::span words = stored_.words.subspan(tight.first_marker, stored_.sizes[tight.cell]);
      tight.up_to = Counts<Word>::up_to(words[tight.gap - 1]);
      tight.below = Counts<Word>::below(words[tight.gap]);
      tight.counted = Counts<Word>::up_to(words.back());
      fresh.push_back(&tight);
    }
    const size_t block = gaps[0].cell / kBlockCells;
    for (const ByteView run : backlog) CodedBlock<Real, Code>::prefetch(run, block, stored_.cells);
    for (const ByteView run : backlog) {
      const CodedBlock<Real, Code> coded(run, block, stored_.cells);
      for (TightGap* tight : fresh) tight->count(coded.at(tight->cell % kBlockCells));
    }
  }

  const Promise& promise_;
  const SketchState& state_;
  const StoredSlab<Real, Word> stored_;
  Bytes& notes_;
  std::vector<TightGap> found_;
  Hits<Code> hits_;
  std::array<Square<Key>, kMostClassified / kTileCells> squares_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
