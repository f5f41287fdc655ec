// Decodes one block of every later run, along the chain.
#if defined(QUORRA_BINNED_ROWS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_ROWS_INL_H_
#undef QUORRA_BINNED_ROWS_INL_H_
#else
#define QUORRA_BINNED_ROWS_INL_H_
#endif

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
      buffer_ = Buffer::allocate(2 * count * sizeof(T) + 4 * kCacheLine);
    return reinterpret_cast<T*>(buffer_.data());
  }

 private:
  Buffer buffer_;
};

class Rows {
 public:
  Rows(const History& history, StepSet steps, const StripFormat& format)
      : later_(history, steps, format), rows_(memory_.room_for(later_.runs)), wet_(later_.runs) {
    codes_.rows = rows_;
  }

  const NewCodes& codes() const { return codes_; }

  // As Counter::go_to().
  void go_to(uint32_t block, uint32_t step) {
    if (block >= next_block_) {
      later_.skip(block - next_block_);
      next_block_ = block + 1, next_step_ = 0;
    }
    decode(next_step_, step + 1);
    next_step_ = step + 1;

    codes_.escaped.clear();
    const auto block_of = [](Escape escape) { return escape.cell / kBlockCells; };
    for (const auto& escape : std::ranges::equal_range(later_.escapes[step], block, {}, block_of)) {
      const uint32_t lane = escape.cell % kBlockCells;
      if (rows_[escape.run][lane] == kDry)
        codes_.escaped.push_back({escape.run, lane, escape.code});
    }
  }

 private:
  // A run's codes stay in registers through the steps that nobody asked about.
  HWY_NOINLINE void decode(uint32_t first_step, uint32_t end_step) {
    const size_t runs = later_.runs;
    LaterRuns::Cursor* const first = later_.cursors.data() + first_step * runs;
    LaterRuns::Cursor* const end = later_.cursors.data() + end_step * runs;
    ByLane<int32_t>* const rows = rows_;
    uint32_t* wet = wet_.data();
    std::array<Extremes, kVectors> extremes;
    for (Extremes& some : extremes) some = Extremes::of_none();
    for (size_t run = 0; run < runs; ++run) {
      Codes codes = first_step == 0 ? dry_codes() : load_codes(rows[run].data());
      for (size_t at = run; at < static_cast<size_t>(end - first); at += runs) {
        LaterRuns::Cursor& cursor = first[at];
        // There are more streams than the processor follows by itself.
        __builtin_prefetch(cursor.at + 96, 0, 2);
        if (!get_block(cursor.at, cursor.end, codes)) refuse_blocks(run);
      }
      store_codes(codes, rows[run].data());
      for (size_t v = 0; v < kVectors; ++v) extremes[v].add_wet(codes[v]);
      *wet = run;
      wet += !are_dry(codes);
    }
    codes_.wet = {wet_.data(), wet};
    for (size_t v = 0; v < kVectors; ++v) {
      hn::StoreU(extremes[v].least, kInts, &codes_.least[v * kLanes]);
      hn::StoreU(extremes[v].most, kInts, &codes_.most[v * kLanes]);
    }
  }

  LaterRuns later_;
  Scratch<ByLane<int32_t>> memory_;
  ByLane<int32_t>* rows_;
  std::vector<uint32_t> wet_;
  NewCodes codes_;
  uint32_t next_block_ = 0, next_step_ = 0;
};

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
