// The gaps that have run out of room (see classifier-inl.h). Their counts are followed exactly, as
// each run takes its place in the manifest, and a value that finds one full is made to escape.
#if defined(QUORRA_STATED_TIGHT_GAPS) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_STATED_TIGHT_GAPS
#undef QUORRA_STATED_TIGHT_GAPS
#else
#define QUORRA_STATED_TIGHT_GAPS
#endif

#include "estimator/stated/limits-inl.h"
#include "estimator/stated/series.h"
#include "estimator/stated/slab-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {

struct TightGap {
  uint32_t cell, gap;
  uint32_t first_marker;  // of its series
};

// Tight gaps, side by side, with their exact counts.
template <class Count>
struct FollowedGaps {
  static constexpr size_t kSize = 32;
  std::array<uint32_t, kSize> cell;
  std::array<Count, kSize> code, up_to, below, counted;  // `code` is that of the gap's values

  // `codes` are a whole slab's.
  template <class Code>
  HWY_INLINE void count(const Code* codes) {
    std::array<Count, kSize> found;
#pragma GCC unroll 32
    for (size_t i = 0; i < kSize; ++i) found[i] = codes[cell[i]];
    for (size_t i = 0; i < kSize; ++i) {
      const Count counts = found[i] > 0;
      counted[i] += counts;
      up_to[i] += counts & (found[i] < code[i]), below[i] += counts & (found[i] <= code[i]);
    }
  }

  HWY_INLINE void copy(size_t to, const FollowedGaps& other, size_t from) {
    cell[to] = other.cell[from], code[to] = other.code[from], up_to[to] = other.up_to[from];
    below[to] = other.below[from], counted[to] = other.counted[from];
  }
};

// What a slab's folds remember until its next round.
template <class Word>
struct Notes {
  uint32_t measured;   // the run count at which the room was
  uint32_t confirmed;  // the run count after the last confirm()
  uint32_t tallest;    // the most markers that a series has
  Buffer room;         // of each group, as [gap][cell]
  std::vector<TightGap> tight;
  // The first so many of those have been counted. Those that may yet fill are followed.
  size_t counted = 0, followed_count = 0;
  std::vector<FollowedGaps<SizeOf<Word>>> followed;
  std::vector<uint32_t> followed_blocks;
};

template <class Real, class Word, class Code>
class TightGaps {
 public:
  TightGaps(const Promise& promise, const SketchState& state, Notes<Word>& notes)
      : promise_(promise), state_(state), stored_(state.slab.cells, state.settled), notes_(notes) {}

  // As Sketch::confirm().
  HWY_NOINLINE bool confirm(ByteView coded, const std::function<const std::byte*()>& values,
                            Bytes& amended) {
    QUORRA_CHECK(state_.runs() >= notes_.measured);
    if (std::exchange(notes_.confirmed, state_.runs() + 1) != state_.runs()) {
      // What was counted from runs that have been undone no longer holds.
      notes_.counted = notes_.followed_count = 0;
      notes_.followed.clear();
    }
    const bool has_fresh = notes_.counted < notes_.tight.size();
    if (!has_fresh && notes_.followed_count == 0) return false;
    thread_local std::vector<BlockCodes<Code>> codes;
    thread_local std::vector<const std::byte*> escapes;
    codes_ = at_least(codes, blocks_in(stored_.cells));
    escapes_ = at_least(escapes, blocks_in(stored_.cells));
    if (has_fresh || state_.runs() % kRunsPerSweep == 0) sweep(count_fresh());

    const ByteView followed = std::as_bytes(std::span(notes_.followed));
    prefetch(followed, 0, followed.size());
    for (const uint32_t block : notes_.followed_blocks) {
      const CodedBlock<Real, Code> own(coded, block, stored_.cells);
      escapes_[block] = own.decode(codes_[block]).data();
    }
    const std::vector<uint32_t> full = full_cells();
    const std::byte* const all_values = full.empty() ? nullptr : values();
    for (const uint32_t cell : full) {
      hwy::Prefetch(all_values + cell * sizeof(Real));
      codes_[cell / kBlockCells][cell % kBlockCells] = 0;
    }
    for (Followed& gaps : notes_.followed) gaps.count(flat_codes());
    if (!full.empty()) amend(coded, full, all_values, amended);
    return !full.empty();
  }

 private:
  using Followed = FollowedGaps<SizeOf<Word>>;
  static constexpr size_t kAtOnce = Followed::kSize;
  static constexpr uint32_t kRunsPerSweep = 16;

  static size_t lanes_in(size_t part, size_t count) {
    return std::min(kAtOnce, count - part * kAtOnce);
  }
  const Code* flat_codes() const { return reinterpret_cast<const Code*>(codes_); }

  std::vector<uint32_t> blocks_of(std::span<const Followed> all, size_t count) const {
    std::vector<uint32_t> blocks(blocks_in(stored_.cells));
    for (size_t part = 0; part < all.size(); ++part) {
      for (const uint32_t cell : std::span(all[part].cell).first(lanes_in(part, count)))
        blocks[cell / kBlockCells] = 1;
    }
    size_t used = 0;
    for (size_t block = 0; block < blocks.size(); ++block) {
      if (blocks[block] != 0) blocks[used++] = block;
    }
    blocks.resize(used);
    return blocks;
  }

  // The gaps that have become tight since the last call, counted up to the last run.
  HWY_NOINLINE std::vector<Followed> count_fresh() {
    const std::span fresh = std::span(notes_.tight).subspan(notes_.counted);
    std::vector<Followed> all((fresh.size() + kAtOnce - 1) / kAtOnce);
    if (fresh.empty()) return all;
    for (size_t i = 0; i < fresh.size(); ++i) {
      const auto [cell, gap, first_marker] = fresh[i];
      const std::span words = stored_.words.subspan(first_marker, stored_.sizes[cell]);
      Followed& gaps = all[i / kAtOnce];
      gaps.cell[i % kAtOnce] = cell, gaps.code[i % kAtOnce] = 2 * gap;
      gaps.up_to[i % kAtOnce] = Counts<Word>::up_to(words[gap - 1]);
      gaps.below[i % kAtOnce] = Counts<Word>::below(words[gap]);
      gaps.counted[i % kAtOnce] = Counts<Word>::up_to(words.back());
    }
    const std::vector<uint32_t> blocks = blocks_of(all, fresh.size());
    const std::vector<ByteView> backlog = state_.backlog();
    for (size_t run = 0; run < backlog.size(); ++run) {
      // Each run's blocks lie at much the same places.
      const std::byte* const next = backlog[std::min(run + 1, backlog.size() - 1)].data();
      hwy::Prefetch(next), hwy::Prefetch(next + kCacheLine);
      for (const uint32_t block : blocks) {
        const CodedBlock<Real, Code> coded(backlog[run], block, stored_.cells);
        prefetch_block(next + (coded.bytes().data() - backlog[run].data()));
        coded.decode(codes_[block]);
      }
      for (Followed& gaps : all) gaps.count(flat_codes());
    }
    return all;
  }

  // A bit for each of the gaps that has room for fewer values than this.
  HWY_INLINE uint64_t with_room_below(uint32_t values, const Followed& gaps) const {
    std::array<float, kAtOnce> up_to, below, counted;
    for (size_t i = 0; i < kAtOnce; ++i)
      up_to[i] = gaps.up_to[i], below[i] = gaps.below[i], counted[i] = gaps.counted[i];
    uint64_t bits = 0;
    for (size_t i = 0; i < kAtOnce; i += kLanes<float>) {
      const auto at = [i](const auto& all) HWY_ATTR { return Pack<float>::load(&all[i]); };
      const Pack<float> room =
          room_in(promise_.claims(), at(up_to), at(below), at(counted), state_.runs());
      bits |= uint64_t{(room < values).bits()} << i;
    }
    return bits;
  }

  // From now on it follows the fresh gaps too, but none that has room for every run until the
  // round.
  HWY_NOINLINE void sweep(std::span<const Followed> fresh) {
    const uint32_t runs = state_.runs(),
                   to_come = promise_.next_round(state_.slab.step, runs) - runs;
    const size_t parts = notes_.followed.size();
    notes_.followed.resize(parts + fresh.size());
    size_t kept = 0;
    const auto keep_held = [&](const Followed& gaps, size_t lanes) HWY_ATTR {
      const uint64_t held = with_room_below(to_come, gaps);
      for (size_t i = 0; i < lanes; kept += held >> i++ & 1)
        notes_.followed[kept / kAtOnce].copy(kept % kAtOnce, gaps, i);
    };
    for (size_t part = 0; part < parts; ++part)
      keep_held(notes_.followed[part], lanes_in(part, notes_.followed_count));
    for (size_t part = 0; part < fresh.size(); ++part)
      keep_held(fresh[part], lanes_in(part, notes_.tight.size() - notes_.counted));
    notes_.followed.resize((kept + kAtOnce - 1) / kAtOnce);
    notes_.followed_count = kept, notes_.counted = notes_.tight.size();
    notes_.followed_blocks = blocks_of(notes_.followed, kept);
  }

  // The cells, ascending, whose value in the decoded run finds its gap full.
  HWY_NOINLINE std::vector<uint32_t> full_cells() const {
    const Code* const codes = flat_codes();
    std::vector<uint32_t> full;
    full.reserve(2 * kAtOnce);
    for (size_t part = 0; part < notes_.followed.size(); ++part) {
      const Followed& gaps = notes_.followed[part];
      uint64_t hits = 0;
#pragma GCC unroll 32
      for (size_t i = 0; i < kAtOnce; ++i)
        hits |= uint64_t{codes[gaps.cell[i]] == gaps.code[i]} << i;
      hits &= (uint64_t{1} << lanes_in(part, notes_.followed_count)) - 1;
      if (hits != 0) hits &= with_room_below(1, gaps);
      for (; hits != 0; hits &= hits - 1) full.push_back(gaps.cell[std::countr_zero(hits)]);
    }
    std::ranges::sort(full);
    return full;
  }

  HWY_NOINLINE void amend(ByteView coded, std::span<const uint32_t> full, const std::byte* values,
                          Bytes& amended) const {
    CodeWriter<Real, Code> writer(amended, stored_.cells);
    auto next = full.begin();
    for (size_t block = 0; block < blocks_in(stored_.cells); ++block) {
      const ByteView old = CodedBlock<Real, Code>(coded, block, stored_.cells).bytes();
      if (next == full.end() || *next / kBlockCells > block) {
        writer.copy(old);
        continue;
      }
      const std::byte* earlier = escapes_[block];  // which are at hand, unlike the run's values
      writer.add(codes_[block], cells_in_block(block, stored_.cells), [&](size_t cell) {
        return next != full.end() && *next == block * kBlockCells + cell
                   ? load<Real>(values, *next++)
                   : load<Real>(std::exchange(earlier, earlier + sizeof(Real)));
      });
    }
  }

  const Promise& promise_;
  const SketchState& state_;
  const StoredSlab<Real, Word> stored_;
  Notes<Word>& notes_;
  // Of one run, by block. Only the blocks that have followed gaps are decoded.
  BlockCodes<Code>* codes_ = nullptr;
  const std::byte** escapes_ = nullptr;
};

}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
