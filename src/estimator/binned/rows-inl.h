// Decodes a few blocks of every later run at a time, along the chain.
#if defined(QUORRA_BINNED_ROWS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_ROWS_INL_H_
#undef QUORRA_BINNED_ROWS_INL_H_
#else
#define QUORRA_BINNED_ROWS_INL_H_
#endif

#include <utility>

#include "estimator/binned/blocks-inl.h"
#include "estimator/binned/later_runs.h"
#include "estimator/binned/windows.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

// Memory that is aligned to a cache line, and has two lines to spare. Growing loses its contents.
template <class T>
class Scratch {
 public:
  T* room_for(size_t count) {
    if (count * sizeof(T) + 2 * kCacheLine > buffer_.size())
      buffer_ = Buffer::allocate(std::max(count * sizeof(T), 2 * buffer_.size()) + 2 * kCacheLine);
    return reinterpret_cast<T*>(buffer_.data());
  }

 private:
  Buffer buffer_;
};

// Finds the extremes of wet codes in half the operations that AVX2 otherwise needs, but only if no
// code is negative. A lane that has a negative one ends with INT32_MAX as its greatest.
struct PositiveExtremes {
  static HWY_INLINE PositiveExtremes of_none() {
    return {hn::Set(kWords, INT32_MAX - 1), hn::Zero(kWords)};
  }

  // Without its sign, one less than a dry code is the greatest of all numbers.
  HWY_INLINE void add_wet(Words codes) {
    below_least = hn::Min(below_least, codes - hn::Set(kWords, 1));
    most = hn::Max(most, codes);
  }

  HWY_INLINE explicit operator Extremes() const {
    const Ints capped = hn::BitCast(kInts, hn::Min(most, hn::Set(kWords, INT32_MAX)));
    return {hn::BitCast(kInts, below_least + hn::Set(kWords, 1)),
            hn::IfThenElse(capped == hn::Zero(kInts), hn::Set(kInts, INT32_MIN), capped)};
  }

  Words below_least, most;
};

HWY_INLINE Ranges ranges_of(const std::array<Extremes, kVectors>& extremes) {
  Ranges ranges;
  for (size_t v = 0; v < kVectors; ++v) {
    hn::StoreU(extremes[v].least, kInts, &ranges.least[v * kLanes]);
    hn::StoreU(extremes[v].most, kInts, &ranges.most[v * kLanes]);
  }
  return ranges;
}

// Appends to `far` the wet codes that are outside `near`, and returns the ranges of the others.
inline HWY_NOINLINE Ranges sift(const NewCodes& codes, const Ranges& near,
                                std::vector<Stray>& far) {
  std::array<Extremes, kVectors> extremes;
  for (Extremes& some : extremes) some = Extremes::of_none();
  for (const uint32_t run : codes.wet) {
    const ByLane<int32_t>& row = codes.rows[run];
    uint32_t far_lanes = 0;
    for (size_t v = 0; v < kVectors; ++v) {
      const Ints some = hn::LoadU(kInts, &row[v * kLanes]);
      const auto outside = hn::Or(some<hn::LoadU(kInts, &near.least[v * kLanes]), some> hn::LoadU(
          kInts, &near.most[v * kLanes]));
      extremes[v].add_wet(hn::BitCast(kWords, hn::IfThenZeroElse(outside, some)));
      uint64_t bits = 0;
      hn::StoreMaskBits(kInts, hn::And(outside, some != hn::Zero(kInts)),
                        reinterpret_cast<uint8_t*>(&bits));
      far_lanes |= bits << v * kLanes;
    }
    for (; far_lanes != 0; far_lanes &= far_lanes - 1) {
      const uint32_t lane = std::countr_zero(far_lanes);
      far.push_back({lane, 1, row[lane]});
    }
  }
  return ranges_of(extremes);
}

class Rows {
 public:
  Rows(const History& history, StepSet steps, const StripFormat& format)
      : later_(history, steps, format),
        steps_(steps),
        pitch_(later_.runs | 1),
        rows_(memory_.room_for(kBlocksAtOnce * pitch_)),
        wet_(later_.runs) {}

  const NewCodes& codes() const { return codes_; }

  // As Counter::for_each().
  void for_each(BlockSet blocks, auto visit) {
    uint32_t end = 0;
    for (uint64_t left = blocks.to_ulong(); left != 0; left = left >> end << end) {
      const uint32_t first = std::countr_zero(left);
      if (first > end) later_.skip(first - end);
      end = first + std::bit_width(left >> first & ((1u << kBlocksAtOnce) - 1));
      for (uint32_t step = 0, next_step = 0; step < kChainSteps; ++step) {
        if (!steps_[step]) continue;
        decode(end - first, std::exchange(next_step, step + 1), step + 1);
        for (uint32_t block = first; block < end; ++block) {
          if (!blocks[block]) continue;
          survey(rows_ + (block - first) * pitch_);
          find_escapes(block, step);
          visit(block, step);
        }
      }
    }
  }

 private:
  // With fewer, more time goes on turning from one run's codes to the next. More gain nothing, and
  // a long log's rows would outgrow the second cache (journal/binned-write-path.md).
  static constexpr uint32_t kBlocksAtOnce = 4;

  void decode(uint32_t blocks, uint32_t first_step, uint32_t end_step) {
    if (blocks == kBlocksAtOnce) return decode<kBlocksAtOnce>(rows_, first_step, end_step);
    for (uint32_t block = 0; block < blocks; ++block)
      decode<1>(rows_ + block * pitch_, first_step, end_step);
  }

  // A run's codes stay in registers from the first step to the last.
  template <size_t kBlocks>
  HWY_NOINLINE void decode(ByLane<int32_t>* rows, uint32_t first_step, uint32_t end_step) {
    const size_t runs = later_.runs, pitch = pitch_;
    LaterRuns::Cursor* cursors = later_.cursors.data();
    for (size_t run = 0; run < runs; ++run, ++cursors, ++rows) {
      const size_t ahead = run + kRunsAhead < runs ? kRunsAhead : 0;
      // If a step is dry or is not needed, then no step before it is needed for this one.
      uint32_t step = end_step;
      while (step > first_step && cursors[(step - 1) * runs].at) --step;
      const bool begins_dry = step == 0 || step > first_step;
      std::array<Codes, kBlocks> blocks;
      for (size_t i = 0; i < kBlocks; ++i)
        blocks[i] = begins_dry ? dry_codes() : load_codes(rows[i * pitch].data());
      for (; step < end_step; ++step) {
        LaterRuns::Cursor* const cursor = cursors + step * runs;
        const uint8_t *at = cursor->at, *const end = cursor->end;
#pragma GCC unroll 8
        for (Codes& codes : blocks) {
          if (!get_block(at, end, codes)) refuse_blocks(run);
        }
        prefetch(cursor[ahead].at, at - std::exchange(cursor->at, at));
      }
      for (size_t i = 0; i < kBlocks; ++i) store_codes(blocks[i], rows[i * pitch].data());
    }
  }

  // There are more streams than the processor follows by itself. A run's blocks are taken to be
  // about as long as another's, and each is loaded with the line that follows it.
  static constexpr size_t kRunsAhead = 8;
  static HWY_INLINE void prefetch(const uint8_t* codes, size_t bytes) {
    if (!codes) return;
    for (size_t line = 0; line < 3; ++line) __builtin_prefetch(codes + line * kCacheLine);
    for (size_t at = 3 * kCacheLine; at < bytes + 2 * kCacheLine; at += kCacheLine)
      __builtin_prefetch(codes + at);
  }

  void survey(const ByLane<int32_t>* rows) {
    if (!has_negative_codes_) {
      survey<PositiveExtremes>(rows);
      has_negative_codes_ =
          std::ranges::any_of(codes_.ranges.most, [](int32_t most) { return most == INT32_MAX; });
    }
    if (has_negative_codes_) survey<Extremes>(rows);
  }

  template <class Found>
  HWY_NOINLINE void survey(const ByLane<int32_t>* rows) {
    std::array<Found, kVectors> found;
    for (Found& some : found) some = Found::of_none();
    uint32_t* wet = wet_.data();
    for (size_t run = 0, runs = later_.runs; run < runs; ++run) {
      const Codes codes = load_codes(rows[run].data());
      for (size_t v = 0; v < kVectors; ++v) found[v].add_wet(codes[v]);
      *wet = run;
      wet += !are_dry(codes);
    }
    std::array<Extremes, kVectors> extremes;
    for (size_t v = 0; v < kVectors; ++v) extremes[v] = static_cast<Extremes>(found[v]);
    codes_.rows = rows;
    codes_.wet = {wet_.data(), wet};
    codes_.ranges = ranges_of(extremes);
  }

  void find_escapes(uint32_t block, uint32_t step) {
    codes_.escaped.clear();
    const auto block_of = [](Escape escape) { return escape.cell / kBlockCells; };
    for (const auto& escape : std::ranges::equal_range(later_.escapes[step], block, {}, block_of)) {
      const uint32_t lane = escape.cell % kBlockCells;
      if (codes_.rows[escape.run][lane] == kDry)
        codes_.escaped.push_back({escape.run, lane, escape.code});
    }
  }

  LaterRuns later_;
  StepSet steps_;
  size_t pitch_;  // odd, so that a run's rows do not compete for one set of the cache
  Scratch<ByLane<int32_t>> memory_;
  ByLane<int32_t>* rows_;  // [block][run]
  std::vector<uint32_t> wet_;
  NewCodes codes_;
  bool has_negative_codes_ = false;  // in any block so far
};

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
