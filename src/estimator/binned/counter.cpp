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

  void for_each(BlockSet blocks, const std::function<void(uint32_t, uint32_t)>& visit) override {
    rows_.for_each(blocks, [&](uint32_t block, uint32_t step) {
      old_bytes_ = stored_[step].of(block);
      visit(block, step);
    });
  }

  const NewCodes& new_codes() const override { return rows_.codes(); }

  void write(Bytes& out) override {
    if (has_nothing_new()) return put_sized(old_bytes_, out);
    count(LaneSet().set());
    const size_t groups = groups_in(total());
    uint8_t* const first =
        packed_.room_for(size_t{2} * kLargestBlock + groups * (1 + kGroupCounts * sizeof(Count)));
    uint8_t* end = put_block(load_codes(windows_.low.data()), nullptr, first);
    end = put_block(load_codes(windows_.length.data()), nullptr, end);
    end = put_counts(counts_ + kFront, total(), end);
    packed_strays_.clear();
    put_strays(strays_, packed_strays_);
    const ByteView packed = std::as_bytes(std::span(first, end));
    put_number(packed.size() + packed_strays_.size(), out);
    out.insert(out.end(), packed.begin(), packed.end());
    out.insert(out.end(), packed_strays_.begin(), packed_strays_.end());
  }

  const ByLane<WetCounts>& read(LaneSet lanes) override {
    static const ByLane<WetCounts> kAllAreDry{};
    if (has_nothing_new() && old_bytes_.empty()) return windows_ = {}, kAllAreDry;
    count(lanes);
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

  // All the searches take their steps together, so that each waits for memory while the others do.
  void find_bins(std::span<ByLane<uint32_t>> ranks) const override {
    for (; !ranks.empty(); ranks = ranks.subspan(std::min(ranks.size(), kRanksAtOnce))) {
      for (size_t lane = 0; lane < kBlockCells; lane += kLanes)
        find_bins(ranks.first(std::min(ranks.size(), kRanksAtOnce)), lane);
    }
  }

 private:
  // The counts begin with one for each lane, which takes the codes that are not in its window.
  static constexpr int32_t kFront = kBlockCells;

  static constexpr size_t kRanksAtOnce = 8;

  HWY_INLINE void find_bins(std::span<ByLane<uint32_t>> ranks, size_t first_lane) const {
    const auto* const sums = reinterpret_cast<const uint32_t*>(counts_);
    const Words mask = hn::Set(kWords, std::numeric_limits<Count>::max()), one = hn::Set(kWords, 1);
    const auto sums_at = [&](Words places) HWY_ATTR {
      return hn::GatherOffset(kWords, sums,
                              hn::BitCast(kInts, hn::ShiftLeft<sizeof(Count) / 2>(places)));
    };
    Words left = hn::BitCast(kWords, hn::LoadU(kInts, &windows_.length[first_lane]));
    const auto goes_on = [&]() HWY_ATTR { return !hn::AllFalse(kWords, left > one); };
    const Words front = hn::BitCast(kWords, hn::LoadU(kInts, &start_[first_lane])) - one;
    const Words before = goes_on() ? sums_at(front) : front;
    std::array<Words, kRanksAtOnce> places;
    places.fill(front);
    for (; goes_on(); left -= hn::ShiftRight<1>(left)) {
      for (size_t i = 0; i < ranks.size(); ++i) {
        const Words middle = places[i] + hn::ShiftRight<1>(left);
        const Words lower = hn::And(sums_at(middle) - before, mask);
        places[i] =
            hn::IfThenElse(lower < hn::LoadU(kWords, &ranks[i][first_lane]), middle, places[i]);
      }
    }
    for (size_t i = 0; i < ranks.size(); ++i)
      hn::StoreU(places[i] - front, kWords, &ranks[i][first_lane]);
  }

  bool has_nothing_new() const { return new_codes().wet.empty() && new_codes().escaped.empty(); }
  size_t total() const { return start_[kBlockCells] - kFront; }

  // Leaves the histograms of these lanes in windows_, counts_ and strays_.
  void count(LaneSet lanes) {
    const NewCodes& codes = new_codes();
    const ByteView old_counts = get_old_windows();
    far_.clear();
    const std::optional<Ranges> near = near_ranges(old_, codes);
    windows_ = widen(old_, near ? sift(codes, *near, far_) : codes.ranges, far_);
    for (uint64_t others = (~lanes).to_ulong(); others != 0; others &= others - 1)
      windows_.length[std::countr_zero(others)] = 0;
    get_strays(get_old_counts(old_counts), strays_);

    const size_t old_strays = strays_.size();
    std::ranges::copy_if(far_, std::back_inserter(strays_),
                         [&](const Stray& one) { return !place_of(one); });
    for (const auto& [run, lane, code] : codes.escaped) strays_.push_back({lane, 1, code});
    merge_strays(strays_, old_strays);
    // A window may have grown over an old stray.
    std::erase_if(strays_, [&](const Stray& stray) {
      Count* const place = place_of(stray);
      if (place) *place += stray.count;
      return place != nullptr;
    });
    increment(lanes);
  }

  // Null if it is outside its window.
  Count* place_of(const Stray& stray) const {
    const uint64_t bin = static_cast<uint64_t>(stray.code) - windows_.low[stray.lane];
    return bin < static_cast<uint64_t>(windows_.length[stray.lane])
               ? counts_ + start_[stray.lane] + bin
               : nullptr;
  }

  // Sets old_, and returns the bytes that follow.
  HWY_NOINLINE ByteView get_old_windows() {
    old_ = {};
    if (old_bytes_.empty()) return {};
    const auto* in = reinterpret_cast<const uint8_t*>(old_bytes_.data());
    const uint8_t* const end = in + old_bytes_.size();
    Codes low = dry_codes(), length = dry_codes();
    bool fits = get_block(in, end, low) && get_block(in, end, length);
    store_codes(low, old_.low.data());
    store_codes(length, old_.length.data());
    for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
      const Code own = old_.length[lane];
      fits &= (own >= 0) & (own <= kLongestWindow) & (old_.low[lane] + own - 1 <= INT32_MAX);
    }
    if (!fits) throw CorruptData("a summary's windows do not fit it");
    return std::as_bytes(std::span(in, end));
  }

  // Lays out the new windows, and puts the old counts in them. Returns the bytes that follow.
  HWY_NOINLINE ByteView get_old_counts(ByteView bytes) {
    start_[0] = kFront;
    for (uint32_t lane = 0; lane < kBlockCells; ++lane)
      start_[lane + 1] = start_[lane] + windows_.length[lane];
    counts_ = memory_.room_for(start_[kBlockCells] + (kGroupsAtOnce + 1) * kGroupCounts);
    // Whatever is written beyond its end is soon written over.
    const auto clear = [](Count* from, const Count* end) HWY_ATTR {
      for (; from < end; from += kGroupCounts) std::memset(from, 0, kGroupCounts * sizeof(Count));
    };
    const auto* const first = reinterpret_cast<const uint8_t*>(bytes.data());
    CountReader<Count> reader(first, first + bytes.size());
    Count* done = counts_;
    for (uint32_t lane = 0; lane < kBlockCells; ++lane) {
      if (old_.length[lane] == 0 || windows_.length[lane] == 0) {
        reader.skip(old_.length[lane]);
        continue;
      }
      Count* const to = counts_ + start_[lane] + (old_.low[lane] - windows_.low[lane]);
      clear(done, to);
      reader.get(old_.length[lane], to);
      done = to + old_.length[lane];
    }
    clear(done, counts_ + start_[kBlockCells] + kGroupCounts);
    return reader.rest();
  }

  // Consecutive increments go to different cells, so none waits for the one before.
  HWY_NOINLINE void increment(LaneSet lanes) {
    const Codes low = load_codes(windows_.low.data()), length = load_codes(windows_.length.data());
    const Codes start = load_codes(start_.data());
    Count* const counts = counts_;
    const ByLane<int32_t>* const rows = new_codes().rows;
    const bool are_few = lanes.count() <= kBlockCells / 4;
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
      rest = rest.subspan(batch);
      if (are_few) {
        for (uint64_t left = lanes.to_ulong(); left != 0; left &= left - 1) {
          const size_t lane = std::countr_zero(left);
#pragma GCC unroll 4
          for (size_t i = 0; i < batch; ++i) ++counts[places[i][lane]];
        }
        continue;
      }
      for (size_t i = 0; i < batch; ++i) {
#pragma GCC unroll 32
        for (const uint32_t place : places[i]) ++counts[place];
      }
    }
  }

  Rows rows_;
  ByStep<BlockPieces> stored_;
  // All the rest is about one block at one step.
  ByteView old_bytes_;
  Windows old_, windows_;
  std::array<int32_t, kBlockCells + 1> start_{};  // of each window in counts_
  Count* counts_ = nullptr;
  std::vector<Stray> strays_, far_;
  ByLane<WetCounts> read_;
  Scratch<Count> memory_;
  Scratch<uint8_t> packed_;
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
