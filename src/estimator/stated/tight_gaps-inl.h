// The gaps that have run out of room (see classifier-inl.h). Their counts are followed exactly, as
// each run takes its place in the manifest, and a value that finds one full is made to escape.
#if defined(QUORRA_STATED_TIGHT_GAPS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_TIGHT_GAPS
#undef QUORRA_STATED_TIGHT_GAPS
#else
#define QUORRA_STATED_TIGHT_GAPS
#endif

#include "estimator/stated/series.h"
#include "estimator/stated/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

// A slab's notes are this, then the room of each group as [gap][cell], then the tight gaps.
struct NotesHeader {
  uint32_t measured;   // the run count at which the room was
  uint32_t confirmed;  // the run count after the last confirm()
  uint32_t tallest;    // the most markers that a series has
  uint32_t followed;   // the first so many tight gaps, by cell; the rest have left their corridors
  bool has_fresh;      // some of those have not been counted
  size_t tight_start = sizeof(NotesHeader);
};

struct TightGap {
  uint32_t cell, gap;
  uint32_t first_marker;  // of its series
  // Exact, from the first confirm() on. Until then, `counted` is 0.
  uint32_t up_to = 0, below = 0, counted = 0;

  HWY_INLINE void count(uint32_t code, int times = 1) {
    counted += times * (code > 0);
    up_to += times * (code - 1 < 2 * gap - 1), below += times * (code - 1 < 2 * gap);
  }
  // Counts only grow, so it can never be full again.
  HWY_INLINE bool is_let_go(std::span<const Corridor> widest) const {
    bool held = false;
    for (const Corridor& corridor : widest) {
      held |= (up_to < corridor.under) & (counted - below < corridor.over) &
              (int32_t(below - up_to) <= corridor.limit);
    }
    return !held;
  }
};

inline NotesHeader& header_of(Bytes& notes) {
  return *reinterpret_cast<NotesHeader*>(notes.data());
}
inline std::span<TightGap> tight_gaps_of(Bytes& notes) {
  const size_t start = header_of(notes).tight_start;
  return {reinterpret_cast<TightGap*>(notes.data() + start),
          (notes.size() - start) / sizeof(TightGap)};
}

inline void add_tight_gaps(std::span<TightGap> found, Bytes& notes) {
  std::ranges::sort(found, {}, &TightGap::cell);
  notes.resize(notes.size() + found.size_bytes());
  const std::span<TightGap> all = tight_gaps_of(notes);
  const auto followed = all.begin() + header_of(notes).followed;
  // It takes the places of some that have been let go, whose order does not matter.
  const size_t displaced = std::min<size_t>(found.size(), all.end() - followed - found.size());
  std::copy_n(followed, displaced, all.end() - displaced);
  std::ranges::copy(found, followed);
  std::ranges::inplace_merge(all.begin(), followed, followed + found.size(), {}, &TightGap::cell);
  header_of(notes).followed += found.size(), header_of(notes).has_fresh = true;
}

// Until the slab's next round.
inline std::vector<Corridor> widest_corridors(const Promise& promise, const SketchState& state) {
  return promise.widest_corridors(state.runs(), promise.next_round(state.slab.step, state.runs()));
}

template <class Real, class Word, class Code>
class TightGaps {
 public:
  TightGaps(const Promise& promise, const SketchState& state, Bytes& notes)
      : promise_(promise), state_(state), stored_(state.slab.cells, state.settled), notes_(notes) {}

  // As Sketch::confirm().
  HWY_NOINLINE bool confirm(ByteView coded, const std::function<const std::byte*()>& values,
                            Bytes& amended) {
    const std::vector<uint32_t> full = full_cells(coded);
    if (full.empty()) return false;
    const std::byte* const all_values = values();
    for (const uint32_t cell : full) hwy::Prefetch(all_values + cell * sizeof(Real));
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
      for (auto cell = next; cell != full.end() && *cell / kBlockCells == block; ++cell)
        codes[*cell % kBlockCells] = 0;
      size_t earlier = 0;  // which are at hand, unlike the run's values
      writer.add(codes, cells_in_block(block, stored_.cells), [&](size_t cell) {
        return next != full.end() && *next == block * kBlockCells + cell
                   ? load<Real>(all_values, *next++)
                   : load<Real>(old.escapes().data(), earlier++);
      });
    }
    return true;
  }

 private:
  // The cells whose value in the next run finds its gap full.
  HWY_NOINLINE std::vector<uint32_t> full_cells(ByteView coded) {
    NotesHeader& header = header_of(notes_);
    QUORRA_CHECK(state_.runs() >= header.measured);
    if (std::exchange(header.confirmed, state_.runs() + 1) != state_.runs()) {
      // What was counted from runs that have been undone no longer holds.
      for (TightGap& tight : tight_gaps_of(notes_)) tight.counted = 0;
      std::ranges::sort(tight_gaps_of(notes_), {}, &TightGap::cell);
      header.followed = tight_gaps_of(notes_).size(), header.has_fresh = true;
    }
    const std::span<TightGap> gaps = tight_gaps_of(notes_).first(header.followed);
    std::vector<uint32_t> full;
    if (gaps.empty()) return full;
    prefetch<TightGap>(gaps, 0, gaps.size());
    const std::span<const Corridor> corridors = promise_.corridors(state_.runs());
    if (header.has_fresh) {
      backlog_ = state_.backlog();
      for (const TightGap& tight : gaps) {
        if (tight.counted > 0) continue;
        hwy::Prefetch(&stored_.words[tight.first_marker + tight.gap]);
        hwy::Prefetch(&stored_.words[tight.first_marker + stored_.sizes[tight.cell] - 1]);
      }
    }
    for (auto first = gaps.begin(), end = first; first != gaps.end(); first = end) {
      const size_t block = first->cell / kBlockCells;
      if (header.has_fresh) count_exactly({first, gaps.end()}, block);
      BlockCodes<Code> codes;
      CodedBlock<Real, Code>(coded, block, stored_.cells).decode(codes);
      for (; end != gaps.end() && end->cell / kBlockCells == block; ++end) {
        Code& code = codes[end->cell % kBlockCells];
        if (HWY_UNLIKELY(code == 2 * end->gap) &&
            is_full(corridors, end->up_to, end->below, end->counted)) {
          // The cell's other gaps have counted it too soon.
          for (auto other = end; other != first && (--other)->cell == end->cell;)
            other->count(code, -1);
          full.push_back(end->cell), code = 0;
        }
        end->count(code);
      }
    }
    // Most tight gaps are on their way out of a corridor.
    if (std::exchange(header.has_fresh, false) || state_.runs() % kRunsPerSweep == 0) {
      const std::vector<Corridor> widest = widest_corridors(promise_, state_);
      header.followed = 0;
      for (TightGap& tight : gaps) {
        if (!tight.is_let_go(widest)) std::swap(tight, gaps[header.followed++]);
      }
    }
    return full;
  }

  // Going through the backlog costs a cache miss for each run, so it serves all of a block's gaps.
  HWY_NOINLINE void count_exactly(std::span<TightGap> gaps, size_t block) {
    fresh_.clear();
    for (TightGap& tight : gaps) {
      if (tight.cell / kBlockCells > block) break;
      if (tight.counted > 0) continue;
      const std::span words = stored_.words.subspan(tight.first_marker, stored_.sizes[tight.cell]);
      tight.up_to = Counts<Word>::up_to(words[tight.gap - 1]);
      tight.below = Counts<Word>::below(words[tight.gap]);
      tight.counted = Counts<Word>::up_to(words.back());
      fresh_.push_back(&tight);
    }
    if (fresh_.empty()) return;
    for (const ByteView run : backlog_) {
      if (block + 1 < blocks_in(stored_.cells))
        CodedBlock<Real, Code>::prefetch(run, block + 1, stored_.cells);
      BlockCodes<Code> codes;
      CodedBlock<Real, Code>(run, block, stored_.cells).decode(codes);
      for (TightGap* tight : fresh_) tight->count(codes[tight->cell % kBlockCells]);
    }
  }

  static constexpr uint32_t kRunsPerSweep = 16;

  const Promise& promise_;
  const SketchState& state_;
  const StoredSlab<Real, Word> stored_;
  Bytes& notes_;
  std::vector<ByteView> backlog_;
  std::vector<TightGap*> fresh_;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
