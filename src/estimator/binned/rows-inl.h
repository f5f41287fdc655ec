// Decodes one block of every later run at a time, along the chain.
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
        steps_(steps.to_ulong()),
        rows_(memory_.room_for(later_.runs)),
        wet_(later_.runs) {}

  const NewCodes& codes() const { return codes_; }

  // As Counter::for_each().
  void for_each(BlockSet blocks, auto visit) {
    blocks_left_ = blocks.to_ulong();
    for (move_on([](size_t) {}); has_block_;) {
      const Place visited = place_;
      find_escapes(visited.block, visited.step);
      visit(visited.block, visited.step);
      if (has_block_ && place_ == visited) move_on([](size_t) {});
    }
  }

  // Replaces codes() with those that are to be visited next, if any are. It calls beside(run) for
  // each run in turn, which may use the old rows of that run and of later ones, and likewise the
  // entries of `wet`. So a caller's work that waits for memory is done while this computes.
  HWY_INLINE void move_on(auto beside) {
    const uint32_t later_steps = has_block_ ? steps_ & ~1u << place_.step : 0;
    const uint32_t first_step = later_steps ? place_.step + 1 : 0;
    if (!later_steps && !begin_next_block()) {
      for (size_t run = 0; run < later_.runs; ++run) beside(run);
      return;
    }
    place_.step = std::countr_zero(later_steps ? later_steps : steps_);
    if (first_step == place_.step) return decode<false>(first_step, beside);
    decode<true>(first_step, beside);
  }

 private:
  struct Place {
    uint32_t block, step;
    bool operator==(const Place&) const = default;
  };

  bool begin_next_block() {
    const uint32_t next = has_block_ ? place_.block + 1 : 0;
    has_block_ = blocks_left_ != 0 && steps_ != 0;
    if (!has_block_) return false;
    place_.block = std::countr_zero(blocks_left_);
    blocks_left_ &= blocks_left_ - 1;
    if (place_.block > next) later_.skip(place_.block - next);
    return true;
  }

  // Takes the rows from the step before this one to place_.step.
  template <bool kSeveralSteps>
  HWY_NOINLINE void decode(uint32_t first_step, auto beside) {
    std::array<Extremes, kVectors> extremes;
    for (Extremes& some : extremes) some = Extremes::of_none();
    const size_t runs = later_.runs, pitch = later_.pitch;
    const size_t steps = kSeveralSteps ? place_.step + 1 - first_step : 1;
    LaterRuns::Cursor* const cursors = later_.cursors_at(first_step);
    ByLane<int32_t>* const rows = rows_;
    uint32_t* wet = wet_.data();
    for (size_t run = 0; run < runs; ++run) {
      beside(run);
      Codes codes = first_step == 0 ? dry_codes() : load_codes(&rows[run]);
      for (size_t step = 0; step < steps; ++step) {
        LaterRuns::Cursor* const cursor = &cursors[step * pitch + run];
        // There are more streams than the processor follows by itself.
        const uint8_t* const soon = cursor[LaterRuns::kRunsAhead].at;
        __builtin_prefetch(soon), __builtin_prefetch(soon + kCacheLine);
        if (!get_block(cursor->at, cursor->end, codes)) refuse_blocks(run);
      }
      store_codes(codes, rows[run].data());
      for (size_t v = 0; v < kVectors; ++v) extremes[v].add_wet(codes[v]);
      *wet = run;
      wet += !are_dry(codes);
    }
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
  uint32_t steps_, blocks_left_ = 0;  // as sets of bits
  bool has_block_ = false;
  Place place_{};  // of codes_, if has_block_
  Scratch<ByLane<int32_t>> memory_;
  ByLane<int32_t>* rows_;  // for each run
  std::vector<uint32_t> wet_;
  NewCodes codes_;
};

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
