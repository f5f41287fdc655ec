// Highway compiles this file once for each instruction set, and picks the best at run time.
#include "estimator/binned/counter.h"

#include "estimator/binned/summary_bytes.h"
#include "estimator/binned/targets.h"
#include "platform/base/leb128.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/binned/counter.cpp"
#include <hwy/foreach_target.h>

#include "estimator/binned/counts-inl.h"
#include "estimator/binned/rows-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {
namespace {

template <class Count>
class BlockCounter final : public Counter {
 public:
  BlockCounter(const History& history, StepSet steps, const StripFormat& format)
      : rows_(history, steps, format) {
    for (uint32_t step = 0; step < kChainSteps; ++step) {
      if (!steps[step]) continue;
      stored_[step] = BlockPieces(SummaryPieces::of(history.summaries[step]).histograms);
    }
  }

  void go_to(uint32_t block, uint32_t step) override {
    rows_.go_to(block, step);
    old_bytes_ = stored_[step].of(block);
  }

  const NewCodes& new_codes() const override { return rows_.codes(); }

  void write(Bytes& out) override {
    if (has_nothing_new()) return put_sized(old_bytes_, out);
    count();
    const size_t groups = groups_in(total());
    uint8_t* const first =
        packed_.room_for(size_t{2} * kLargestBlock + groups * (1 + kGroupCounts * sizeof(Count)));
    uint8_t* end = put_block(load_codes(windows_.low.data()), nullptr, first);
    end = put_block(load_codes(windows_.length.data()), nullptr, end);
    end = put_counts(counts_ + kFront, total(), widths_.room_for(groups), end);
    packed_strays_.clear();
    put_strays(strays_, packed_strays_);
    const ByteView packed = std::as_bytes(std::span(first, end));
    put_number(packed.size() + packed_strays_.size(), out);
    out.insert(out.end(), packed.begin(), packed.end());
    out.insert(out.end(), packed_strays_.begin(), packed_strays_.end());
  }

  const ByLane<WetCounts>& read() override {
    static constexpr ByLane<WetCounts> kAllAreDry{};
    if (has_nothing_new() && old_bytes_.empty()) return kAllAreDry;
    count();
    counts_[kFront - 1] = 0;
    accumulate(counts_ + kFront, total());
    auto stray = strays_.begin();
    for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
      const auto first = stray;
      while (stray != strays_.end() && stray->lane == lane) ++stray;
      read_[lane] = {.low = windows_.low[lane],
                     .length = static_cast<uint32_t>(windows_.length[lane]),
                     .sums = reinterpret_cast<const std::byte*>(counts_ + start_[lane] - 1),
                     .sum_bytes = sizeof(Count),
                     .sum_mask = std::numeric_limits<Count>::max(),
                     .strays = {first, stray}};
    }
    return read_;
  }

 private:
  // The counts begin with one for each lane, which takes the codes that are not in its window.
  static constexpr int32_t kFront = kBlockCells;

  bool has_nothing_new() const { return new_codes().wet.empty() && new_codes().escaped.empty(); }
  size_t total() const { return start_[kBlockCells] - kFront; }

  // Leaves the histograms in windows_, counts_ and strays_.
  void count() {
    const Count* const old_counts = get_old();
    windows_ = widen(old_, new_codes(), strays_);
    move(old_counts);
    // A window may have grown over an old stray.
    std::erase_if(strays_, [&](const Stray& stray) {
      const uint64_t bin = static_cast<uint64_t>(stray.code) - windows_.low[stray.lane];
      if (bin >= static_cast<uint64_t>(windows_.length[stray.lane])) return false;
      counts_[start_[stray.lane] + bin] += stray.count;
      return true;
    });
    increment();
  }

  // Also sets old_ and strays_.
  HWY_NOINLINE const Count* get_old() {
    old_ = {};
    strays_.clear();
    if (old_bytes_.empty()) return nullptr;
    const auto* in = reinterpret_cast<const uint8_t*>(old_bytes_.data());
    const uint8_t* const end = in + old_bytes_.size();
    Codes low = dry_codes(), length = dry_codes();
    bool fits = get_block(in, end, low) && get_block(in, end, length);
    store_codes(low, old_.low.data());
    store_codes(length, old_.length.data());
    size_t total = 0;
    for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
      const Code own = old_.length[lane];
      fits &= (own >= 0) & (own <= kLongestWindow) & (old_.low[lane] + own - 1 <= INT32_MAX);
      total += own;
    }
    if (!fits) throw CorruptData("a summary's windows do not fit it");
    Count* const counts = old_memory_.room_for(total);
    in = get_counts(in, end, total, counts);
    get_strays(std::as_bytes(std::span(in, end)), strays_);
    return counts;
  }

  // Lays out the new windows, and puts the old counts in them.
  HWY_NOINLINE void move(const Count* old_counts) {
    start_[0] = kFront;
    for (uint32_t lane = 0; lane < kBlockCells; ++lane)
      start_[lane + 1] = start_[lane] + windows_.length[lane];
    counts_ = memory_.room_for(start_[kBlockCells]);
    std::fill_n(counts_, start_[kBlockCells] + kGroupCounts, 0);
    for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
      if (old_.length[lane] == 0) continue;
      std::copy_n(old_counts, old_.length[lane],
                  counts_ + start_[lane] + (old_.low[lane] - windows_.low[lane]));
      old_counts += old_.length[lane];
    }
  }

  // Consecutive increments go to different cells, so none waits for the one before.
  HWY_NOINLINE void increment() {
    const Codes low = load_codes(windows_.low.data()), length = load_codes(windows_.length.data());
    const Codes start = load_codes(start_.data());
    Count* const counts = counts_;
    const ByLane<int32_t>* const rows = new_codes().rows;
    constexpr size_t kBatch = 16;
    alignas(kCacheLine) uint32_t places[kBatch][kBlockCells];
    for (std::span<const uint32_t> rest = new_codes().wet; !rest.empty();) {
      const size_t batch = std::min(rest.size(), kBatch);
      for (size_t i = 0; i < batch; ++i) {
        const Codes codes = load_codes(rows[rest[i]].data());
        for (size_t v = 0; v < kVectors; ++v) {
          const Words bin = codes[v] - low[v];
          const auto inside = hn::And(bin < length[v], codes[v] != hn::Zero(kWords));
          hn::Store(hn::IfThenElse(inside, bin + start[v], hn::Iota(kWords, v * kLanes)), kWords,
                    places[i] + v * kLanes);
        }
      }
      for (size_t i = 0; i < batch; ++i) {
#pragma GCC unroll 32
        for (const uint32_t place : places[i]) ++counts[place];
      }
      rest = rest.subspan(batch);
    }
  }

  Rows rows_;
  ByStep<BlockPieces> stored_;
  // All the rest is about one block at one step.
  ByteView old_bytes_;
  Windows old_, windows_;
  std::array<int32_t, kBlockCells + 1> start_;  // of each window in counts_
  Count* counts_ = nullptr;
  std::vector<Stray> strays_;
  ByLane<WetCounts> read_;
  Scratch<Count> memory_, old_memory_;
  Scratch<uint8_t> packed_, widths_;
  Bytes packed_strays_;
};

[[maybe_unused]] std::unique_ptr<Counter> make(const History& history, StepSet steps,
                                               const StripFormat& format) {
  if (uint64_t{history.counted} + history.later <= UINT16_MAX)
    return std::make_unique<BlockCounter<uint16_t>>(history, steps, format);
  return std::make_unique<BlockCounter<uint32_t>>(history, steps, format);
}

}  // namespace
}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator::binned {

HWY_EXPORT(make);

std::unique_ptr<Counter> make_counter(const History& history, StepSet steps,
                                      const StripFormat& format) {
  return HWY_DYNAMIC_DISPATCH(make)(history, steps, format);
}

}  // namespace quorra::estimator::binned
#endif
